//! What a stream brings.

use std::sync::Arc;

use floodwatch_model::mitigation::Order;
use floodwatch_model::status::Statuses;
use floodwatch_model::time::{Mono, Now};
use floodwatch_model::verdict::Verdict;

use crate::{Error, Seen};

/// One piece of news from one stream. The parts of an update arrive in turn: orders, verdicts, and then statuses.
#[derive(Debug)]
pub struct Arrival {
    /// An index into [`crate::Client::servers`].
    pub server: usize,
    /// Which of the two streams. Each resumes from its own cursor when it changes server.
    pub lane: usize,
    /// Read when the event came off the socket, before it was parsed.
    pub at: Now,
    pub event: Event,
}

#[derive(Debug)]
pub enum Event {
    /// The server accepted a stream that was requested at this time.
    Connected(Mono),
    Verdict(Verdict),
    Statuses(Statuses),
    /// All orders that stand, at the start and whenever they change, if the client follows them.
    Orders(Arc<[Order]>),
    /// The stream ended or could not start. The lane tries the next server by itself.
    Lost(Error),
    /// The ledger was restored or replaced, so these verdicts no longer count. Their regions start over on
    /// the board, and both streams start again with no cursor.
    Restored(Vec<Seen>),
}
