//! The attacks that operators have called false alarms. Each list of attacks shows that, so the state holds them all.

use floodwatch_model::attack::{Attack, AttackId, Rate, Vector};
use floodwatch_model::mitigation::OrderKind;
use floodwatch_model::remarks::{Dismissal, Seen};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::orders::Given;
use crate::record::Begin;

/// Thirty a day for ten years, in about 6 MB of each checkpoint.
pub const MOST_DISMISSED: usize = 100_000;

/// A clone shares them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Dismissals {
    /// Each has the vectors that it covers. One from before 0.9.0 has none if its attack had ended, and covers all.
    marks: OrdMap<AttackId, (Dismissal, Option<Vec<Vector>>)>,
    /// Stored apart, since one from before 0.9.0 has none, and covers any size.
    #[serde(skip)]
    pub(crate) peaks: SeenPeaks,
}

pub(crate) type SeenPeaks = OrdMap<AttackId, Rate>;

impl Dismissals {
    /// For an order that the log has just taken. `open` is its attack, if that is open. A confirmation takes a dismissal back.
    pub(crate) fn apply(&mut self, given: &Given, open: Option<&Begin>) {
        let (OrderKind::Dismiss | OrderKind::Confirm, Some(id)) = (given.kind, &given.attack) else { return };
        self.marks.remove(id);
        self.peaks.remove(id);
        if given.kind == OrderKind::Dismiss {
            let seen = given.seen.as_ref();
            let vectors = seen.map(|seen| &seen.vectors).or(open.map(|begin| &begin.profile.vectors));
            self.marks
                .insert(id.clone(), (Dismissal { by: given.by.clone(), at_ms: given.at }, vectors.cloned()));
            self.peaks.extend(seen.map(|seen| (id.clone(), Rate { pps: seen.peak_pps, bps: seen.peak_bps })));
        }
    }

    /// An attack that has outgrown its dismissal holds a flood that nobody has dismissed, so it gets no mark.
    pub fn mark(&self, attack: Attack) -> Attack {
        let own = self.marks.get(&attack.id).filter(|(_, vectors)| {
            let (vectors, peak) = (vectors.as_ref().unwrap_or(&attack.vectors).clone(), attack.peak().sure);
            let Rate { pps, bps } = self.peaks.get(&attack.id).copied().unwrap_or(peak);
            Seen { vectors, peak_pps: pps, peak_bps: bps }.covers(&attack.vectors, peak)
        });
        Attack { dismissed: own.map(|(dismissal, _)| dismissal.clone()), ..attack }
    }

    /// Whether the attack has been dismissed, though it may have outgrown that.
    pub fn has(&self, id: &AttackId) -> bool {
        self.marks.contains_key(id)
    }

    pub fn count(&self) -> usize {
        self.marks.len()
    }
}
