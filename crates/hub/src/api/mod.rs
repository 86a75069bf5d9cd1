//! The HTTP API at a hub. What the ledgers hold comes from the copies, and all else from the zones themselves.

mod attacks;
mod base;
mod changes;
mod controllers;
mod customer_report;
mod customers;
mod diversions;
mod edits;
mod expectations;
mod explain;
mod forwarding;
mod headers;
mod lists;
mod maintenance;
mod one_zone;
mod orders;
mod other_hubs;
mod other_zones;
mod prefixes;
mod regions;
mod search;
mod state;
mod stream;
mod tokens;
mod traffic;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::middleware::{from_fn_with_state, map_request, map_request_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, post, put};
use axum::{Json, Router};
use floodwatch_client::clock;
use floodwatch_config::{HubFile, MISSED_HEADER, OWED_TOKENS_PATH, Role};
use floodwatch_model::names::{RegionName, ZoneName, list};
use floodwatch_model::time::TICK;
use floodwatch_node::REVISION_GRACE;
use floodwatch_server::shared::{
    Admission, Answer, Callers, Computing, Refusal, Sharing, cors_for, guard, no_parameters, region_among,
    share, with_common_routes, with_portal,
};
use futures_util::future::join_all;
use serde::Serialize;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use self::forwarding::{Matter, keep_forwarding};
use crate::merge::{Reading, View};
use crate::metrics::Metrics;
use crate::zone::{Known, Reply, Request, Zone};

/// How long a request waits for a zone to say where its ledger ends.
const READ_WITHIN: Duration = Duration::from_millis(500);
/// For a list that only the zone has. The page gives up on an answer after 1.5 s.
const LIST_WITHIN: Duration = Duration::from_millis(1_200);
const LONG_LIST_WITHIN: Duration = Duration::from_secs(60);

pub struct Hub {
    pub file: HubFile,
    pub metrics: Metrics,
    pub zones: Vec<Arc<Zone>>,
    views: watch::Receiver<Arc<View>>,
    callers: watch::Receiver<Callers>,
    owed_tokens: tokens::Owed,
    others: other_hubs::OtherHubs,
    prefixes: Arc<prefixes::Joined>,
    last_diversions: diversions::LastLists,
    growth: controllers::Growth,
    stamps: orders::Stamps,
    computing: Computing,
}

impl Hub {
    pub fn start(
        file: HubFile,
        zones: Vec<Arc<Zone>>,
        views: watch::Receiver<Arc<View>>,
        metrics: Metrics,
    ) -> Result<Arc<Self>> {
        let (callers, owed_tokens) = tokens::follow(file.token_digests, &zones);
        let hub = Arc::new(Self {
            callers,
            owed_tokens,
            others: other_hubs::OtherHubs::watch(&file)?,
            prefixes: Arc::default(),
            last_diversions: diversions::LastLists::saved(&zones),
            growth: Default::default(),
            stamps: orders::Stamps::of(&file),
            computing: Computing::new(crate::WORKERS),
            file,
            metrics,
            zones,
            views,
        });
        tokio::spawn(other_zones::keep_telling_sums(hub.clone()));
        tokio::spawn(other_zones::keep_telling_controllers(hub.clone()));
        for zone in hub.all_zones() {
            tokio::spawn(diversions::keep_saving(hub.clone(), zone));
            for matter in [Matter::Orders, Matter::Rows, Matter::Maintenance] {
                tokio::spawn(keep_forwarding(hub.clone(), zone, matter));
            }
        }
        Ok(hub)
    }

