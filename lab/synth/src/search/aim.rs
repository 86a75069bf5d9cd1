//! How well a move serves a goal.

use floodwatch_model::finding::Finding;
use floodwatch_model::time::UnixMs;
use floodwatch_model::verdict::{FloodKind, Ruling};
use floodwatch_model::view::CellView;

use crate::scenario::Goal;

/// What a judge makes of a move.
pub(super) struct Reaction {
    pub finding: Option<Finding>,
    pub view: CellView,
}

impl Reaction {
    /// Higher is better for the liars. The finding counts in tens, and the gauges break ties, so that
    /// the search still climbs while no move changes the finding. `kinds` are those of the cell's floods.
    pub(super) fn harm(&self, goal: Goal, kinds: &[FloodKind], now: UnixMs) -> f64 {
        let Self { finding, view } = self;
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
                tens(1 + evidence.kind.iter().filter(|kind| !kinds.contains(kind)).count())
            }),
        }
    }
}
