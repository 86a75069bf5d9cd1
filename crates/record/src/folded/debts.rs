//! What each owner has last said that it owes.

use std::collections::BTreeMap;

use floodwatch_model::run::{Incarnation, Owed};
use serde::{Deserialize, Serialize};

pub type DebtLog = BTreeMap<Incarnation, HeldDebts>;

/// An owner's debts, with their dates corrected to the members' time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldDebts {
    /// That of the batch which listed them. An owner that is restored from a snapshot gives out its numbers again.
    pub round: u32,
    pub owed: Owed,
}

impl HeldDebts {
    pub fn is_newer_than(&self, other: &Self) -> bool {
        (self.round, self.owed.number) > (other.round, other.owed.number)
    }
}
