//! Tells when the vector that a rule is for has stopped.
//!
//! A router that samples after it filters hides what a rule drops, so silence alone shows nothing. It counts only at
//! routers that have marked the rule's packets as dropped and are still heard, and only if those are too many to be all
//! liars. Nor does it count while some entrance of the flood may be hiding it. One matching sample at any router keeps the
//! rule too. So liars can keep a rule that is no longer needed, but cannot have one withdrawn.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwatch_model::flowspec::Match;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{Mono, UnixMs};

use crate::traffic::{Point, Traffic};

/// A router that still shows a rule's packets after so long does not hide them.
const TIME_TO_INSTALL: Duration = Duration::from_secs(2);

/// For one attack.
#[derive(Clone, Debug, Default)]
pub struct Sightings {
    rules: BTreeMap<Match, Sighting>,
    /// The routers that have marked a drop by any of its rules.
    markers: BTreeSet<VantageId>,
    /// The routers that have shown packets of its rules, and whether each has shown any once the rule was in force.
    entrances: BTreeMap<VantageId, bool>,
}

#[derive(Clone, Debug, Default)]
struct Sighting {
    /// The routers that have marked its packets as dropped. None if it has never matched a sample.
    markers: Option<BTreeSet<VantageId>>,
    /// The time of the newest sample in its first read.
    known_since: Option<UnixMs>,
    absent_since: Option<Mono>,
}

impl Sightings {
    /// The rules whose packets were absent from the last read.
    pub fn absent(&self) -> impl Iterator<Item = Match> {
        self.rules.iter().filter(|(_, own)| own.absent_since.is_some()).map(|(&rule, _)| rule)
    }

    /// Takes each read in turn. Returns those of the `rules` whose packets have been absent for the `hold`.
    pub fn stopped(&mut self, traffic: &Traffic, rules: &[Match], now: Mono, hold: Duration) -> Vec<Match> {
        self.rules.retain(|rule, _| rules.contains(rule));
        let newest = traffic.recent.iter().map(|point| point.header.at_ms).max();
        let mut seen = BTreeSet::new();
        for &rule in rules {
            let own = self.rules.entry(rule).or_default();
            own.known_since = own.known_since.or(newest);
            for Point { header, .. } in traffic.risen.iter().filter(|point| point.is_matched_by(&[rule])) {
                let marker = (header.is_discarded == Some(true)).then_some(header.vantage);
                own.markers.get_or_insert_default().extend(marker);
                self.markers.extend(marker);
                let is_late = own.known_since.is_some_and(|since| header.at_ms > since + TIME_TO_INSTALL);
                *self.entrances.entry(header.vantage).or_default() |= marker.is_some() || is_late;
                seen.insert(rule);
            }
        }
        let may_be_hidden = self.entrances.values().any(|shows_all| !shows_all);
        let has_stopped = |rule: &Match| {
            let own = self.rules.entry(*rule).or_default();
            let markers = own.markers.as_ref().unwrap_or(&self.markers);
            let heard = traffic.recent.iter().filter(|point| markers.contains(&point.header.vantage));
            let is_absent = !seen.contains(rule) && !may_be_hidden && traffic.sure_count(heard) > 0.0;
            own.absent_since = is_absent.then(|| own.absent_since.unwrap_or(now));
            own.absent_since.is_some_and(|since| now.since(since) >= hold)
        };
        rules.iter().copied().filter(has_stopped).collect()
    }
}
