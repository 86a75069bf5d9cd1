//! `/zones/NAME/...`: what only makes sense for one zone, such as its `cluster.toml`. A client takes `HUB/zones/NAME` for a
//! server's address, and needs nothing else.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use floodwatch_model::names::{ZoneName, list};
use floodwatch_node::REVISION_GRACE;
use floodwatch_server::shared::{Answer, MAX_EDIT_BYTES, MAX_SUBMISSION_BYTES, Permit, Refusal, large_body};
use tokio::time::timeout;

use super::Hub;
use crate::zone::{Reply, Request};

const SYNCED_WITHIN: Duration = Duration::from_secs(10);

pub type Named = Result<Path<ZoneName>, PathRejection>;

impl Hub {
    pub(super) fn zone_named(&self, name: &ZoneName) -> Answer<usize> {
        self.zones.iter().position(|zone| zone.name == *name).ok_or_else(|| {
            let why = format!("there is no zone {name}: this hub follows {}", self.zone_names());
            Refusal::new(StatusCode::NOT_FOUND, why).with_code("no-zone")
        })
    }

    fn zone_names(&self) -> String {
        list(self.zones.iter().map(|zone| &zone.name))
    }
}

pub async fn name_a_zone(State(hub): State<Arc<Hub>>) -> Refusal {
    let why = format!(
        "each zone has its own: add --zone NAME, or put /zones/NAME before the path. The zones are {}",
        hub.zone_names()
    );
    Refusal::new(StatusCode::BAD_REQUEST, why).with_code("no-zone")
}

pub async fn pass_on(State(hub): State<Arc<Hub>>, name: Named, parts: Parts, body: Body) -> Answer<Reply> {
    let zone = hub.zone_named(&name?.0)?;
    let most = if parts.uri.path().ends_with("/cluster") { MAX_SUBMISSION_BYTES } else { MAX_EDIT_BYTES };
    let mut request = Request::of_caller(&parts, large_body(body, most).await?);
    request.path = format!("/{}", request.path.splitn(4, '/').nth(3).unwrap_or_default());
    hub.change_one(&parts, zone, request).await
}

/// It is made from the copy, so that it can rebuild a zone that is gone. It has every verdict that this hub has shown.
pub async fn backup(
    State(hub): State<Arc<Hub>>,
    name: Named,
    Extension(permit): Extension<Permit>,
) -> Answer<impl IntoResponse> {
    let index = hub.zone_named(&name?.0)?;
    let reading = hub.read(&[index]).await;
    let (zone, view) = (&hub.zones[index], &reading.view.zones[index]);
    let known = timeout(REVISION_GRACE, zone.known_by_now(view)).await.ok();
    // A zone that is gone may have taken its last version with it. What is left must still be had.
    let is_gone = !zone.is_answering() || view.trouble.is_some();
    let known =
        known.or_else(|| hub.known(index).filter(|_| is_gone)).filter(|_| view.feed.ledger().is_some());
    let known =
        known.ok_or_else(|| Refusal::unavailable("this hub has no whole copy of that zone: ask another"))?;
    // A zone that is rebuilt without a slot which this hub has received would contradict its copy for good.
    let is_last_copy = is_gone || !reading.is_fresh[index];
    let mut received = zone.received.subscribe();
    if is_last_copy && timeout(SYNCED_WITHIN, received.wait_for(|&(_, is_synced)| is_synced)).await.is_err() {
        return Err(Refusal::unavailable(
            "this hub's disk has not taken all that the zone has sent: make room on it, or restart the hub to do without",
        ));
    }
    permit.caller()?;
    let last_slot = if is_last_copy { u64::MAX } else { view.feed.last_slot() };
    let chunks = zone
        .archive
        .backup(vec![known.configuration.clone()], last_slot, [])
        .map_err(Refusal::unavailable)?;
    Ok(([(header::CONTENT_TYPE, "application/jsonl")], Body::from_stream(chunks)))
}
