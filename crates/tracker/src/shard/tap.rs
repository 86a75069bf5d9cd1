//! Finds the keys that a judge must weigh, and copies their samples out for the [forwarder](crate::forward).

use floodwatch_model::shape::{Class, Shape};
use floodwatch_rule::poisson::{Count, difference_nats, rise_nats};
use floodwatch_rule::tiers::Demand;
use floodwatch_rule::trim::trimmed;

use super::table::KeyId;
use super::{Context, Shard};
use crate::baseline::areas::{AREAS, AreaSet};
use crate::chance::Digest;
use crate::claim::{Claim, Holder, Role, Selector};
use crate::classes::ClassSet;
use crate::group::Group;
use crate::intake::Entry;
use crate::key::Key;
use crate::listings::Terms;
use crate::onset::Weighing;
use crate::onset::window::{RouterSamples, Window};
use crate::prefix::Prefix;
use crate::routers::{MEMORY_MS, Router};
use crate::sampling::floor_seconds;
use crate::time::{LONG_AGO, LONGEST_WINDOW_MS, Ms, WINDOWS_MS, seconds};

/// A rise is forwarded if calm traffic gives it once in e^PROMISING_NATS windows at most: 400. Two samples of a rare
/// class are enough for that.
const PROMISING_NATS: f32 = 6.0;
/// How often a key that is forwarded is tested again.
pub const RETEST_MS: Ms = 1000;

/// So many of a block's latest samples show whether a host stands apart from the carpet on it.
const TELLING_SAMPLES: usize = 1024;
/// So many show whether a host is loud: whether it has more of them than each of `LOUD_HOSTS` equal ones would.
const VOTING_SAMPLES: usize = 64;
const LOUD_HOSTS: usize = 8;
/// Each key costs an excerpt for each router. With so many, a flood's three keys would take a large part of a judge's core.
const MANY_ROUTERS: usize = 256;
/// With so many of a block's latest samples for each router, most routers have one.
const SAMPLES_PER_VOTE: usize = 3;
/// Twice what each sixteenth of a block has of an even carpet.
const EVEN_PART: f32 = 0.125;
/// With so many in the mean area, one is quiet by chance in every tenth block.
const FEW_SAMPLES_PER_AREA: f32 = 8.0;

pub enum Tapped {
    Risen {
        key: Digest,
        classes: ClassSet,
    },
    /// `flood` is zero for the floods of narrower keys, and counts the claims of its own.
    Sample {
        key: Digest,
        entry: Entry,
        is_late: bool,
        flood: Option<u8>,
    },
}

impl Shard {
    /// Forwards the key if its rise could be this sender's part of a flood. Returns how many samples it looked at.
    ///
    /// The test ignores what other traffic explains. If only those senders spoke whose samples happen to look hostile,
    /// their sum would look hostile too.
    pub(super) fn tap_if_risen(
        &mut self,
        context: Context,
        id: KeyId,
        terms: &Terms,
        windows: usize,
    ) -> usize {
        let hosts_work = self.leave_to_loud_hosts(context, id, windows);
        let (Context { now, routers, .. }, key) = (context, &self.keys[id]);
        let (passed_at, passed) = key.rise.forwarded;
        let passed = if now < passed_at + RETEST_MS { passed } else { ClassSet::default() };
        let untested: ClassSet = key.rise.classes.iter().filter(|&class| !passed.has(class)).collect();
        let weighing = Weighing { now, routers, key, terms, attacks: &[], seeks_unconfirmed: false };
        let (mut classes, mut work) = promising_classes(&weighing, untested, windows, &[]);
        work += hosts_work;
        let carpets = self.carpets_that_explain(now, id, classes);
        if !carpets.is_empty() {
            let rest = promising_classes(&weighing, classes, windows, &carpets);
            (classes, work) = (rest.0, work + rest.1);
            self.keys[id].log.take(&mut self.room, |entry| carpets.iter().any(|it| it.selects(entry)));
        }
        if !classes.is_empty() && !self.leave_to_wider_block(context, id, classes) {
            self.keys[id].rise.forwarded = (now, passed | classes);
            self.forward(id, classes);
        }
        work
    }

