//! Takes the controllers' reports, and gives them back to controllers.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use floodwatch_model::controller_report::{
    ControllerPage, ControllerReport, ControllerRoutes, MAX_REPORT_BYTES,
};
use floodwatch_model::mitigation::is_controller_name;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::Api;
use super::access::{Permit, large_body};
use super::error::{Answer, Refusal};
use super::room::Place;

pub const REPORTS: &str = "/v1/controllers/";
const REPORT_TIMEOUT: Duration = Duration::from_secs(20);

/// Each controller's last report, without its list
#[utoipa::path(get, path = "/v1/controllers", operation_id = "controllers", security(("controller" = [])), responses(
    (status = 200, description = "As this server has heard them", body = ControllerPage),
))]
pub async fn list(State(api): State<Arc<Api>>) -> Json<ControllerPage> {
    let (other_zones, heard) = (api.other_zones.controllers(), api.controllers.heard.lock());
    let controllers = heard.iter().map(|(name, heard)| (name.clone(), heard.last_report())).collect();
    Json(ControllerPage { controllers, other_zones })
}

/// The routes that a controller may have in force
#[utoipa::path(get, path = "/v1/controllers/{name}", params(("name" = String, Path)),
    security(("controller" = [])), responses(
        (status = 200, description = "By its last report to this server", body = ControllerRoutes),
        (status = 404, description = "This server has no report of it", body = Refusal),
    ))]
pub async fn routes(
    State(api): State<Arc<Api>>,
    name: Result<Path<String>, PathRejection>,
) -> Answer<Response> {
    let Path(name) = name?;
    let heard = api.controllers.heard.lock().get(&name).cloned();
    let heard =
        heard.ok_or_else(|| Refusal::new(StatusCode::NOT_FOUND, "no such controller has reported"))?;
    api.compute(move || {
        let rows = heard.list.rows().filter(|row| row.memo.is_some()).cloned().collect();
        Json(ControllerRoutes { last: heard.last_report(), rows }).into_response()
    })
    .await
}

/// Take a controller's report
#[utoipa::path(put, path = "/v1/controllers/{name}", params(("name" = String, Path)),
    security(("controller" = [])), request_body = ControllerReport, responses(
        (status = 204, description = "It was taken"),
        (status = 400, description = "It is not a report", body = Refusal),
        (status = 409, description = "This server lacks that revision, or has too many controllers", body = Refusal),
    ))]
pub async fn report(
    State(api): State<Arc<Api>>,
    name: Result<Path<String>, PathRejection>,
    Extension(permit): Extension<Permit>,
    Extension(place): Extension<Arc<Place>>,
    body: Body,
) -> Answer<StatusCode> {
    let Path(name) = name?;
    if !is_controller_name(&name) {
        return Err(Refusal::bad_parameter(
            "a controller's name is 1 to 64 ASCII letters, digits, '.', '-' or '_'",
        ));
    }
    let bytes =
        body.size_hint().upper().map_or(MAX_REPORT_BYTES, |stated| MAX_REPORT_BYTES.min(stated as usize));
    place.begin_transfer(bytes, true)?;
    let _held = place.charge(bytes);
    let read = timeout(REPORT_TIMEOUT, async {
        let report = serde_json::from_slice::<ControllerReport>(&large_body(body, MAX_REPORT_BYTES).await?);
        report.map_err(|error| Refusal::new(StatusCode::BAD_REQUEST, error))
    });
    let report = read.await.map_err(|_| Refusal::unavailable("the report took too long"))??;
    let (at_ms, is_ready) = api.call(|node, now| (node.time(now).best, node.is_ready(now))).await?;
    permit.caller()?;

    let taken = api.controllers.take(name, report, at_ms, (!is_ready).then(|| permit.bearer()));
    taken.map(|()| StatusCode::NO_CONTENT).map_err(|why| Refusal::new(StatusCode::CONFLICT, why))
}

/// Have this server forget a controller that has been retired
#[utoipa::path(delete, path = "/v1/admin/controllers/{name}", params(("name" = String, Path)),
    security(("operator" = [])), responses(
        (status = 204, description = "This server does not list it now, nor after a restart"),
        (status = 503, description = "This server has no quorum, or could not save that", body = Refusal),
    ))]
pub async fn forget(
    State(api): State<Arc<Api>>,
    name: Result<Path<String>, PathRejection>,
    Extension(permit): Extension<Permit>,
) -> Answer<StatusCode> {
    permit.caller_in(&*api.confirmed_read().await?).await?;
    let Path(name) = name?;
    if is_controller_name(&name) {
        api.controllers.forget(name, api.call(|node, now| node.time(now).best).await?);
    }
    let saved = spawn_blocking(move || api.controllers.save()).await.unwrap_or_else(|why| Err(why.into()));
    saved
        .map_err(|why| Refusal::unavailable(format!("it would be listed again after a restart: {why:#}")))?;
    Ok(StatusCode::NO_CONTENT)
}
