//! The HTTP API. It runs on threads of its own, so that no request can hold up the node.

pub mod access;
mod admin;
pub mod apply;
pub mod approval;
pub mod attacks;
mod base;
pub mod callers;
mod changes;
pub mod computing;
mod configure;
pub mod connection;
mod controllers;
pub mod customer_report;
pub mod customers;
mod distant;
pub(crate) mod diversions;
mod effect;
pub mod error;
pub mod events;
pub mod expectations;
mod explain;
pub(crate) mod flood;
pub mod forwarding;
pub mod growth;
pub(crate) mod headers;
pub mod maintenance;
mod metered;
mod openapi;
pub mod order_key;
pub mod orders;
pub mod other_zones;
mod page;
mod parameters;
mod past;
pub mod portal;
pub mod prefixes;
pub mod preview;
mod profile;
pub mod provision;
mod recorded;
pub mod regions;
mod remarks;
pub mod replica;
mod reports;
mod room;
mod route_list;
mod sampler;
pub mod serve;
pub mod sharing;
mod sizes;
pub(crate) mod spelling;
pub(crate) mod stamps;
mod state;
pub mod stream;
pub mod traffic;
pub mod unconfirmed;
pub mod vantages;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::Router;
use axum::extract::Request;
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{from_fn_with_state, map_request, map_request_with_state, map_response};
use axum::response::Response;
use axum::routing::{delete, get, post, put};
use floodwatch_config::Role;
use floodwatch_model::expected;
use floodwatch_model::names::RegionName;
use floodwatch_model::time::Now;
use floodwatch_node::{Feed, Node};
use floodwatch_store::{Store, StoreError};
use parking_lot::Mutex;
use tokio::runtime::Runtime;
use tokio::time::{sleep, timeout};
use tower_http::timeout::RequestBodyTimeoutLayer;

use self::access::Admission;
use self::callers::Callers;
use self::computing::Computing;
pub use self::controllers::Controllers;
use self::error::{Answer, Refusal};
use self::sharing::{Sharing, share};
use self::sizes::Charts;
use crate::copying::{Copier, Stores};
use crate::disk::Archive;
use crate::driver::NodeHandle;
use crate::ingest::Ingest;
use crate::metrics::Metrics;
use crate::peers::Peers;
use crate::profiles::Profiles;
use crate::revisions::Revisions;
use crate::rota::Rota;
use crate::tls;
use crate::unconfirmed::{Keeper, SharedHistory};

const WORKERS: usize = 2;
/// The node answers well before this, even without a quorum, unless its thread is stuck.
const NODE_TIMEOUT: Duration = Duration::from_millis(950);
/// A slot may be shown a moment before this server's own disk has it.
const STORE_WAIT: Duration = Duration::from_millis(600);
const STORE_POLL: Duration = Duration::from_millis(2);

pub(crate) struct Api {
    node: NodeHandle,
    ingest: Arc<Ingest>,
    archive: Archive,
    metrics: Arc<Metrics>,
    callers: tokio::sync::watch::Receiver<Callers>,
    revisions: Arc<Revisions>,
    changes: configure::Queue,
    peers: Peers,
    controllers: Arc<Controllers>,
    other_zones: other_zones::OtherZones,
    noted: tokio::sync::Mutex<Option<sampler::Noted>>,
    charts: Mutex<Charts>,
    growth: tokio::sync::Mutex<growth::GrowthLog>,
    unconfirmed: SharedHistory,
    profiles: Arc<Profiles>,
    computing: Computing,
}

/// Serves for as long as the runtime that it returns lives.
pub fn start(
    revisions: Arc<Revisions>,
    peers: Peers,
    node: NodeHandle,
    ingest: Arc<Ingest>,
    archive: Archive,
    metrics: Arc<Metrics>,
    (unconfirmed, controllers, profiles, more_routes): (Keeper, Arc<Controllers>, Arc<Profiles>, Router),
) -> Result<Runtime> {
    let config = &*revisions.config();
    let runtime = crate::priority::runtime("api", WORKERS)?;
    let _inside = runtime.enter();
    let tls = tls::api_acceptor(revisions.watch(), metrics.certificate_expiry.clone())?;
    let serve = serve::listen(config.listen.api, tls, metrics.api_gate.clone())?;
    let chart_file = sizes::file(&config.data_dir);
    let api = Api {
        node,
        ingest,
        archive,
        metrics,
        callers: access::follow(revisions.watch(), revisions.tokens_revision_at_start),
        revisions,
        changes: Default::default(),
        peers,
        controllers,
        other_zones: Default::default(),
        noted: None.into(),
        charts: Mutex::new(Charts::restored(chart_file.read())),
        growth: growth::GrowthLog::new(None).into(),
        unconfirmed: unconfirmed.file.history.clone(),
        profiles,
        computing: Computing::new(WORKERS),
    };
    let stores = Stores { floods: unconfirmed.file.clone(), profiles: api.profiles.clone() };
    runtime.spawn(Copier::new(stores, api.node.clone(), api.peers.clone()).run());
    unconfirmed.start(api.node.clone());
    api.profiles.start_tasks(api.node.clone());
    let api = Arc::new(api);
    runtime.spawn(profile::keep_following(api.clone()));
    runtime.spawn(controllers::keep_saving(api.clone()));
    runtime.spawn(controllers::keep_copying(
        api.controllers.clone(),
        Rota::new(api.node.clone(), api.peers.clone()),
    ));
    runtime.spawn(controllers::drop_revoked(api.clone()));
    runtime.spawn(past::keep_recording(api.clone()));
    runtime.spawn(unconfirmed::keep_confirming(api.clone()));
    runtime.spawn(sampler::keep_sampling(api.clone()));
    runtime.spawn(sizes::keep_saving(api.clone(), chart_file));
    serve(router(api, more_routes));
    Ok(runtime)
}

