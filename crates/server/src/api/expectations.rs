//! Lists and changes the rows of expected traffic.

use std::sync::Arc;

use anyhow::{Context, Result};
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::HeaderMap;
use axum::{Extension, Json};
use floodwatch_config::Configuration;
use floodwatch_model::expected::{ExpectationKey, ExpectationPage, NewExpectation};
use floodwatch_model::listed::Edited;
use floodwatch_setup::{Edit, EditRequest};
use utoipa::ToSchema;

use super::Api;
use super::access::Permit;
use super::error::{Answer, Refusal};
use super::provision::{EditOptions, edit, hub_stamp};

/// Either list may be left out.
#[derive(ToSchema)]
#[expect(dead_code, reason = "it only describes an `EditRequest` with such rows")]
struct ExpectationChange {
    /// A row replaces any that has its prefix and traffic.
    add: Option<Vec<NewExpectation>>,
    remove: Option<Vec<ExpectationKey>>,
}

/// The traffic that operators expect
#[utoipa::path(get, path = "/v1/expectations", operation_id = "expectations", responses(
    (status = 200, description = "The rows that stand", body = ExpectationPage),
    (status = 503, description = "This server has no quorum", body = Refusal),
))]
pub async fn list(State(api): State<Arc<Api>>) -> Answer<Json<ExpectationPage>> {
    let config = api.config_in_force().await?;
    let base = api.present().await?.in_version(config.topology.version()).base();
    let rows = config.configuration.as_ref().map(Configuration::expected).unwrap_or_default();
    let now = api.call(|node, now| node.time(now).best).await?;
    Ok(Json(ExpectationPage { expectations: rows.standing(now).cloned().collect(), base }))
}

/// Add, replace and remove expected traffic
///
/// It answers once the change is durable. One bad row refuses the whole request.
#[utoipa::path(post, path = "/v1/admin/expectations", operation_id = "edit_expectations", params(EditOptions),
    security(("operator" = [])), request_body = ExpectationChange, responses(
        (status = 200, description = "The ledger holds it", body = Edited),
        (status = 400, description = "A row is not valid", body = Refusal),
        (status = 409, description = "A row was written after `base`, or too many rows would stand", body = Refusal),
        (status = 428, description = "It needs a base, and the answer has the present one", body = Refusal),
        (status = 503, description = "This server has no quorum. The change may still be made", body = Refusal),
    ))]
pub async fn change(
    State(api): State<Arc<Api>>,
    options: Result<Query<EditOptions>, QueryRejection>,
    Extension(permit): Extension<Permit>,
    headers: HeaderMap,
    body: Body,
) -> Answer<Json<Edited>> {
    let by_hub = hub_stamp(&api, &headers).await?;
    let read = |text: &str| Ok((Edit::of_expectations(&read_request(text)?)?, Vec::new()));
    edit(&api, options?.0, permit, by_hub, body, read).await
}

pub fn read_request(text: &str) -> Result<EditRequest> {
    serde_json::from_str(text).context("send a JSON object with the lists `add` and `remove`")
}
