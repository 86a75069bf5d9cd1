//! Sends the active runs' sizes now, on a budget that does not grow with their number.
//!
//! Servers show the ledger's rough size for a run whose size has not come. So the budget goes to the runs for which that
//! is furthest off. A size that has halved or doubled is a change, and does not wait for the budget.

use std::time::Duration;

use floodwatch_model::run::{RunId, Size, SizeNow};
use floodwatch_model::time::Mono;
use floodwatch_model::wire::runs::page_of;

use super::Outbox;

/// A page holds some 50 sizes, so up to about 330 runs have theirs sent every second.
const PAGE_EVERY: Duration = Duration::from_millis(150);

/// How far the ledger's size of a run is off. It goes by the sure figures, so that no liar can use up the budget.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct SizeError {
    is_over_double: bool,
    bps: u64,
}

impl SizeError {
    pub(super) fn between(told: Size, now: Size) -> Self {
        let is_over_double = |one: u64, other: u64| one.abs_diff(other) > one.min(other);
        let (told, now) = (told.sure, now.sure);
        Self {
            is_over_double: is_over_double(told.pps, now.pps) || is_over_double(told.bps, now.bps),
            bps: told.bps.abs_diff(now.bps),
        }
    }
}

impl Outbox {
    /// It takes the place of the same run's last size, if that has not been sent.
    pub fn put_size(&mut self, now: Mono, size: SizeNow) {
        let id = RunId { by: self.me, number: size.number };
        let Some(first_seen_at) = self.entries.get(&id).map(|entry| entry.run.first_seen_at) else { return };
        if let Some(lasted_ms) = size.lasted_ms {
            self.on_sight(now, id, first_seen_at + Duration::from_millis(lasted_ms));
        }
        self.change(now, id, |entry| entry.set_size(size));
    }

    /// Call it in each tick, until it gives none or there is no room for another datagram.
    pub fn next_sizes(&mut self, now: Mono) -> Option<Vec<SizeNow>> {
        self.queues.sizes.last().filter(|(error, _)| error.is_over_double || now >= self.sizes_due)?;
        self.sizes_due = now + PAGE_EVERY;
        let size_of = |id: RunId| Some(SizeNow { lasted_ms: None, ..self.entries[&id].unsent_size?.1 });
        let page = page_of(self.queues.sizes.iter().rev().filter_map(|&(_, id)| size_of(id)));
        for &SizeNow { number, .. } in &page {
            self.change(now, RunId { by: self.me, number }, |entry| entry.unsent_size = None);
        }
        Some(page)
    }
}