fn router(api: Arc<Api>, more_routes: Router) -> Router {
    let admission = Admission { callers: api.callers.clone(), refused: api.metrics.access_refused.clone() };
    let only = |role| from_fn_with_state((admission.clone(), role), access::guard);
    let shared = from_fn_with_state(Sharing::new(api.computing.clone()), share);
    let read = Router::new()
        .route("/v1/regions", get(regions::statuses))
        .route("/v1/regions/{region}", get(regions::view))
        .route("/v1/history", get(regions::heads))
        .route("/v1/attacks/{id}", get(attacks::one))
        .route("/v1/attacks/{id}/flood", get(flood::flood))
        .route("/v1/attacks/{id}/sizes", get(sizes::sizes))
        .route("/v1/attacks/{id}/profile", get(profile::profile))
        .route("/v1/attacks/{id}/samples.pcap", get(profile::samples))
        .route("/v1/attacks/{id}/effect", get(effect::effect))
        .route("/v1/attacks/{id}/notes", get(remarks::notes))
        .route("/v1/attacks/{id}/expectation", get(remarks::expectation))
        .route("/v1/coverage", get(vantages::coverage))
        .route("/v1/cluster", get(state::cluster))
        .route(expected::LIST_PATH, get(expectations::list))
        .route("/v1/maintenance", get(maintenance::list))
        .route(floodwatch_model::base::PATH, get(base::present))
        .merge(more_routes.with_state(()))
        .route_layer(map_request(no_parameters))
        .route("/v1/regions/{region}/verdicts", get(regions::verdicts))
        .route("/v1/stream", get(stream::stream))
        .route("/v1/attacks", get(attacks::list))
        .route("/v1/attacks/{id}/headers", get(headers::headers))
        .route("/v1/calm", get(headers::calm))
        .route("/v1/passing", get(effect::passing))
        .route("/v1/customers", get(customers::list))
        .route("/v1/report", get(customer_report::report))
        .route("/v1/traffic", get(traffic::graph))
        .route("/v1/top", get(traffic::top))
        .route("/v1/growth", get(growth::list))
        .route(floodwatch_model::explain::PATH, get(explain::explain))
        .route("/v1/unconfirmed", get(unconfirmed::list))
        .route("/v1/vantages", get(vantages::list))
        .route("/v1/diversions", get(diversions::list))
        .route(prefixes::PATH, get(prefixes::list))
        .route("/v1/release-preview", get(preview::preview))
        .route("/v1/orders", get(orders::list))
        .route("/metrics", get(state::metrics))
        .route_layer(shared.clone())
        .route_layer(map_request_with_state(api.clone(), spelling::at_server))
        .route_layer(from_fn_with_state(api.clone(), access::check_after_catching_up))
        .route_layer(only(Role::Read));
    let report = Router::new()
        .route("/v1/controllers", get(reports::list))
        .route("/v1/controllers/{name}", put(reports::report).get(reports::routes))
        .route_layer(map_request(no_parameters))
        .route_layer(only(Role::Controller));
    let operate = Router::new()
        .route("/v1/admin/orders", post(orders::give))
        .route("/v1/admin/orders/key", post(orders::issue_key))
        .route("/v1/admin/controllers/{name}", delete(reports::forget))
        .route_layer(map_request(no_parameters))
        .route(expected::EDIT_PATH, post(expectations::change))
        .route("/v1/admin/maintenance", post(maintenance::change))
        .route("/v1/admin/cells/{cell}/relearn", post(admin::relearn))
        .route_layer(only(Role::Operator));
    let provision = Router::new()
        .route(provision::PREFIXES, post(provision::prefixes))
        .route(provision::ROUTERS, post(provision::routers))
        .route_layer(only(Role::Provisioner));
    let administer = Router::new()
        .route("/v1/admin/backup", post(admin::backup))
        .route(apply::PATH, get(apply::export))
        .route_layer(map_request(no_parameters))
        .route(apply::PATH, put(apply::apply).post(apply::apply_folder))
        .route("/v1/admin/changes", get(changes::list))
        .route_layer(only(Role::Admin));
    let copy = Router::new()
        .route(replica::STREAM, get(replica::stream))
        .route(replica::HEAD, get(replica::head))
        .route(replica::CONFIGURATION, post(replica::configuration))
        .route(replica::SKIP, get(replica::skip))
        .route(replica::LEAST_STAMP, get(replica::least_stamp))
        .route(replica::UNWATCHED, get(replica::unwatched))
        .route(replica::SIZES, get(replica::sizes))
        .route(customer_report::FOR_HUBS, get(customer_report::for_hub))
        .route(other_zones::SUMS, put(other_zones::take_sums))
        .route(other_zones::CONTROLLERS, get(reports::list).put(other_zones::take_controllers))
        .route(&format!("{}/{{name}}", other_zones::CONTROLLERS), get(reports::routes))
        .route(forwarding::ENDORSE, post(forwarding::endorse))
        .route(forwarding::FORWARD, post(forwarding::take))
        .route_layer(shared)
        .route_layer(only(Role::Hub));
    let routes = Router::new()
        .route("/healthz", get(state::healthz))
        .route("/readyz", get(state::readyz))
        .merge(read)
        .merge(report)
        .merge(operate)
        .merge(provision)
        .merge(administer)
        .merge(copy);
    portal::with_portal(with_common_routes(routes).with_state(api.clone()), admission)
        .layer(access::cors_for(api.revisions.config().read_token.is_some()))
}

