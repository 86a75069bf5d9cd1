//! One server's event stream, unparsed. It reconnects with its cursor, so it has no gap and no repeat.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use floodwatch_config::Address;
use floodwatch_copies::HEADER;
use floodwatch_daemon::dns;
use floodwatch_model::time::{LEASE, Mono, Now};
use futures_util::stream::BoxStream;
use futures_util::{Stream, StreamExt};
use reqwest::header::HeaderValue;
use reqwest::{Method, StatusCode};
use sse_stream::{Sse, SseByteStream};
use tokio::time::{sleep, timeout};

use crate::{Client, Error, clock, knock, taking_compression, text_of};

const MAX_EVENT_BYTES: usize = 16 << 20;
/// For the handshakes, and again for the first event.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Four missed status events. Any byte ends a silence, so that a large event gets through a slow link.
const MAX_SILENCE: Duration = LEASE;
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_millis(320);
const BAD_CURSOR: [StatusCode; 3] =
    [StatusCode::BAD_REQUEST, StatusCode::CONFLICT, StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE];

/// Such a cursor would be refused for ever, so the follower drops it. That may leave a gap.
pub(crate) fn is_bad_cursor(error: &Error) -> bool {
    matches!(error, Error::Refused { status, .. } if BAD_CURSOR.contains(status))
}

#[derive(Debug)]
pub enum RawEvent {
    /// The server accepted a stream that was requested at this time.
    Connected(Mono),
    /// A `Verdict` in JSON.
    Verdict(String),
    /// `Statuses` in JSON.
    Statuses(String),
    /// A `StreamUpdate` in JSON.
    Update(String),
}

/// What a stream is asked to carry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Contents {
    #[default]
    VerdictsAndStatuses,
    /// Verdicts and the statuses after them as one event.
    Updates,
    UpdatesWithOrders,
    /// For a hub: each update has the ledger's slots as they are stored.
    Slots,
}

impl Contents {
    fn path(self) -> &'static str {
        match self {
            Self::VerdictsAndStatuses => "/v1/stream",
            Self::Updates => "/v1/stream?updates=true",
            Self::UpdatesWithOrders => "/v1/stream?updates=true&orders=true",
            Self::Slots => "/v1/replica/stream",
        }
    }
}

pub struct Follower {
    client: Client,
    server: usize,
    contents: Contents,
    cursor: Option<String>,
    connection: Option<Connection>,
    /// Before the next attempt to connect.
    pause: Duration,
    /// The servers that gave no answer at all to the last attempt.
    silent: BTreeSet<usize>,
}

impl Follower {
    /// `server` is an index into [`Client::servers`].
    pub fn new(client: Client, server: usize) -> Self {
        let (contents, silent) = Default::default();
        Self { client, server, contents, cursor: None, connection: None, pause: Duration::ZERO, silent }
    }

    pub fn carrying(self, contents: Contents) -> Self {
        Self { contents, ..self }
    }

    /// Starts after an event, or an answer, that had this cursor.
    pub fn resuming(self, cursor: Option<&str>) -> Self {
        Self { cursor: cursor.map(String::from), ..self }
    }

    pub fn server(&self) -> usize {
        self.server
    }

    /// Hangs up. The next call resumes on `server`.
    pub fn move_to(&mut self, server: usize) {
        self.connection = None;
        self.server = server;
    }

    /// The next event, and when it came. After an error, the next call pauses briefly and reconnects.
    /// Cancelling loses no event, but starts the wait for a stalled server again.
    pub async fn next(&mut self) -> Result<(Now, RawEvent), Error> {
        let event = match &mut self.connection {
            None => self.connect().await,
            Some(connection) => {
                let event = connection.next(&mut self.cursor).await;
                self.pause = if event.is_ok() { FIRST_PAUSE } else { self.pause };
                event.map_err(|why| self.unavailable(why))
            }
        };
        if let Err(error) = &event {
            self.connection = None;
            if is_bad_cursor(error) {
                self.cursor = None;
            }
        }
        event.map(|event| (clock::now(), event))
    }

    pub(crate) fn unavailable(&self, why: anyhow::Error) -> Error {
        Error::unavailable(&self.client.servers()[self.server], why)
    }

    /// That has been pause enough.
    fn on_silence(&mut self) -> Error {
        self.silent.insert(self.server);
        self.pause = FIRST_PAUSE;
        self.unavailable(anyhow!("no answer"))
    }

    async fn connect(&mut self) -> Result<RawEvent, Error> {
        sleep(self.pause).await;
        self.pause = (2 * self.pause).clamp(FIRST_PAUSE, LONGEST_PAUSE);
        if self.silent.remove(&self.server) {
            let url = self.client.servers()[self.server].parse().ok();
            if let Some(address) = url.as_ref().and_then(Address::of_url) {
                let answered =
                    timeout(CONNECT_TIMEOUT, knock::until_answered(|| dns::connect(&address))).await;
                answered.map_err(|_| self.on_silence())?;
            }
        }
        let request = self.client.request(self.server, Method::GET, self.contents.path());
        let mut request = taking_compression(request.header(HEADER, "?1"));
        if let Some(cursor) = &self.cursor {
            request = request.header("Last-Event-ID", cursor);
        }
        let asked = clock::now().mono;
        let response = timeout(CONNECT_TIMEOUT, self.client.send(self.server, request)).await;
        let response = response.map_err(|_| self.on_silence())??;
        let text = text_of(response).await.map_err(|why| self.unavailable(why.into()))?;
        self.connection = Some(Connection::new(text));
        Ok(RawEvent::Connected(asked))
    }
}

