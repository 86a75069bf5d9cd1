//! Lets a provisioning system add and remove prefixes and routers.

use std::sync::Arc;

use anyhow::{Context, Result};
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, HeaderName, header};
use axum::{Extension, Json};
use floodwatch_model::base::{Base, time_of_stamp};
use floodwatch_model::listed::Edited;
use floodwatch_setup::{Edit, EditRequest};
use serde::Deserialize;
use tokio::task::spawn_blocking;
use utoipa::IntoParams;

use super::Api;
use super::access::{Permit, large_body};
use super::configure::{Done, HubStamp, Request, Wish, submit};
use super::error::{Answer, Refusal};

pub const PREFIXES: &str = "/v1/admin/prefixes";
pub const ROUTERS: &str = "/v1/admin/routers";
/// A hub's stamp on a change of rows.
pub const ROW_STAMP: HeaderName = HeaderName::from_static("floodwatch-row-stamp");
/// On a hub's removal of routers that another zone has taken.
pub const ROUTERS_MOVED: HeaderName = HeaderName::from_static("floodwatch-routers-moved");
/// Some 100,000 rows.
pub const MAX_BODY_BYTES: usize = 8 << 20;
/// A hub passes a CSV file on as JSON, in which every row has the names of its columns.
const MAX_BYTES_FROM_A_HUB: usize = 8 * MAX_BODY_BYTES;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct EditOptions {
    /// The `base` of a list or of an earlier answer. It may be left out of a dry run, and where all rows are added for the first time.
    #[param(value_type = Option<String>)]
    pub base: Option<Base>,
    /// Only check the request, and say what would change.
    #[serde(default)]
    pub dry_run: bool,
    /// Make the change only if this version of the configuration is in force.
    pub if_version: Option<u64>,
    /// If false, an added row is refused if it leaves out a column that has a value in force.
    pub replace: Option<bool>,
}

/// Add, replace and remove prefixes
///
/// It answers once the change is durable. One bad row refuses the whole request. It writes each row that it names, even if that
/// stays as it is.
#[utoipa::path(post, path = "/v1/admin/prefixes", operation_id = "edit_prefixes", params(EditOptions),
    security(("provisioner" = [])), request_body = EditRequest, responses(
        (status = 200, description = "The ledger holds it", body = Edited),
        (status = 400, description = "A row is not valid", body = Refusal),
        (status = 409, description = "A row was written after `base`, the list would be too long, or `if_version` is not in force", body = Refusal),
        (status = 428, description = "It needs a base, and the answer has the present one", body = Refusal),
        (status = 503, description = "This server has no quorum. The change may still be made", body = Refusal),
    ))]
pub async fn prefixes(
    State(api): State<Arc<Api>>,
    options: Result<Query<EditOptions>, QueryRejection>,
    Extension(permit): Extension<Permit>,
    headers: HeaderMap,
    body: Body,
) -> Answer<Json<Edited>> {
    let config = api.revisions.config();
    let by_hub = hub_stamp(&api, &headers).await?;
    let read = move |text: &str| {
        let of_csv = |text: &str| EditRequest::of_prefix_file(text, |it| config.topology.seat(it).is_some());
        let (request, unread) = request(&headers, text, of_csv)?;
        Ok((Edit::of_prefixes(&request)?, unread))
    };
    edit(&api, options?.0, permit, by_hub, body, read).await
}

/// Add, replace and remove routers
///
/// It answers once the change is durable. One bad row refuses the whole request. It writes each row that it names, even if that
/// stays as it is.
#[utoipa::path(post, path = "/v1/admin/routers", operation_id = "edit_routers", params(EditOptions),
    security(("provisioner" = [])), request_body = EditRequest, responses(
        (status = 200, description = "The ledger holds it", body = Edited),
        (status = 400, description = "A row is not valid", body = Refusal),
        (status = 409, description = "A row was written after `base`, or `if_version` is not in force", body = Refusal),
        (status = 428, description = "It needs a base, and the answer has the present one", body = Refusal),
        (status = 503, description = "This server has no quorum. The change may still be made", body = Refusal),
    ))]
pub async fn routers(
    State(api): State<Arc<Api>>,
    options: Result<Query<EditOptions>, QueryRejection>,
    Extension(permit): Extension<Permit>,
    headers: HeaderMap,
    body: Body,
) -> Answer<Json<Edited>> {
    let by_hub = hub_stamp(&api, &headers).await?;
    let read = move |text: &str| {
        let (request, unread) = request(&headers, text, EditRequest::of_roster_file)?;
        Ok((Edit::of_routers(&request)?, unread))
    };
    edit(&api, options?.0, permit, by_hub, body, read).await
}

pub(super) async fn hub_stamp(api: &Api, headers: &HeaderMap) -> Answer<Option<HubStamp>> {
    let Some(text) = headers.get(ROW_STAMP) else { return Ok(None) };
    let latest = api.latest_stamped_time(headers).await?;
    let stamp = text.to_str().ok().and_then(|it| it.parse().ok()).filter(|&it| time_of_stamp(it) <= latest);
    let stamp = stamp.ok_or_else(|| Refusal::bad_parameter(format!("{ROW_STAMP} holds no stamp")))?;
    Ok(Some(HubStamp { stamp, is_move: headers.contains_key(ROUTERS_MOVED) }))
}

/// The body is JSON, unless its type says that it is a CSV file of rows to add. It also gives the unread columns.
pub fn request(
    headers: &HeaderMap,
    text: &str,
    of_csv: impl Fn(&str) -> Result<(EditRequest, Vec<String>)>,
) -> Result<(EditRequest, Vec<String>)> {
    match headers.get(header::CONTENT_TYPE).is_some_and(|kind| kind.as_bytes().starts_with(b"text/csv")) {
        true => of_csv(text),
        false => serde_json::from_str(text)
            .map(|request| (request, Vec::new()))
            .context("send a JSON object with the lists `add` and `remove`"),
    }
}

/// `read` runs off the API's threads.
pub async fn read_body<T: Send + 'static>(
    body: Body,
    most_bytes: usize,
    read: impl FnOnce(&str) -> Result<T> + Send + 'static,
) -> Answer<T> {
    let body = large_body(body, most_bytes).await?;
    let read = move || read(str::from_utf8(&body).context("send UTF-8")?.trim_start_matches('\u{feff}'));
    spawn_blocking(read).await.expect("a panic aborts").map_err(Refusal::bad_row)
}

pub(super) async fn edit(
    api: &Arc<Api>,
    options: EditOptions,
    permit: Permit,
    by_hub: Option<HubStamp>,
    body: Body,
    read: impl FnOnce(&str) -> Result<(Edit, Vec<String>)> + Send + 'static,
) -> Answer<Json<Edited>> {
    let (edit, unread_columns) =
        read_body(body, if by_hub.is_some() { MAX_BYTES_FROM_A_HUB } else { MAX_BODY_BYTES }, read).await?;
    permit.caller()?;
    let (removed, may_blank) = (edit.removed_prefixes(), options.replace.unwrap_or(true));
    let request = Request {
        permit,
        wish: Wish::Edit { edit, may_blank, by_hub },
        base: options.base,
        if_version: options.if_version,
    };
    let before = api.revisions.config();
    let Done { version, base, changes, .. } = submit(api, request, options.dry_run).await?;
    let not_removed = Edit::parts_of_rows(&removed, &before.cluster.prefixes);
    Ok(Json(Edited { version, base, changes, unread_columns, not_removed }))
}
