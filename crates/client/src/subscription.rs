//! Follows two servers at once, so that losing one costs no time.

use std::collections::btree_map::{BTreeMap, Entry};
use std::sync::Arc;
use std::time::{Duration, Instant};

use floodwatch_model::time::{Mono, Now};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::lane::{Lane, Seats};
use crate::{Arrival, Board, Client, Error, Event, Seen, clock, restore};

/// When the reader falls this far behind, the streams wait; their cursors see that nothing is lost.
const QUEUE_LEN: usize = 64;
const CHECK_LEDGER_EVERY: Duration = Duration::from_secs(2);
/// How long a server may be of no use before another is tried.
const TRADE_AFTER: Duration = Duration::from_secs(1);
/// A dead server is tried several times a second, but the same trouble is told only this often.
const QUIET_AFTER_TROUBLE: Duration = Duration::from_secs(60);

/// Two streams and their merge. Dropping it closes both.
pub struct Subscription {
    client: Client,
    board: Board,
    lanes: Lanes,
    /// The server that has been of no use, and since when.
    idle: Option<(usize, Mono)>,
    ledger_check: JoinSet<Vec<Seen>>,
}

struct Lanes {
    arrivals: mpsc::Receiver<Arrival>,
    seats: Arc<Seats>,
    _tasks: JoinSet<()>,
}

impl Lanes {
    fn start(client: &Client, servers: [usize; 2], cursor: Option<&str>) -> Self {
        let (sender, arrivals) = mpsc::channel(QUEUE_LEN);
        let seats = Arc::new(Seats::new(client.servers().len(), servers));
        let run = |lane| Lane::new(lane, client.clone(), seats.clone(), cursor).run(sender.clone());
        Self { arrivals, _tasks: (0..client.servers().len().min(2)).map(run).collect(), seats }
    }
}

impl Subscription {
    /// Starts on the client's first two servers. Needs a Tokio runtime.
    pub fn new(client: &Client) -> Self {
        Self::knowing(client, Board::default())
    }

    /// What the board has seen is checked against the ledger at once.
    pub(crate) fn knowing(client: &Client, board: Board) -> Self {
        let lanes = Lanes::start(client, [0, 1], None);
        let mut this =
            Self { client: client.clone(), board, lanes, idle: None, ledger_check: JoinSet::new() };
        this.check_ledger(Duration::ZERO);
        this
    }

    /// The next event of either stream, which the board has already taken in. Safe to cancel.
    pub async fn next(&mut self) -> Arrival {
        loop {
            let arrival = tokio::select! {
                biased;
                Some(gone) = self.ledger_check.join_next() => self.on_checked(gone.expect("a check does not panic")),
                arrival = self.lanes.arrivals.recv() => self.on_arrival(arrival.expect("lanes never end")),
            };
            if let Some(arrival) = arrival {
                return arrival;
            }
        }
    }

    /// Read it with [`crate::clock::now`].
    pub fn board(&self) -> &Board {
        &self.board
    }

    pub(crate) fn board_mut(&mut self) -> &mut Board {
        &mut self.board
    }

    /// New streams from the same servers. Nothing more of the old ones is handed out.
    pub(crate) fn resume(&mut self, cursor: Option<&str>) {
        self.lanes = Lanes::start(&self.client, self.lanes.seats.taken(), cursor);
    }

    /// Goes on with other servers or credentials. The new streams start at the present.
    pub(crate) fn change_client(&mut self, client: &Client) {
        *self = Self::knowing(client, std::mem::take(&mut self.board));
    }

    fn on_arrival(&mut self, arrival: Arrival) -> Option<Arrival> {
        let Arrival { server, at, .. } = arrival;
        match &arrival.event {
            Event::Connected(asked) => self.board.on_connected(server, *asked),
            Event::Verdict(_) if !self.board.follows(server) => return None,
            Event::Verdict(verdict) => _ = self.board.on_verdict(verdict),
            Event::Statuses(statuses) => {
                if let Some(gone) = self.board.on_statuses(at, server, statuses) {
                    return Some(self.start_over(gone));
                }
                self.trade_an_idle_server(at);
                return self.board.follows(server).then_some(arrival);
            }
            Event::Lost(_) | Event::Restored(_) => {}
        }
        Some(arrival)
    }

    fn trade_an_idle_server(&mut self, now: Now) {
        let seats = &self.lanes.seats;
        let idle = seats.has_spare().then(|| self.board.dispensable(now, seats.taken())).flatten();
        self.idle =
            idle.map(|server| self.idle.filter(|idle| idle.0 == server).unwrap_or((server, now.mono)));
        if let Some((server, _)) = self.idle.take_if(|idle| now.mono.since(idle.1) >= TRADE_AFTER) {
            seats.ask_to_leave(server);
        }
    }

    /// What was seen is noted before the wait, or a restored ledger's own verdicts could take its place.
    fn check_ledger(&mut self, wait: Duration) {
        let (client, ledger, seen) = (self.client.clone(), self.board.ledger().cloned(), self.board.seen());
        self.ledger_check = JoinSet::from_iter([async move {
            tokio::time::sleep(wait).await;
            if seen.is_empty() { seen } else { restore::gone(&client, ledger, seen).await }
        }]);
    }

    fn on_checked(&mut self, gone: Vec<Seen>) -> Option<Arrival> {
        gone.iter().for_each(|seen| self.board.forget(&seen.region));
        self.check_ledger(CHECK_LEDGER_EVERY);
        (!gone.is_empty()).then(|| self.start_over(gone))
    }

    fn start_over(&mut self, gone: Vec<Seen>) -> Arrival {
        self.resume(None);
        self.check_ledger(CHECK_LEDGER_EVERY);
        Arrival {
            server: self.lanes.seats.taken()[0],
            lane: 0,
            at: clock::now(),
            event: Event::Restored(gone),
        }
    }
}

/// The troubles that have been told lately.
#[derive(Default)]
pub(crate) struct Told(BTreeMap<String, Instant>);

impl Told {
    pub fn if_new(&mut self, error: Error) -> Option<Error> {
        self.0.retain(|_, told| told.elapsed() < QUIET_AFTER_TROUBLE);
        let Entry::Vacant(untold) = self.0.entry(error.to_string()) else { return None };
        untold.insert(Instant::now());
        Some(error)
    }
}
