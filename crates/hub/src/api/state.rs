//! How this hub, the other hubs and the zones are doing.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use floodwatch_client::clock;
use floodwatch_model::time::LEASE;
use floodwatch_model::view::{ClusterView, ServerView, ZoneView};
use floodwatch_server::shared::{Answer, Refusal};

use super::Hub;

impl Hub {
    /// Whether every zone's thread still turns.
    pub fn is_alive(&self) -> bool {
        self.view().zones.iter().all(|zone| clock::now().mono.since(zone.feed.made()) < 2 * LEASE)
    }

    /// A zone that is cut off from every hub must not take them all out of service.
    fn is_ready(&self) -> bool {
        let view = self.view();
        let is_served = |zone: usize| view.zones[zone].trouble.is_none() && self.known(zone).is_some();
        self.is_alive() && self.all_zones().into_iter().any(is_served)
    }
}

pub async fn cluster(State(hub): State<Arc<Hub>>) -> Json<ClusterView> {
    let servers = hub.file.hubs.iter().zip(hub.others.states.lock().clone()).map(|(entry, state)| {
        let state = if entry.name == hub.file.name { Some(hub.is_ready()) } else { state };
        ServerView {
            name: entry.name.clone(),
            api: entry.api.as_str().trim_end_matches('/').into(),
            member: false,
            reachable: state.is_some(),
            ready: state == Some(true),
        }
    });
    let view = hub.view();
    let zones = view.zones.iter().zip(&hub.zones).map(|(zone, own)| ZoneView {
        name: zone.name.clone(),
        regions: zone.feed.statuses().regions.iter().map(|status| status.region.clone()).collect(),
        trouble: zone.trouble.clone(),
        ledger: zone.feed.ledger().map(|ledger| ledger.to_string()),
        slots: zone.feed.last_slot(),
        slots_received: own.received.borrow().0,
    });
    let (cluster, server) = (hub.file.cluster.clone(), hub.file.name.clone());
    Json(ClusterView { cluster, server, servers: servers.collect(), zones: zones.collect() })
}

pub async fn metrics(State(hub): State<Arc<Hub>>) -> Answer<impl IntoResponse> {
    let (reading, mut open) = hub.open_attacks().await?;
    let statuses = reading.statuses(clock::now());
    let is_sized = |region: &_| reading.view.zone_of(region).is_some_and(|zone| reading.is_fresh[zone]);
    let regions: Vec<_> =
        statuses.regions.iter().map(|status| status.region.clone()).filter(is_sized).collect();
    open.retain(|attack| regions.contains(&attack.region));
    let text = hub.metrics.scrape(&reading.view, &statuses, &regions, open);
    Ok(([(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text))
}

pub async fn healthz(State(hub): State<Arc<Hub>>) -> Answer<&'static str> {
    hub.is_alive().then_some("ok\n").ok_or_else(|| Refusal::unavailable("this hub is stalled: ask another"))
}

pub async fn readyz(State(hub): State<Arc<Hub>>) -> Answer<&'static str> {
    let unready = || Refusal::unavailable("this hub can vouch for no zone: /v1/cluster gives the reasons");
    hub.is_ready().then_some("ready\n").ok_or_else(unready)
}
