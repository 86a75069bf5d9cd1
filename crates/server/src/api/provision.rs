//! Lets a provisioning system add and remove prefixes and routers.

use std::sync::Arc;

use anyhow::Context;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::{Extension, Json};
use floodwatch_model::listed::Edited;
use floodwatch_setup::{Edit, EditRequest};
use tokio::task::spawn_blocking;

use super::Api;
use super::access::{Permit, large_body};
use super::configure::{Done, Options, Request, Wish, submit};
use super::error::{Answer, Refusal};

pub const PREFIXES: &str = "/v1/admin/prefixes";
pub const ROUTERS: &str = "/v1/admin/routers";
/// Some 100,000 rows.
const MAX_BODY_BYTES: usize = 8 << 20;

/// Add, replace and remove prefixes
///
/// It answers once the change is durable. One bad row refuses the whole request. It is safe to repeat.
#[utoipa::path(post, path = "/v1/admin/prefixes", operation_id = "edit_prefixes", params(Options),
    security(("provisioner" = [])), request_body = EditRequest, responses(
        (status = 200, description = "The ledger holds it", body = Edited),
        (status = 400, description = "A row is not valid", body = Refusal),
        (status = 409, description = "The list would be too long", body = Refusal),
        (status = 503, description = "This server has no quorum. The change may still be made", body = Refusal),
    ))]
pub async fn prefixes(
    State(api): State<Arc<Api>>,
    options: Result<Query<Options>, QueryRejection>,
    Extension(permit): Extension<Permit>,
    body: Body,
) -> Answer<Json<Edited>> {
    edit(&api, options?.0, permit, body, Edit::of_prefixes).await
}

/// Add, replace and remove routers
///
/// It answers once the change is durable. One bad row refuses the whole request. It is safe to repeat.
#[utoipa::path(post, path = "/v1/admin/routers", operation_id = "edit_routers", params(Options),
    security(("provisioner" = [])), request_body = EditRequest, responses(
        (status = 200, description = "The ledger holds it", body = Edited),
        (status = 400, description = "A row is not valid", body = Refusal),
        (status = 503, description = "This server has no quorum. The change may still be made", body = Refusal),
    ))]
pub async fn routers(
    State(api): State<Arc<Api>>,
    options: Result<Query<Options>, QueryRejection>,
    Extension(permit): Extension<Permit>,
    body: Body,
) -> Answer<Json<Edited>> {
    edit(&api, options?.0, permit, body, Edit::of_routers).await
}

async fn edit(
    api: &Arc<Api>,
    options: Options,
    permit: Permit,
    body: Body,
    read: fn(&EditRequest) -> anyhow::Result<Edit>,
) -> Answer<Json<Edited>> {
    let body = large_body(body, MAX_BODY_BYTES).await?;
    permit.caller()?;
    let read = move || {
        let json = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&body);
        read(&serde_json::from_slice(json).context("send a JSON object with the lists `add` and `remove`")?)
    };
    let wish = Wish::Edit(spawn_blocking(read).await.expect("a panic aborts").map_err(Refusal::bad_row)?);
    let Done { version, changes, .. } = submit(api, Request { permit, wish }, options).await?;
    Ok(Json(Edited { version, changes }))
}
