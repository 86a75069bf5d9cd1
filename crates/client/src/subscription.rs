//! Follows two servers at once, so that losing one costs no time.

use std::collections::VecDeque;
use std::collections::btree_map::{BTreeMap, Entry};
use std::sync::Arc;
use std::time::{Duration, Instant};

use floodwatch_model::mitigation::Order;
use floodwatch_model::time::{LEASE, Mono, Now, UnixMs};
use floodwatch_model::update::{LastOrders, OrderProgress};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::lane::{Delivery, Lane, LaneEvent, Seats};
use crate::restore::Check;
use crate::standing_orders::StandingOrders;
use crate::{Arrival, Board, Client, Contents, Error, Event, Follower, Seen, clock, restore};

/// When the reader falls this far behind, the streams wait; their cursors see that nothing is lost.
const QUEUE_LEN: usize = 64;
/// While a verdict that was seen is in doubt.
const CHECK_LEDGER_EVERY: Duration = Duration::from_secs(2);
/// How long a server may be of no use before another is tried.
const TRADE_AFTER: Duration = Duration::from_secs(1);
/// A dead server is tried several times a second, but the same trouble is told only this often.
const QUIET_AFTER_TROUBLE: Duration = Duration::from_secs(60);

/// Two streams and their merge. Dropping it closes both.
pub struct Subscription {
    client: Client,
    board: Board,
    contents: Contents,
    lanes: Lanes,
    /// The parts of the last update that have not been handed out.
    ready: VecDeque<Arrival>,
    /// The newest that either stream has told of, and when one last vouched for them.
    orders: StandingOrders,
    orders_vouched_at: Option<Mono>,
    /// The cluster's time in the last statuses that came with orders, and when those arrived.
    orders_stamp: (UnixMs, Mono),
    /// The server that has been of no use, and since when.
    idle: Option<(usize, Mono)>,
    ledger_check: JoinSet<Check>,
    /// Whether a stream has begun since that check did.
    is_check_owed: bool,
}

struct Lanes {
    deliveries: mpsc::Receiver<Delivery>,
    seats: Arc<Seats>,
    _tasks: JoinSet<()>,
}

impl Lanes {
    fn start(client: &Client, contents: Contents, servers: [usize; 2], cursor: Option<&str>) -> Self {
        let (sender, deliveries) = mpsc::channel(QUEUE_LEN);
        let seats = Arc::new(Seats::new(client.servers().len(), servers));
        let run = |lane: usize| {
            let follower = Follower::new(client.clone(), servers[lane]).carrying(contents).resuming(cursor);
            Lane::new(lane, follower, seats.clone()).run(sender.clone())
        };
        Self { deliveries, _tasks: (0..client.servers().len().min(2)).map(run).collect(), seats }
    }
}

impl Subscription {
    /// Starts on the client's first two servers. Needs a Tokio runtime.
    pub fn new(client: &Client) -> Self {
        Self::knowing(client, Board::default(), StandingOrders::default())
    }

    /// What the board has seen is checked against the ledger at once.
    pub(crate) fn knowing(client: &Client, board: Board, orders: StandingOrders) -> Self {
        let contents = if client.follows_orders() { Contents::UpdatesWithOrders } else { Contents::Updates };
        let mut this = Self {
            client: client.clone(),
            board,
            contents,
            lanes: Lanes::start(client, contents, [0, 1], None),
            ready: VecDeque::new(),
            orders,
            orders_vouched_at: None,
            orders_stamp: Default::default(),
            idle: None,
            ledger_check: JoinSet::new(),
            is_check_owed: false,
        };
        this.check_ledger(Duration::ZERO);
        this
    }