    /// Forwards a key that a judge has asked for.
    pub fn tap_on_demand(&mut self, context: Context, prefix: Prefix, classes: ClassSet) {
        let Some(listed) = context.listings.listed(prefix) else { return };
        let Some(prefix) = prefix.narrowest_key(listed.length) else { return };
        let id = self.keys.find(prefix).unwrap_or_else(|| self.follow(context, prefix, listed));
        self.forward(id, classes);
    }

    fn forward(&mut self, id: KeyId, classes: ClassSet) {
        let (digest, key) = (self.keys.digester.of(self.keys[id].prefix), &mut self.keys[id]);
        self.tapped.push(Tapped::Risen { key: digest, classes });
        if !std::mem::replace(&mut key.is_forwarded, true) {
            let prompt = key.log.len() - key.log.late().len();
            let log = key.log.iter().enumerate();
            let sample =
                |(place, entry)| Tapped::Sample { key: digest, entry, is_late: place >= prompt, flood: None };
            self.tapped.extend(log.map(sample));
        }
    }

    /// Takes the rises of loud hosts that are forwarded out of their block, so that the blocks around a few victims do not
    /// send their floods again. Returns the work of testing those hosts.
    fn leave_to_loud_hosts(&mut self, context: Context, block: KeyId, windows: usize) -> usize {
        let key = &self.keys[block];
        if key.prefix.is_host()
            || context.routers.len() < MANY_ROUTERS
            || context.listings.duty.names_floods()
        {
            return 0;
        }
        let mut latest = Vec::from_iter(key.log.latest(VOTING_SAMPLES).map(|entry| entry.destination));
        latest.sort_unstable();
        let loud = latest.chunk_by(u128::eq).filter(|same| LOUD_HOSTS * same.len() > VOTING_SAMPLES);
        loud.filter_map(|same| self.leave_to_host(context, block, Prefix::host(same[0]), windows)).sum()
    }

    fn leave_to_host(
        &mut self,
        context: Context,
        block: KeyId,
        host: Prefix,
        windows: usize,
    ) -> Option<usize> {
        let id = self.keys.find(host)?;
        let work = self.tap_if_risen(context, id, &context.listings.terms(host)?, windows);
        let (passed_at, classes) = self.keys[id].rise.forwarded;
        if context.now < passed_at + RETEST_MS {
            self.keys[block].log.take(&mut self.room, |it| host.has(it.destination) && classes.has(it.class));
        }
        Some(work)
    }

    /// Where hundreds may lie, each of a carpet's blocks would cost hundreds of excerpts, and those would delay its name. So
    /// an even part of a forwarded block waits while that may yet be named, and for as long as it is.
    fn leave_to_wider_block(
        &mut self,
        Context { now, routers, .. }: Context,
        id: KeyId,
        risen: ClassSet,
    ) -> bool {
        let key = &self.keys[id];
        if !routers.has_many_liars() || !routers.are_forwarded || key.prefix.is_host() || key.is_forwarded {
            return false;
        }
        let wider = self.keys.narrowest_around(key.prefix, key.listed.length).map(|it| &self.keys[it]);
        let Some(wider) = wider.filter(|it| it.is_forwarded) else { return false };
        // Each router has one vote, however loud it is.
        let mut votes = vec![None; routers.len()];
        let latest = wider.log.latest(SAMPLES_PER_VOTE * routers.len());
        for entry in latest.filter(|it| risen.has(it.class) && now < it.at + WINDOWS_MS[2]) {
            votes[usize::from(entry.router)] = Some(key.prefix.has(entry.destination));
        }
        let [others, own] =
            [false, true].map(|side| votes.iter().filter(|&&it| it == Some(side)).count() as f32);
        if others <= 2.0 * key.policy().share * routers.liars() as f32 || own > EVEN_PART * (own + others) {
            return false;
        }
        let claims = self.keys.around(key.prefix, key.listed.length).flat_map(|it| &self.keys[it].claims);
        let explains = |it: &Selector| it.victim.contains(key.prefix) && (risen - it.classes).is_empty();
        let Some(carpet) = claims.map(|claim| claim.selector).find(explains) else {
            return !key.rise.is_old(now);
        };
        self.keys[id].log.take(&mut self.room, |entry| carpet.selects(entry));
        true
    }

