//! What the shell around a node must do.

use std::ops::RangeInclusive;
use std::sync::Arc;

use floodwatch_ledger::Write;
use floodwatch_model::link::Alarm;
use floodwatch_model::names::{CellName, RegionName, ServerName};
use floodwatch_model::wire::note::Relearn;
use floodwatch_record::Revision;
pub use floodwatch_runs::Write as KeptWrite;

use crate::feed::Feed;
use crate::message::Message;
use crate::quorum::Ticket;
use crate::scribe::ScribeTask;

#[derive(Clone, Debug)]
pub enum Action {
    /// May be dropped if the link is down or full.
    Send { to: ServerName, message: Message },
    /// Write and sync it, then call `on_synced`. Stop the server if that fails.
    Write(Write),
    /// Read those slots for a peer, and give them to `on_loaded`. May be dropped.
    Load { to: ServerName, range: RangeInclusive<u64> },
    /// For the file with the runs of this server's judges, which the next start reads. Nothing waits for it.
    Keep(KeptWrite),
    /// For a [detached](crate::Node::detach_scribe) scribe, in place of any that it has not begun.
    Scribe(ScribeTask),
    /// Give it to every subscriber, in place of the last one.
    Publish(Arc<Feed>),
    /// Answers every read up to and including `up_to`.
    Answer { up_to: Ticket, feed: Arc<Feed> },
    /// Tell this server's judge of the cell to let its vantages relearn.
    Relearn(CellName, Relearn),
    /// For its judges of the region's links: whether the ledger holds their attack open.
    Alarm(RegionName, Alarm),
    /// The log has put this configuration in force. Fetch it, and call `set_topology`.
    Revision(Revision),
}
