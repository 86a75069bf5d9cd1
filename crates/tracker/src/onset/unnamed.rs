//! A block that passes the rule as a whole, although no prefix in it can be named yet.
//!
//! The first seconds of a carpet that hops give the same samples as a few short carpets, and a range of addresses may
//! fill no prefix. A wide name would divert innocent addresses, and calm would be false. So the tracker says neither.
//!
//! A few busy hosts, or any number of servers, explain their own part of a block's rise. A host that the traffic has
//! already left explains nothing: a flood that hops is under every host's ceiling only on average.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use floodwatch_rule::poisson::by_chance;
use floodwatch_rule::sieve;
use floodwatch_rule::tiers::{self, Demand};
use floodwatch_rule::trim::{honest_most, trimmed};
use rustc_hash::FxHashMap;

use super::evidence::{Evidence, Trust};
use super::timing::Timing;
use super::trial::Ruling;
use super::window::{RouterSamples, Window};
use super::{Outcome, Weighing, division};
use crate::baseline::areas::AreaSet;
use crate::intake::Entry;
use crate::prefix::Prefix;
use crate::thresholds::{BURST_MS, FEWEST_ADDRESSES, RISE};
use crate::time::{Ms, seconds};

/// A busy host may have twice the default ceiling.
const MOST_CEILINGS: f32 = 2.0;
/// So many hosts that the traffic has left make a flood that hops. Together they must be as far beyond chance as a rise.
const FEWEST_HOPS: usize = 2;

/// One router's samples of a host.
struct Visit {
    /// In seconds at a host's ceiling.
    ceiling_s: f32,
    samples: f32,
    from: Ms,
    until: Ms,
}

/// All routers' visits to a host. Each figure is without the f routers that show the most of it.
struct Stay {
    ceiling_s: f32,
    lasted_s: f32,
    samples: f32,
    /// From its end to the block's latest sample.
    gone_s: f32,
}

impl Stay {
    fn of(visits: &[Visit], latest: Ms, liars: usize) -> Self {
        let from = honest_most(visits.iter().map(|it| Reverse(it.from)), liars).map_or(latest, |it| it.0);
        let until = honest_most(visits.iter().map(|it| it.until), liars).unwrap_or(latest);
        // With 2f routers or fewer, liars could choose that end.
        let gone_ms = if visits.len() > 2 * liars { (latest - until).max(0) } else { 0 };
        Self {
            ceiling_s: trimmed(visits.iter().map(|it| it.ceiling_s), liars),
            lasted_s: seconds((until - from).max(BURST_MS)),
            samples: trimmed(visits.iter().map(|it| it.samples), liars),
            gone_s: seconds(gone_ms),
        }
    }

    /// Whether the host has been without the traffic for longer than it had it, beyond the gaps of sampling.
    fn is_over(&self, demand: &Demand) -> bool {
        // A steady server's samples all come that early once in e^nats tries.
        let nats = self.samples * (self.gone_s / self.lasted_s).ln_1p();
        self.gone_s > self.lasted_s && nats * FEWEST_HOPS as f32 >= demand.nats
    }
}

/// The hosts that stand out of a block's rise.
#[derive(Default)]
struct Hosts {
    /// Their own keys hold them against their own limits. Sorted.
    excused: Vec<u128>,
    /// Those that the traffic has left for others. Sorted.
    left: Vec<u128>,
    /// What those had together, in seconds at a host's ceiling.
    left_ceiling_s: f32,
}

