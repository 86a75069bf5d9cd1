//! The HTTP API. It runs on threads of its own, so that no request can hold up the node.

mod access;
mod admin;
mod error;
mod openapi;
mod page;
mod regions;
mod serve;
mod state;
mod stream;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{map_request, map_request_with_state, map_response};
use axum::response::Response;
use axum::routing::{get, post};
use floodwatch_config::{ServerConfig, ServerEntry};
use floodwatch_model::names::{RegionName, ServerName};
use floodwatch_model::time::Now;
use floodwatch_model::verdict::Verdict;
use floodwatch_node::{Feed, Node};
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;

use self::access::Tokens;
use self::error::{Answer, Refusal};
use crate::disk::Archive;
use crate::driver::NodeHandle;
use crate::gate::Gate;
use crate::metrics::Metrics;
use crate::tls;

const WORKERS: usize = 2;
/// The node answers well before this, even without a quorum, unless its thread is stuck.
const NODE_TIMEOUT: Duration = Duration::from_millis(950);

struct Api {
    node: NodeHandle,
    archive: Archive,
    metrics: Arc<Metrics>,
    tokens: Tokens,
    regions: Vec<RegionName>,
    urls: BTreeMap<ServerName, String>,
}

/// Serves for as long as the runtime that it returns lives.
pub fn start(
    config: &ServerConfig,
    node: NodeHandle,
    archive: Archive,
    metrics: Arc<Metrics>,
) -> Result<Runtime> {
    let tls =
        config.api_tls.as_ref().map(tls::api_acceptor).transpose().context("in the API's certificate")?;
    let runtime =
        Builder::new_multi_thread().worker_threads(WORKERS).thread_name("api").enable_all().build()?;
    let _inside = runtime.enter();
    let gate = Gate::bind(config.listen.api, serve::connection_limit()?, metrics.api_gate.clone())
        .with_context(|| format!("cannot serve the API on {}", config.listen.api))?;
    let url =
        |server: &ServerEntry| (server.name.clone(), server.api.as_str().trim_end_matches('/').to_owned());
    let api = Api {
        node,
        archive,
        metrics,
        tokens: Tokens::new(config),
        regions: config.topology.regions().to_vec(),
        urls: config.cluster.servers.iter().map(url).collect(),
    };
    runtime.spawn(serve::serve(gate, tls, router(Arc::new(api))));
    Ok(runtime)
}

fn router(api: Arc<Api>) -> Router {
    let read = Router::new()
        .route("/v1/regions", get(regions::statuses))
        .route("/v1/regions/{region}", get(regions::view))
        .route("/v1/regions/{region}/verdicts", get(regions::verdicts))
        .route("/v1/stream", get(stream::stream))
        .route("/v1/cluster", get(state::cluster))
        .route("/metrics", get(state::metrics))
        .route_layer(map_request_with_state(api.clone(), access::readers));
    let administer = Router::new()
        .route("/v1/admin/cells/{cell}/relearn", post(admin::relearn))
        .route("/v1/admin/backup", post(admin::backup))
        .route_layer(map_request_with_state(api.clone(), access::administrators));
    Router::new()
        .route("/healthz", get(state::healthz))
        .route("/readyz", get(state::readyz))
        .route("/openapi.json", get(openapi::document))
        .merge(read)
        .merge(administer)
        .fallback(page::asset)
        .method_not_allowed_fallback(async || {
            Refusal::new(StatusCode::METHOD_NOT_ALLOWED, "wrong method for this path")
        })
        .layer(map_request(access::small_bodies))
        .layer(map_response(never_cached))
        .layer(api.tokens.cors())
        .with_state(api)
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
        feed.ok_or_else(|| Refusal::unavailable("this server has no quorum, or is catching up: ask another"))
    }

    /// Verdicts that are known to exist. A server may show one before its own disk has it.
    async fn stored_page(&self, region: &RegionName, after: u64, limit: usize) -> Answer<Vec<Verdict>> {
        let page = self.archive.page(region, after, limit).await.map_err(Refusal::unavailable)?;
        match page.is_empty() {
            true => Err(Refusal::unavailable("this server has not stored those verdicts yet: ask another")),
            false => Ok(page),
        }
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
