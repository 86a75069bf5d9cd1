//! One of a subscription's two streams. It leaves a server that is dead, stalled, late or cut off.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::ensure;
use floodwatch_model::status::{RegionStatus, Statuses};
use floodwatch_model::time::{Mono, Now};
use tokio::sync::mpsc;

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
}

impl Seats {
    pub fn new(servers: usize) -> Self {
        Self { servers, taken: Mutex::new([0, 1]) }
    }

    fn has_spare(&self) -> bool {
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
}

impl Lane {
    pub fn new(lane: usize, client: Client, seats: Arc<Seats>) -> Self {
        let follower = Follower::new(client, lane);
        Self { lane, follower, seats, clock: StreamClock::default(), sighted: Mono::default() }
    }

    pub async fn run(mut self, arrivals: mpsc::Sender<Arrival>) {
        loop {
            let server = self.follower.server();
            let (at, event) = self.next().await.unwrap_or_else(|error| (clock::now(), Event::Lost(error)));
            if let Event::Lost(_) = event {
                self.follower.move_to(self.seats.move_on(self.lane));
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
        ensure!(lag <= MAX_LAG, "the stream is {} ms behind", lag.as_millis());
        // "No verdict yet" is a confirmation too.
        let confirmed = |region: &RegionStatus| region.seq.is_some() || region.alarm_open == Some(false);
        if !self.seats.has_spare() || statuses.regions.iter().any(confirmed) {
            self.sighted = arrived;
        }
        ensure!(arrived.since(self.sighted) <= MAX_BLINDNESS, "it cannot confirm any region");
        Ok(())
    }
}