    /// The next news of either stream. The board has already taken in the whole update that brought it, so a verdict
    /// never leaves its region unknown. Safe to cancel.
    pub async fn next(&mut self) -> Arrival {
        loop {
            if let Some(arrival) = self.ready.pop_front() {
                return arrival;
            }
            tokio::select! {
                biased;
                Some(check) = self.ledger_check.join_next() => self.on_checked(check.expect("a check does not panic")),
                delivery = self.lanes.deliveries.recv() => self.on_delivery(delivery.expect("lanes never end")),
            }
        }
    }

    /// The orders that stand, oldest first, with those that later ones have replaced. None unless the client
    /// [follows orders](Client::following_orders), and a server with a quorum has vouched for them within a lease.
    pub fn orders(&self, now: Now) -> Option<&Arc<[Order]>> {
        (now.mono.since(self.orders_vouched_at?) < LEASE).then_some(&self.orders.orders)
    }

    pub(crate) fn order_progress(&self) -> &OrderProgress {
        &self.orders.zones
    }

    pub(crate) fn last_orders(&self) -> &LastOrders {
        &self.orders.last_orders
    }

    /// The cluster's time, by which orders expire. None unless `orders` are known.
    pub fn cluster_time(&self, now: Now) -> Option<UnixMs> {
        let (stamp, arrived) = self.orders_stamp;
        self.orders(now).map(|_| stamp + now.mono.since(arrived))
    }

    /// Whether the board holds verdicts that have not been handed out.
    pub(crate) fn has_verdicts_ready(&self) -> bool {
        self.ready.iter().any(|arrival| matches!(arrival.event, Event::Verdict(_)))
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
        self.lanes = Lanes::start(&self.client, self.contents, self.lanes.seats.taken(), cursor);
        self.ready.clear();
        self.doubt_orders();
    }

    /// The ledger may be another by now, or an older one, so how far its orders had come no longer counts.
    fn doubt_orders(&mut self) {
        self.orders.doubt();
        self.orders_vouched_at = None;
    }

    /// Goes on with other servers or credentials. The new streams start at the present.
    pub(crate) fn change_client(&mut self, client: &Client) {
        self.doubt_orders();
        *self = Self::knowing(client, std::mem::take(&mut self.board), std::mem::take(&mut self.orders));
    }

    fn on_delivery(&mut self, Delivery { server, lane, at, event }: Delivery) {
        let arrival = |event| Arrival { server, lane, at, event };
        let (verdicts, statuses, is_prompt, orders) = match event {
            LaneEvent::Connected(asked) => {
                self.board.on_connected(server, asked);
                match self.ledger_check.is_empty() {
                    true => self.check_ledger(Duration::ZERO),
                    false => self.is_check_owed = true,
                }
                return self.ready.push_back(arrival(Event::Connected(asked)));
            }
            LaneEvent::Lost(error) => return self.ready.push_back(arrival(Event::Lost(error))),
            LaneEvent::Update { verdicts, statuses, is_prompt, orders } => {
                (verdicts, statuses, is_prompt, orders)
            }
        };
        // The statuses go to the board first, since they say whose ledger the rest is of.
        if let Some(statuses) = statuses.as_ref().filter(|_| is_prompt) {
            let followed = self.board.ledger().cloned();
            if let Some(gone) = self.board.on_statuses(at, server, statuses) {
                return self.start_over(gone);
            }
            if followed.as_ref() != self.board.ledger() {
                self.doubt_orders();
            }
            self.trade_an_idle_server(at);
        }
        if !self.board.follows(server) {
            return;
        }
        // Hubs and a zone's servers number their orders differently. A hub that lacks a zone's copy names no ledger.
        let orders = orders.filter(|told| {
            statuses.as_ref().is_some_and(|it| {
                it.ledger.as_ref() == self.board.ledger()
                    || it.ledger.is_none() && told.is_of_zones() && self.orders.is_of_zones()
            })
        });
        let statuses = statuses.filter(|_| is_prompt);
        if let (Some(statuses), Some(_)) = (&statuses, &orders) {
            self.orders_stamp = (statuses.now_ms, at.mono);
        }
        let vouched_at = if is_prompt { Some(at.mono) } else { self.orders_vouched_at };
        if let Some(changed) = orders.zip(vouched_at).and_then(|(orders, at)| self.take_orders(orders, at)) {
            self.ready.push_back(arrival(Event::Orders(changed)));
        }
        for verdict in verdicts {
            self.board.on_verdict(&verdict);
            self.ready.push_back(arrival(Event::Verdict(verdict)));
        }
        self.ready.extend(statuses.map(Event::Statuses).map(arrival));
    }

