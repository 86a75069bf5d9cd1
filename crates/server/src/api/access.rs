//! Who may ask what, and the log of who did.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use floodwatch_config::{Role, ServerConfig};
use futures_util::StreamExt;
use tokio::sync::watch;
use tower_http::cors::{AllowOrigin, CorsLayer};
use tracing::{info, warn};

use super::Api;
use super::callers::{Callers, is_loopback};
use super::error::{Answer, Refusal};

pub const LAST_EVENT_ID: HeaderName = HeaderName::from_static("last-event-id");
/// Room for an order.
const MAX_BODY_BYTES: u64 = 1024;

/// Where a request's connection comes from.
#[derive(Clone, Copy)]
pub struct Source(pub IpAddr);

/// The callers of each revision, as it comes into force.
pub fn follow(mut configs: watch::Receiver<Arc<ServerConfig>>) -> watch::Receiver<Callers> {
    let of = |config: &ServerConfig| Callers::new(&config.file, &config.cluster);
    let (sender, callers) = watch::channel(of(&configs.borrow_and_update()));
    tokio::spawn(async move {
        while configs.changed().await.is_ok() {
            sender.send_replace(of(&configs.borrow_and_update()));
        }
    });
    callers
}

/// Lets one server's page read the others. Browsers never add a bearer token by themselves, so
/// with one any origin is safe. Without one, only pages from this machine may read.
pub fn cors(config: &ServerConfig) -> CorsLayer {
    let origins = match config.read_token {
        Some(_) => AllowOrigin::any(),
        None => AllowOrigin::predicate(|origin, _| is_loopback(origin.as_bytes())),
    };
    CorsLayer::new()
        .allow_origin(origins)
        .allow_methods([Method::GET, Method::POST])
        .allow_headers([header::AUTHORIZATION, header::CACHE_CONTROL, header::CONTENT_TYPE, LAST_EVENT_ID])
        .max_age(Duration::from_secs(3600))
}

/// Lets through those who have the role, and hands the handler their [`super::callers::Caller`].
pub async fn guard(
    State((api, needed)): State<(Arc<Api>, Role)>,
    mut request: Request,
    next: Next,
) -> Answer<Response> {
    let (method, uri) = (request.method().clone(), request.uri().clone());
    let from = request.extensions().get::<Source>().expect("every connection has one").0;
    let caller = api.callers.borrow().admit(request.headers(), needed).inspect_err(|refusal| {
        api.metrics.access_refused.inc();
        warn!("refused {method} {} from {from}: {refusal}", uri.path());
    })?;
    let is_stream = uri.path() == "/v1/stream";
    let revoked = is_stream.then(|| until_revoked(api.callers.clone(), credentials(request.headers())));
    request.extensions_mut().insert(caller.clone());
    let response = next.run(request).await;
    if matches!(needed, Role::Operator | Role::Admin) {
        info!("{} from {from}: {method} {uri}: {}", caller.name, response.status());
    }
    Ok(match revoked {
        Some(revoked) => response.map(|body| Body::from_stream(body.into_data_stream().take_until(revoked))),
        None => response,
    })
}

/// A copy of what may name a caller. The request's own values would keep its whole buffer for as long as a stream lasts.
fn credentials(headers: &HeaderMap) -> HeaderMap {
    let copy =
        |value: &HeaderValue| HeaderValue::from_bytes(value.as_bytes()).ok().filter(|it| it.len() <= 1024);
    headers.iter().filter_map(|(name, value)| Some((name.clone(), copy(value)?))).collect()
}

async fn until_revoked(mut callers: watch::Receiver<Callers>, headers: HeaderMap) {
    _ = callers.wait_for(|callers| callers.admit(&headers, Role::Read).is_err()).await;
}

pub async fn small_bodies(request: Request) -> Answer<Request> {
    match request.body().size_hint().upper() {
        Some(..=MAX_BODY_BYTES) => Ok(request),
        // Its handler reads the body, within a limit of its own, only after the token is checked.
        _ if request.uri().path() == super::apply::PATH => Ok(request),
        _ if request.uri().path().starts_with(super::diversions::REPORTS) => Ok(request),
        _ => Err(Refusal::new(
            StatusCode::PAYLOAD_TOO_LARGE,
            "this request takes a body of at most 1 KiB, of a stated length",
        )),
    }
}
