//! Statuses, views and histories.

use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::request::Parts;
use axum::response::Response;
use floodwatch_client::clock;
use floodwatch_model::names::RegionName;
use floodwatch_model::status::{Heads, Statuses};
use floodwatch_server::shared::{Answer, Range, page_of_verdicts};

use super::{Hub, listed};
use crate::zone::{Reply, Request};

type Region = Result<Path<RegionName>, PathRejection>;

pub async fn statuses(State(hub): State<Arc<Hub>>) -> Json<Statuses> {
    let reading = hub.read(&hub.all_zones()).await;
    Json(reading.statuses(clock::now()))
}

pub async fn view(State(hub): State<Arc<Hub>>, region: Region, parts: Parts) -> Answer<Reply> {
    let zone = hub.zone_of(&region?.0).await?;
    hub.ask(zone, &Request::of_caller(&parts, Bytes::new())).await.ok_or_else(|| hub.out_of_reach(zone))
}

pub async fn heads(State(hub): State<Arc<Hub>>) -> Response {
    let reading = hub.read(&hub.all_zones()).await;
    let regions = reading.view.zones.iter().flat_map(|zone| zone.feed.heads().regions).collect();
    listed(Heads { regions }, &reading.missed(hub.all_zones()))
}

/// An empty page says that the history ends, so only a fresh copy gives one.
pub async fn verdicts(
    State(hub): State<Arc<Hub>>,
    region: Region,
    range: Result<Query<Range>, QueryRejection>,
) -> Answer<Response> {
    let (Path(region), Query(range)) = (region?, range?);
    let zone = hub.zone_of(&region).await?;
    let reading = hub.read(&[zone]).await;
    let page =
        page_of_verdicts(&reading.view.zones[zone].feed, &hub.zones[zone].archive, region, &range).await?;
    match page.verdicts.is_empty() && !reading.is_fresh[zone] {
        true => Err(hub.out_of_reach(zone)),
        false => Ok(listed(page, &reading.missed([zone]))),
    }
}
