//! The event stream. A subscriber is asked for its next event only when its socket can take one, so
//! a stalled one holds a single feed and a buffer, and nothing waits for it.

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use axum::response::sse::{Event, Sse};
use floodwatch_node::{Cursor, Feed, Step, Subscriber};
use futures_util::TryStreamExt;
use tokio::sync::watch;

use super::Api;
use super::access::LAST_EVENT_ID;
use super::error::{Answer, Refusal};

/// How many missed verdicts a subscriber holds at once.
const PAGE: usize = 128;
/// The most events in one chunk.
const BURST: usize = 16;

/// Follow verdicts and statuses
///
/// Server-sent events. `verdict` carries each new Verdict once, in order within its region. `status`
/// carries the Statuses at the start, on each change, and at least every 250 ms.
#[utoipa::path(get, path = "/v1/stream",
    params(("Last-Event-ID" = Option<String>, Header, description = "Resume after this event, on any server")),
    responses(
        (status = 200, description = "The events", content_type = "text/event-stream", body = String),
        (status = 400, description = "Not an event's id", body = Refusal),
        (status = 409, description = "The id is ahead of the ledger", body = Refusal),
    ))]
pub async fn stream(State(api): State<Arc<Api>>, headers: HeaderMap) -> Answer<impl IntoResponse> {
    let id = headers.get(LAST_EVENT_ID).filter(|id| !id.is_empty());
    let cursor = id.map(|id| String::from_utf8_lossy(id.as_bytes()).parse::<Cursor>()).transpose();
    let cursor = cursor.map_err(|error| Refusal::new(StatusCode::BAD_REQUEST, error))?;
    let feeds = api.node.feeds.clone();
    let subscriber = Subscriber::new(cursor, api.read().await?)
        .map_err(|error| Refusal::new(StatusCode::CONFLICT, error))?;
    api.metrics.subscribers.inc();
    let events = futures_util::stream::unfold(Follower { api, feeds, subscriber }, async |mut follower| {
        Some((Ok::<_, Infallible>(follower.next().await?), follower))
    });
    // The header asks a reverse proxy not to hold events back.
    Ok(([("x-accel-buffering", "no")], Sse::new(events).into_response().map(in_bursts)))
}

/// Joins the events that are ready into one chunk. A client wakes for each chunk, and between a verdict
/// and its status it must show unknown.
fn in_bursts(events: Body) -> Body {
    let bursts = events.into_data_stream().try_ready_chunks(BURST);
    Body::from_stream(bursts.map_ok(|events| events.concat()))
}

struct Follower {
    api: Arc<Api>,
    feeds: watch::Receiver<Option<Arc<Feed>>>,
    subscriber: Subscriber,
}

impl Follower {
    async fn next(&mut self) -> Option<Event> {
        loop {
            if self.feeds.has_changed().ok()? {
                self.subscriber.on_feed(self.feeds.borrow_and_update().clone()?);
            }
            match self.subscriber.step() {
                Step::Verdict(verdict) => return Some(self.event("verdict", verdict.json())),
                Step::Statuses(statuses) => return Some(self.event("status", statuses.json())),
                Step::Load { region, after } => {
                    let page = self.api.archive.page(&region, after, PAGE).await.unwrap_or_default();
                    self.subscriber.on_page(&region, page);
                }
                Step::Wait => {
                    self.feeds.changed().await.ok()?;
                    self.feeds.mark_changed();
                }
            }
        }
    }

    fn event(&self, kind: &str, json: &str) -> Event {
        let event = Event::default().event(kind);
        match self.subscriber.id() {
            Some(id) => event.id(id).data(json),
            None => event.data(json),
        }
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        self.api.metrics.subscribers.dec();
    }
}
