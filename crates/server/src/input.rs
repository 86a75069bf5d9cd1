//! What the node's thread is told by the server's other threads.

use floodwatch_model::attack::Unconfirmed;
use floodwatch_model::finding::Finding;
use floodwatch_model::names::{CellName, RegionName, ServerName};
use floodwatch_model::run::TrackerNews;
use floodwatch_model::time::UnixMs;
use floodwatch_model::view::{CellView, VantageView};
use floodwatch_model::wire::runs::RunsPage;
use floodwatch_node::{Message, Outcome};
use tokio::sync::OwnedSemaphorePermit;

use crate::disk::DiskEvent;

/// From the judges, the peers, the disk and the recorder.
pub enum Input {
    Finding(Finding),
    Unconfirmed(RegionName, Vec<Unconfirmed>),
    Tracked(TrackerNews),
    /// With the stamp in its header.
    Runs(UnixMs, RunsPage),
    View(CellView),
    /// In the order of the roster.
    States(CellName, Vec<VantageView>),
    /// With the turn that it waited for, if it did.
    Message(ServerName, Message, Option<OwnedSemaphorePermit>),
    Disk(DiskEvent),
    Checkpoint(floodwatch_ledger::Link, bytes::Bytes),
    Outcome(Box<Outcome>),
}

impl Input {
    pub fn is_for_the_log(&self) -> bool {
        match self {
            Self::Message(_, message, _) => message.is_for_the_log(),
            Self::Disk(_) => true,
            Self::Finding(_)
            | Self::Unconfirmed(..)
            | Self::Tracked(_)
            | Self::Runs(..)
            | Self::View(_)
            | Self::States(..)
            | Self::Checkpoint(..)
            | Self::Outcome(_) => false,
        }
    }
}

impl From<DiskEvent> for Input {
    fn from(event: DiskEvent) -> Self {
        Self::Disk(event)
    }
}
