//! How this server and its cluster are doing.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use floodwatch_model::names::ServerName;
use floodwatch_model::view::ClusterView;

use super::Api;
use super::error::{Answer, Refusal};

/// The servers, as this one sees them
#[utoipa::path(get, path = "/v1/cluster", responses((status = 200, description = "The cluster", body = ClusterView)))]
pub async fn cluster(State(api): State<Arc<Api>>) -> Answer<Json<ClusterView>> {
    let config = api.revisions.config();
    let url = move |name: &ServerName| {
        config.cluster.server(name).map_or("", |server| server.api.as_str().trim_end_matches('/')).to_owned()
    };
    api.call(move |node, now| Json(node.cluster_view(now, url))).await
}

/// Metrics for Prometheus
#[utoipa::path(get, path = "/metrics", responses((status = 200, description = "Prometheus text", body = String)))]
pub async fn metrics(State(api): State<Arc<Api>>) -> impl IntoResponse {
    let is_warm = api.ingest.trouble().is_none();
    let pulse = api.call(move |node, now| (node.time(now).best, node.is_ready(now) && is_warm)).await.ok();
    let feed = api.node.feeds.borrow().clone();
    let text = api.metrics.scrape(feed.as_ref().map(|feed| &***feed.statuses()), pulse);
    ([(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text)
}

/// Whether the server is alive
#[utoipa::path(get, path = "/healthz", security(()), responses(
    (status = 200, description = "Its main loop runs", body = String),
    (status = 503, description = "It is stalled", body = Refusal),
))]
pub async fn healthz(State(api): State<Arc<Api>>) -> Answer<&'static str> {
    api.call(|_, _| "ok\n").await
}

/// Whether the server has caught up
#[utoipa::path(get, path = "/readyz", security(()), responses(
    (status = 200, description = "It has caught up, and a majority of the ledger answers it", body = String),
    (status = 503, description = "It is catching up, is learning baselines, or has no quorum", body = Refusal),
))]
pub async fn readyz(State(api): State<Arc<Api>>) -> Answer<&'static str> {
    match api.call(|node, now| node.is_ready(now)).await? {
        true if let Some(trouble) = api.ingest.trouble() => Err(Refusal::unavailable(trouble)),
        true => Ok("ready\n"),
        false => Err(Refusal::unavailable("catching up, or without a quorum: /v1/regions gives the reason")),
    }
}
