//! Why an address is under attack or is not, joined from all zones.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::State;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use floodwatch_model::explain::Explanation;
use floodwatch_server::shared::Refusal;

use super::lists::Gathered;
use super::{Hub, listed};
use crate::zone::Request;

pub async fn explain(State(hub): State<Arc<Hub>>, parts: Parts) -> Result<Response, Response> {
    let Gathered { answers, missed } =
        hub.gather(hub.all_zones(), &Request::of_caller(&parts, Bytes::new())).await?;
    let all = answers.into_iter().filter_map(|(_, own)| own).reduce(Explanation::join);
    let mut all =
        all.ok_or_else(|| Refusal::unavailable("no zone is in this hub's reach").into_response())?;
    all.unanswered.extend(missed.iter().map(|zone| format!("zone {zone}")));
    Ok(listed(all.conclude(), &missed))
}
