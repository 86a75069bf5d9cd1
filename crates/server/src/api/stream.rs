//! The event stream. A subscriber is asked for its next events only when its socket can take them, so
//! a stalled one holds a cursor and a buffer, and nothing waits for it.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io::Write;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::IntoResponse;
use floodwatch_model::names::RegionName;
use floodwatch_node::{Cursor, Feed, Step, Subscriber};
use serde::Deserialize;
use tokio::sync::watch;
use utoipa::IntoParams;

use super::Api;
use super::access::LAST_EVENT_ID;
use super::error::{Answer, Refusal};

/// Read from the disk at a time. Each of thousands of slow replays may hold as much.
const REPLAY_BYTES: usize = 8 << 10;
/// A chunk of events ends with the one that takes it past this.
const CHUNK_BYTES: usize = 16 << 10;
/// More than an event takes besides its data.
const EVENT_HEAD_BYTES: usize = 128;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Selection {
    /// Only the verdicts and statuses of these regions, separated by commas.
    region: Option<String>,
}

/// One event of the stream, by its fields. `data` is JSON, and `id` is an opaque cursor.
#[derive(serde::Serialize, utoipa::ToSchema)]
#[serde(tag = "event", rename_all = "lowercase")]
#[expect(dead_code, reason = "it only describes what the stream writes")]
#[schema(as = Event)]
enum Described {
    Verdict { id: Option<String>, data: floodwatch_model::verdict::Verdict },
    Status { id: Option<String>, data: floodwatch_model::status::Statuses },
}

/// Follow verdicts and statuses
///
/// Server-sent events. `verdict` carries each new Verdict once, in the ledger's order. `status`
/// carries the Statuses at the start, on each change, and at least every 250 ms.
#[utoipa::path(get, path = "/v1/stream",
    params(Selection, ("Last-Event-ID" = Option<String>, Header, description = "Resume after this event, on any server")),
    responses(
        (status = 200, description = "The events", content_type = "text/event-stream", body = Described),
        (status = 400, description = "A bad parameter, or an id from which no server can go on", body = Refusal),
        (status = 404, description = "No such region", body = Refusal),
        (status = 409, description = "The id is of another ledger, or ahead of this one", body = Refusal),
    ))]
pub async fn stream(
    State(api): State<Arc<Api>>,
    query: Result<Query<Selection>, QueryRejection>,
    headers: HeaderMap,
) -> Answer<impl IntoResponse> {
    let parse = |names: String| names.split(',').map(str::parse).collect::<Result<BTreeSet<RegionName>, _>>();
    let only = query?.0.region.map(parse).transpose().map_err(Refusal::bad_parameter)?;
    let id = headers.get(LAST_EVENT_ID).filter(|id| !id.is_empty());
    let cursor = id.map(|id| String::from_utf8_lossy(id.as_bytes()).parse::<Cursor>()).transpose()?;
    let (feeds, answer) = (api.node.feeds.clone(), api.read().await?);
    only.iter().flatten().try_for_each(|region| super::check_region(&answer, region))?;
    let mut subscriber = Subscriber::new(cursor, answer)?;
    if cursor.is_some_and(|cursor| api.archive.is_lost(cursor.slot())) {
        let why = "every server has lost what follows the cursor: start again without it";
        return Err(Refusal::new(StatusCode::BAD_REQUEST, why).with_code("bad-cursor"));
    }
    only.into_iter().for_each(|regions| subscriber.only(regions));
    api.metrics.subscribers.inc();
    let chunks = futures_util::stream::unfold(Follower { api, feeds, subscriber }, async |mut follower| {
        Some((Ok::<_, Infallible>(follower.next_chunk().await?), follower))
    });
    // The second header asks a reverse proxy not to hold events back.
    let headers = [(header::CONTENT_TYPE.as_str(), "text/event-stream"), ("x-accel-buffering", "no")];
    Ok((headers, Body::from_stream(chunks)))
}

struct Follower {
    api: Arc<Api>,
    feeds: watch::Receiver<Option<Arc<Feed>>>,
    subscriber: Subscriber,
}

impl Follower {
    /// A client wakes for each chunk, and between a verdict and its status it must show unknown. So the
    /// events that are ready go together.
    async fn next_chunk(&mut self) -> Option<Vec<u8>> {
        let mut chunk = Vec::new();
        loop {
            let feed = self.feeds.borrow_and_update().clone();
            let step = feed.map_or(Step::Wait, |feed| self.fill(&feed, &mut chunk));
            match step {
                _ if !chunk.is_empty() => return Some(chunk),
                Step::Load { after } => {
                    let page = self.api.stored(move |store| store.few_slots(after, REPLAY_BYTES)).await;
                    self.subscriber.on_page(page.unwrap_or_default());
                }
                Step::Close | Step::Stuck => return None,
                _ => self.feeds.changed().await.ok()?,
            }
        }
    }

    /// Returns the step at which it stopped.
    fn fill(&mut self, feed: &Feed, chunk: &mut Vec<u8>) -> Step {
        loop {
            let step = self.subscriber.step(feed);
            let (kind, json) = match &step {
                Step::Verdict(verdict) => ("verdict", verdict.json()),
                Step::Statuses(statuses) => ("status", statuses.json()),
                _ => return step,
            };
            chunk.reserve(json.len() + EVENT_HEAD_BYTES);
            // JSON has no raw line break, so it is one `data` line.
            _ = match self.subscriber.cursor() {
                Some(cursor) => write!(chunk, "event: {kind}\nid: {cursor}\ndata: {json}\n\n"),
                None => write!(chunk, "event: {kind}\ndata: {json}\n\n"),
            };
            if chunk.len() >= CHUNK_BYTES {
                return step;
            }
        }
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        self.api.metrics.subscribers.dec();
    }
}
