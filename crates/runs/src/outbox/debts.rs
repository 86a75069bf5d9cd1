//! The debts that an owner's heartbeats list.
//!
//! A new debt is in the very next batch, so the ledger has it no later than any run that touches it. A paid one stays
//! until the ledger has the runs of its replay, which a heartbeat could overtake.

use std::collections::BTreeSet;

use floodwatch_model::run::{Debts, Owed, RunId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct DebtList {
    /// As the owner has last said.
    present: Debts,
    listed: Owed,
    /// The number of the list in the last heartbeat.
    told: u64,
    /// The replayed runs that the outbox holds.
    replayed: BTreeSet<RunId>,
}

impl DebtList {
    pub fn listed(&self) -> &Owed {
        &self.listed
    }

    pub fn owe(&mut self, debts: Debts) {
        if debts != self.present {
            self.present = debts;
            self.list(match self.replayed.is_empty() {
                true => self.present.clone(),
                false => self.listed.debts.iter().chain(self.present.iter()).cloned().collect(),
            });
        }
    }

    /// Call it whenever the outbox takes up a run, or lets go of one.
    pub fn on_held(&mut self, id: RunId, is_held: bool) {
        if is_held && id.series().1 > 0 {
            self.replayed.insert(id);
        } else if self.replayed.remove(&id) && self.replayed.is_empty() {
            self.list(self.present.clone());
        }
    }

    pub fn on_heartbeat(&mut self) {
        self.told = self.listed.number;
    }

    pub fn has_news(&self) -> bool {
        self.told != self.listed.number
    }

    /// Ends wait only for an owner that is live, so one that is replaying must be heard.
    pub fn is_paying(&self) -> bool {
        self.listed.debts.iter().any(|debt| !debt.is_away)
    }

    fn list(&mut self, debts: Debts) {
        if debts != self.listed.debts {
            self.listed = Owed { number: self.listed.number + 1, debts };
        }
    }
}
