//! One of a subscription's two streams. It carries its cursor from server to server.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use floodwatch_model::status::Statuses;
use floodwatch_model::time::{LEASE, Mono, Now};
use futures_util::StreamExt;
use reqwest::{Method, Response, StatusCode};
use sse_stream::SseByteStream;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::http::MAX_BODY_BYTES;
use crate::stream_clock::StreamClock;
use crate::{Arrival, Client, Error, Event, clock};

/// For the handshakes, and again for the first event.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Four missed status events.
const MAX_SILENCE: Duration = LEASE;
/// A stream that lags by more has little lease left to give, and a new connection sheds its backlog.
const MAX_LAG: Duration = Duration::from_millis(500);
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_millis(320);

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
    server: usize,
    cursor: Option<String>,
    pause: Duration,
    client: Client,
    seats: Arc<Seats>,
    arrivals: mpsc::Sender<Arrival>,
}

impl Lane {
    pub fn new(lane: usize, client: Client, seats: Arc<Seats>, arrivals: mpsc::Sender<Arrival>) -> Self {
        Self { lane, server: lane, cursor: None, pause: FIRST_PAUSE, client, seats, arrivals }
    }

    pub async fn run(mut self) {
        loop {
            let asked = clock::now().mono;
            let error = match self.connect().await {
                Ok(response) => {
                    self.tell(clock::now(), Event::Connected(asked)).await;
                    let Err(why) = self.follow(asked, response).await;
                    Error::unavailable(&self.client.servers()[self.server], why)
                }
                Err(error) => error,
            };
            // Such a cursor would be refused for ever. Without it the lane has a gap, which `Feed` fills.
            if matches!(error, Error::Refused { status: StatusCode::BAD_REQUEST, .. }) {
                self.cursor = None;
            }
            self.tell(clock::now(), Event::Lost(error)).await;
            self.server = self.seats.move_on(self.lane);
            sleep(self.pause).await;
            self.pause = (2 * self.pause).min(LONGEST_PAUSE);
        }
    }

    async fn connect(&self) -> Result<Response, Error> {
        let mut request = self.client.request(self.server, Method::GET, "/v1/stream");
        if let Some(cursor) = &self.cursor {
            request = request.header("Last-Event-ID", cursor);
        }
        timeout(CONNECT_TIMEOUT, self.client.send(self.server, request))
            .await
            .map_err(|_| Error::unavailable(&self.client.servers()[self.server], anyhow!("no answer")))?
    }

    /// Passes events on until there is a reason to leave this server.
    async fn follow(&mut self, asked: Mono, response: Response) -> anyhow::Result<Infallible> {
        let unparsed_bytes = AtomicUsize::new(0);
        let mut events = pin!(SseByteStream::new(response.bytes_stream().map(|chunk| {
            let chunk = chunk.map_err(io::Error::other)?;
            if unparsed_bytes.fetch_add(chunk.len(), Ordering::Relaxed) > MAX_BODY_BYTES {
                return Err(io::Error::other("an event is too large"));
            }
            Ok(chunk)
        })));
        let mut health = Health { clock: StreamClock::new(asked), sighted: asked };
        let mut patience = CONNECT_TIMEOUT;
        loop {
            let next = timeout(patience, events.next()).await.map_err(|_| anyhow!("the stream stalled"))?;
            let sse = next.context("the stream ended")??;
            let at = clock::now();
            unparsed_bytes.store(0, Ordering::Relaxed);
            patience = MAX_SILENCE;
            let mut healthy = Ok(());
            match (sse.event.as_deref(), &sse.data) {
                (Some("verdict"), Some(data)) => {
                    self.tell(at, Event::Verdict(serde_json::from_str(data)?)).await
                }
                (Some("status"), Some(data)) => {
                    let statuses = serde_json::from_str(data)?;
                    healthy = health.check(at.mono, &statuses, self.seats.has_spare());
                    self.pause = FIRST_PAUSE;
                    self.tell(at, Event::Statuses(statuses)).await;
                }
                // A later version may add kinds of event.
                _ => {}
            }
            if let Some(id) = sse.id {
                self.cursor = Some(id).filter(|id| !id.is_empty() && !id.contains(char::is_control));
            }
            healthy?;
        }
    }

    async fn tell(&self, at: Now, event: Event) {
        // It fails only once the subscription is gone, which also ends this task.
        _ = self.arrivals.send(Arrival { server: self.server, lane: self.lane, at, event }).await;
    }
}

/// Notices a server that still talks, but to no purpose.
struct Health {
    clock: StreamClock,
    /// When it last vouched for anything.
    sighted: Mono,
}

impl Health {
    fn check(&mut self, arrived: Mono, statuses: &Statuses, has_spare: bool) -> anyhow::Result<()> {
        let lag = self.clock.observe(arrived, statuses);
        ensure!(lag <= MAX_LAG, "the stream is {} ms behind", lag.as_millis());
        if !has_spare || statuses.regions.iter().any(|region| region.seq.is_some()) {
            self.sighted = arrived;
        }
        ensure!(arrived.since(self.sighted) <= 2 * LEASE, "it cannot confirm any region");
        Ok(())
    }
}
