//! The last runs that the ledger has taken to their ends.
//!
//! A ledger that is rebuilt from a hub's copy, or from a backup, lacks its last slots. Without these it would date the ends
//! of its open attacks by its own last word of them, and never hear of the floods that came and went since.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::run::Run;
use floodwatch_model::time::Mono;

/// A ledger remembers each ended attack for an hour at least, so it records none of these twice, even
/// though a restart begins this time anew.
const KEPT_FOR: Duration = Duration::from_secs(1800);
const MOST_RUNS: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Settled(VecDeque<(Mono, Arc<Run>)>);

impl Settled {
    pub(super) fn push(&mut self, now: Mono, run: Arc<Run>) {
        while self.0.len() >= MOST_RUNS || self.0.front().is_some_and(|(at, _)| now.since(*at) > KEPT_FOR) {
            self.0.pop_front();
        }
        self.0.push_back((now, run));
    }

    /// Takes a run from before a restart, whose flood ended `age` ago.
    pub(super) fn restore(&mut self, now: Mono, age: Duration, run: Run) {
        if age <= KEPT_FOR {
            self.push(now, run.into());
        }
    }

    pub(super) fn runs(&self) -> impl Iterator<Item = &Arc<Run>> {
        self.0.iter().map(|(_, run)| run)
    }

    /// The newest first.
    pub(super) fn take(&mut self, now: Mono) -> impl Iterator<Item = Arc<Run>> + use<> {
        let all = std::mem::take(&mut self.0).into_iter().rev();
        all.take_while(move |(at, _)| now.since(*at) <= KEPT_FOR).map(|(_, run)| run)
    }
}
