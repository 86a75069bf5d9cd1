//! Single requests to a cluster.

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::anyhow;
use floodwatch_model::names::RegionName;
use floodwatch_model::status::{Status, Statuses, VerdictPage};
use floodwatch_model::verdict::Verdict;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use reqwest::{Method, RequestBuilder, Response, StatusCode, Url};
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use crate::{Board, Error, clock, connector};

/// The largest answer or event that a reader takes.
pub(crate) const MAX_BODY_BYTES: usize = 16 << 20;
/// Servers answer within a second.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// How long one server has to itself before the next is asked as well.
const HEAD_START: Duration = Duration::from_millis(200);
const PAGE_LEN: usize = 1_000;

/// The way to a cluster. Clones share their connections.
#[derive(Clone, Debug)]
pub struct Client {
    http: reqwest::Client,
    servers: Arc<[String]>,
    /// The server that answered last, which is asked first.
    preferred: Arc<AtomicUsize>,
}

impl Client {
    /// `servers` are base URLs. `ca_pem` is an authority to trust besides the system's.
    pub fn new(servers: &[String], token: Option<&str>, ca_pem: Option<&[u8]>) -> Result<Self, Error> {
        if servers.is_empty() {
            return Err(Error::Settings("no server is named".into()));
        }
        let urls = servers.iter().map(|server| base_url(server)).collect::<Result<Vec<_>, _>>()?;
        let http = connector(&urls, token, ca_pem)?;
        let servers = urls.iter().map(|url| url.as_str().trim_end_matches('/').to_owned()).collect();
        Ok(Self { http, servers, preferred: Arc::default() })
    }

    /// A client of only these of its servers, in this order. Far cheaper than `new`.
    ///
    /// # Panics
    /// If `servers` is empty or an index is out of range.
    pub fn only(&self, servers: &[usize]) -> Self {
        assert!(!servers.is_empty(), "a client needs a server");
        let servers = servers.iter().map(|&server| self.servers[server].clone()).collect();
        Self { http: self.http.clone(), servers, preferred: Arc::default() }
    }

    pub fn servers(&self) -> &[String] {
        &self.servers
    }

    /// One server's answer to `GET /v1/regions`.
    pub async fn statuses_of(&self, server: usize) -> Result<Statuses, Error> {
        self.get(server, "/v1/regions").await
    }

    /// What the cluster says now. The first answer is enough unless it leaves a region unknown; then
    /// the other servers have `HEAD_START` to do better.
    pub async fn board(&self) -> Result<Board, Error> {
        let ask = |server| async move {
            let asked = clock::now().mono;
            self.statuses_of(server).await.map(|statuses| (server, asked, statuses))
        };
        let mut board = Board::default();
        let mut settles = |(server, asked, statuses)| {
            let now = clock::now();
            board.on_connected(server, asked);
            board.on_statuses(now, server, &statuses);
            board.statuses(now).iter().all(|region| region.status != Status::Unknown)
        };
        let answer = self.any(ask).await?;
        let first = answer.0;
        if !settles(answer) {
            let others = (0..self.servers.len()).filter(|&server| server != first);
            let answers = others.map(ask).collect::<FuturesUnordered<_>>();
            _ = timeout(HEAD_START, answers.any(|answer| ready(answer.is_ok_and(&mut settles)))).await;
        }
        Ok(board)
    }

    /// Fails if the cluster turns this client away. A cluster that is merely down may come back.
    pub async fn check_access(&self) -> Result<(), Error> {
        match self.any(|server| self.statuses_of(server)).await {
            Err(error) if !error.is_transient() => Err(error),
            _ => Ok(()),
        }
    }

