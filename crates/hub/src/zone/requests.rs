//! Requests to a zone's servers, for the hub itself or for one of its callers.

use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode};
use axum::response::{IntoResponse, Response};
use floodwatch_client::{clock, taking_compression, text_of};
use floodwatch_server::shared::{FromPortal, STAMPED_BY};
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};

use super::Zone;
use super::route::Route;

/// How long one server has to itself, beyond a round trip, before the next is asked as well.
const HEAD_START: Duration = Duration::from_millis(200);
/// These describe one connection, or are for a browser and its site.
const NOT_PASSED_ON: [&str; 11] = [
    "host",
    "connection",
    "keep-alive",
    "content-length",
    "content-encoding",
    "transfer-encoding",
    "expect",
    "upgrade",
    "accept-encoding",
    "cookie",
    "origin",
];

#[derive(Clone)]
pub struct Request {
    pub method: Method,
    /// With its query.
    pub path: String,
    pub headers: HeaderMap,
    pub body: Bytes,
    /// It goes with the hub's own token.
    pub is_own: bool,
}

pub struct Reply {
    pub status: StatusCode,
    pub headers: HeaderMap,
    pub body: Bytes,
}

impl Request {
    /// It keeps the caller's token, so the zone checks the role itself, and its ledger says who gave an order.
    pub fn of_caller(parts: &Parts, body: Bytes) -> Self {
        let path = parts.uri.path_and_query().map_or("/", |path| path.as_str()).to_owned();
        let is_own = parts.extensions.get::<FromPortal>().is_some();
        Self { method: parts.method.clone(), path, headers: passed_on(&parts.headers), body, is_own }
    }
}

fn passed_on(headers: &HeaderMap) -> HeaderMap {
    let is_kept = |name: &str| !NOT_PASSED_ON.contains(&name) && !name.starts_with("access-control-");
    headers
        .iter()
        .filter(|(name, _)| is_kept(name.as_str()))
        .map(|(name, it)| (name.clone(), it.clone()))
        .collect()
}

impl Reply {
    pub fn json<T: DeserializeOwned>(&self) -> Option<T> {
        serde_json::from_slice(&self.body).ok().filter(|_| self.status.is_success())
    }

    /// What a refusal says, for people.
    pub fn complaint(&self) -> String {
        let refusal: serde_json::Value = serde_json::from_slice(&self.body).unwrap_or_default();
        refusal["error"].as_str().map_or(self.status.to_string(), Into::into)
    }
}

impl IntoResponse for Reply {
    fn into_response(self) -> Response {
        (self.status, self.headers, Body::from(self.body)).into_response()
    }
}

impl Zone {
    /// With the hub's own token.
    pub fn own_request(&self, method: Method, path: &str, body: Bytes) -> Request {
        Request { method, path: path.into(), headers: HeaderMap::new(), body, is_own: true }
    }

    /// Only with the hub's own token does the zone take a stamp that is ahead of its time.
    pub fn stamp(&self, request: &mut Request, name: HeaderName, stamp: u64) {
        request.headers.insert(name, stamp.into());
        if let Ok(mut own) = HeaderValue::try_from(format!("Bearer {}", self.route().token())) {
            own.set_sensitive(true);
            request.headers.insert(STAMPED_BY, own);
        }
    }

    /// For a request that changes nothing. Servers race until one begins to answer. None if none does in time.
    pub async fn ask_any(&self, request: &Request, within: Duration) -> Option<Reply> {
        let route = self.route();
        let (servers, round_trip) = {
            let (contact, now) = (route.contact.lock(), clock::now().mono);
            (contact.in_turn(now), contact.round_trip(now))
        };
        let race = async {
            let (mut unasked, mut asked) = (servers.into_iter(), FuturesUnordered::new());
            loop {
                asked.extend(unasked.next().map(|server| route.send(server, request)));
                match timeout(round_trip.min(HEAD_START) + HEAD_START, asked.next()).await {
                    Ok(Some(Some(response))) if !response.status().is_server_error() => {
                        return whole(response).await;
                    }
                    Ok(None) => return None,
                    _ => {}
                }
            }
        };
        timeout(within, race).await.ok().flatten()
    }

    /// For a change. It goes on to the next server only when one has failed or stands still, and gives the last
    /// failure's reply, if any.
    pub async fn ask_in_turn(&self, request: &Request) -> Option<Reply> {
        let route = self.route();
        let (servers, mut failure) = (route.contact.lock().in_turn(clock::now().mono), None);
        for server in servers {
            match self.ask_while_heard(&route, server, request).await {
                Some(reply) if !reply.status.is_server_error() => return Some(reply),
                reply => failure = reply.or(failure),
            }
        }
        failure
    }

    /// A server that is silent while others answer is left, and finds its connection closed if it wakes.
    async fn ask_while_heard(&self, route: &Route, server: usize, request: &Request) -> Option<Reply> {
        let silence = async {
            // After a stall of the link, the servers are not all heard again at the same moment.
            let is_alone =
                || self.is_answering() && !route.contact.lock().is_heard(server, clock::now().mono);
            loop {
                let was_alone = is_alone();
                sleep(HEAD_START).await;
                if was_alone && is_alone() {
                    return;
                }
            }
        };
        tokio::select! {
            reply = route.ask(server, request) => reply,
            () = silence => None,
        }
    }

    /// For what each server keeps by itself.
    pub async fn ask_each(&self, request: &Request, within: Duration) -> Vec<Option<Reply>> {
        let route = self.route();
        let ask = async |server| {
            timeout(within, self.ask_while_heard(&route, server, request)).await.ok().flatten()
        };
        join_all((0..route.rooms.len()).map(ask)).await
    }
}

impl Route {
    async fn ask(&self, server: usize, request: &Request) -> Option<Reply> {
        whole(self.send(server, request).await?).await
    }

    async fn send(&self, server: usize, request: &Request) -> Option<reqwest::Response> {
        let Request { method, path, headers, body, is_own } = request.clone();
        let client = if is_own { &self.own_client } else { &self.client };
        taking_compression(client.request(server, method, &path).headers(headers))
            .body(body)
            .send()
            .await
            .ok()
    }
}

async fn whole(response: reqwest::Response) -> Option<Reply> {
    let (status, headers) = (response.status(), passed_on(response.headers()));
    let (mut chunks, mut body) = (text_of(response).await.ok()?, Vec::new());
    while let Some(chunk) = chunks.next().await {
        body.extend_from_slice(&chunk.ok()?);
    }
    Some(Reply { status, headers, body: body.into() })
}
