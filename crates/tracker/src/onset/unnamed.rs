//! A block that passes the rule as a whole, although no prefix in it can be named yet.
//!
//! The first seconds of a carpet that hops give the same samples as a few short carpets, and a range of addresses may
//! fill no prefix. A wide name would divert innocent addresses, and calm would be false. So the tracker says neither.

use std::cmp::Reverse;

use floodwatch_rule::poisson::by_chance;
use floodwatch_rule::sieve;
use floodwatch_rule::tiers::{self, Demand};
use floodwatch_rule::trim::{honest_most, trimmed};
use rustc_hash::FxHashMap;

use super::evidence::{Evidence, Trust};
use super::finding::Finding;
use super::timing::Timing;
use super::trial::Ruling;
use super::window::{RouterSamples, Window};
use super::{Weighing, division};
use crate::baseline::areas::AreaSet;
use crate::intake::Entry;
use crate::key::naming::Fringe;
use crate::prefix::Prefix;
use crate::thresholds::{BURST_MS, FEWEST_ADDRESSES, RISE};
use crate::time::{Ms, seconds};

/// A busy host may have twice the default ceiling.
const MOST_CEILINGS: f32 = 2.0;

pub struct UnnamedBlock {
    pub flood: Finding,
    /// As [`division::ranges_in`] gives them.
    pub ranges: Vec<Fringe>,
}

/// One router's samples of a host.
struct Visit {
    /// In seconds at a host's ceiling.
    ceiling_s: f32,
    from: Ms,
    until: Ms,
}

impl Evidence<'_> {
    /// A block can pass as a whole, or in all the areas together that lie beside its busy ones.
    pub fn as_unnamed_block(&self, demand: &Demand) -> Option<UnnamedBlock> {
        let Weighing { key, .. } = *self.window.of;
        let risen = self.window.risen_areas(sieve::classes(self.shape())[0]);
        let quiet = risen.filter(|areas| areas.grid.depth == 0);
        // Most rises fail even with all their hosts, which is far cheaper to tell.
        let whole =
            (self.could_stand(demand) && self.clone().passes(demand).is_some()).then(|| vec![self.victim]);
        let parts = quiet
            .filter(|&it| self.may_pass_in(it, demand))
            .map(|it| AreaSet::prefixes(&[it], key.prefix, |_| true));
        whole.into_iter().chain(parts).find_map(|parts| self.flood_beyond_its_hosts(&parts, demand))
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

    /// The flood in the sorted `parts`, if it passes without the loudest routers and without its busiest hosts. Those
    /// are too few for a carpet, and their own keys hold them against their own limits.
    fn flood_beyond_its_hosts(&self, parts: &[Prefix], demand: &Demand) -> Option<UnnamedBlock> {
        let (window, mut busiest) = (self.window, self.busiest_hosts());
        // Any number of servers may each stay under their ceiling.
        if tiers::is_service(self.shape()) {
            busiest.extend(self.servers());
        }
        busiest.sort_unstable();
        let rest_of = |router| {
            // A host that enters through one router has no trimmed count.
            let own = self.most_hit(self.hits_by_host(router), 1.0);
            let is_of_a_host = |it: &Entry| {
                self.sieve.passes(&it.header())
                    && (busiest.binary_search(&it.destination).is_ok() || own.contains(&it.destination))
            };
            let is_kept =
                |it: &&Entry| parts.iter().any(|part| part.has(it.destination)) && !is_of_a_host(it);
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
        let (rest, timing) = rest.passes(demand)?;
        let flood = rest.describe(window.liars, timing)?;
        Some(UnnamedBlock { flood, ranges: division::ranges_in(&rest, parts, timing) })
    }

    /// The scattered hosts that are under their ceiling while they get traffic. A flood that hops from host to host is
    /// under it only on average. Their samples and their time are counted without the f routers that show the most.
    fn servers(&self) -> impl Iterator<Item = u128> + use<> {
        let Window { of: Weighing { terms, .. }, liars, .. } = *self.window;
        let ceiling = tiers::ceiling(Prefix::host(self.victim.first()).into(), &terms.limits);
        let mut hosts =
            FxHashMap::from_iter(division::hosts_in(self).iter().map(|it| (it.first(), Vec::new())));
        for router in &self.routers {
            let mut visits = FxHashMap::<u128, Visit>::default();
            for entry in self.shaped(router).filter(|it| hosts.contains_key(&it.destination)) {
                let visit = visits.entry(entry.destination).or_insert(Visit {
                    ceiling_s: 0.0,
                    from: entry.at,
                    until: entry.at,
                });
                visit.ceiling_s += f32::max(entry.weight / ceiling.pps, entry.bits() / ceiling.bps);
                visit.from = visit.from.min(entry.at - Ms::from(entry.span_ms));
                visit.until = visit.until.max(entry.at);
            }
            visits.into_iter().for_each(|(host, visit)| hosts.entry(host).or_default().push(visit));
        }
        let is_server = move |visits: &[Visit]| {
            let from = honest_most(visits.iter().map(|it| Reverse(it.from)), liars);
            let until = honest_most(visits.iter().map(|it| it.until), liars);
            let lasted_ms = from.zip(until).map_or(0, |(Reverse(from), until)| until - from).max(BURST_MS);
            trimmed(visits.iter().map(|it| it.ceiling_s), liars) < MOST_CEILINGS * seconds(lasted_ms)
        };
        hosts.into_iter().filter_map(move |(host, visits)| is_server(&visits).then_some(host))
    }

    fn passes(mut self, demand: &Demand) -> Option<(Self, Timing)> {
        if demand.is_connected {
            self.explain_by_connections();
        }
        let (liars, evidence) = (self.window.liars, self.with_presumed_baseline().unwrap_or(self));
        match evidence.judge(Trust { loudest: liars, liars }, demand) {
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
