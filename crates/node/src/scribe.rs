//! Checkpoints of the ledger's state.
//!
//! With 100,000 attacks one takes longer to encode than an alarm may. So the recorder only takes a snapshot, and a scribe
//! can encode that on a thread for which no vote, lease or verdict waits.

use bytes::Bytes;
use floodwatch_ledger::Link;
use floodwatch_record::Snapshot;

/// The state after one slot.
#[derive(Clone, Debug)]
pub struct ScribeTask(pub(crate) Link, pub(crate) Box<Snapshot>);

impl ScribeTask {
    /// Pass the result to [`crate::Node::on_checkpoint`].
    pub fn run(&self) -> (Link, Bytes) {
        (self.0, self.1.checkpoint().into())
    }
}
