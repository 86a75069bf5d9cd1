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
/// But a new one would have to fetch any verdicts in that backlog again, after three round trips and from a small
/// window. So a stream that brings verdicts has this long to catch up.
const LONGEST_BURST: Duration = Duration::from_secs(2);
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
        /// Late statuses vouch for nothing. Their orders still come before the verdicts that followed those.
        is_prompt: bool,
        /// All that stand, whenever the statuses confirm any region.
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
    /// When statuses last came in time, and when a verdict last came.
    prompt_at: Mono,
    verdict_at: Option<Mono>,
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
            prompt_at: Mono::default(),
            verdict_at: None,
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
                LaneEvent::Update { is_prompt: true, .. } => {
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
        self.verdict_at = if verdicts.is_empty() { self.verdict_at } else { Some(arrived) };
        // The cursor has passed these verdicts, so they are handed on even if the lane then leaves.
        let is_prompt = statuses.as_ref().is_some_and(|statuses| {
            self.is_prompt(arrived, statuses).map_err(|why| self.reason_to_leave = Some(why)) == Ok(true)
        });
        let is_confirming = statuses.iter().flat_map(|statuses| &statuses.regions).any(is_confirmed);
        let orders = self.orders.clone().filter(|_| is_confirming);
        Ok(LaneEvent::Update { verdicts, statuses, is_prompt, orders })
    }

    /// An error is a reason to leave the server.
    fn is_prompt(&mut self, arrived: Mono, statuses: &Statuses) -> anyhow::Result<bool> {
        if self.clock.observe(arrived, statuses) > MAX_LAG {
            let is_busy = self.verdict_at.is_some_and(|at| arrived.since(at) <= MAX_LAG);
            ensure!(
                is_busy && arrived.since(self.prompt_at) <= LONGEST_BURST,
                "the stream has fallen behind"
            );
            return Ok(false);
        }
        self.prompt_at = arrived;
        if !self.seats.has_spare() || statuses.regions.iter().any(is_confirmed) {
            self.sighted = arrived;
        }
        ensure!(arrived.since(self.sighted) <= MAX_BLINDNESS, "it cannot confirm any region");
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::Client;

    /// Each update has the time of its writing and of its arrival. Gives `S` where its statuses count, `-` where
    /// they do not, and `L` where the lane leaves.
    fn follow(has_verdicts: bool, updates: &[(u64, u64)]) -> String {
        let client = Client::new(&["http://127.0.0.1:1".into()], None, None).unwrap();
        let mut lane = Lane::new(0, Follower::new(client, 0), Seats::new(1, [0, 1]).into());
        let verdict = json!({"region": "r0", "seq": 1, "epoch": 1, "status": "clear", "evidence":
            {"kind": null, "targets": [], "pps": 0, "bps": 0, "witnesses": 0, "heard": 0, "roster": 0, "distance": 0.0}});
        let take = |&(written, arrived): &(u64, u64)| {
            let status =
                json!({"region": "r0", "status": "clear", "seq": 1, "valid_until_ms": written + 1000});
            let update = json!({"verdicts": Vec::from_iter(has_verdicts.then_some(&verdict)),
                "statuses": {"regions": [status], "now_ms": written}});
            let event =
                lane.parse(Mono(Duration::from_millis(arrived)), RawEvent::Update(update.to_string()));
            let Ok(LaneEvent::Update { verdicts, is_prompt, .. }) = event else { panic!("it is an update") };
            assert_eq!(verdicts.len(), usize::from(has_verdicts));
            lane.reason_to_leave.take().map_or(if is_prompt { 'S' } else { '-' }, |_| 'L')
        };
        updates.iter().map(take).collect()
    }

    #[test]
    fn a_lane_rides_out_a_burst_of_verdicts_but_no_other_lag() {
        let burst = [(100, 100), (200, 900), (300, 1500), (1500, 1600)];
        assert_eq!(follow(true, &burst), "S--S");
        assert_eq!(follow(false, &burst[..2]), "SL");
        assert_eq!(follow(true, &[(100, 100), (200, 900), (1500, 2200)]), "S-L", "a slow link");
        assert_eq!(follow(true, &[(100, 100), (200, 9000)]), "SL", "a reader that was paused");
    }
}
