//! A sender's half: it gathers the tallies' counts, and closes each step once its routers have reported all of it.

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Ipv6Addr};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::groups::PrefixList;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::Period;
use floodwatch_model::sample::{Coverage, Sample};
use floodwatch_model::time::{Mono, Now};
use rand::Rng;
use rand::distr::OpenClosed01;
use rand::rngs::SmallRng;
use rustc_hash::FxHashMap;

use super::accounts::{Accounts, UNLISTED};
use super::busiest::{bound_hosts, largest};
use super::tally::{Counting, Counts, Sets};
use super::wire::{
    Ask, CUSTOMERS_IN_PART, Content, HOST_PARTS, HOSTS_IN_PART, Head, PARTS_AT_ONCE, Part,
    most_customer_parts,
};
use super::{Account, HELD_STEPS, Load, STEP_MS, steps_of};
use crate::profile::RouterSet;

/// Asking for the routers' watermarks takes locks that the reading threads need.
const REVIEW_EVERY: Duration = Duration::from_millis(500);
/// No flow cache holds a step open for longer, even if it dies.
pub(super) const LONGEST_LAG: Duration = Duration::from_mins(3);
/// A router's rate is worked out from a step of which at least this share was heard.
const TELLING_SHARE: f64 = 0.5;
/// Samples from a time that counts as unheard are taken for this share of their router's.
const LEAST_SHARE: f64 = 0.01;

/// How far one router has been heard. It only grows.
#[derive(Clone, Copy, Debug, Default)]
pub struct Heard {
    pub watermark: Mono,
    /// The lengths of all its stretches, each times its share.
    pub seconds: f64,
}

impl Heard {
    #[inline]
    pub fn add(&mut self, coverage: &Coverage) {
        let length = coverage.complete_until.since(coverage.from).as_secs_f64();
        self.watermark = coverage.complete_until;
        self.seconds += length * f64::from(coverage.share.max(0.0));
    }
}

#[derive(Default)]
struct RouterState {
    heard: Option<Heard>,
    /// The last step that told its rate, and its packets in a whole step at that rate.
    usual: Option<(u64, f64)>,
}

#[derive(Default)]
struct OpenStep {
    sets: BTreeMap<Option<RouterSet>, OpenSet>,
    /// The share of the step in which each was heard, and its packets.
    routers: FxHashMap<VantageId, (f64, f64)>,
}

#[derive(Default)]
struct OpenSet {
    customers: FxHashMap<Account, Load>,
    /// Attackers choose these keys, so they have a keyed hash.
    hosts: HashMap<IpAddr, Load>,
}

pub struct Statements {
    counting: Counting,
    /// As the servers have told them. They come into force with the next batch.
    told_sets: Sets,
    routers: FxHashMap<VantageId, RouterState>,
    reviewed_at: Option<Mono>,
    open: BTreeMap<u64, OpenStep>,
    /// The steps from its end on have been counted from their beginning.
    steps: Range<u64>,
    closed: BTreeMap<(u64, Option<RouterSet>), Vec<Content>>,
}

impl Statements {
    pub fn new(list: Arc<PrefixList>) -> Self {
        let (sets, told_sets, routers, reviewed_at, open, steps, closed) = Default::default();
        let counting = Counting { accounts: Accounts::of(list).into(), sets, offset_ms: 0, first_open: 0 };
        Self { counting, told_sets, routers, reviewed_at, open, steps, closed }
    }

    pub fn set_list(&mut self, list: &Arc<PrefixList>) {
        if self.counting.accounts.list.digest() != list.digest() {
            self.counting.accounts = self.counting.accounts.with_list(list.clone()).into();
        }
    }

    pub fn on_set(&mut self, set: RouterSet, routers: &[VantageId]) {
        self.told_sets.extend(routers.iter().map(|&router| (router, set)));
    }