    /// The named carpets of which a host has no more than its even share. Their own keys forward those samples, and
    /// thousands of hosts must not send them again.
    fn carpets_that_explain(&self, now: Ms, id: KeyId, risen: ClassSet) -> Vec<Selector> {
        let Key { prefix, listed, .. } = self.keys[id];
        let blocks = || self.keys.around(prefix, listed.length).map(|block| &self.keys[block]);
        let Some(narrowest) = (prefix.is_host() && !risen.is_empty()).then(|| blocks().next()).flatten()
        else {
            return Vec::new();
        };
        let stands_apart = |carpet: &Selector| {
            let (mut all, mut samples) = (0.0, 0.0);
            let latest = narrowest.log.latest(TELLING_SAMPLES);
            for entry in latest.filter(|it| carpet.selects(it) && now < it.at + LONGEST_WINDOW_MS) {
                (all, samples) = (all + 1.0, samples + f32::from(prefix.has(entry.destination)));
            }
            let parts =
                f32::from(prefix.length() - narrowest.prefix.length().max(carpet.victim.length())).exp2();
            all == 0.0
                || rise_nats([Count { samples, expected: all / parts }].into_iter(), 0.0, 0, 0)
                    >= PROMISING_NATS
        };
        let carpets = blocks().flat_map(|block| &block.claims).map(|claim| claim.selector);
        carpets
            .filter(|it| {
                it.victim != prefix
                    && it.victim.contains(prefix)
                    && !(it.classes & risen).is_empty()
                    && !stands_apart(it)
            })
            .collect()
    }

    pub fn forwarded_hosts_in(&self, carpet: Prefix) -> Vec<Digest> {
        let keys = self.keys.within(carpet).map(|id| &self.keys[id]);
        keys.filter(|key| key.is_forwarded && key.prefix.is_host())
            .map(|key| self.keys.digester.of(key.prefix))
            .collect()
    }

    /// The host's samples so far are the carpet's, and it is tested again with its next.
    pub fn leave_to_carpet(&mut self, key: Digest, carpet: &Selector) {
        let Some(key) = self.keys.find_digest(key).map(|id| &mut self.keys[id]) else { return };
        (key.is_forwarded, key.rise.forwarded.0) = (false, LONG_AGO);
        key.log.take(&mut self.room, |entry| carpet.selects(entry));
    }

    /// A judge has given some of the samples so far to a flood. Says whether that flood is new here.
    pub fn keep_from_learning(&mut self, context: Context, selector: Selector) -> bool {
        let Some(listed) = context.listings.listed(selector.victim) else { return false };
        let Some(prefix) = selector.victim.narrowest_key(listed.length) else { return false };
        let id = self.keys.find(prefix).unwrap_or_else(|| self.follow(context, prefix, listed));
        if !self.keys[id].has_baselines_of(selector.classes, context.routers) {
            self.relearn(context, prefix, selector);
        }
        let key = &mut self.keys[id];
        let holder = Holder::Ended { until: context.now };
        let known = key.claims.iter_mut().find(|claim| claim.selector == selector && claim.flood().is_none());
        let is_new = known.is_none();
        match known {
            Some(claim) => claim.holder = holder,
            None => key.add_claim(Claim { selector, role: Role::Shaped, holder }),
        }
        if !context.listings.duty.names_floods() && !key.has_baselines_of(selector.classes, context.routers) {
            self.relearn(context, prefix, selector);
        }
        for prefix in [prefix].into_iter().chain(prefix.blocks(listed.length)) {
            if let Some(id) = self.keys.find(prefix) {
                self.keys[id].stale_classes |= selector.classes;
            }
        }
        is_new
    }
}

