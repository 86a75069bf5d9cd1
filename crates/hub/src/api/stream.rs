//! The event stream of all zones.

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::HeaderMap;
use axum::response::Response;
use floodwatch_server::shared::{
    Answer, Asked, EventWriter, REPLAY_BYTES, Refusal, StreamSelection, check_against_disk, event_stream,
};
use tokio::sync::watch;

use super::Hub;
use crate::merge::{Refused, Step, Subscriber, View};

pub async fn stream(
    State(hub): State<Arc<Hub>>,
    query: Result<Query<StreamSelection>, QueryRejection>,
    headers: HeaderMap,
) -> Answer<Response> {
    let Asked { only, cursors, writer, wants_orders } = Asked::read(query?.0, &headers)?;
    for region in only.iter().flatten() {
        hub.zone_of(region).await?;
    }
    let reading = hub.read(&hub.all_zones()).await;
    let subscriber = Subscriber::new(cursors, only, &reading).map_err(|why| match why {
        Refused::Cursor(error) => error.into(),
        Refused::Undecided => Refusal::unavailable(why),
    })?;
    for (zone, place) in Vec::from_iter(subscriber.places()).into_iter().enumerate() {
        if let Some(cursor) = place {
            check_against_disk(cursor, &reading.feed(zone), &hub.zones[zone].archive).await?;
        }
    }
    hub.metrics.subscribers.inc();
    let follower = Follower { views: hub.views.clone(), hub, subscriber, writer, wants_orders };
    let chunks = futures_util::stream::unfold(follower, async |mut follower| {
        Some((Ok::<_, Infallible>(follower.next_chunk().await?), follower))
    });
    Ok(event_stream(Body::from_stream(chunks)))
}

struct Follower {
    hub: Arc<Hub>,
    views: watch::Receiver<Arc<View>>,
    subscriber: Subscriber,
    writer: EventWriter,
    wants_orders: bool,
}

impl Follower {
    async fn next_chunk(&mut self) -> Option<Vec<u8>> {
        loop {
            let view = self.views.borrow_and_update().clone();
            let step = self.fill(&view);
            if let Some(chunk) = self.writer.take_chunk() {
                return Some(chunk);
            }
            match step {
                Step::Load { zone, after } => {
                    let page =
                        self.hub.zones[zone].archive.read(move |store| store.few_slots(after, REPLAY_BYTES));
                    self.subscriber.on_page(zone, page.await.unwrap_or_default());
                }
                Step::Close => return None,
                _ => self.views.changed().await.ok()?,
            }
        }
    }

    /// Writes a chunk's worth of events. If there are fewer, it returns the step that is no event.
    fn fill(&mut self, view: &View) -> Step {
        while !self.writer.has_a_full_chunk() {
            match self.subscriber.step(view) {
                Step::Verdict(verdict) => self.writer.verdict(verdict.json(), self.subscriber.cursors()),
                Step::Statuses(statuses) => {
                    let orders = if self.wants_orders { self.subscriber.order_changes(view) } else { None };
                    self.writer.statuses(statuses.json(), orders, self.subscriber.cursors());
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
        self.hub.metrics.subscribers.dec();
    }
}
