//! The expected traffic of all zones.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::State;
use axum::response::Response;
use floodwatch_client::clock;
use floodwatch_model::expected::ExpectationPage;
use floodwatch_server::shared::Answer;

use super::one_zone::Named;
use super::{Hub, listed};

pub async fn list(State(hub): State<Arc<Hub>>) -> Response {
    of_zones(&hub, hub.all_zones()).await
}

pub async fn of_zone(State(hub): State<Arc<Hub>>, name: Named) -> Answer<Response> {
    Ok(of_zones(&hub, vec![hub.zone_named(&name?.0)?]).await)
}

/// A row is listed while it stands in any of those zones, by its newest write.
async fn of_zones(hub: &Hub, zones: Vec<usize>) -> Response {
    let reading = hub.read_configurations().await;
    let (base, now) = (hub.base(&reading.view), reading.view.time(clock::now()));
    let copies = zones.iter().filter_map(|&zone| hub.known(zone));
    let copies = Vec::from_iter(copies.map(|known| known.configuration.expected()));
    let mut standing = Vec::from_iter(
        copies.iter().flat_map(|rows| rows.standing(now).map(|row| (rows.last_write(&row.key()).stamp, row))),
    );
    standing.sort_by_key(|&(stamp, _)| stamp);
    let newest = BTreeMap::from_iter(standing.into_iter().map(|(_, row)| (row.key(), row.clone())));
    listed(ExpectationPage { expectations: newest.into_values().collect(), base }, &reading.missed(zones))
}