fn promising_classes(
    weighing: &Weighing,
    untested: ClassSet,
    windows: usize,
    left_out: &[Selector],
) -> (ClassSet, usize) {
    let (mut found, mut work) = (ClassSet::default(), 1);
    for anchor in weighing.anchors() {
        for &length_ms in &WINDOWS_MS[..windows] {
            if found == untested {
                return (found, work);
            }
            let mut gathered = weighing.gather(&anchor, length_ms);
            gathered.retain(|entry| !left_out.iter().any(|it| it.selects(entry)));
            let groups = weighing.terms.groups.iter();
            for group in groups.filter(|group| gathered.len() >= fewest_samples(weighing, group)) {
                let window = weighing.window(group, &gathered, length_ms);
                let is_near_ceiling = is_near_ceiling(&window);
                found |=
                    untested.iter().filter(|&class| is_near_ceiling || has_risen(&window, class)).collect();
                work += gathered.len();
            }
        }
    }
    (found, work)
}

/// A judge leaves out f routers, so a flood needs more samples than that. A sender waits for half of its share of those.
/// Where hundreds may lie, a key with fewer would always seem to have risen, since all of its baselines could be liars'.
fn fewest_samples(weighing: &Weighing, group: &Group) -> usize {
    (weighing.key.policy().share * group.liars(weighing.routers) as f32 / 2.0) as usize
}

fn has_risen(window: &Window, class: Class) -> bool {
    let (key, policy) = (window.of.key, window.of.key.policy());
    // An amplifier's answers and their later fragments are one shape.
    let is_fragment = |class| matches!(class, Class::Amplified | Class::Head | Class::Tail);
    let counts = |other: Class| other == class || is_fragment(other) && is_fragment(class);
    let entries = window.routers.iter().flat_map(|own| own.entries).filter(|entry| counts(entry.class));
    if entries.clone().count() < fewest_samples(window.of, window.group) {
        return false;
    }
    // A router's latest weight may be that of a moment's overload. One with no sample is taken to have backed off no
    // further in the window than those that have some.
    let usual_weight = |router: &Router| policy.thinned(class, router.learned_weight());
    let backoff =
        entries.clone().map(|it| it.weight / usual_weight(&window.of.routers[it.router])).sum::<f32>()
            / entries.clone().count() as f32;
    let floor_s: f32 = entries.map(|entry| floor_seconds(entry.weight, entry.length)).sum();
    let count = |own: &RouterSamples| {
        let weights = own.entries.iter().filter(|entry| counts(entry.class)).map(|entry| entry.weight);
        let samples = weights.clone().count() as f32;
        let weight = match samples > 0.0 {
            true => weights.sum::<f32>() / samples,
            false => {
                policy.thinned(class, own.router.weight).min(usual_weight(own.router) * backoff.max(1.0))
            }
        };
        let pps: f32 = own.rows.iter().filter(|row| counts(row.class)).map(|row| row.baseline_pps).sum();
        Count { samples, expected: pps * window.seconds() / weight }
    };
    let shared = key.baselines.shared[class as usize];
    let pooled_per_s = if window.group.is_guard() { 0.0 } else { shared.pool_baseline };
    let doubt_per_s = window.of.routers.doubt_per_s() * policy.share;
    let expected = window.fineness(class) * window.expected(shared.prior + pooled_per_s + doubt_per_s);
    let counts = window.routers.iter().map(count);
    key.gauges.risen_areas(window.of.now, class).any(|areas| has_risen_in_quiet_areas(window, areas))
        || policy.can_flood(class)
            && floor_s >= policy.least_floor_s(class) * window.seconds()
            && rise_nats(counts.clone(), expected, 0, window.liars) >= promising_nats(window, class)
            && outweighs_a_lull(window, class, counts, expected)
}

