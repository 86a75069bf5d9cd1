//! Tells a judge of the services that a sender's routers carry, so that it takes no failover for a flood.
//!
//! A service that moves rises only at its new routers. The old ones forward nothing, may be dead, and cannot be asked
//! within a flood's deadline. So each sender goes through its busy keys in the calm, and the judge keeps their baselines.
//!
//! The judge has no samples of such a router, and takes it to have its traffic still. A flood must then be as large as at
//! a collector that hears all routers, which is twice the service. But it may have a part of the flood that it has not
//! noticed yet. So the silent routers count only with what they have beyond the others, as absent ones do.

use std::collections::BTreeMap;

use floodwatch_model::shape::{Class, Shape};
use floodwatch_rule::tiers::Demand;
use floodwatch_rule::trim::trimmed;
use rustc_hash::FxHashMap;

use super::excerpt::baseline_of;
use super::page::{Amount, ClassBaseline, Detail, Item, KeyBaseline, Rough, Service};
use super::received::Received;
use crate::chance::Digest;
use crate::group::Group;
use crate::key::Key;
use crate::prefix::Prefix;
use crate::routers::{MEMORY_MS, RouterIndex, Routers};
use crate::sampling::floor_seconds;
use crate::shard::Context;
use crate::shards::Shards;
use crate::thresholds::RISE;
use crate::time::{LONGEST_WINDOW_MS, Ms};

/// A little less than a quiet sender waits between two pages, so that each of those takes some services along.
const STEP_MS: Ms = 900;
/// In that time a sender tells of so many services for each router, and of at most so many in all.
const TOLD_PER_ROUTER: usize = 8;
const MOST_TOLD: usize = 256;
/// It looks at no more keys and rows than this for those.
const MOST_WORK: usize = 16_384;
/// A judge has room for so many, which the routers share evenly.
const MOST_KEPT: usize = 1 << 18;
/// So many routers beyond the liars count in one key and class, which bounds the work of adding them up.
const MOST_COUNTED: usize = 64;

/// A sender's way through its keys.
#[derive(Default)]
pub struct Tour {
    /// The shard and key to go on with. None between two tours.
    next: Option<(usize, Prefix)>,
    untold: Vec<Service>,
    next_step_at: Ms,
    next_tour_at: Ms,
}

impl Tour {
    pub fn step(&mut self, context: Context, shards: &Shards) -> Vec<Item> {
        if context.now < self.next_step_at || !context.routers.is_warm() {
            return Vec::new();
        }
        self.next_step_at = context.now + STEP_MS;
        if self.next.is_none() && context.now >= self.next_tour_at {
            (self.next, self.next_tour_at) = (Some(Default::default()), context.now + LONGEST_WINDOW_MS);
        }
        let (most, mut work) = (MOST_TOLD.min(TOLD_PER_ROUTER * context.routers.len()), 0);
        let mut keys = self.next.into_iter().flat_map(|(first, from)| {
            shards.all.iter().enumerate().skip(first).flat_map(move |(place, shard)| {
                shard
                    .keys
                    .from(if place == first { from } else { Prefix::default() })
                    .map(move |key| (place, key))
            })
        });
        while self.untold.len() < most
            && work < MOST_WORK
            && let Some((_, key)) = keys.next()
        {
            work += 1 + key.baselines.rows.len();
            if key.listed.forwarded_share.is_some() {
                self.untold.extend(Class::ALL.into_iter().flat_map(|it| services(key, it, context.routers)));
            }
        }
        self.next = keys.next().map(|(shard, key)| (shard, key.prefix));
        self.untold.drain(..most.min(self.untold.len())).map(Item::Service).collect()
    }
}

/// None unless the class has enough to be this sender's part of a flood. A service explains its own certain shapes.
fn services(key: &Key, class: Class, routers: &Routers) -> impl Iterator<Item = Service> {
    let (policy, rows) = (key.policy(), key.baselines.rows.iter().filter(move |row| row.class == class));
    let matters = policy.can_flood(class) && !Demand::of(Shape::Only(class)).is_certain && {
        let pps = rows.clone().map(|row| row.level.usual()).sum();
        floor_seconds(pps, policy.usual_length(class)) >= policy.least_floor_s(class)
    };
    let sharing = if matters { rows.clone().count() } else { 0 };
    rows.take(sharing).filter_map(move |row| {
        let mut baseline = baseline_of(key, row.router, routers, sharing, class.into());
        baseline.classes.retain(|it| it.class == class);
        let (vantage, router_weight) = (routers[row.router].vantage, Amount::of(routers[row.router].weight));
        (baseline.exposure_s > 0 && !baseline.classes.is_empty() && !baseline.is_relearning(class))
            .then(|| Service { vantage, key: key.prefix.into(), router_weight, baseline })
    })
}