    /// The page of a region's history that follows `after`, from any server. Only the end is empty.
    pub async fn verdicts(&self, region: &RegionName, after: u64) -> Result<Vec<Verdict>, Error> {
        let path = &format!("/v1/regions/{region}/verdicts?after={after}&limit={PAGE_LEN}");
        self.any(|server| async move {
            let VerdictPage { verdicts } = self.get(server, path).await?;
            let follows = |(verdict, k): (&Verdict, u64)| {
                verdict.region == *region && Some(verdict.seq) == after.checked_add(k)
            };
            if verdicts.iter().zip(1..).all(follows) {
                Ok(verdicts)
            } else {
                Err(Error::unavailable(&self.servers[server], anyhow!("its history has a gap")))
            }
        })
        .await
    }

    /// The first success of `ask`. A slow server costs `HEAD_START`, and a dead one nothing.
    async fn any<T, F>(&self, ask: impl Fn(usize) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let (first, count) = (self.preferred.load(Ordering::Relaxed), self.servers.len());
        let mut unasked = (first..first + count).map(|server| server % count);
        let mut asked = FuturesUnordered::new();
        let mut errors = Vec::new();
        loop {
            asked.extend(unasked.next().map(|server| {
                let answer = ask(server);
                async move { (server, answer.await) }
            }));
            match timeout(HEAD_START, asked.next()).await {
                Ok(Some((server, Ok(answer)))) => {
                    self.preferred.store(server, Ordering::Relaxed);
                    return Ok(answer);
                }
                Ok(Some((_, Err(error)))) => errors.push(error),
                Ok(None) => return Err(Error::AllFailed(errors)),
                Err(_) => {}
            }
        }
    }

    pub(crate) fn request(&self, server: usize, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}{path}", self.servers[server]))
    }

    async fn get<T: DeserializeOwned>(&self, server: usize, path: &str) -> Result<T, Error> {
        let request = self.request(server, Method::GET, path).timeout(REQUEST_TIMEOUT);
        let response = self.send(server, request).await?;
        let parsed = async { Ok(serde_json::from_slice(&bounded_body(response).await?)?) };
        parsed.await.map_err(|error: anyhow::Error| Error::unavailable(&self.servers[server], error))
    }

    /// Turns any answer but a success into an error that quotes the server.
    pub(crate) async fn send(&self, server: usize, request: RequestBuilder) -> Result<Response, Error> {
        let server = &self.servers[server];
        let response = request.send().await.map_err(|error| Error::unavailable(server, error))?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let message = quoted(&bounded_body(response).await.unwrap_or_default());
        if status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS {
            return Err(Error::unavailable(server, anyhow!("{status}: {message}")));
        }
        Err(Error::Refused { server: server.clone(), status, message })
    }
}

async fn bounded_body(mut response: Response) -> anyhow::Result<Vec<u8>> {
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        body.extend_from_slice(&chunk);
        anyhow::ensure!(body.len() <= MAX_BODY_BYTES, "the answer is over {} MiB", MAX_BODY_BYTES >> 20);
    }
    Ok(body)
}

/// An error's text, made short and safe for a terminal.
fn quoted(body: &[u8]) -> String {
    let json = serde_json::from_slice::<serde_json::Value>(body).unwrap_or_default();
    let text = json["error"].as_str().map_or_else(|| String::from_utf8_lossy(body), Into::into);
    crate::table::printable(text.trim()).chars().take(300).collect()
}

fn base_url(server: &str) -> Result<Url, Error> {
    let url =
        Url::parse(server).ok().filter(|url| url.has_host() && url.query().or(url.fragment()).is_none());
    url.ok_or_else(|| Error::Settings(format!("{server:?} is not a URL like https://host:7401")))
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn a_quoted_error_is_short_and_cannot_steer_a_terminal(text in "(?s).{0,400}", junk: Vec<u8>) {
        for body in [serde_json::json!({"error": text}).to_string().into_bytes(), junk] {
            let quoted = quoted(&body);
            proptest::prop_assert!(quoted.chars().count() <= 300 && !quoted.contains(char::is_control));
        }
    }
}
