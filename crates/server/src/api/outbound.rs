//! Searches the outbound floods.

use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use floodwatch_model::outbound::OutboundPage;
use floodwatch_model::run::Period;
use floodwatch_model::time::UnixMs;
use serde::Deserialize;
use utoipa::IntoParams;

use super::error::{Answer, Refusal};
use super::{Api, parameters};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Selection {
    /// Only those that had not ended before this: Unix milliseconds, or RFC 3339.
    since: Option<String>,
    /// Only those that had begun by this.
    until: Option<String>,
}

/// The newest 1,000 floods from the listed prefixes to other addresses, within the last 35 days
#[utoipa::path(get, path = "/v1/outbound", operation_id = "outbound", params(Selection), responses(
    (status = 200, description = "The floods", body = OutboundPage),
    (status = 400, description = "A bad parameter", body = Refusal),
    (status = 503, description = "This server keeps none, and cannot reach one that does", body = Refusal),
))]
pub async fn list(
    State(api): State<Arc<Api>>,
    query: Result<Query<Selection>, QueryRejection>,
) -> Answer<Json<OutboundPage>> {
    let Query(Selection { since, until }) = query?;
    let (since, until) = parameters::period(since.as_deref(), until.as_deref())?;
    let period = Period { from: since.unwrap_or_default(), until: until.unwrap_or(UnixMs(u64::MAX)) };
    let page = api.telemetry.outbound(&api.peers, period).await;
    page.map(Json).ok_or_else(|| Refusal::unavailable("this server cannot reach a member: ask another"))
}
