//! The ranks of the rows that a folder writes.
//!
//! An `apply` may reach one zone today and another tomorrow, when it is run again. Its rows must have one rank in both, or
//! they would undo in the second zone what the API has done in both meanwhile. So the first try fixes their stamp.

use serde::{Deserialize, Serialize};

use crate::Rows;

/// A stamp is None if no zone has been tried with it. The server then gives it one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stamps {
    /// Of the first revision that the zone has missed.
    first: Option<u64>,
    /// The rows that each later revision has changed.
    later: Vec<(Rows, Option<u64>)>,
}

impl Stamps {
    /// For a revision that changes these rows of the one that was tried last.
    pub fn then(mut self, rows: Rows) -> Self {
        self.later.extend((!rows.is_empty()).then_some((rows, None)));
        self
    }

    /// Gives the stamp to the revisions that have none.
    pub fn or(mut self, stamp: u64) -> Self {
        let all = self.later.iter_mut().map(|(_, own)| own).chain([&mut self.first]);
        all.for_each(|own| _ = own.get_or_insert(stamp));
        self
    }

    pub fn highest(&self) -> Option<u64> {
        self.later.iter().map(|(_, stamp)| *stamp).chain([self.first]).max().flatten()
    }

    /// All rows that the folder writes, each with its last stamp. `changed` are those that differ from the zone's base.
    pub fn of(&self, changed: Rows) -> Vec<(Rows, Option<u64>)> {
        let mut parts = vec![(changed, self.first)];
        for (rows, stamp) in &self.later {
            parts.iter_mut().for_each(|(earlier, _)| *earlier = earlier.without(rows));
            parts.push((rows.clone(), *stamp));
        }
        parts
    }
}
