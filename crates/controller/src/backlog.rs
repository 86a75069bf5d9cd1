//! The verdicts that an output is still owed, behind each region's cursor.
//!
//! The cursor moves on without waiting for the output, so that a verdict that it rejects holds up no
//! diversion. Only their number is stored. The oldest are kept here, and the ledger has the rest.

use std::collections::{BTreeMap, VecDeque};

use floodwatch_model::names::RegionName;
use floodwatch_model::verdict::Verdict;

use crate::state::Cursor;

const MOST_KEPT: usize = 1_000;

/// Each queue starts at the oldest verdict that is owed, and has no gap.
#[derive(Debug, Default)]
pub struct Backlog(BTreeMap<RegionName, VecDeque<Verdict>>);

impl Backlog {
    /// The cursor that follows `cursor` when `verdict` comes.
    pub fn advance(&mut self, cursor: Option<Cursor>, verdict: Verdict) -> Cursor {
        let kept = self.0.entry(verdict.region.clone()).or_default();
        let Some(Cursor { verdict: passed, owed, .. }) = cursor.filter(|cursor| !cursor.delivered) else {
            kept.clear();
            return Cursor { verdict, delivered: false, owed: 0 };
        };
        if kept.len() as u64 == owed && kept.len() < MOST_KEPT {
            kept.push_back(passed);
        }
        Cursor { verdict, delivered: false, owed: owed.saturating_add(1) }
    }

    /// The region's next verdict to report, if there is one and it is at hand.
    pub fn next<'a>(&'a self, cursor: &'a Cursor) -> Option<&'a Verdict> {
        match cursor.owed {
            0 => (!cursor.delivered).then_some(&cursor.verdict),
            _ => self.0.get(&cursor.verdict.region)?.front(),
        }
    }

    /// The `seq` after which the history must be read, if the next verdict is not at hand.
    pub fn missing(&self, cursor: &Cursor) -> Option<u64> {
        let after = cursor.verdict.seq.saturating_sub(cursor.owed).saturating_sub(1);
        (cursor.owed > 0 && self.next(cursor).is_none()).then_some(after)
    }

    pub fn on_history(&mut self, cursor: &Cursor, page: Vec<Verdict>) {
        if page.first().is_some_and(|first| self.missing(cursor) == Some(first.seq - 1)) {
            let owed = page.into_iter().take_while(|verdict| verdict.seq < cursor.verdict.seq);
            self.0.insert(cursor.verdict.region.clone(), owed.collect());
        }
    }

    pub fn on_delivered(&mut self, cursor: &mut Cursor, verdict: &Verdict) {
        if self.next(cursor) != Some(verdict) {
            return;
        }
        match self.0.get_mut(&verdict.region).and_then(VecDeque::pop_front) {
            Some(_) => cursor.owed -= 1,
            None => cursor.delivered = true,
        }
    }
}