/// The page, the API's description, and the rules for every request.
pub fn with_common_routes<S: Clone + Send + Sync + 'static>(routes: Router<S>) -> Router<S> {
    routes
        .route("/openapi.json", get(openapi::document))
        .fallback(page::asset)
        .method_not_allowed_fallback(async || {
            Refusal::new(StatusCode::METHOD_NOT_ALLOWED, "wrong method for this path")
        })
        .layer(RequestBodyTimeoutLayer::new(serve::MAX_STALL))
        .layer(map_request(access::small_bodies))
        .layer(map_response(never_cached))
}

/// For the paths that take none. A client that counts on a filter, or on a dry run, must learn that there is no such thing.
pub async fn no_parameters(request: Request) -> Answer<Request> {
    match request.uri().query().is_none_or(str::is_empty) {
        true => Ok(request),
        false => Err(Refusal::bad_parameter("this path takes no query parameters")),
    }
}

/// A region that has left the configuration keeps its history.
fn check_region(feed: &Feed, region: &RegionName) -> Answer<()> {
    let is_known = feed.head(region) > 0 || feed.statuses().regions.iter().any(|own| own.region == *region);
    is_known.then_some(()).ok_or_else(|| Refusal::no_region(region))
}

/// A search takes a region's name in either case. The exact name comes first, since two may differ only in that.
pub fn region_among<'a>(feeds: impl IntoIterator<Item = &'a Feed>, asked: RegionName) -> RegionName {
    let known = feeds.into_iter().flat_map(|feed| {
        feed.statuses().regions.iter().map(|own| own.region.clone()).chain(feed.heads().regions.into_keys())
    });
    let alike = known.filter(|own| own.as_str().eq_ignore_ascii_case(asked.as_str()));
    alike.min_by_key(|own| *own != asked).unwrap_or(asked)
}

/// A cached status would be a step back.
async fn never_cached(mut response: Response) -> Response {
    response.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response.headers_mut().insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response
}

impl Api {
    async fn read(&self) -> Answer<Arc<Feed>> {
        in_time(self.node.read()).await
    }

    async fn confirmed_read(&self) -> Answer<Arc<Feed>> {
        let feed = Some(self.read().await?).filter(|feed| feed.is_confirmed());
        feed.ok_or_else(Refusal::no_quorum)
    }

    fn searched_region(&self, asked: Option<RegionName>) -> Option<RegionName> {
        Some(region_among(self.node.feeds.borrow().as_deref(), asked?))
    }

    async fn stored<T: Send + 'static>(
        &self,
        query: impl FnOnce(&Store) -> Result<T, StoreError> + Send + 'static,
    ) -> Answer<T> {
        self.archive.read(query).await.map_err(Refusal::unavailable)
    }

    async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> Answer<T> {
        self.computing.run(work).await
    }

    async fn stored_up_to(&self, slot: u64) -> Answer<()> {
        let stored = timeout(STORE_WAIT, async {
            while self.archive.head() < slot {
                sleep(STORE_POLL).await;
            }
        });
        stored
            .await
            .map_err(|_| Refusal::unavailable("this server has not stored all verdicts yet: ask another"))
    }

    async fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut Node, Now) -> T + Send + 'static,
    ) -> Answer<T> {
        in_time(self.node.call(call)).await
    }
}

async fn in_time<T>(answer: impl Future<Output = Option<T>>) -> Answer<T> {
    let answer = timeout(NODE_TIMEOUT, answer).await.ok().flatten();
    answer.ok_or_else(|| Refusal::unavailable("this server is stalled or stopping: ask another"))
}
