//! What the shell around a node must do.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use floodwatch_ledger::Write;
use floodwatch_model::attack::Recorded;
use floodwatch_model::link::Alarm;
use floodwatch_model::names::{CellName, RegionName, ServerName};
use floodwatch_model::wire::note::Relearn;
use floodwatch_record::Revision;

use crate::feed::Feed;
use crate::message::Message;
use crate::quorum::Ticket;

#[derive(Clone, Debug)]
pub enum Action {
    /// May be dropped if the link is down or full.
    Send { to: ServerName, message: Message },
    /// Write and sync it, then call `on_synced`. Stop the server if that fails.
    Write(Write),
    /// Read those slots for a peer, and give them to `on_loaded`. May be dropped.
    Load { to: ServerName, range: RangeInclusive<u64> },
    /// Floods and peaks that are not recorded yet. Store them in place of the last, for the next start, and then call
    /// `on_kept`. One that a later one has overtaken may be skipped.
    Keep(Bytes),
    /// Give it to every subscriber, in place of the last one.
    Publish(Arc<Feed>),
    /// Answers every read up to and including `up_to`.
    Answer { up_to: Ticket, feed: Arc<Feed> },
    /// Tell this server's judge of the cell to let its vantages relearn.
    Relearn(CellName, Relearn),
    /// For this server's judge of the region, if it has one. All open attacks are told at a start.
    Recorded(RegionName, Recorded),
    /// For its judges of the region's links: whether the ledger holds their attack open.
    Alarm(RegionName, Alarm),
    /// The log has put this configuration in force. Fetch it, and call `set_topology`.
    Revision(Revision),
}
