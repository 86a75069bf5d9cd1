//! What only the admin token may do.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::IntoResponse;
use axum::{Extension, Json};
use floodwatch_model::names::{CellName, ServerName};
use floodwatch_node::RelearnError;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use utoipa::{IntoParams, ToSchema};

use super::Api;
use super::access::Permit;
use super::error::{Answer, Refusal};
use crate::backup::{files, lack};

/// After a start, a member with its old disk needs a few seconds to compare its traffic with the others'.
const COPIED_WITHIN: Duration = Duration::from_secs(8);

#[derive(Serialize, ToSchema)]
pub struct Relearning {
    cell: CellName,
    /// The cell's judges that are in reach. One is enough to tell the vantages that it hears.
    judges: Vec<ServerName>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Insistence {
    /// Even while the links show a flood. That ends a false alarm, and hides a true one.
    #[serde(default)]
    force: bool,
}

/// Take a cell's present traffic as normal
///
/// For a lasting, legitimate change, such as a rerouted link.
#[utoipa::path(post, path = "/v1/admin/cells/{cell}/relearn", params(("cell" = String, Path), Insistence),
    security(("operator" = [])), responses(
        (status = 202, description = "The order was sent to the cell's judges", body = Relearning),
        (status = 404, description = "No such cell", body = Refusal),
        (status = 409, description = "The region's links show a flood", body = Refusal),
        (status = 503, description = "This server has no quorum, or no judge is in reach", body = Refusal),
    ))]
pub async fn relearn(
    State(api): State<Arc<Api>>,
    cell: Result<Path<CellName>, PathRejection>,
    query: Result<Query<Insistence>, QueryRejection>,
    Extension(permit): Extension<Permit>,
) -> Answer<impl IntoResponse> {
    let (Path(cell), Query(Insistence { force })) = (cell?, query?);
    permit.caller_in(&*api.confirmed_read().await?).await?;
    let sent = api
        .call(move |node, now| node.relearn(now, &cell, force).map(|judges| Relearning { cell, judges }))
        .await?;
    let sent = sent.map_err(|error| match error {
        RelearnError::UnknownCell(_) => Refusal::new(StatusCode::NOT_FOUND, error).with_code("no-cell"),
        RelearnError::AlarmOpen(_) => Refusal::new(StatusCode::CONFLICT, error).with_code("alarm-open"),
    })?;
    if sent.judges.is_empty() {
        return Err(Refusal::unavailable("this server reaches none of the cell's judges: ask another"));
    }
    Ok((StatusCode::ACCEPTED, Json(sent)))
}

/// Back up the ledger while it runs
///
/// The copy holds the configuration, every verdict that any server showed before the request began, customers' traffic
/// and the unconfirmed floods. If it fails part-way, the answer breaks off without its last chunk.
///
/// With `Prefer: handling=lenient`, a member that lacks some traffic serves a copy with notes on what it lacks.
#[utoipa::path(post, path = "/v1/admin/backup", security(("admin" = [])), responses(
    (status = 200, description = "The backup", content_type = "application/jsonl"),
    (status = 503, description = "Another backup is running, or this server is behind, lacks traffic or is no member", body = Refusal),
))]
pub async fn backup(
    State(api): State<Arc<Api>>,
    Extension(permit): Extension<Permit>,
    headers: HeaderMap,
) -> Answer<impl IntoResponse> {
    let feed = api.confirmed_read().await?;
    permit.caller_in(&feed).await?;
    api.stored_up_to(feed.last_slot()).await?;
    api.config_from(feed.config_version().max(1)).await?;
    if !api.profiles.keeps_traffic() {
        return Err(Refusal::unavailable("this server is no member, and keeps no traffic: ask another"));
    }
    let is_lenient = headers.get("prefer").is_some_and(|it| it == "handling=lenient");
    let note = match until_whole(&api, if is_lenient { Duration::ZERO } else { COPIED_WITHIN }).await {
        Err(why) if !is_lenient => return Err(Refusal::unavailable(format!("{why:#}: ask another"))),
        whole => whole.err().map(|why| Ok(lack(&why))),
    };
    let files =
        note.into_iter().chain(files(api.profiles.traffic.clone(), api.unconfirmed.clone(), is_lenient));
    let chunks = api
        .archive
        .backup(api.revisions.present_versions(), feed.last_slot(), files)
        .map_err(Refusal::unavailable)?;
    Ok(([(header::CONTENT_TYPE, "application/jsonl")], Body::from_stream(chunks)))
}

/// A backup must not silently lack traffic that the cluster has.
async fn until_whole(api: &Api, patience: Duration) -> Result<()> {
    api.profiles.check_room().context("this server saves no new traffic")?;
    let deadline = Instant::now() + patience;
    let owes_no_pass = async || api.call(|node, _| node.owed_passes().1.is_empty()).await.unwrap_or(false);
    let is_lone = api.profiles.config().topology.members().count() == 1;
    while !(owes_no_pass().await && (is_lone || api.profiles.has_current_traffic())) {
        ensure!(Instant::now() < deadline, "this server is still copying customers' traffic");
        sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}
