//! What an adaptive policy has learned from an attack's samples.

use std::collections::BTreeSet;

use floodwatch_model::flowspec::Match;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Mining {
    /// The newest comes first.
    pub rules: Vec<Match>,
    /// The fixed rules whose packets have stopped.
    pub stopped: BTreeSet<Match>,
    /// How many vectors and ports the attack had when its samples were last read.
    pub vectors_read: usize,
    /// Whether its samples are overdue.
    pub is_unread: bool,
    /// Whether too much of the flood has passed the rules for too long. That stays so, lest a diversion come and go.
    pub falls_short: bool,
}

impl Mining {
    pub fn is_blank(&self) -> bool {
        *self == Self::default()
    }
}
