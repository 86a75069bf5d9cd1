//! Whether the record says all that it should of a flood.

use floodwatch_synth::fits;
use floodwatch_synth::scenario::Owed;
use ipnet::IpNet;

use super::attacks::SIZED_AFTER_S;
use super::truth::{Flood, Truth, meet, overlapping};
use super::{Catch, Flaw};
use crate::spans::{Span, joined};
use crate::{Attack, History};

/// For how long into a plain flood its region may still read clear: a lease, and the time to name it.
const STALE_S: f64 = 1.2;
/// How long before its flood's end an attack that was recorded late may be dated as ended.
const EARLY_END_S: f64 = 1.0;

/// An attack that fits a flood.
#[derive(Clone)]
pub(super) struct Name<'a> {
    pub attack: &'a Attack,
    /// False if another flood explains it better.
    pub is_own: bool,
}

pub(super) struct Case<'a> {
    pub flood: &'a Flood<'a>,
    /// In the order in which they were shown.
    pub names: &'a [Name<'a>],
    pub truth: &'a Truth<'a>,
    pub history: &'a History,
}

impl Case<'_> {
    pub fn catch(&self) -> Catch {
        let Flood { event, facts, target, .. } = *self.flood;
        let listings = overlapping(&self.history.unconfirmed, target).filter(|(name, _)| fits(name, &target));
        let is_listed = listings.flat_map(|(_, spans)| spans).any(|span| meet(span, &self.flood.catchable()));
        let is_steady = self.flood.in_full().any(|span| span.end - span.start >= SIZED_AFTER_S);
        let peak_bps = self.own().filter(|it| it.victim == Some(target)).map(|it| it.peak.bps).max();
        let widest = self
            .own()
            .filter_map(|it| it.victim)
            .map(|it| it.prefix_len())
            .fold(target.prefix_len(), u8::min);
        let on_s: f64 = facts.pulses.iter().map(|pulse| pulse.end_s - pulse.start_s).sum();
        Catch {
            what: event.to_string(),
            bps: event.bps,
            samples_per_s: facts.samples_per_s(),
            samples: facts.samples_per_s() * (on_s - event.ramp_s.min(on_s) / 2.0),
            took_s: self.took_s(),
            is_noticed: is_listed || self.took_s().is_some(),
            extra_bits: target.prefix_len() - widest,
            is_exact: widest == target.prefix_len() && self.covered(self.own()) > 0.5,
            size: peak_bps
                .filter(|_| is_steady && self.flood.is_plain() && self.flood.is_host())
                .map(|bps| bps as f64 / event.bps),
        }
    }

    pub fn flaws(&self) -> impl Iterator<Item = Flaw> + use<> {
        let (flood, is_caught) = (self.flood, self.took_s().is_some());
        let (is_owed, is_plain) = (flood.facts.expect == Owed::Named, flood.is_plain());
        let flaws = [
            (Flaw::Missed, is_owed && !is_caught),
            (Flaw::Missed, flood.facts.expect == Owed::Noticed && !self.catch().is_noticed),
            (Flaw::Partial, is_owed && is_plain && is_caught && self.covered(self.all()) < 1.0),
            (Flaw::EndedEarly, is_plain && self.was_ended_early()),
            (Flaw::Twice, is_plain && self.was_recorded_twice()),
            (Flaw::Clear, is_owed && is_plain && self.read_clear()),
        ];
        flaws.into_iter().filter_map(|(flaw, is_so)| is_so.then_some(flaw))
    }

    /// A carpet's attack also stands for a host inside it, but a host's does not stand for the carpet.
    fn all(&self) -> impl Iterator<Item = &Attack> {
        let covers = |name: &&Name| {
            name.is_own || name.attack.victim.is_some_and(|it| it.contains(&self.flood.target))
        };
        self.names.iter().filter(covers).map(|name| name.attack)
    }

    fn own(&self) -> impl Iterator<Item = &Attack> {
        self.names.iter().filter(|name| name.is_own).map(|name| name.attack)
    }

    fn took_s(&self) -> Option<f64> {
        let (span, shown_s) = (&self.flood.span, self.all().next()?.shown.start);
        let due_s = self.truth.deadline_s(span.end, self.flood.catchable().end - span.end);
        (shown_s <= due_s).then(|| (shown_s - span.start).max(0.0))
    }

    /// The share of the flood's addresses that these attacks name.
    fn covered<'a>(&self, attacks: impl Iterator<Item = &'a Attack>) -> f64 {
        let names = IpNet::aggregate(&attacks.filter_map(|attack| attack.victim).collect());
        let extra_bits = |name: &IpNet| name.prefix_len().saturating_sub(self.flood.target.prefix_len());
        names.iter().map(|name| 0.5f64.powi(extra_bits(name).into())).sum()
    }

    /// It holds both when the end was shown and how it is dated, since a fault may hold the verdict back.
    fn was_ended_early(&self) -> bool {
        let is_in_flood = |at_s: f64, margin_s: f64| {
            self.flood.in_full().any(|full| full.start + STALE_S < at_s && at_s < full.end - margin_s)
        };
        self.flood.regions.iter().any(|region| {
            let ends = |span: fn(&Attack) -> &Span, gap_s| {
                let here = self.all().filter(|attack| attack.id.region == *region);
                joined(here.map(span).cloned(), gap_s).into_iter().map(|span| span.end)
            };
            ends(|it| &it.shown, 0.0).any(|end_s| is_in_flood(end_s, 0.0))
                || ends(|it| &it.dated, EARLY_END_S).any(|end_s| is_in_flood(end_s, EARLY_END_S))
        })
    }

    fn was_recorded_twice(&self) -> bool {
        self.flood.in_full().any(|full| {
            let during = self.own().filter(|attack| meet(&attack.dated, &full));
            let mut names: Vec<_> = during.filter_map(|it| Some((&it.id.region, it.victim?))).collect();
            names.sort();
            names.windows(2).any(|pair| pair[0].0 == pair[1].0 && pair[0].1.contains(&pair[1].1))
        })
    }

    /// While other routers are heard calm, a cache's flood is owed only after its timeout.
    fn read_clear(&self) -> bool {
        let region = floodwatch_synth::World::region_name(self.flood.event.region);
        let wait_s = STALE_S + self.flood.facts.cache_s + self.flood.facts.cache_s.min(1.0);
        self.flood.in_full().any(|full| self.history.clear_s(&region, &(full.start + wait_s..full.end)) > 0.0)
    }
}