struct Connection {
    events: BoxStream<'static, Result<Sse, sse_stream::Error>>,
    /// The parser buffers without limit, so the bytes that it is given between events are counted.
    unparsed_bytes: Arc<AtomicUsize>,
    patience: Duration,
}

impl Connection {
    fn new<E>(body: impl Stream<Item = Result<Bytes, E>> + Send + 'static) -> Self {
        let unparsed_bytes = Arc::new(AtomicUsize::new(0));
        let counter = unparsed_bytes.clone();
        let chunks = body.map(move |chunk| {
            let chunk = chunk.map_err(|_| io::Error::other("the connection broke"))?;
            if counter.fetch_add(chunk.len(), Ordering::Relaxed) > MAX_EVENT_BYTES {
                return Err(io::Error::other("an event is too large"));
            }
            Ok(chunk)
        });
        Self { events: SseByteStream::new(chunks).boxed(), unparsed_bytes, patience: CONNECT_TIMEOUT }
    }

    async fn next(&mut self, cursor: &mut Option<String>) -> anyhow::Result<RawEvent> {
        loop {
            let before = self.unparsed_bytes.load(Ordering::Relaxed);
            let Ok(next) = timeout(self.patience, self.events.next()).await else {
                ensure!(self.unparsed_bytes.load(Ordering::Relaxed) > before, "the stream stalled");
                continue;
            };
            let Sse { event, data, id, .. } = next.context("the stream ended")??;
            self.unparsed_bytes.store(0, Ordering::Relaxed);
            self.patience = MAX_SILENCE;
            if let Some(id) = id {
                // One that cannot go in a header would fail every reconnection.
                *cursor = Some(id).filter(|id| !id.is_empty() && HeaderValue::from_str(id).is_ok());
            }
            match (event.as_deref(), data) {
                (Some("verdict"), Some(data)) => return Ok(RawEvent::Verdict(data)),
                (Some("status"), Some(data)) => return Ok(RawEvent::Statuses(data)),
                (Some("update"), Some(data)) => return Ok(RawEvent::Update(data)),
                // A later version may add kinds of event.
                _ => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::stream;
    use proptest::prelude::*;

    use super::*;

    /// Each event's data with the cursor after it, and the cursor from which a reconnection would resume.
    fn read(body: &[u8], chunk_len: usize) -> (Vec<(String, Option<String>)>, Option<String>) {
        let chunks: Vec<_> =
            body.chunks(chunk_len).map(|chunk| Ok::<_, ()>(Bytes::copy_from_slice(chunk))).collect();
        tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap().block_on(async {
            let (mut connection, mut cursor, mut events) =
                (Connection::new(stream::iter(chunks)), None, vec![]);
            while let Ok(RawEvent::Verdict(data) | RawEvent::Statuses(data)) =
                connection.next(&mut cursor).await
            {
                events.push((data, cursor.clone()));
            }
            (events, cursor)
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(2_000))]

        #[test]
        fn a_stream_that_breaks_anywhere_resumes_after_its_last_whole_event(
            events in prop::collection::vec(("[!-~é]\\PC{0,9}", "verdict|status", "(: hello\n)?"), 1..5),
            newline in "\n|\r\n",
            end in any::<prop::sample::Index>(),
            chunk_len in 1..40_usize,
        ) {
            let (mut body, mut ends) = (String::new(), Vec::new());
            for (id, (data, kind, comment)) in events.iter().enumerate() {
                body += &format!("{comment}id: {id}\nevent: {kind}\ndata: {data}\n\n").replace('\n', &newline);
                ends.push(body.len());
            }
            let end = end.index(body.len() + 1);
            let (read, cursor) = read(&body.as_bytes()[..end], chunk_len);
            // The "\r" of a last "\r\n" ends the line already.
            let whole = |slack| ends.iter().filter(|&&at| at <= end + slack).count();
            prop_assert!((whole(0)..=whole(newline.len() - 1)).contains(&read.len()));
            let sent = events.into_iter().enumerate().map(|(id, (data, ..))| (data, Some(id.to_string())));
            prop_assert_eq!(&read, &Vec::from_iter(sent.take(read.len())));
            prop_assert_eq!(cursor, read.last().and_then(|(_, id)| id.clone()));
        }

        #[test]
        fn no_bytes_cause_a_panic_or_a_cursor_that_cannot_be_sent(
            body in prop::string::bytes_regex(
                "(id:|data:|event:verdict|retry:|:| |\r|\n|\n\n|\u{feff}|[0-9]|(?s-u:.)){0,40}",
            ).unwrap(),
            chunk_len in 1..40_usize,
        ) {
            let (events, last) = read(&body, chunk_len);
            for cursor in events.into_iter().filter_map(|(_, cursor)| cursor).chain(last) {
                prop_assert!(HeaderValue::try_from(cursor).is_ok());
            }
        }
    }
}
