//! The attacks that operators have called false alarms. Each list of attacks shows that, so the state holds them all.

use floodwatch_model::attack::{Attack, AttackId, Vector};
use floodwatch_model::mitigation::OrderKind;
use floodwatch_model::remarks::Dismissal;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::orders::Given;
use crate::record::Begin;

/// Thirty a day for ten years, in about 4 MB of each checkpoint.
pub const MOST_DISMISSED: usize = 100_000;

/// Each has the vectors that its attack had then, unless that had ended. A clone shares them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Dismissals(OrdMap<AttackId, (Dismissal, Option<Vec<Vector>>)>);

impl Dismissals {
    /// For an order that the log has just taken. `open` is its attack, if that is open. A confirmation takes a dismissal back.
    pub(crate) fn apply(&mut self, given: &Given, open: Option<&Begin>) {
        match (given.kind, &given.attack) {
            (OrderKind::Dismiss, Some(id)) => {
                let dismissal = Dismissal { by: given.by.clone(), at_ms: given.at };
                self.0.insert(id.clone(), (dismissal, open.map(|begin| begin.profile.vectors.clone())));
            }
            (OrderKind::Confirm, Some(id)) => _ = self.0.remove(id),
            _ => {}
        }
    }

    /// A flood of another vector that has joined the attack since was never dismissed, so it lifts the mark.
    pub fn mark(&self, attack: Attack) -> Attack {
        let is_same = |known: &Vec<Vector>| attack.vectors.iter().all(|vector| known.contains(vector));
        let own = self.0.get(&attack.id).filter(|(_, vectors)| vectors.as_ref().is_none_or(is_same));
        Attack { dismissed: own.map(|(dismissal, _)| dismissal.clone()), ..attack }
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }
}
