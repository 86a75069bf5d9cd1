//! Who may ask what.

use std::sync::Arc;
use std::time::Duration;

use axum::body::HttpBody;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderName, Method, StatusCode, Uri, header};
use floodwatch_config::{Address, Secret, ServerConfig};
use tower_http::cors::{AllowOrigin, CorsLayer};

use super::Api;
use super::error::{Answer, Refusal};

pub const LAST_EVENT_ID: HeaderName = HeaderName::from_static("last-event-id");
/// Room for an order.
const MAX_BODY_BYTES: u64 = 1024;

/// Digests of the tokens. Comparing two `blake3::Hash` takes constant time, and hides the length too.
pub struct Tokens {
    read: Option<blake3::Hash>,
    admin: blake3::Hash,
}

impl Tokens {
    pub fn new(config: &ServerConfig) -> Self {
        let digest = |token: &Secret| blake3::hash(token.expose().as_bytes());
        Self { read: config.read_token.as_ref().map(digest), admin: digest(&config.admin_token) }
    }

    /// Lets one server's page read the others. Browsers never add a bearer token by themselves, so
    /// with one any origin is safe. Without one, only pages from this machine may read.
    pub fn cors(&self) -> CorsLayer {
        let origins = match self.read {
            Some(_) => AllowOrigin::any(),
            None => AllowOrigin::predicate(|origin, _| is_loopback(origin.as_bytes())),
        };
        CorsLayer::new()
            .allow_origin(origins)
            .allow_methods([Method::GET, Method::POST])
            .allow_headers([
                header::AUTHORIZATION,
                header::CACHE_CONTROL,
                header::CONTENT_TYPE,
                LAST_EVENT_ID,
            ])
            .max_age(Duration::from_secs(3600))
    }
}

pub async fn readers(State(api): State<Arc<Api>>, request: Request) -> Answer<Request> {
    let Some(read) = api.tokens.read else {
        // A web page could otherwise point its own name at loopback, and read through the browser.
        return match request.headers().get(header::HOST).is_none_or(|host| is_loopback(host.as_bytes())) {
            true => Ok(request),
            false => Err(Refusal::new(
                StatusCode::FORBIDDEN,
                "without a read_token this server answers only to localhost and loopback addresses",
            )),
        };
    };
    match shown(request.headers()) {
        Some(token) if token == read || token == api.tokens.admin => Ok(request),
        _ => Err(unauthorized("read")),
    }
}

pub async fn administrators(State(api): State<Arc<Api>>, request: Request) -> Answer<Request> {
    match shown(request.headers()) {
        Some(token) if token == api.tokens.admin => Ok(request),
        Some(token) if Some(token) == api.tokens.read => {
            Err(Refusal::new(StatusCode::FORBIDDEN, "that is the read token: this needs the admin token"))
        }
        _ => Err(unauthorized("admin")),
    }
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

fn shown(headers: &HeaderMap) -> Option<blake3::Hash> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| blake3::hash(token.trim().as_bytes()))
}

fn unauthorized(which: &str) -> Refusal {
    Refusal::new(StatusCode::UNAUTHORIZED, format!("send the {which} token as `Authorization: Bearer TOKEN`"))
}

/// Takes an origin, or the value of a `Host` header.
fn is_loopback(place: &[u8]) -> bool {
    let address = |uri: Uri| format!("{}:80", uri.host()?).parse::<Address>().ok();
    Uri::try_from(place).ok().and_then(address).is_some_and(|address| address.is_loopback())
}