    /// The orders for the next batch. `heard` gives every router of the sender.
    pub fn counting(&mut self, now: Now, heard: impl FnOnce() -> Vec<(VantageId, Heard)>) -> Counting {
        let former_ms = self.counting.date(now.mono);
        self.counting.offset_ms = now.wall.0.wrapping_sub(now.mono.0.as_millis() as u64);
        if self.reviewed_at.is_none() || former_ms.abs_diff(now.wall.0) > STEP_MS / 10 {
            self.begin_anew(now);
        }
        if self.reviewed_at.is_none_or(|at| now.mono.since(at) >= REVIEW_EVERY) {
            self.reviewed_at = Some(now.mono);
            self.follow_sets(now);
            self.review(now, heard());
        }
        self.counting.clone()
    }

    /// A step that was counted only in part would read as a dip, so the open ones are given up.
    fn begin_anew(&mut self, now: Now) {
        let first = now.wall.0 / STEP_MS + 1;
        self.open.clear();
        self.closed.retain(|&(step, _), _| step < first);
        self.steps = self.closed.keys().next().map_or(first, |&(step, _)| step)..first;
        self.counting.first_open = first;
    }

    fn follow_sets(&mut self, now: Now) {
        let former = &self.counting.sets;
        if **former != self.told_sets {
            // A router that is new has had hardly any samples.
            if former.is_empty() || former.iter().any(|(router, set)| self.told_sets.get(router) != Some(set))
            {
                self.begin_anew(now);
            }
            self.counting.sets = self.told_sets.clone().into();
        }
    }

    fn review(&mut self, now: Now, heard: Vec<(VantageId, Heard)>) {
        let (mut former, mut complete_ms) = (std::mem::take(&mut self.routers), now.wall.0);
        let oldest_ms = (now.wall - LONGEST_LAG).0;
        for (router, heard) in heard {
            let mut own = former.remove(&router).unwrap_or_default();
            let until_ms = self.counting.date(heard.watermark).min(now.wall.0);
            if let Some(before) = own.heard.replace(heard) {
                let from_ms = self.counting.date(before.watermark).clamp(oldest_ms, now.wall.0);
                let steps_heard = (heard.seconds - before.seconds).max(0.0) * 1000.0 / STEP_MS as f64;
                for (step, share) in steps_of(from_ms, until_ms).filter(|(step, _)| *step >= self.steps.end) {
                    self.open.entry(step).or_default().routers.entry(router).or_default().0 +=
                        steps_heard * share;
                }
            }
            complete_ms = complete_ms.min(until_ms);
            self.routers.insert(router, own);
        }
        // The open steps hold the traffic of a router that has left, and its other collector may state that too.
        if former.values().any(|own| own.usual.is_some_and(|(_, packets)| packets > 0.0)) {
            self.begin_anew(now);
        }
        self.counting.first_open = self.counting.first_open.max(complete_ms.max(oldest_ms) / STEP_MS);
    }

    pub fn on_counts(&mut self, counts: &Counts) {
        if counts.step >= self.steps.end {
            let step = self.open.entry(counts.step).or_default();
            counts
                .packets_by_router()
                .for_each(|(router, more)| step.routers.entry(router).or_default().1 += more);
            let customers = &mut step.sets.entry(counts.set).or_default().customers;
            counts.loads().for_each(|(account, load)| *customers.entry(account).or_default() += load);
        }
    }

    /// The busiest hosts are found among the picks. That sample stands for so many packets.
    pub fn on_pick(&mut self, router: VantageId, sample: &Sample, packets: f32, span: Period) {
        let Counting { accounts, sets, .. } = &self.counting;
        let leaf = accounts.leaf(sample.destination);
        if leaf == UNLISTED {
            return;
        }
        let amount = [1, sample.length].map(|each| f64::from(packets) * f64::from(each));
        let load = Load::in_step(accounts.side(leaf, &accounts.guard_bits(router)), amount);
        let (host, set) =
            (Ipv6Addr::from_bits(sample.destination).to_canonical(), sets.get(&router).copied());
        for (step, share) in steps_of(span.from.0, span.until.0).filter(|(step, _)| *step >= self.steps.end) {
            let hosts = &mut self.open.entry(step).or_default().sets.entry(set).or_default().hosts;
            *hosts.entry(host).or_default() += load * share as f32;
            bound_hosts(hosts);
        }
    }

