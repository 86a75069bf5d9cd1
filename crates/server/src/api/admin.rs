//! What only the admin token may do.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use floodwatch_model::names::{CellName, ServerName};
use serde::Serialize;
use utoipa::ToSchema;

use super::Api;
use super::error::{Answer, Refusal};

#[derive(Serialize, ToSchema)]
pub struct Relearning {
    cell: CellName,
    /// The cell's judges that are in reach. One is enough to tell the vantages that it hears.
    judges: Vec<ServerName>,
}

/// Take a cell's present traffic as normal
///
/// For a lasting, legitimate change, such as a rerouted link. During a flood it teaches the cell the flood.
#[utoipa::path(post, path = "/v1/admin/cells/{cell}/relearn", params(("cell" = String, Path)),
    security(("admin" = [])), responses(
        (status = 202, description = "The order was sent to the cell's judges", body = Relearning),
        (status = 404, description = "No such cell", body = Refusal),
        (status = 503, description = "No judge is in reach", body = Refusal),
    ))]
pub async fn relearn(
    State(api): State<Arc<Api>>,
    cell: Result<Path<CellName>, PathRejection>,
) -> Answer<impl IntoResponse> {
    let Path(cell) = cell?;
    let sent = api
        .call(move |node, now| node.relearn(now, &cell, false).map(|judges| Relearning { cell, judges }))
        .await?;
    let sent = sent.map_err(|error| Refusal::new(StatusCode::NOT_FOUND, error))?;
    if sent.judges.is_empty() {
        return Err(Refusal::unavailable("this server reaches none of the cell's judges: ask another"));
    }
    Ok((StatusCode::ACCEPTED, Json(sent)))
}

/// Back up the ledger while it runs
///
/// The copy holds every verdict that any server showed before the request began. If it fails part-way,
/// the answer breaks off without its last chunk.
#[utoipa::path(post, path = "/v1/admin/backup", security(("admin" = [])), responses(
    (status = 200, description = "The backup", content_type = "application/jsonl"),
    (status = 503, description = "Another backup is running, or this server is behind", body = Refusal),
))]
pub async fn backup(State(api): State<Arc<Api>>) -> Answer<impl IntoResponse> {
    api.stored_up_to(api.confirmed_read().await?.last_slot()).await?;
    let chunks = api.archive.backup().map_err(Refusal::unavailable)?;
    Ok(([(header::CONTENT_TYPE, "application/jsonl")], Body::from_stream(chunks)))
}
