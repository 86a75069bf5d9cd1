//! The node's inputs and outputs for runs.

use std::sync::Arc;

use floodwatch_model::names::RegionName;
use floodwatch_model::run::{BatchId, TrackerNews};
use floodwatch_model::time::{Now, UnixMs};
use floodwatch_model::wire::runs::{News, ReceiptPage, RunsPage};
use floodwatch_runs::LedgerView;

use super::Node;
use super::recording::Need;
use crate::clock::Time;
use crate::held::HeldBatches;
use crate::recorder::Input;

impl Node {
    /// Takes a page from an owner, with the stamp in its header. The caller has checked that its sender is the one
    /// whose key sealed it, and speaks for its region and groups.
    pub fn on_runs(&mut self, now: Now, stamp: UnixMs, page: RunsPage) {
        let time = self.time(now);
        self.note_runs(time, stamp, &page);
        let need = match &page.news {
            News::Batch(batch) => Need::Urgent(batch.runs.len().max(1)),
            News::Sizes { .. } | News::Idle(_) => Need::Routine(1),
            News::Unconfirmed { .. } => return,
        };
        self.recording.add(Input::Runs(time, stamp, page), need);
    }

    /// Takes what the trackers of one of this server's own judges have found.
    pub fn on_tracked(&mut self, now: Now, news: TrackerNews) {
        let time = self.time(now);
        if let Some(grounds) = self.grounds.get_mut(&news.region) {
            if news.runs.iter().any(|run| run.is_active()) {
                grounds.on_doubt(time.mono);
            }
            if !news.sizes.is_empty() && time.is_known() {
                grounds.on_flooded(news.stamp.min(time.earliest));
            }
        }
        // A tracker reports each change only once.
        let need = if news.runs.is_empty() { Need::Routine(1) } else { Need::Vital };
        self.recording.add(Input::Tracked(time, news), need);
    }

    /// The pages to send to owners. Call it whenever [`Node::poll`] has returned none.
    pub fn take_receipts(&mut self) -> Vec<ReceiptPage> {
        std::mem::take(&mut self.recording.receipts)
    }

    /// Give each to this server's judges of its region.
    pub fn take_ledger_views(&mut self) -> Vec<LedgerView> {
        std::mem::take(&mut self.recording.views)
    }

    /// See [`HeldBatches::holds`].
    pub fn holds(&self, region: &RegionName, batch: BatchId) -> bool {
        self.held.holds(region, batch)
    }

    /// For judges on other threads. It changes only with a slot.
    pub fn held_batches(&self) -> &Arc<HeldBatches> {
        &self.held
    }

    /// Notes what the page means for its region's lease. `stamp` is when its owner sent it.
    pub(super) fn note_runs(&mut self, time: Time, stamp: UnixMs, page: &RunsPage) {
        let Some(grounds) = self.grounds.get_mut(&page.region) else { return };
        match &page.news {
            News::Batch(batch) if batch.runs.iter().any(|run| run.is_active()) => {
                if !self.state.region(&page.region).folds().marks(batch.id.sender).have_passed(batch.id) {
                    grounds.on_doubt(time.mono);
                }
            }
            News::Sizes { sender, sizes } if !sizes.is_empty() => {
                self.sizes.add(time.mono, &page.region, *sender, sizes)
            }
            _ => return,
        }
        if time.is_known() {
            grounds.on_flooded(stamp.min(time.earliest));
        }
    }
}