    /// Returns them if they are news. A server that is behind the other one vouches for nothing.
    fn take_orders(&mut self, told: StandingOrders, vouched_at: Mono) -> Option<Arc<[Order]>> {
        let before = self.orders_vouched_at.map(|_| self.orders.orders.clone());
        if !self.orders.join(&told) {
            return None;
        }
        self.orders_vouched_at = self.orders_vouched_at.max(Some(vouched_at));
        let after = &self.orders.orders;
        before.is_none_or(|before| !Arc::ptr_eq(&before, after) && before != *after).then(|| after.clone())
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
        self.is_check_owed = false;
        self.ledger_check = JoinSet::from_iter([async move {
            tokio::time::sleep(wait).await;
            restore::check(&client, ledger, seen).await
        }]);
    }

    fn on_checked(&mut self, Check { gone, has_doubt }: Check) {
        gone.iter().for_each(|seen| self.board.forget(&seen.region));
        if !gone.is_empty() {
            self.start_over(gone);
        } else if has_doubt || self.is_check_owed {
            self.check_ledger(CHECK_LEDGER_EVERY);
        }
    }

    fn start_over(&mut self, gone: Vec<Seen>) {
        self.resume(None);
        self.check_ledger(CHECK_LEDGER_EVERY);
        let server = self.lanes.seats.taken()[0];
        self.ready.push_back(Arrival { server, lane: 0, at: clock::now(), event: Event::Restored(gone) });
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

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    #[tokio::test]
    async fn a_lagging_stream_gives_an_order_before_the_verdicts_that_followed_it_but_vouches_for_nothing() {
        let client = Client::new(&["http://127.0.0.1:1".into()], None, None).unwrap().following_orders();
        let (mut subscription, began) = (Subscription::new(&client), clock::now());
        let mut deliver = |slot: u64, is_prompt, standing| {
            let status = json!({"region": "r0", "status": "clear", "seq": slot, "valid_until_ms": 1000});
            let verdict = json!({"region": "r0", "seq": slot, "epoch": slot, "status": "clear", "evidence":
                {"kind": null, "targets": [], "pps": 0, "bps": 0, "witnesses": 0, "heard": 0, "roster": 0, "distance": 0.0}});
            let mut orders = StandingOrders::default();
            orders.apply(
                from_value(json!({"slot": slot, "whole": true, "standing": standing, "ended": []})).unwrap(),
            );
            let statuses = from_value(json!({"regions": [status], "now_ms": 0})).ok();
            let verdicts = vec![from_value(verdict).unwrap()];
            let event = LaneEvent::Update { verdicts, statuses, is_prompt, orders: Some(orders) };
            let at = Now { mono: began.mono + Duration::from_secs(slot), ..began };
            subscription.on_delivery(Delivery { server: 0, lane: 0, at, event });
            let events = Vec::from_iter(subscription.ready.drain(..).map(|arrival| arrival.event));
            (events, subscription.orders(at).is_some())
        };
        assert!(deliver(1, true, json!([])).1);
        let (events, is_vouched) =
            deliver(2, false, json!([{"id": 1, "kind": "pause", "by": "noc", "given_ms": 0, "up_to": {}}]));
        assert!(
            matches!(&events[..], [Event::Orders(orders), Event::Verdict(_)] if orders.len() == 1),
            "{events:?}"
        );
        assert!(!is_vouched);
    }
}