impl Evidence<'_> {
    /// A block can pass as a whole, or in all the areas together that lie beside its busy ones.
    pub fn seek_unnamed(&self, demand: &Demand, outcome: &mut Outcome) {
        let Weighing { key, .. } = *self.window.of;
        let risen = self.window.risen_areas(sieve::classes(self.shape())[0]);
        let quiet = risen.filter(|areas| areas.grid.depth == 0);
        // Most rises fail even with all their hosts, which is far cheaper to tell.
        let whole = (self.could_stand(demand) && self.clone().passes(self.hosts_share(), demand).is_some())
            .then(|| vec![self.victim]);
        let parts = quiet
            .filter(|&it| self.may_pass_in(it, demand))
            .map(|it| AreaSet::prefixes(&[it], key.prefix, |_| true));
        for parts in whole.into_iter().chain(parts) {
            self.weigh_beyond_its_hosts(&parts, demand, outcome);
            if outcome.unnamed.is_some() {
                break;
            }
        }
    }

    /// A host's limit, as a share of the block's. A flood that hops is on a host at each moment, so it needs no more.
    fn hosts_share(&self) -> f32 {
        tiers::breadth(self.victim.into()).recip()
    }

    /// Whether the shape's samples in those areas are enough, and have half of a host's limit, if no baseline is taken off.
    fn may_pass_in(&self, areas: AreaSet, demand: &Demand) -> bool {
        let limit = tiers::limit(
            self.shape(),
            Prefix::host(self.victim.first()).into(),
            &self.window.of.terms.limits,
        );
        let entries = self.routers.iter().flat_map(|router| self.shaped(router));
        let each = entries.filter(|it| areas.has(self.victim, it.destination));
        let (samples, limit_s) = each.fold((0.0, 0.0), |(samples, limit_s), it| {
            (samples + 1.0, limit_s + f32::max(it.weight / limit.pps, it.bits() / limit.bps))
        });
        samples >= demand.samples && limit_s >= self.window.seconds() / 2.0
    }

    /// Weighs the sorted `parts` without the loudest routers and without their busiest hosts. Those are too few for a
    /// carpet, and their own keys hold them against their own limits.
    fn weigh_beyond_its_hosts(&self, parts: &[Prefix], demand: &Demand, outcome: &mut Outcome) {
        let (window, Hosts { excused, left, left_ceiling_s }) = (self.window, self.hosts(demand));
        let rest_of = |router| {
            // A host that enters through one router has no trimmed count.
            let own = self.most_hit(self.hits_by_host(router), 1.0);
            let is_excused = |it: &Entry| {
                let is_among = |hosts: &[u128]| hosts.binary_search(&it.destination).is_ok();
                self.sieve.passes(&it.header())
                    && (is_among(&excused) || own.contains(&it.destination) && !is_among(&left))
            };
            let is_kept = |it: &&Entry| parts.iter().any(|part| part.has(it.destination)) && !is_excused(it);
            Vec::from_iter(router.entries.iter().filter(is_kept).copied())
        };
        let rests = Vec::from_iter(window.routers.iter().map(rest_of));
        let routers =
            window.routers.iter().zip(&rests).map(|(own, entries)| RouterSamples { entries, ..*own });
        let window = Window { routers: routers.collect(), ..window.clone() };
        let mut rest = Evidence::new(&window, self.sieve, self.victim);
        if parts != [self.victim] {
            // The baselines of other traffic are the whole block's, so all that is left of that traffic explains.
            rest = Evidence { shared_credit: 0.0, ..rest.expecting_only(parts) };
            rest.routers.iter_mut().for_each(|it| it.explained += std::mem::take(&mut it.credit));
        }
        let Some((rest, timing)) = rest.passes(self.hosts_share(), demand) else { return };
        // A range is held against its own limit, which lies between a host's and the block's.
        if let ranges @ [_, ..] = &division::ranges_in(&rest, parts, timing)[..] {
            outcome.ranges = ranges.to_vec();
        }
        // Among a carpet's many hosts, chance leaves a few that had next to nothing.
        let has_hops = left.len() >= FEWEST_HOPS && left_ceiling_s >= window.seconds() / 2.0;
        if has_hops || rest.judge(Trust { loudest: window.liars, liars: window.liars }, demand).is_flood() {
            outcome.unnamed = rest.describe(window.liars, timing);
        }
    }

    /// The busiest hosts are excused. In the shape of a service, so are any number of scattered ones that are under their
    /// ceiling, but no host that has been without the traffic for longer than it had it.
    fn hosts(&self, demand: &Demand) -> Hosts {
        let (mut busiest, liars) = (self.busiest_hosts(), self.window.liars);
        busiest.sort_unstable();
        let timing = tiers::is_service(self.shape()).then(|| Timing::of(self, liars)).flatten();
        let Some(timing) = timing else { return Hosts { excused: busiest, ..Hosts::default() } };
        // Servers that have all stopped have left their traffic to no other host.
        let latest = self.window.of.now - timing.latest_ms;
        let scattered = division::hosts_in(self).into_iter().map(|it| it.first());
        let mut hosts = Hosts::default();
        for (host, visits) in self.visits(scattered.chain(busiest.iter().copied())) {
            match Stay::of(&visits, latest, liars) {
                stay if stay.is_over(demand) => {
                    hosts.left.push(host);
                    hosts.left_ceiling_s += stay.ceiling_s;
                }
                stay if stay.ceiling_s < MOST_CEILINGS * stay.lasted_s || busiest.contains(&host) => {
                    hosts.excused.push(host);
                }
                _ => {}
            }
        }
        hosts
    }

    /// Each router's visit to each of the `hosts`.
    fn visits(&self, hosts: impl Iterator<Item = u128>) -> BTreeMap<u128, Vec<Visit>> {
        let ceiling = tiers::ceiling(Prefix::host(self.victim.first()).into(), &self.window.of.terms.limits);
        let mut hosts = BTreeMap::from_iter(hosts.map(|host| (host, Vec::new())));
        for router in &self.routers {
            let mut visits = FxHashMap::<u128, Visit>::default();
            for entry in self.shaped(router).filter(|it| hosts.contains_key(&it.destination)) {
                let visit = visits.entry(entry.destination).or_insert(Visit {
                    ceiling_s: 0.0,
                    samples: 0.0,
                    from: entry.at,
                    until: entry.at,
                });
                visit.ceiling_s += f32::max(entry.weight / ceiling.pps, entry.bits() / ceiling.bps);
                visit.samples += 1.0;
                visit.from = visit.from.min(entry.at - Ms::from(entry.span_ms));
                visit.until = visit.until.max(entry.at);
            }
            visits.into_iter().for_each(|(host, visit)| hosts.entry(host).or_default().push(visit));
        }
        hosts
    }

    /// Whether it passes the rule with this `share` of its limit.
    fn passes(mut self, share: f32, demand: &Demand) -> Option<(Self, Timing)> {
        if demand.is_connected {
            self.explain_by_connections();
        }
        let (liars, evidence) = (self.window.liars, self.with_presumed_baseline().unwrap_or(self));
        match evidence.judge_against(share, Trust { loudest: liars, liars }, demand) {
            Ruling::Flood(timing) => Some((evidence, timing)),
            _ => None,
        }
    }

    /// Each host is counted without its loudest routers, so no liar's decoy takes a place among them.
    fn busiest_hosts(&self) -> Vec<u128> {
        let mut each = FxHashMap::<u128, Vec<f32>>::default();
        for (host, samples) in self.window.routers.iter().flat_map(|router| self.hits_by_host(router)) {
            each.entry(host).or_default().push(samples);
        }
        let counts = each.into_iter().map(|(host, own)| (host, trimmed(own.into_iter(), self.window.liars)));
        self.most_hit(counts, 0.0)
    }

    fn hits_by_host(&self, router: &RouterSamples) -> impl Iterator<Item = (u128, f32)> + use<> {
        let mut counts = FxHashMap::<u128, f32>::default();
        for entry in router.entries.iter().filter(|it| self.sieve.passes(&it.header())) {
            *counts.entry(entry.destination).or_default() += 1.0;
        }
        counts.into_iter()
    }

    /// The most hosts that are no carpet, of those that have over `least` samples and stand out of an even spread.
    fn most_hit(&self, counts: impl Iterator<Item = (u128, f32)>, least: f32) -> Vec<u128> {
        let mut counts = Vec::from_iter(counts);
        let even = counts.iter().map(|&(_, samples)| samples).sum::<f32>() / self.victim.addresses() as f32;
        counts.retain(|&(_, samples)| samples > least + by_chance(RISE * even));
        counts.sort_unstable_by(|one, other| other.1.total_cmp(&one.1).then(one.0.cmp(&other.0)));
        counts.into_iter().take(FEWEST_ADDRESSES as usize - 1).map(|(host, _)| host).collect()
    }
}
