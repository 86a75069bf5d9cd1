//! Tells when the vector that a rule is for has stopped.
//!
//! A router that samples after it filters hides what a rule drops, so silence alone shows nothing. It counts only at
//! routers that have marked the rule's packets as dropped and are still heard, and only if those are too many to be all
//! liars. One matching sample at any router keeps the rule, so liars can keep a rule that is no longer needed, but cannot
//! have one withdrawn.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwatch_model::flowspec::Match;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::Mono;

use crate::traffic::Traffic;

/// For one attack.
#[derive(Clone, Debug, Default)]
pub struct Sightings {
    rules: BTreeMap<Match, Sighting>,
    /// The routers that have marked a drop by any of its rules.
    markers: BTreeSet<VantageId>,
}

#[derive(Clone, Debug, Default)]
struct Sighting {
    /// The routers that have marked its packets as dropped. None if it has never matched a sample.
    markers: Option<BTreeSet<VantageId>>,
    absent_since: Option<Mono>,
}

impl Sightings {
    /// Takes each read in turn. Returns those of the `rules` whose packets have been absent for the `hold`.
    pub fn stopped(&mut self, traffic: &Traffic, rules: &[Match], now: Mono, hold: Duration) -> Vec<Match> {
        self.rules.retain(|rule, _| rules.contains(rule));
        let has_stopped = |&rule: &Match| {
            let (own, mut is_seen) = (self.rules.entry(rule).or_default(), false);
            for point in traffic.risen.iter().filter(|point| point.is_matched_by(&[rule])) {
                let marker = (point.header.is_discarded == Some(true)).then_some(point.header.vantage);
                own.markers.get_or_insert_default().extend(marker);
                self.markers.extend(marker);
                is_seen = true;
            }
            let markers = own.markers.as_ref().unwrap_or(&self.markers);
            let heard = traffic.recent.iter().filter(|point| markers.contains(&point.header.vantage));
            let is_absent = !is_seen && traffic.sure_count(heard) > 0.0;
            own.absent_since = is_absent.then(|| own.absent_since.unwrap_or(now));
            own.absent_since.is_some_and(|since| now.since(since) >= hold)
        };
        rules.iter().copied().filter(has_stopped).collect()
    }
}
