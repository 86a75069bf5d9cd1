//! The runs that a judge finds while it drops pages. They rest on a part of their samples, and a verdict cannot be taken
//! back. So they wait until another judge, or the senders' tapes, have had the time to give the whole.

use std::collections::BTreeMap;

use floodwatch_model::run::Run;

use super::tape::Deck;
use crate::report::Report;
use crate::time::{LATEST_MS, Ms};

/// Even the thinnest flood has ended by then if it is over, and one that goes on must be named.
const LONGEST_ACTIVE_MS: Ms = 15_000;

#[derive(Default)]
pub struct Withheld {
    pub is_busy: bool,
    busy_at: Ms,
    /// By number, each with the time at which it was found.
    runs: BTreeMap<u64, (Ms, Run)>,
    newest: Option<u64>,
}

impl Withheld {
    /// Takes out the runs that must wait, and adds those that have.
    pub fn sift(&mut self, now: Ms, deck: &Deck, reports: &mut Vec<Report>) {
        if self.is_busy {
            self.busy_at = now;
        }
        let known = self.newest;
        reports.retain(|report| {
            let Report::Run(run) = report else { return true };
            let number = run.id.number;
            self.newest = self.newest.max(Some(number));
            let found_at = self.runs.get(&number).map(|(at, _)| *at);
            let found_at = found_at.or((self.is_busy && Some(number) > known).then_some(now));
            self.runs.extend(found_at.map(|at| (number, (at, run.clone()))));
            found_at.is_none()
        });
        let due = self.runs.extract_if(.., |_, (found_at, run)| match run.is_active() {
            true => !self.is_busy || now >= *found_at + LONGEST_ACTIVE_MS,
            false => !(self.is_busy || deck.may_date(now, self.busy_at)) || now >= *found_at + LATEST_MS,
        });
        reports.extend(due.map(|(_, (_, run))| Report::Run(run)));
    }
}