    pub fn router(self: &Arc<Self>) -> Router {
        let admission =
            Admission { callers: self.callers.clone(), refused: self.metrics.access_refused.clone() };
        let only = |role| from_fn_with_state((admission.clone(), role), guard);
        let read = Router::new()
            .route("/v1/regions", get(regions::statuses))
            .route("/v1/regions/{region}", get(regions::view))
            .route("/v1/history", get(regions::heads))
            .route("/v1/attacks/{id}", get(attacks::one))
            .route("/v1/attacks/{id}/flood", get(attacks::flood))
            .route("/v1/attacks/{id}/profile", get(attacks::from_its_zone))
            .route("/v1/attacks/{id}/samples.pcap", get(attacks::from_its_zone))
            .route("/v1/attacks/{id}/effect", get(attacks::from_its_zone))
            .route("/v1/attacks/{id}/notes", get(attacks::from_its_zone))
            .route("/v1/attacks/{id}/expectation", get(attacks::from_its_zone))
            .route("/v1/coverage", get(lists::coverage))
            .route("/v1/cluster", get(state::cluster))
            .route("/v1/expectations", get(expectations::list))
            .route("/zones/{zone}/v1/expectations", get(expectations::of_zone))
            .route("/v1/maintenance", get(lists::maintenance))
            .route("/v1/base", get(base::present))
            .route("/zones/{zone}/v1/base", get(one_zone::pass_on))
            .route_layer(map_request(no_parameters))
            .route("/v1/attacks/{id}/headers", get(headers::of_attack))
            .route("/v1/calm", get(headers::calm))
            .route("/v1/attacks/{id}/sizes", get(attacks::sizes))
            .route("/v1/regions/{region}/verdicts", get(regions::verdicts))
            .route("/v1/stream", get(stream::stream))
            .route("/v1/attacks", get(attacks::list))
            .route("/v1/customers", get(customers::list))
            .route("/v1/report", get(customer_report::report))
            .route("/v1/traffic", get(traffic::graph))
            .route("/v1/top", get(traffic::top))
            .route("/v1/growth", get(controllers::growth))
            .route("/v1/passing", get(lists::passing))
            .route(floodwatch_model::explain::PATH, get(explain::explain))
            .route("/v1/unconfirmed", get(lists::unconfirmed))
            .route("/v1/vantages", get(lists::vantages))
            .route("/v1/diversions", get(diversions::list))
            .route("/v1/prefixes", get(prefixes::list))
            .route("/v1/release-preview", get(diversions::preview))
            .route("/v1/orders", get(orders::list))
            .route("/metrics", get(state::metrics))
            .route_layer(from_fn_with_state(Sharing::new(self.computing.clone()), share))
            .route_layer(map_request_with_state(self.clone(), traffic::respell))
            .route_layer(only(Role::Read));
        let report = Router::new()
            .route("/v1/controllers", get(controllers::list))
            .route("/v1/controllers/{name}", put(controllers::report).get(controllers::routes))
            .route_layer(only(Role::Controller));
        let operate = Router::new()
            .route("/v1/admin/orders", post(orders::give))
            .route("/v1/admin/orders/key", post(orders::issue_key))
            .route("/v1/admin/controllers/{name}", delete(controllers::forget))
            .route_layer(map_request(no_parameters))
            .route("/v1/admin/expectations", post(edits::expectations))
            .route("/v1/admin/maintenance", post(maintenance::change))
            .route("/v1/admin/cells/{cell}/relearn", post(changes::relearn))
            .route(&format!("{}{{nonce}}", orders::RANKING), get(orders::ranking))
            .route_layer(only(Role::Operator));
        let provision = Router::new()
            .route("/v1/admin/prefixes", post(edits::prefixes))
            .route("/v1/admin/routers", post(edits::routers))
            .route(other_hubs::VERSIONS, get(other_hubs::versions))
            .route("/zones/{zone}/v1/admin/prefixes", post(one_zone::pass_on))
            .route("/zones/{zone}/v1/admin/routers", post(one_zone::pass_on))
            .route_layer(only(Role::Provisioner));
        let (whole, zone) = (one_zone::name_a_zone, one_zone::pass_on);
        let administer = Router::new()
            .route("/v1/admin/backup", post(whole))
            .route("/v1/admin/cluster", get(whole).put(whole).post(whole))
            .route("/v1/admin/changes", get(whole))
            .route(&format!("{OWED_TOKENS_PATH}{{zone}}"), post(tokens::owe))
            .route("/zones/{zone}/v1/admin/backup", post(one_zone::backup))
            .route("/zones/{zone}/v1/admin/cluster", get(zone).put(zone).post(zone))
            .route("/zones/{zone}/v1/admin/changes", get(zone))
            .route_layer(only(Role::Admin));
        let routes = Router::new()
            .route("/healthz", get(state::healthz))
            .route("/zones/{zone}/healthz", get(state::healthz))
            .route("/readyz", get(state::readyz))
            .merge(read)
            .merge(report)
            .merge(operate)
            .merge(provision)
            .merge(administer);
        with_portal(with_common_routes(routes).with_state(self.clone()), admission)
            .layer(map_request_with_state(self.clone(), tokens::learn_of_new_token))
            .layer(cors_for(self.file.token_digests.reader.is_some()))
    }

    fn view(&self) -> Arc<View> {
        self.views.borrow().clone()
    }

    fn all_zones(&self) -> Vec<usize> {
        (0..self.zones.len()).collect()
    }

