//! Who may ask what, and the log of who did.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::Extension;
use axum::body::{Body, Bytes, HttpBody};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use floodwatch_config::{ClusterFile, Expiry, Role, ServerConfig, ServerFile};
use floodwatch_model::time::UnixMs;
use floodwatch_model::{base, expected};
use floodwatch_node::{Feed, REVISION_GRACE};
use futures_util::StreamExt;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use prometheus_client::metrics::counter::Counter;
use tokio::sync::watch;
use tokio::time::timeout;
use tower_http::cors::{AllowOrigin, CorsLayer};
use tracing::{info, warn};

use super::callers::{Bearer, Caller, Callers, is_loopback};
use super::error::{Answer, Refusal};
use super::room::Place;
use super::{Api, apply, prefixes, provision, replica};

pub const LAST_EVENT_ID: HeaderName = HeaderName::from_static("last-event-id");
/// Unix milliseconds after which a hub no longer waits for a change. TCP may deliver the request when a cut has healed,
/// and a blackhole must not arrive after its release.
pub const NOT_AFTER: HeaderName = HeaderName::from_static("floodwatch-not-after");
const MAX_BODY_BYTES: u64 = 1024;
/// A release may name every region.
const MAX_ORDER_BYTES: u64 = 64 << 10;
/// A timer does not follow a step of the wall clock, so a stream's expiry is looked at this often at least.
const EXPIRY_CHECK: Duration = Duration::from_secs(10);

/// Who may ask now, and how many have been refused.
#[derive(Clone)]
pub struct Admission {
    pub callers: watch::Receiver<Callers>,
    pub refused: Counter,
}

/// Where a request's connection comes from.
#[derive(Clone, Copy)]
pub struct Source(pub IpAddr);

/// On a response: the role of the caller whom it answers.
#[derive(Clone, Copy)]
pub struct Admitted(pub Role);

/// What a request has shown. A body or a quorum can take any time to come, so a handler asks again just before
/// its request takes effect.
#[derive(Clone)]
pub struct Permit {
    callers: watch::Receiver<Callers>,
    headers: HeaderMap,
    needed: Role,
}

/// Marks a request that the portal makes for a customer. It carries no token, and may read.
#[derive(Clone)]
pub struct FromPortal(Permit);

impl FromPortal {
    pub(super) fn new(callers: watch::Receiver<Callers>, headers: &HeaderMap) -> Self {
        Self(Permit { callers, headers: credentials(headers), needed: Role::Customer })
    }
}

impl Permit {
    /// By the revision in force now.
    pub fn caller(&self) -> Answer<Caller> {
        self.callers.borrow().admit(&self.headers, self.needed)
    }

    pub fn bearer(&self) -> Bearer {
        Bearer::of(&self.headers)
    }

    /// By a configuration that may not be in force yet.
    pub fn caller_by(&self, file: &ServerFile, cluster: &ClusterFile) -> Answer<Caller> {
        Callers::for_bearer(file, cluster, self.bearer()).admit(&self.headers, self.needed)
    }

    /// By the revision that the log names in this feed, which the server may be about to take.
    pub async fn caller_in(&self, feed: &Feed) -> Answer<Caller> {
        self.check_is_awaited(feed)?;
        let mut callers = self.callers.clone();
        match timeout(REVISION_GRACE, callers.wait_for(|callers| callers.version >= feed.config_version()))
            .await
        {
            Ok(Ok(callers)) => callers.admit(&self.headers, self.needed),
            _ => Err(Refusal::unavailable("this server is still taking the last revision: ask another")),
        }
    }

    /// Fails once the time in [`NOT_AFTER`] has passed.
    fn check_is_awaited(&self, feed: &Feed) -> Answer<()> {
        match self.headers.get(NOT_AFTER).and_then(|it| it.to_str().ok()?.parse().ok()).map(UnixMs) {
            Some(end) if feed.statuses().now_ms > end => {
                Err(Refusal::unavailable("the request has come too late"))
            }
            _ => Ok(()),
        }
    }

    /// Or until the token has expired.
    async fn until_revoked(mut self) {
        while let Ok(Caller { expiry, .. }) = self.caller() {
            let left = match expiry {
                Expiry::At(end) => end.since(SystemTime::now().into()).min(EXPIRY_CHECK),
                Expiry::Never => Duration::MAX,
            };
            if let Ok(Err(_)) = timeout(left, self.callers.changed()).await {
                return;
            }
        }
    }
}

/// The callers of each revision, as it comes into force. The tokens of one before `tokens_revision` are outdated.
pub fn follow(
    mut configs: watch::Receiver<Arc<ServerConfig>>,
    tokens_revision: u64,
) -> watch::Receiver<Callers> {
    let callers_of = move |config: &ServerConfig| {
        let revision = if config.cluster.is_seeds() { 0 } else { config.cluster.revision };
        Callers::of(config).outdated_if(revision < tokens_revision)
    };
    let mut last = configs.borrow_and_update().clone();
    let (sender, callers) = watch::channel(callers_of(&last));
    tokio::spawn(async move {
        while configs.changed().await.is_ok() {
            let next = configs.borrow_and_update().clone();
            // Most versions change only prefixes, and there may be a token for each of 20,000 customers.
            match has_same_tokens(&last, &next) {
                true => sender.send_modify(|callers| callers.version = next.topology.version()),
                false => _ = sender.send_replace(callers_of(&next)),
            }
            last = next;
        }
    });
    callers
}

