//! One lane's batches, from when they are numbered until the ledger's mark has passed them.

use std::collections::VecDeque;
use std::time::Duration;

use floodwatch_model::run::Batch;
use floodwatch_model::time::{LEASE, Mono, TICK};

use crate::Priority;

/// About one verdict's worth of full batches.
pub(crate) const FOLDED_AT_ONCE: usize = 256;
/// The batches for the next fold travel while one is being committed.
const WINDOW: usize = 2 * FOLDED_AT_ONCE;
/// A flood that must not wait may go beyond the window, up to this.
pub(crate) const MAX_IN_FLIGHT: usize = WINDOW + FOLDED_AT_ONCE;
/// So many of the oldest batches are repeated in each tick, since an alarm may be among them.
const EAGER_BATCHES: usize = 4;
/// The others are repeated when a commit across a continent would have acknowledged them.
pub(crate) const REPEAT_AFTER: Duration = Duration::from_millis(400);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct InFlight {
    pub acknowledged: u64,
    /// Numbered from `acknowledged + 1`.
    batches: VecDeque<Numbered>,
    /// When the mark last moved, or the first batch after it was numbered.
    progress_at: Mono,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Numbered {
    batch: Batch,
    priority: Priority,
    first_sent_at: Mono,
    sent_at: Mono,
}

impl InFlight {
    pub(super) fn newest(&self) -> u64 {
        self.acknowledged + self.batches.len() as u64
    }

    pub(super) fn batches(&self) -> impl Iterator<Item = &Batch> {
        self.batches.iter().map(|numbered| &numbered.batch)
    }

    pub(super) fn has_room(&self) -> bool {
        self.batches.len() < WINDOW
    }

    pub(super) fn has_room_for(&self, priority: Priority) -> bool {
        let overtakes = || self.batches.iter().rev().any(|numbered| priority.overtakes(numbered.priority));
        self.has_room() || (self.batches.len() < MAX_IN_FLIGHT && overtakes())
    }

    /// Whether the ledger has stopped taking this lane's batches.
    pub(super) fn is_stalled(&self, now: Mono) -> bool {
        !self.batches.is_empty() && self.stands_still(now)
    }

    pub(super) fn stands_still(&self, now: Mono) -> bool {
        now.since(self.progress_at) >= LEASE
    }

    pub(super) fn push(&mut self, now: Mono, batch: Batch) {
        if self.batches.is_empty() {
            self.progress_at = now;
        }
        let priority = Priority::highest_of(&batch.runs);
        self.batches.push_back(Numbered { batch, priority, first_sent_at: now, sent_at: now });
    }

    /// Gives the batches that the mark has passed, each with when it first left.
    pub(super) fn acknowledge(&mut self, now: Mono, mark: u64) -> Vec<(Batch, Mono)> {
        let count = mark.min(self.newest()).saturating_sub(self.acknowledged);
        if count > 0 {
            self.progress_at = now;
        }
        self.acknowledged += count;
        self.batches
            .drain(..count as usize)
            .map(|numbered| (numbered.batch, numbered.first_sent_at))
            .collect()
    }

    /// The batches to send now. While no server answers, only the oldest few are repeated, and the oldest few whose
    /// flood `goes_on`. Those date the attacks that another owner's word would open when the servers return.
    pub(super) fn take_due(
        &mut self,
        now: Mono,
        is_answered: bool,
        goes_on: impl Fn(&Batch) -> bool,
    ) -> impl Iterator<Item = &Batch> {
        let mut going_on = 0;
        self.batches.iter_mut().enumerate().filter_map(move |(place, numbered)| {
            let is_early_flood = !is_answered && going_on < EAGER_BATCHES && goes_on(&numbered.batch);
            going_on += usize::from(is_early_flood);
            let waited = now.since(numbered.sent_at);
            let is_eager = place < EAGER_BATCHES || is_early_flood;
            let is_due = if is_eager { waited >= TICK } else { is_answered && waited >= REPEAT_AFTER };
            is_due.then(|| {
                numbered.sent_at = now;
                &numbered.batch
            })
        })
    }
}
