//! The event stream. A subscriber is asked for its next events only when its socket can take them, so
//! a stalled one holds a cursor and a buffer, and nothing waits for it.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use floodwatch_model::names::RegionName;
use floodwatch_model::time::Epoch;
use floodwatch_node::{Cursor, CursorError, Cursors, Feed, Step, Subscriber};
use serde::Deserialize;
use tokio::sync::watch;
use utoipa::IntoParams;

use super::Api;
use super::access::LAST_EVENT_ID;
use super::error::{Answer, Refusal};
use super::events::{EventWriter, Style};
use crate::disk::Archive;

/// Read from the disk at a time. Each of thousands of slow replays may hold as much.
pub const REPLAY_BYTES: usize = 8 << 10;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Selection {
    /// Only the verdicts and statuses of these regions, separated by commas.
    region: Option<String>,
    /// Send `update` events, each with verdicts and the statuses after them, in place of `verdict` and `status`.
    #[serde(default)]
    updates: bool,
    /// Put the operators' orders in the updates too.
    #[serde(default)]
    orders: bool,
}

/// One event of the stream, by its fields. `data` is JSON, and `id` is an opaque cursor.
#[derive(serde::Serialize, utoipa::ToSchema)]
#[serde(tag = "event", rename_all = "lowercase")]
#[expect(dead_code, reason = "it only describes what the stream writes")]
#[schema(as = Event)]
enum Described {
    Verdict { id: Option<String>, data: floodwatch_model::verdict::Verdict },
    Status { id: Option<String>, data: floodwatch_model::status::Statuses },
    Update { id: Option<String>, data: floodwatch_model::update::StreamUpdate },
}

/// Follow verdicts and statuses
///
/// Server-sent events. `verdict` carries each new Verdict once, in the ledger's order. `status`
/// carries the Statuses at the start, on each change, and at least every 250 ms. With `updates=true`, each
/// `update` carries both.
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
    let Asked { only, cursors, writer, wants_orders } = Asked::read(query?.0, &headers)?;
    let (feeds, answer) = (api.node.feeds.clone(), api.read().await?);
    only.iter().flatten().try_for_each(|region| super::check_region(&answer, region))?;
    let (is_resumed, mut others) = (cursors.is_some(), cursors.unwrap_or_default());
    let own = others.take_own(answer.ledger());
    // A hub that had no copy of this zone has noted only since when the reader follows it.
    let not_before = others.others_from.filter(|_| own.is_none());
    let cursor = own.or(not_before.and(answer.ledger()).map(Cursor::at_start));
    if is_resumed && cursor.is_none() {
        return Err(match answer.is_confirmed() {
            true => CursorError::OtherLedger.into(),
            false => Refusal::unavailable("this server cannot yet tell its part of the cursor: ask another"),
        });
    }
    let mut subscriber = Subscriber::new(cursor, answer.clone())?;
    if let Some(cursor) = cursor {
        check_against_disk(cursor, &answer, &api.archive).await?;
    }
    only.into_iter().for_each(|regions| subscriber.only(regions));
    api.metrics.subscribers.inc();
    let follower = Follower { api, feeds, subscriber, others, not_before, writer, wants_orders };
    let chunks = futures_util::stream::unfold(follower, async |mut follower| {
        Some((Ok::<_, Infallible>(follower.next_chunk().await?), follower))
    });
    Ok(event_stream(Body::from_stream(chunks)))
}

/// What a request for the stream asks for.
pub struct Asked {
    pub only: Option<BTreeSet<RegionName>>,
    pub cursors: Option<Cursors>,
    pub writer: EventWriter,
    pub wants_orders: bool,
}

impl Asked {
    pub fn read(Selection { region, updates, orders }: Selection, headers: &HeaderMap) -> Answer<Self> {
        if orders && !updates {
            return Err(Refusal::bad_parameter("orders come only in updates: add updates=true"));
        }
        let parse = |names: String| names.split(',').map(str::parse).collect::<Result<_, _>>();
        let id = headers.get(LAST_EVENT_ID).filter(|id| !id.is_empty());
        Ok(Self {
            only: region.map(parse).transpose().map_err(Refusal::bad_parameter)?,
            cursors: id.map(|id| String::from_utf8_lossy(id.as_bytes()).parse()).transpose()?,
            writer: EventWriter::new(if updates { Style::Updates } else { Style::VerdictsAndStatuses }),
            wants_orders: orders,
        })
    }
}

/// A subscriber holds its cursor only against the newest slots. For an older one it could do no more than hang up.
pub async fn check_against_disk(mut cursor: Cursor, feed: &Feed, archive: &Archive) -> Answer<()> {
    let number = cursor.slot();
    if feed.is_confirmed() && feed.has_passed(cursor) {
        let page = archive.read(move |store| store.few_slots(number - 1, 1)).await.unwrap_or_default();
        page.first().filter(|slot| slot.number() == number).map_or(Ok(()), |slot| cursor.check(slot))?;
    }
    if archive.is_lost(number) {
        let why = "every server has lost what follows the cursor: start again without it";
        return Err(Refusal::new(StatusCode::BAD_REQUEST, why).with_code("bad-cursor"));
    }
    Ok(())
}

pub fn event_stream(events: Body) -> Response {
    // The second header asks a reverse proxy not to hold events back.
    ([(header::CONTENT_TYPE.as_str(), "text/event-stream"), ("x-accel-buffering", "no")], events)
        .into_response()
}

struct Follower {
    api: Arc<Api>,
    feeds: watch::Receiver<Option<Arc<Feed>>>,
    subscriber: Subscriber,
    /// The rest of a hub's cursor, which this stream hands on.
    others: Cursors,
    /// Earlier verdicts are no news to this reader.
    not_before: Option<Epoch>,
    writer: EventWriter,
    wants_orders: bool,
}

impl Follower {
    async fn next_chunk(&mut self) -> Option<Vec<u8>> {
        loop {
            let feed = self.feeds.borrow_and_update().clone();
            let step = feed.map_or(Step::Wait, |feed| self.fill(&feed));
            if let Some(chunk) = self.writer.take_chunk() {
                return Some(chunk);
            }
            match step {
                Step::Load { after } => {
                    let page = self.api.stored(move |store| store.few_slots(after, REPLAY_BYTES)).await;
                    self.subscriber.on_page(page.unwrap_or_default());
                }
                Step::Close | Step::Stuck => return None,
                _ => self.feeds.changed().await.ok()?,
            }
        }
    }

    /// Writes a chunk's worth of events. If there are fewer, it returns the step that is no event.
    fn fill(&mut self, feed: &Feed) -> Step {
        while !self.writer.has_a_full_chunk() {
            match self.subscriber.step(feed) {
                Step::Verdict(verdict) if Some(verdict.epoch) < self.not_before => {}
                Step::Verdict(verdict) => {
                    self.writer.verdict(verdict.json(), self.others.with(self.subscriber.cursor()))
                }
                Step::Statuses(statuses) => {
                    let orders = if self.wants_orders { self.subscriber.order_changes(feed) } else { None };
                    self.writer.statuses(statuses.json(), orders, self.others.with(self.subscriber.cursor()));
                }
                other => {
                    self.writer.end_update();
                    return other;
                }
            }
        }
        Step::Wait
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        self.api.metrics.subscribers.dec();
    }
}
