//! Follows two servers at once, so that losing one costs no time.

use std::sync::Arc;

use floodwatch_model::status::Statuses;
use floodwatch_model::time::{Mono, Now};
use floodwatch_model::verdict::Verdict;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::lane::{Lane, Seats};
use crate::{Board, Client, Error};

/// When the reader falls this far behind, the streams wait; their cursors see that nothing is lost.
const QUEUE_LEN: usize = 64;

/// One raw event of one stream.
#[derive(Debug)]
pub struct Arrival {
    /// An index into [`Client::servers`].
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
    /// The stream ended or could not start. The lane tries the next server by itself.
    Lost(Error),
}

/// Two streams and their merge. Dropping it closes both.
pub struct Subscription {
    arrivals: mpsc::Receiver<Arrival>,
    board: Board,
    _lanes: JoinSet<()>,
}

impl Subscription {
    /// Starts on the client's first two servers. Needs a Tokio runtime.
    pub fn new(client: &Client) -> Self {
        let (sender, arrivals) = mpsc::channel(QUEUE_LEN);
        let seats = Arc::new(Seats::new(client.servers().len()));
        let lanes = (0..client.servers().len().min(2))
            .map(|lane| Lane::new(lane, client.clone(), seats.clone()).run(sender.clone()))
            .collect();
        Self { arrivals, board: Board::default(), _lanes: lanes }
    }

    /// The next event of either stream, which the board has already taken in. Safe to cancel.
    pub async fn next(&mut self) -> Arrival {
        let arrival = self.arrivals.recv().await.expect("lanes run until the subscription is dropped");
        match &arrival.event {
            Event::Connected(asked) => self.board.on_connected(arrival.server, *asked),
            Event::Verdict(verdict) => _ = self.board.on_verdict(verdict),
            Event::Statuses(statuses) => self.board.on_statuses(arrival.at, arrival.server, statuses),
            Event::Lost(_) => {}
        }
        arrival
    }

    /// New streams, with nothing of the old ones but the board.
    pub(crate) fn start_over(&mut self, client: &Client) {
        *self = Self { board: std::mem::take(&mut self.board), ..Self::new(client) };
    }

    pub(crate) fn board_mut(&mut self) -> &mut Board {
        &mut self.board
    }

    /// Read it with [`crate::clock::now`].
    pub fn board(&self) -> &Board {
        &self.board
    }
}
