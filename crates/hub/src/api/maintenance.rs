//! Maintenance windows. Each lies in its router's zone, and follows that router to another.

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
use floodwatch_config::VantageIds;
use floodwatch_model::base::Base;
use floodwatch_model::names::{VantageId, ZoneName};
use floodwatch_server::shared::{Answer, MaintenanceChange, MaintenanceOptions, Refusal};
use serde_json::{Value, json};

use super::one_zone::Named;
use super::{Hub, lists};
use crate::merge::View;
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
        // A router that has left a zone's roster may still have a window to end there.
        let is_out =
            |zone: &usize| view.zones[*zone].maintenance.open(now).any(|it| it.vantages.contains(&vantage));
        let missing = Refusal::new(StatusCode::NOT_FOUND, format!("there is no vantage {vantage}"))
            .with_code("no-vantage");
        let seated = hub.find(&reading, |known| known.topology.seat(vantage).is_some(), missing);
        let home = seated.or_else(|why| hub.all_zones().into_iter().find(is_out).ok_or(why))?;
        for zone in
            hub.all_zones().into_iter().filter(|zone| *zone == home || change.for_s == 0 && is_out(zone))
        {
            shares.entry(zone).or_default().push(vantage);
        }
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

/// The steps, each for one zone, by which the windows follow the routers that leave the zones `from`.
pub fn moves(
    view: &View,
    from: &[usize],
    new_home: impl Fn(VantageId) -> Option<usize>,
) -> Vec<(usize, MaintenanceChange)> {
    let (now, mut steps) = (view.time(clock::now()), Vec::new());
    for &from in from {
        for to in (0..view.zones.len()).filter(|&to| to != from) {
            for window in view.zones[from].maintenance.open(now) {
                let moved = window.vantages.iter().filter(|&&it| new_home(it) == Some(to));
                let start = MaintenanceChange {
                    vantages: moved.copied().collect(),
                    for_s: window.until.since(now).as_secs() as u32,
                    note: window.note.clone(),
                };
                if start.vantages.count() > 0 {
                    steps.extend([(to, start.clone()), (from, MaintenanceChange { for_s: 0, ..start })]);
                }
            }
        }
    }
    steps
}

/// `base` is that of the view from which the steps were made.
pub async fn carry_out(
    hub: &Hub,
    parts: &Parts,
    base: &Base,
    steps: Vec<(usize, MaintenanceChange)>,
) -> Answer<()> {
    for (zone, change) in steps {
        let request = request_for(parts, base, &change);
        let (status, why) = match hub.change_one(parts, zone, request).await {
            Ok(reply) if reply.status.is_success() => continue,
            Ok(reply) => (reply.status, reply.complaint()),
            Err(why) => (StatusCode::SERVICE_UNAVAILABLE, why.to_string()),
        };
        let vantages = change.vantages;
        let why = format!("the rows are in force, but the maintenance of {vantages} has not moved: {why}");
        return Err(Refusal::new(status, why));
    }
    Ok(())
}

/// The body lists the routers that `apply` has given this zone. The answer names the other zones of which this hub
/// has no fresh copy. Their windows stay, since they may have ended.
pub async fn follow_apply(
    State(hub): State<Arc<Hub>>,
    name: Named,
    parts: Parts,
    body: Bytes,
) -> Answer<Json<Vec<ZoneName>>> {
    let zone = hub.zone_named(&name?.0)?;
    let added: VantageIds = serde_json::from_slice(&body).map_err(Refusal::bad_parameter)?;
    let reading = hub.read_configurations().await;
    let has = |zone, vantage| hub.known(zone).is_some_and(|known| known.topology.seat(vantage).is_some());
    let others = hub.all_zones().into_iter().filter(|&other| other != zone);
    let (fresh, old): (Vec<_>, Vec<_>) = others.partition(|&other| reading.is_fresh[other]);
    let mut steps = moves(&reading.view, &fresh, |vantage| added.contains(vantage).then_some(zone));
    // A zone that has missed the revision still needs its windows.
    steps.retain(|(own, change)| *own == zone || !change.vantages.iter().any(|vantage| has(*own, vantage)));
    carry_out(&hub, &parts, &hub.base(&reading.view), steps).await?;
    Ok(Json(reading.missed(old)))
}

fn request_for(parts: &Parts, base: &Base, change: &MaintenanceChange) -> Request {
    Request {
        path: format!("/v1/admin/maintenance?base={base}"),
        ..Request::of_caller(parts, json!(change).to_string().into())
    }
}
