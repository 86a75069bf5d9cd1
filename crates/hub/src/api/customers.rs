//! The customers that are under attack in any zone. A controller of one zone may protect a victim of another.

use std::sync::Arc;

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::request::Parts;
use axum::response::Response;
use floodwatch_server::shared::{Answer, CustomerPage, CustomerSelection};

use super::{Hub, listed};

pub async fn list(
    State(hub): State<Arc<Hub>>,
    query: Result<Query<CustomerSelection>, QueryRejection>,
    parts: Parts,
) -> Answer<Response> {
    query?.check()?;
    let (open, routes) = tokio::join!(hub.open_attacks(), hub.all_routes(&parts, false));
    let ((reading, open), (routes, mut missed)) = match routes {
        Ok(routes) => (open?, routes),
        Err(refusal) => return Ok(refusal),
    };
    missed.extend(reading.missed(hub.all_zones()));
    missed.sort();
    missed.dedup();
    let list = hub.prefix_list();
    hub.compute(move || listed(CustomerPage::of(open, routes.rows(), &routes.controllers, &list), &missed))
        .await
}
