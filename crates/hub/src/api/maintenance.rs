//! Maintenance windows. A change goes to its router's zone, and is forwarded from there to the others.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use floodwatch_client::clock;
use floodwatch_model::base::Base;
use floodwatch_model::names::VantageId;
use floodwatch_server::shared::{Answer, MaintenanceChange, MaintenanceOptions, Refusal};
use serde_json::{Value, json};

use super::{Hub, lists};
use crate::zone::Request;

pub async fn change(
    State(hub): State<Arc<Hub>>,
    options: Result<Query<MaintenanceOptions>, QueryRejection>,
    parts: Parts,
    body: Bytes,
) -> Answer<Response> {
    let (Query(MaintenanceOptions { base }), change) = (options?, MaintenanceChange::read(&body)?);
    let reading = hub.read_configurations().await;
    let base = base.ok_or_else(|| Refusal::no_base(hub.base(&reading.view)))?;
    let (mut shares, view) = (BTreeMap::<usize, Vec<VantageId>>::new(), &reading.view);
    let now = view.time(clock::now());
    for vantage in change.vantages.iter() {
        // A router that has left the rosters may still have a window to end.
        let is_out =
            |zone: &usize| view.zones[*zone].maintenance.open(now).any(|it| it.vantages.contains(&vantage));
        let missing = Refusal::new(StatusCode::NOT_FOUND, format!("there is no vantage {vantage}"))
            .with_code("no-vantage");
        let seated = hub.find(&reading, |known| known.topology.seat(vantage).is_some(), missing);
        let with_window =
            || hub.all_zones().into_iter().filter(is_out).min_by_key(|&zone| !reading.is_fresh[zone]);
        shares.entry(seated.or_else(|why| with_window().ok_or(why))?).or_default().push(vantage);
    }
    // The other zones would make their parts of a request that one refuses.
    let is_overtaken = |(&zone, vantages): (&usize, &Vec<VantageId>)| {
        let own = &view.zones[zone];
        let known = own.feed.ledger().and_then(|ledger| base.in_ledger(ledger.0));
        let mut writes = vantages.iter().filter_map(|it| own.maintenance_writes.get(it));
        known.is_some_and(|known| writes.any(|last| last.version > known.schedule))
    };
    if shares.iter().any(is_overtaken) {
        return Err(Refusal::written_since("the maintenance of these vantages", hub.base(view)));
    }
    let zones: Vec<_> = shares.keys().copied().collect();
    let request = |(zone, vantages): (usize, Vec<_>)| {
        let own = MaintenanceChange { vantages: vantages.into_iter().collect(), ..change.clone() };
        (zone, request_for(&parts, &base, &own))
    };
    let mut outcomes = hub.change(&parts, shares.into_iter().map(request).collect()).await?;
    let base = hub.join_bases(&mut outcomes);
    Ok(match outcomes.all_done::<Value>(None) {
        Ok(_) => Json(lists::windows(&hub.read(&zones).await.view, base)).into_response(),
        Err(refusal) => refusal,
    })
}

fn request_for(parts: &Parts, base: &Base, change: &MaintenanceChange) -> Request {
    Request {
        path: format!("/v1/admin/maintenance?base={base}"),
        ..Request::of_caller(parts, json!(change).to_string().into())
    }
}
