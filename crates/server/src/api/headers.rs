//! The samples that Flowspec rules are mined from, and tried on.

use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::response::{IntoResponse, Response};
use floodwatch_model::attack::AttackId;
use floodwatch_model::header::AttackHeaders;
use serde::Deserialize;
use utoipa::IntoParams;

use super::Api;
use super::error::{Answer, Refusal};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Wanted {
    /// `false` leaves out the traffic from before the attack, which does not change.
    calm: Option<bool>,
}

/// Sampled headers of all that an open attack's victim gets now, and got before
#[utoipa::path(get, path = "/v1/attacks/{id}/headers", params(("id" = String, Path), Wanted), responses(
    (status = 200, description = "The headers. There are none once the attack has ended", body = AttackHeaders),
    (status = 404, description = "No such attack", body = Refusal),
    (status = 503, description = "This server cannot vouch for the attack", body = Refusal),
))]
pub async fn headers(
    State(api): State<Arc<Api>>,
    id: Result<Path<AttackId>, PathRejection>,
    wanted: Result<Query<Wanted>, QueryRejection>,
) -> Answer<Response> {
    let has_calm = wanted?.calm.unwrap_or(true);
    let headers = api.profiles.traffic(api.attack_by_id(&id?.0).await?, has_calm).await;
    api.compute(move || Json(headers).into_response()).await
}