/// A sender that hears most of a group can wait for its share of the evidence that the judge will demand.
fn promising_nats(window: &Window, class: Class) -> f32 {
    let least_demanding = match class {
        Class::Udp | Class::Service => Shape::Spray(0),
        Class::Head | Class::Tail => Shape::Amplified,
        _ => Shape::Only(class),
    };
    PROMISING_NATS.max(window.of.key.policy().share * Demand::of(least_demanding).nats)
}

/// Hundreds of blocks have standing traffic of the classes that services send, and a young baseline may be a lull in any
/// of them. The liars' baselines do not count here, since those could only withhold a rise.
fn outweighs_a_lull(
    window: &Window,
    class: Class,
    counts: impl Iterator<Item = Count> + Clone,
    shared: f32,
) -> bool {
    let key = window.of.key;
    if key.prefix.is_host() || !window.of.is_warm() || Demand::of(Shape::Only(class)).is_certain {
        return true;
    }
    let samples = counts.clone().map(|count| count.samples).sum();
    let expected = trimmed(counts.map(|count| count.expected), window.liars) + shared;
    difference_nats(samples, expected, learned_s(window) / window.seconds()) >= promising_nats(window, class)
}

/// While a baseline is made of few samples, many areas are quiet by chance. So each may have had two more.
/// Traffic that misses some areas by chance leaves as many others with only a few samples (Good, 1953).
fn has_risen_in_quiet_areas(window: &Window, areas: AreaSet) -> bool {
    let (&Weighing { key, routers, .. }, grid, class) = (window.of, areas.grid, areas.grid.class);
    let entries = window.routers.iter().flat_map(|own| own.entries);
    let entries = entries.filter(|it| !key.baselines.surpluses.has_area_of(grid, key.prefix, it));
    let entries = entries.filter(|it| it.class == class && areas.has(key.prefix, it.destination));
    let floor_s: f32 = entries.clone().map(|entry| floor_seconds(entry.weight, entry.length)).sum();
    if floor_s < key.policy().least_floor_s(class) * window.seconds() {
        return false;
    }
    let samples = entries.count() as f32;
    let pps = key.baselines.areas.quiet_in(grid).map_or(0.0, |(_, pps)| pps);
    let weight = key.policy().thinned(class, routers.typical_weight);
    let learned = key.baselines.areas.usual_pps(grid).map(|pps| pps / weight * learned_s(window));
    let thin = learned.iter().filter(|&&samples| 0.0 < samples && samples < FEW_SAMPLES_PER_AREA).count();
    let doubted = (thin as f32).min(areas.count() as f32)
        * (FEW_SAMPLES_PER_AREA * AREAS as f32 / learned.iter().sum::<f32>()).min(1.0);
    let per_s = pps / weight
        + key.baselines.shared[class as usize].prior
        + 2.0 * doubted.max(1.0) / learned_s(window);
    rise_nats(
        [Count { samples, expected: window.fineness(class) * window.expected(per_s) }].into_iter(),
        0.0,
        0,
        0,
    ) >= PROMISING_NATS
}

fn learned_s(window: &Window) -> f32 {
    seconds(window.of.key.baselines.exposure_ms.clamp(1, MEMORY_MS))
}

/// An operator's ceiling is on all of a host's traffic, which need not have risen.
fn is_near_ceiling(window: &Window) -> bool {
    let ceiling = window.of.terms.listed.volume_ceiling;
    let entries = window.routers.iter().flat_map(|own| own.entries);
    let seconds: f32 = entries.map(|it| f32::max(it.weight / ceiling.pps, it.bits() / ceiling.bps)).sum();
    window.of.key.prefix.is_host() && seconds >= window.seconds() / 2.0
}