/// What a judge has been told, each with the time of that.
#[derive(Default)]
pub struct Services {
    keys: FxHashMap<(Digest, Class), BTreeMap<RouterIndex, (Ms, KeyBaseline)>>,
    /// How many each router has.
    counts: FxHashMap<RouterIndex, usize>,
    next_sweep_at: Ms,
}

impl Services {
    /// The baseline must have one class. Says whether it is new.
    pub fn keep(
        &mut self,
        at: Ms,
        key: Digest,
        router: RouterIndex,
        told: &KeyBaseline,
        routers: usize,
    ) -> bool {
        let (place, count) = ((key, told.classes[0].class), self.counts.entry(router).or_default());
        let is_new = self.keys.get(&place).is_none_or(|it| !it.contains_key(&router));
        if is_new && *count >= MOST_KEPT.div_ceil(routers) {
            return false;
        }
        *count += usize::from(is_new);
        self.keys.entry(place).or_default().insert(router, (at, told.clone()));
        is_new
    }

    /// Drops what a router has not told of again, although it has been `heard_until` much later.
    pub fn forget_old(&mut self, now: Ms, heard_until: impl Fn(RouterIndex) -> Ms) {
        if now < self.next_sweep_at {
            return;
        }
        self.next_sweep_at = now + MEMORY_MS;
        self.keys.retain(|_, told| {
            for (router, _) in
                told.extract_if(.., |&router, (at, _)| *at + 2 * MEMORY_MS < heard_until(router))
            {
                self.counts.entry(router).and_modify(|count| *count -= 1);
            }
            !told.is_empty()
        });
    }

    /// Those of the routers that do not forward a key, in the classes and groups that may soon confirm a flood.
    pub fn beside(
        &self,
        key: Digest,
        received: &BTreeMap<RouterIndex, Received>,
        groups: &[Group],
        routers: &Routers,
    ) -> Vec<(RouterIndex, KeyBaseline)> {
        let of_class = |class: Class| {
            let told = self.keys.get(&(key, class))?;
            let has_risen = |group: &&Group| {
                let risen = received
                    .iter()
                    .filter(|&(&router, it)| it.risen.has(class) && group.has(&routers[router]));
                2 * risen.count() > group.liars(routers)
            };
            let risen = Vec::from_iter(groups.iter().filter(has_risen));
            let liars = risen.iter().map(|group| group.liars(routers)).min()?;
            // A guard expects what the others have lost too.
            let counts = |router: RouterIndex| {
                let is_needed = |group: &&Group| risen.iter().any(|it| it.is_guard() == group.is_guard());
                groups.iter().filter(is_needed).any(|it| it.has(&routers[router]))
            };
            let told = told.iter().filter(|&(&router, _)| !received.contains_key(&router) && counts(router));
            let mut told = Vec::from_iter(told.map(|(&router, (_, baseline))| (router, baseline)));
            told.sort_by_key(|(_, baseline)| std::cmp::Reverse(baseline.classes[0].usual));
            told.truncate(routers.liars() + MOST_COUNTED);
            let forwarded = received.iter().filter(|&(&router, _)| counts(router));
            let forwarded = forwarded.flat_map(|(_, it)| &it.baseline.classes).filter(|it| it.class == class);
            let all = forwarded.clone().chain(told.iter().map(|(_, baseline)| &baseline.classes[0]));
            let forwarded_pps = trimmed(forwarded.map(|it| it.usual.value()), liars);
            let silent_pps = trimmed(all.map(|it| it.usual.value()), liars) - forwarded_pps;
            let share = Some(1.0 - forwarded_pps / silent_pps.max(1.0)).filter(|&share| share > 0.0)?;
            Some(told.into_iter().map(move |(router, baseline)| (router, as_paused(baseline.clone(), share))))
        };
        Class::ALL.into_iter().filter_map(of_class).flatten().collect()
    }
}

/// This `share` of what is left of a threshold once the router's recent traffic is counted against it.
fn as_paused(mut baseline: KeyBaseline, share: f32) -> KeyBaseline {
    let ClassBaseline { usual, recent, settled, .. } = &mut baseline.classes[0];
    let share = share * (1.0 - (std::mem::take(recent).value() / usual.value()).min(1.0) / RISE);
    let areas = baseline.details.iter_mut().flat_map(|detail| match detail {
        Detail::Areas(_, each) => &mut each[..],
        Detail::Relearning(_) => &mut [],
    });
    let lengths = baseline.lengths.iter_mut().map(|level| &mut level.usual);
    for figure in [usual, settled, &mut baseline.other_lengths].into_iter().chain(lengths).chain(areas) {
        *figure = Rough::of(share * figure.value());
    }
    baseline
}
