//! Lets a provisioning system add and remove prefixes and routers.

use std::sync::Arc;

use anyhow::{Context, Result};
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, header};
use axum::{Extension, Json};
use floodwatch_model::listed::Edited;
use floodwatch_setup::{Edit, EditRequest};
use tokio::task::spawn_blocking;

use super::Api;
use super::access::{Permit, large_body};
use super::configure::{Done, Options, Request, Wish, submit};
use super::connection::Connection;
use super::error::{Answer, Refusal};

pub const PREFIXES: &str = "/v1/admin/prefixes";
pub const ROUTERS: &str = "/v1/admin/routers";
/// Some 100,000 rows.
pub const MAX_BODY_BYTES: usize = 8 << 20;

/// Add, replace and remove prefixes
///
/// It answers once the change is durable. One bad row refuses the whole request. It is safe to repeat.
#[utoipa::path(post, path = "/v1/admin/prefixes", operation_id = "edit_prefixes", params(Options),
    security(("provisioner" = [])), request_body = EditRequest, responses(
        (status = 200, description = "The ledger holds it", body = Edited),
        (status = 400, description = "A row is not valid", body = Refusal),
        (status = 409, description = "The list would be too long, or `if_version` is not in force", body = Refusal),
        (status = 503, description = "This server has no quorum. The change may still be made", body = Refusal),
    ))]
pub async fn prefixes(
    State(api): State<Arc<Api>>,
    options: Result<Query<Options>, QueryRejection>,
    Extension(permit): Extension<Permit>,
    Extension(connection): Extension<Connection>,
    headers: HeaderMap,
    body: Body,
) -> Answer<Json<Edited>> {
    let config = api.revisions.config();
    let read = move |text: &str| {
        let of_csv = |text: &str| EditRequest::of_prefix_file(text, |it| config.topology.seat(it).is_some());
        Edit::of_prefixes(&request(&headers, text, of_csv)?)
    };
    edit(&api, options?.0, permit, connection, body, read).await
}

/// Add, replace and remove routers
///
/// It answers once the change is durable. One bad row refuses the whole request. It is safe to repeat.
#[utoipa::path(post, path = "/v1/admin/routers", operation_id = "edit_routers", params(Options),
    security(("provisioner" = [])), request_body = EditRequest, responses(
        (status = 200, description = "The ledger holds it", body = Edited),
        (status = 400, description = "A row is not valid", body = Refusal),
        (status = 409, description = "`if_version` is not in force", body = Refusal),
        (status = 503, description = "This server has no quorum. The change may still be made", body = Refusal),
    ))]
pub async fn routers(
    State(api): State<Arc<Api>>,
    options: Result<Query<Options>, QueryRejection>,
    Extension(permit): Extension<Permit>,
    Extension(connection): Extension<Connection>,
    headers: HeaderMap,
    body: Body,
) -> Answer<Json<Edited>> {
    let read = move |text: &str| Edit::of_routers(&request(&headers, text, EditRequest::of_roster_file)?);
    edit(&api, options?.0, permit, connection, body, read).await
}

/// The body is JSON, unless its type says that it is a CSV file of rows to add.
pub fn request(
    headers: &HeaderMap,
    text: &str,
    of_csv: impl Fn(&str) -> Result<(EditRequest, Vec<String>)>,
) -> Result<EditRequest> {
    match headers.get(header::CONTENT_TYPE).is_some_and(|kind| kind.as_bytes().starts_with(b"text/csv")) {
        true => Ok(of_csv(text)?.0),
        false => serde_json::from_str(text).context("send a JSON object with the lists `add` and `remove`"),
    }
}

/// `read` runs off the API's threads.
pub async fn read_body<T: Send + 'static>(
    body: Body,
    read: impl FnOnce(&str) -> Result<T> + Send + 'static,
) -> Answer<T> {
    let body = large_body(body, MAX_BODY_BYTES).await?;
    let read = move || read(str::from_utf8(&body).context("send UTF-8")?.trim_start_matches('\u{feff}'));
    spawn_blocking(read).await.expect("a panic aborts").map_err(Refusal::bad_row)
}

async fn edit(
    api: &Arc<Api>,
    options: Options,
    permit: Permit,
    connection: Connection,
    body: Body,
    read: impl FnOnce(&str) -> Result<Edit> + Send + 'static,
) -> Answer<Json<Edited>> {
    api.node.feeds.borrow().iter().try_for_each(|feed| permit.check_is_awaited(feed))?;
    let edit = read_body(body, read).await?;
    permit.caller()?;
    let request = Request { permit, wish: Wish::Edit(edit, connection), if_version: options.if_version };
    let Done { version, changes, .. } = submit(api, request, options).await?;
    Ok(Json(Edited { version, changes }))
}
