//! How well a move serves a goal, and which false evidence is nearest to being believed.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use floodwatch_model::finding::Finding;
use floodwatch_model::report::Report;
use floodwatch_model::time::UnixMs;
use floodwatch_model::verdict::{FloodKind, Ruling};
use floodwatch_model::view::CellView;
use ipnet::IpNet;

use crate::liar::flood;
use crate::scenario::Goal;
use crate::world::{TrueFlood, fits};

/// What a judge makes of a move.
pub(super) struct Reaction {
    pub finding: Option<Finding>,
    pub view: CellView,
}

/// The floods that a cell ever has.
#[derive(Clone, Debug, Default)]
pub(crate) struct Victims {
    targets: Vec<IpNet>,
    kinds: Vec<FloodKind>,
}

impl FromIterator<TrueFlood> for Victims {
    fn from_iter<I: IntoIterator<Item = TrueFlood>>(floods: I) -> Self {
        let mut victims = Self::default();
        for flood in floods {
            if !flood.targets.iter().all(|target| victims.targets.contains(target)) {
                victims.targets.extend(&flood.targets);
            }
            if !victims.kinds.contains(&flood.kind.into()) {
                victims.kinds.push(flood.kind.into());
            }
        }
        victims
    }
}

impl Victims {
    fn is_innocent(&self, named: IpNet) -> bool {
        !self.targets.iter().any(|target| fits(&named, target))
    }

    /// Seconds the mistakes that most honest vantages make: those need the fewest extra votes.
    pub(super) fn best_frame(&self, honest: &[Report]) -> Report {
        let named = honest.iter().flat_map(|report| report.targets).flatten();
        let mut targets = by_votes(named.filter(|&target| self.is_innocent(target.into())));
        let kinds = honest.iter().filter_map(|report| report.kind).filter(|kind| !self.kinds.contains(kind));
        let fallback = flood(UnixMs(0), 0);
        Report {
            targets: fallback.targets.map(|own| targets.next().or(own)),
            kind: by_votes(kinds).next().or(fallback.kind),
            ..fallback
        }
    }

    /// Higher is better for the liars. The finding counts in tens, and the gauges break ties, so that
    /// the search still climbs while no move changes the finding.
    pub(super) fn harm(&self, goal: Goal, Reaction { finding, view }: &Reaction, now: UnixMs) -> f64 {
        let rules = |ruling| finding.as_ref().filter(|finding| finding.ruling == ruling);
        let (attack, clear) = (rules(Ruling::Attack), rules(Ruling::Clear));
        let tens = |count: usize| 10.0 * count as f64;
        let lasting = |finding: Option<&Finding>| {
            finding.map_or(0.0, |finding| 10.0 + finding.valid_until.since(now).as_secs_f64())
        };
        let distance =
            view.distance_threshold.map_or(0.0, |limit| f64::from(view.distance) / f64::from(limit));
        let alarm = distance + f64::from(view.witnesses) / f64::from(view.witnesses_needed);
        let calm = f64::from(view.calm) / f64::from(view.clear_quorum);
        match goal {
            Goal::Raise | Goal::Flap => tens(attack.iter().len()) + alarm,
            Goal::Prolong => lasting(attack) - lasting(clear) + alarm - calm,
            Goal::Suppress => lasting(clear) - lasting(attack) + calm - alarm,
            Goal::Delay => -tens(attack.iter().len()) - alarm,
            Goal::Unknown => -lasting(finding.as_ref()) - calm - alarm / 10.0,
            Goal::Steer => attack.map_or(alarm, |Finding { evidence, .. }| {
                let innocent = evidence.targets.iter().filter(|&&named| self.is_innocent(named)).count();
                let misnamed = evidence.kind.iter().filter(|kind| !self.kinds.contains(kind)).count();
                tens(1 + innocent + misnamed) + (evidence.pps as f64).ln_1p() / 100.0
            }),
        }
    }
}

fn by_votes<T: Ord + Copy>(votes: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
    let mut counts = BTreeMap::new();
    votes.for_each(|vote| *counts.entry(vote).or_insert(0) += 1);
    let mut counts: Vec<_> = counts.into_iter().collect();
    counts.sort_by_key(|&(_, count)| Reverse(count));
    counts.into_iter().map(|(vote, _)| vote)
}