fn has_same_tokens(last: &ServerConfig, next: &ServerConfig) -> bool {
    (1..=next.topology.version()).contains(&last.topology.version())
        && (last.cluster.revision, &last.cluster.tokens) == (next.cluster.revision, &next.cluster.tokens)
        && (&last.file.read_token, &last.file.admin_token) == (&next.file.read_token, &next.file.admin_token)
}

/// Lets one server's page read the others. Browsers never add a bearer token by themselves, so
/// with one any origin is safe. Without one, only pages from this machine may read.
pub fn cors_for(needs_a_token: bool) -> CorsLayer {
    let origins = match needs_a_token {
        true => AllowOrigin::any(),
        false => AllowOrigin::predicate(|origin, _| is_loopback(origin.as_bytes())),
    };
    CorsLayer::new()
        .allow_origin(origins)
        .allow_methods([Method::GET, Method::POST])
        .allow_headers([header::AUTHORIZATION, header::CACHE_CONTROL, header::CONTENT_TYPE, LAST_EVENT_ID])
        .max_age(Duration::from_secs(3600))
}

/// Lets through those who have the role, and hands the handler their [`Permit`].
pub async fn guard(
    State((Admission { callers, refused }, needed)): State<(Admission, Role)>,
    mut request: Request,
    next: Next,
) -> Answer<Response> {
    if let (Role::Read, Some(FromPortal(permit))) = (needed, request.extensions().get().cloned()) {
        request.extensions_mut().insert(permit);
        return Ok(next.run(request).await);
    }
    let (method, uri) = (request.method().clone(), request.uri().clone());
    let from = request.extensions().get::<Source>().expect("every connection has one").0;
    // A provisioner reads nothing but the list that it keeps, and the base for its changes.
    let is_provisioner = (uri.path() == prefixes::PATH || uri.path().ends_with(base::PATH))
        && callers.borrow().admit(request.headers(), Role::Provisioner).is_ok();
    let is_logged = matches!(needed, Role::Operator | Role::Provisioner | Role::Admin);
    let needed = if is_provisioner { Role::Provisioner } else { needed };
    let caller = callers.borrow().admit(request.headers(), needed).inspect_err(|refusal| {
        refused.inc();
        warn!("refused {method} {} from {from}: {refusal}", uri.path());
    })?;
    request.extensions().get::<Arc<Place>>().expect("every connection has one").on_admitted();
    let permit = Permit { callers, headers: credentials(request.headers()), needed };
    let revoked = uri.path().ends_with("/stream").then(|| permit.clone().until_revoked());
    request.extensions_mut().insert(permit);
    let mut response = next.run(request).await;
    response.extensions_mut().insert(Admitted(caller.role));
    if is_logged {
        info!("{} from {from}: {method} {uri}: {}", caller.name, response.status());
    }
    Ok(match revoked {
        Some(revoked) => response.map(|body| Body::from_stream(body.into_data_stream().take_until(revoked))),
        None => response,
    })
}

/// A server that starts lets a reader in by old tokens, and may catch up before it answers. So it asks again then.
pub(super) async fn check_after_catching_up(
    State(api): State<Arc<Api>>,
    Extension(permit): Extension<Permit>,
    request: Request,
    next: Next,
) -> Answer<Response> {
    let confirmed = || api.node.feeds.borrow().clone().filter(|feed| feed.is_confirmed());
    let was_behind = confirmed().is_none() || api.callers.borrow().version == 0;
    let response = next.run(request).await;
    let running = api.revisions.config();
    match confirmed().filter(|_| was_behind) {
        Some(feed) => permit.caller_in(&feed).await,
        None if api.callers.borrow().version < running.topology.version() => {
            permit.caller_by(&running.file, &running.cluster)
        }
        None => permit.caller(),
    }?;
    Ok(response)
}

/// A copy of what may name a caller. The request's own values would keep its whole buffer for as long as a stream lasts.
fn credentials(headers: &HeaderMap) -> HeaderMap {
    let copy =
        |value: &HeaderValue| HeaderValue::from_bytes(value.as_bytes()).ok().filter(|it| it.len() <= 1024);
    headers.iter().filter_map(|(name, value)| Some((name.clone(), copy(value)?))).collect()
}

/// For the requests that `small_bodies` lets pass.
pub async fn large_body(body: Body, most: usize) -> Answer<Bytes> {
    match Limited::new(body, most).collect().await {
        Ok(body) => Ok(body.to_bytes()),
        Err(error) if error.is::<LengthLimitError>() => Err(Refusal::new(
            StatusCode::PAYLOAD_TOO_LARGE,
            format!("this request takes a body of at most {} MiB", most >> 20),
        )),
        Err(error) => Err(Refusal::new(StatusCode::BAD_REQUEST, format!("the body was cut off: {error}"))),
    }
}

pub async fn small_bodies(request: Request) -> Answer<Request> {
    let path = request.uri().path();
    match request.body().size_hint().upper() {
        Some(..=MAX_BODY_BYTES) => Ok(request),
        Some(..=MAX_ORDER_BYTES) if path.starts_with("/v1/admin/orders") => Ok(request),
        // Its handler reads the body, within a limit of its own, only after the token is checked.
        _ if [apply::PATH, provision::PREFIXES, provision::ROUTERS, expected::EDIT_PATH]
            .iter()
            .any(|own| path.ends_with(own)) =>
        {
            Ok(request)
        }
        _ if path.starts_with(replica::PREFIX) => Ok(request),
        _ if request.uri().path().starts_with(super::reports::REPORTS) => Ok(request),
        _ => Err(Refusal::new(
            StatusCode::PAYLOAD_TOO_LARGE,
            "this request takes a body of at most 1 KiB, or 64 KiB for an order, of a stated length",
        )),
    }
}
