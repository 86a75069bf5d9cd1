//! One of a subscription's two streams. It leaves a server that is dead, stalled, late or cut off, and
//! when the subscription asks.

use std::mem;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::ensure;
use floodwatch_model::status::Statuses;
use floodwatch_model::time::{Mono, Now};
use floodwatch_model::update::StreamUpdate;
use floodwatch_model::verdict::Verdict;
use tokio::sync::mpsc;

use crate::board::is_confirmed;
use crate::standing_orders::StandingOrders;
use crate::stream_clock::StreamClock;
use crate::{Error, Follower, RawEvent, clock};

/// A stream that lags by more has little lease left to give, and a new connection sheds its backlog.
const MAX_LAG: Duration = Duration::from_millis(500);
/// How long a server may confirm no region at all, when there is another to try.
const MAX_BLINDNESS: Duration = Duration::from_secs(1);

/// Which server each lane is on, so that the two never share one.
pub(crate) struct Seats {
    servers: usize,
    taken: Mutex<[usize; 2]>,
    is_asked_to_leave: [AtomicBool; 2],
}

impl Seats {
    pub fn new(servers: usize, taken: [usize; 2]) -> Self {
        Self { servers, taken: Mutex::new(taken), is_asked_to_leave: Default::default() }
    }

    pub fn taken(&self) -> [usize; 2] {
        *self.taken.lock().expect("nothing panics under this lock")
    }

    pub fn ask_to_leave(&self, server: usize) {
        self.is_asked_to_leave[usize::from(self.taken()[1] == server)].store(true, Relaxed);
    }

    pub fn has_spare(&self) -> bool {
        self.servers > 2
    }

    fn move_on(&self, lane: usize) -> usize {
        let mut taken = self.taken.lock().expect("nothing panics under this lock");
        let mut next = (taken[lane] + 1) % self.servers;
        if next == taken[1 - lane] {
            next = (next + 1) % self.servers;
        }
        taken[lane] = next;
        next
    }
}

/// What a lane hands to its subscription. The fields are those of an [`crate::Arrival`].
pub(crate) struct Delivery {
    pub server: usize,
    pub lane: usize,
    pub at: Now,
    pub event: LaneEvent,
}

pub(crate) enum LaneEvent {
    Connected(Mono),
    Update {
        verdicts: Vec<Verdict>,
        statuses: Option<Statuses>,
        /// All that stand, whenever the statuses vouch for them.
        orders: Option<StandingOrders>,
    },
    Lost(Error),
}

pub(crate) struct Lane {
    lane: usize,
    follower: Follower,
    seats: Arc<Seats>,
    clock: StreamClock,
    /// When this server last confirmed a verdict.
    sighted: Mono,
    has_spoken: bool,
    /// None until this connection has told of them.
    orders: Option<StandingOrders>,
    reason_to_leave: Option<anyhow::Error>,
}

impl Lane {
    pub fn new(lane: usize, follower: Follower, seats: Arc<Seats>) -> Self {
        Self {
            lane,
            follower,
            seats,
            clock: StreamClock::default(),
            sighted: Mono::default(),
            has_spoken: false,
            orders: None,
            reason_to_leave: None,
        }
    }

    pub async fn run(mut self, deliveries: mpsc::Sender<Delivery>) {
        loop {
            let server = self.follower.server();
            let (at, event) =
                self.next().await.unwrap_or_else(|error| (clock::now(), LaneEvent::Lost(error)));
            let is_asked = &self.seats.is_asked_to_leave[self.lane];
            let leaves = match event {
                LaneEvent::Lost(_) => true,
                // A request that came before this server's first word was not about its worth.
                LaneEvent::Update { statuses: Some(_), .. } => {
                    is_asked.swap(false, Relaxed) & mem::replace(&mut self.has_spoken, true)
                }
                _ => false,
            };
            if leaves {
                self.follower.move_to(self.seats.move_on(self.lane));
                self.has_spoken = false;
            }
            if deliveries.send(Delivery { server, lane: self.lane, at, event }).await.is_err() {
                return;
            }
        }
    }

    async fn next(&mut self) -> Result<(Now, LaneEvent), Error> {
        if let Some(why) = self.reason_to_leave.take() {
            return Err(self.follower.unavailable(why));
        }
        let (at, raw) = self.follower.next().await?;
        Ok((at, self.parse(at.mono, raw).map_err(|why| self.follower.unavailable(why))?))
    }

    fn parse(&mut self, arrived: Mono, raw: RawEvent) -> anyhow::Result<LaneEvent> {
        let mut update = StreamUpdate::default();
        match raw {
            RawEvent::Connected(asked) => {
                (self.clock, self.sighted, self.orders) = (StreamClock::new(asked), arrived, None);
                return Ok(LaneEvent::Connected(asked));
            }
            RawEvent::Verdict(json) => update.verdicts.push(serde_json::from_str(&json)?),
            RawEvent::Statuses(json) => update.statuses = Some(serde_json::from_str(&json)?),
            RawEvent::Update(json) => update = serde_json::from_str(&json)?,
        }
        let StreamUpdate { verdicts, statuses, orders: changes } = update;
        if let Some(changes) = changes {
            self.orders.get_or_insert_default().apply(changes);
        }
        if let Some(Err(why)) = statuses.as_ref().map(|statuses| self.check_health(arrived, statuses)) {
            // The cursor has passed these verdicts, so they are handed on before the lane leaves.
            self.reason_to_leave = Some(why);
            return Ok(LaneEvent::Update { verdicts, statuses: None, orders: None });
        }
        let is_vouched = statuses.iter().flat_map(|statuses| &statuses.regions).any(is_confirmed);
        Ok(LaneEvent::Update { verdicts, statuses, orders: self.orders.clone().filter(|_| is_vouched) })
    }

    fn check_health(&mut self, arrived: Mono, statuses: &Statuses) -> anyhow::Result<()> {
        let lag = self.clock.observe(arrived, statuses);
        ensure!(lag <= MAX_LAG, "the stream has fallen behind");
        if !self.seats.has_spare() || statuses.regions.iter().any(is_confirmed) {
            self.sighted = arrived;
        }
        ensure!(arrived.since(self.sighted) <= MAX_BLINDNESS, "it cannot confirm any region");
        Ok(())
    }
}