    async fn zone_of(&self, region: &RegionName) -> Answer<usize> {
        if let Some(zone) = self.view().zone_of(region) {
            return Ok(zone);
        }
        let reading = self.read_configurations().await;
        self.find(&reading, |known| known.topology.regions().contains(region), Refusal::no_region(region))
    }

    fn searched_region(&self, asked: Option<RegionName>) -> Option<RegionName> {
        Some(region_among(self.view().zones.iter().map(|zone| &*zone.feed), asked?))
    }

    /// The zone of that region, or all.
    async fn zones_of(&self, region: Option<&RegionName>) -> Answer<Vec<usize>> {
        let Some(region) = region else { return Ok(self.all_zones()) };
        Ok(vec![self.zone_of(region).await?])
    }

    fn known(&self, zone: usize) -> Option<Arc<Known>> {
        self.zones[zone].known.borrow().clone()
    }

    /// Asks these zones afresh. It does not wait for one that is out of reach.
    async fn read(&self, zones: &[usize]) -> Reading {
        self.read_within(zones, READ_WITHIN).await
    }

    async fn read_within(&self, zones: &[usize], within: Duration) -> Reading {
        let (began, view) = (clock::now().mono, self.view());
        let heard = zones.iter().filter(|&&zone| view.zones[zone].trouble.is_none());
        _ = timeout(within, join_all(heard.map(|&zone| self.zones[zone].until_fresh(began)))).await;
        // A zone's view is published before it is called fresh, so the view is taken last.
        let is_fresh: Vec<_> = self.zones.iter().map(|zone| zone.is_fresh(began)).collect();
        let view = self.view();
        let is_fresh =
            is_fresh.into_iter().zip(&view.zones).map(|(fresh, zone)| fresh && zone.trouble.is_none());
        Reading { is_fresh: is_fresh.collect(), view, began }
    }

    /// As [`Self::read`] of all zones, but a zone is fresh only if the hub has its newest configuration too.
    async fn read_configurations(&self) -> Reading {
        let mut reading = self.read(&self.all_zones()).await;
        let fetched = async |zone: usize| {
            let has_it = self.zones[zone].known_by_now(&reading.view.zones[zone]);
            reading.is_fresh[zone] && timeout(REVISION_GRACE, has_it).await.is_ok()
        };
        reading.is_fresh = join_all(self.all_zones().into_iter().map(fetched)).await;
        reading
    }

    /// None for a zone that is out of reach, or has not answered in time.
    async fn ask(&self, zone: usize, request: &Request) -> Option<Reply> {
        let is_heard = self.view().zones[zone].trouble.is_none() || self.zones[zone].is_answering();
        if is_heard { self.zones[zone].ask_any(request, LIST_WITHIN).await } else { None }
    }

    /// For an answer that may be long. It waits for as long as the zone answers the hub's other requests.
    async fn ask_patiently(&self, zone: usize, request: &Request) -> Option<Reply> {
        // Each server of a zone with no quorum takes a second to refuse, and a request holds its turn meanwhile.
        let (is_in_trouble, zone) = (self.view().zones[zone].trouble.is_some(), &self.zones[zone]);
        let _turn = if is_in_trouble { Some(zone.turns_in_trouble.try_acquire().ok()?) } else { None };
        let silence = async {
            while zone.is_answering() {
                sleep(TICK).await;
            }
        };
        tokio::select! {
            reply = zone.ask_any(request, LONG_LIST_WITHIN) => reply,
            () = silence => None,
        }
    }

    fn out_of_reach(&self, zone: usize) -> Refusal {
        let zone = &self.view().zones[zone];
        let late = || format!("zone {} has not answered this hub in time", zone.name);
        Refusal::unavailable(zone.trouble.clone().unwrap_or_else(late))
    }

    async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> Answer<T> {
        self.computing.run(work).await
    }
}

/// A list that may lack the news of the `missed` zones says so, in its body and in a header.
fn listed(page: impl Serialize, missed: &[ZoneName]) -> Response {
    if missed.is_empty() {
        return Json(page).into_response();
    }
    let mut page = serde_json::to_value(page).expect("the model's types are plain data");
    (page["incomplete"], page["missed"]) = (true.into(), serde_json::json!(missed));
    (missed_header(missed), Json(page)).into_response()
}

fn missed_header(missed: &[ZoneName]) -> Option<[(&'static str, String); 1]> {
    (!missed.is_empty()).then(|| [(MISSED_HEADER, list(missed))])
}
