//! What servers say to each other. Any message may be lost, repeated or late.

use floodwatch_model::finding::Finding;
use floodwatch_model::names::CellName;
use floodwatch_model::time::UnixMs;
use floodwatch_model::view::CellView;
use serde::{Deserialize, Serialize};

/// Encoded with postcard, so new variants go last, and any other change needs a new link version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    Ledger(floodwatch_ledger::Message),
    /// Sent to every server each tick, and at once when a judge sees something new.
    News {
        /// Whether the sender has caught up with the ledger.
        ready: bool,
        /// Its wall clock, uncorrected, so that no error is echoed back.
        clock: UnixMs,
        /// From the sender's own judges, since its last news.
        /// Under an open alarm, calm comes with the flood before it for 2 s.
        findings: Vec<Finding>,
        views: Vec<CellView>,
    },
    /// Floods that no recorded alarm overlaps, repeated to the members until one does.
    /// Each has the kind and rates of its `since`, not of its `seen`.
    Unrecorded(Vec<Finding>),
    /// An operator's command, for the cell's judges.
    Relearn(CellName),
}
