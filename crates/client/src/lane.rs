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
use tokio::sync::mpsc;

use crate::board::is_confirmed;
use crate::stream_clock::StreamClock;
use crate::{Arrival, Client, Error, Event, Follower, RawEvent, clock};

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

pub(crate) struct Lane {
    lane: usize,
    follower: Follower,
    seats: Arc<Seats>,
    clock: StreamClock,
    /// When this server last confirmed a verdict.
    sighted: Mono,
    has_spoken: bool,
}

impl Lane {
    pub fn new(lane: usize, client: Client, seats: Arc<Seats>, cursor: Option<&str>) -> Self {
        let follower = Follower::new(client, seats.taken()[lane]).resuming(cursor);
        Self {
            lane,
            follower,
            seats,
            clock: StreamClock::default(),
            sighted: Mono::default(),
            has_spoken: false,
        }
    }

    pub async fn run(mut self, arrivals: mpsc::Sender<Arrival>) {
        loop {
            let server = self.follower.server();
            let (at, event) = self.next().await.unwrap_or_else(|error| (clock::now(), Event::Lost(error)));
            let is_asked = &self.seats.is_asked_to_leave[self.lane];
            let leaves = match event {
                Event::Lost(_) => true,
                // A request that came before this server's first word was not about its worth.
                Event::Statuses(_) => {
                    is_asked.swap(false, Relaxed) & mem::replace(&mut self.has_spoken, true)
                }
                _ => false,
            };
            if leaves {
                self.follower.move_to(self.seats.move_on(self.lane));
                self.has_spoken = false;
            }
            if arrivals.send(Arrival { server, lane: self.lane, at, event }).await.is_err() {
                return;
            }
        }
    }

    async fn next(&mut self) -> Result<(Now, Event), Error> {
        let (at, raw) = self.follower.next().await?;
        Ok((at, self.parse(at.mono, raw).map_err(|why| self.follower.unavailable(why))?))
    }

    fn parse(&mut self, arrived: Mono, raw: RawEvent) -> anyhow::Result<Event> {
        Ok(match raw {
            RawEvent::Connected(asked) => {
                (self.clock, self.sighted) = (StreamClock::new(asked), arrived);
                Event::Connected(asked)
            }
            RawEvent::Verdict(json) => Event::Verdict(serde_json::from_str(&json)?),
            RawEvent::Statuses(json) => {
                let statuses = serde_json::from_str(&json)?;
                self.check_health(arrived, &statuses)?;
                Event::Statuses(statuses)
            }
        })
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