    /// Call it once the counts have been taken by the last orders.
    pub fn close(&mut self, pages_per_s: f64, rng: &mut SmallRng) {
        let end = self.counting.first_open;
        let first = end.saturating_sub(HELD_STEPS);
        for step in self.steps.end.max(first)..end {
            let mut open = self.open.remove(&step).unwrap_or_default();
            let heads = self.heads(step, &open);
            let most_customers =
                CUSTOMERS_IN_PART * (most_customer_parts(pages_per_s) / heads.len().max(1)).max(1);
            for (set, head) in heads {
                let own = open.sets.remove(&set).unwrap_or_default();
                self.closed.insert((step, set), own.into_parts(head, most_customers, rng));
            }
        }
        self.steps = self.steps.start.max(first)..end;
        self.open.retain(|&step, _| step >= end);
        while self.closed.first_entry().filter(|it| it.key().0 < first).map(|it| it.remove()).is_some() {}
    }

    fn heads(&mut self, step: u64, open: &OpenStep) -> BTreeMap<Option<RouterSet>, Head> {
        let mut heads = BTreeMap::<_, Head>::new();
        for (router, own) in &mut self.routers {
            let (share, packets) = open.routers.get(router).copied().unwrap_or_default();
            let share = share.min(1.0);
            let whole = packets / share.max(LEAST_SHARE);
            // A router that has been silent for longer is taken to carry nothing.
            own.usual.take_if(|(told_in, _)| step.abs_diff(*told_in) > HELD_STEPS);
            own.usual = (share >= TELLING_SHARE).then_some((step, whole)).or(own.usual);
            let usual = own.usual.map_or(whole, |(_, usual)| usual);
            let missed = usual * (1.0 - share);
            let head = heads.entry(self.counting.sets.get(router).copied()).or_default();
            head.routers += 1;
            head.first_router = head.first_router.into_iter().chain([*router]).min();
            head.heard += share as f32;
            head.packets = head.packets.saturating_add(packets as u64);
            head.missed_packets = head.missed_packets.saturating_add(missed as u64);
            head.missing_routers += u32::from(missed > usual / 10.0);
        }
        heads
    }

    pub fn closed_steps(&self) -> Range<u64> {
        self.steps.clone()
    }

    pub fn parts(&mut self, Ask { step, set, is_only_set, parts }: Ask) -> Vec<Part> {
        if is_only_set {
            self.told_sets.clear();
        }
        let none = [Content::Head(Head::default())];
        let all = self.closed.get(&(step, Some(set).filter(|_| !is_only_set))).map_or(&none[..], |it| it);
        let part =
            |place: u16| Some(Part { step, set, place, content: all.get(usize::from(place))?.clone() });
        parts.take(PARTS_AT_ONCE.into()).map_while(part).collect()
    }
}

impl OpenSet {
    fn into_parts(self, head: Head, most_customers: usize, rng: &mut SmallRng) -> Vec<Content> {
        let customers = thinned(self.customers.into_iter().collect(), most_customers, rng);
        let hosts = largest(self.hosts.into_iter().collect(), HOST_PARTS * HOSTS_IN_PART / 2);
        let customers = customers.chunks(CUSTOMERS_IN_PART).map(|some| Content::Customers(some.into()));
        let hosts = hosts.chunks(HOSTS_IN_PART).map(|some| Content::Hosts(some.into()));
        let head = Head { parts: (1 + customers.len() + hosts.len()) as u16, ..head };
        [Content::Head(head)].into_iter().chain(customers).chain(hosts).collect()
    }
}

/// Priority sampling (Duffield, Lund and Thorup, 2007): large customers stay exact, and small ones keep their means.
fn thinned(rows: Vec<(Account, Load)>, keep: usize, rng: &mut SmallRng) -> Vec<(Account, Load)> {
    if rows.len() <= keep {
        return rows;
    }
    let bps = |load: Load| load.figures()[1];
    let mut ranked =
        Vec::from_iter(rows.into_iter().map(|row| (bps(row.1) / rng.sample::<f32, _>(OpenClosed01), row)));
    let (kept, &mut (threshold, _), _) = ranked.select_nth_unstable_by(keep, |a, b| b.0.total_cmp(&a.0));
    kept.iter().map(|&(_, (account, load))| (account, load * (threshold / bps(load)).max(1.0))).collect()
}
