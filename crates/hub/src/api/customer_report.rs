//! A customer's report. Only the zones know what routers dropped, so each gives its own attacks, and the hub adds them up.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Response};
use floodwatch_server::shared::Answer;
use floodwatch_server::shared::customer_report::{Findings, Selection};
use futures_util::future::join_all;

use super::{Hub, missed_header};

pub async fn report(
    State(hub): State<Arc<Hub>>,
    query: Result<Query<Selection>, QueryRejection>,
) -> Answer<Response> {
    let wanted = query?.0.wanted()?;
    let path = wanted.path_for_hubs();
    let ask = async |zone: usize| {
        hub.ask_patiently(zone, &hub.zones[zone].own_request(Method::GET, &path, Bytes::new())).await
    };
    let (replies, view) = (join_all(hub.all_zones().into_iter().map(ask)).await, hub.view());
    hub.compute(move || {
        let (mut all, mut missed) = (Findings::default(), Vec::new());
        for (reply, zone) in replies.into_iter().zip(&view.zones) {
            match (reply.as_ref().and_then(|reply| reply.json::<Findings>()), reply) {
                (Some(own), _) => {
                    all.outcomes.extend(own.outcomes);
                    all.dismissed.extend(own.dismissed);
                    all.routes.extend(own.routes);
                    all.is_listed |= own.is_listed;
                    all.is_incomplete |= own.is_incomplete;
                }
                (_, Some(refusal)) if refusal.status == StatusCode::BAD_REQUEST => {
                    return refusal.into_response();
                }
                _ => missed.push(zone.name.clone()),
            }
        }
        all.is_incomplete |= !missed.is_empty();
        (missed_header(&missed), wanted.answer(all)).into_response()
    })
    .await
}
