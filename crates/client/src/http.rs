//! Single requests to a cluster.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, anyhow};
use floodwatch_config::{ClientFile, ClusterFile, MISSED_HEADER, Secret};
use floodwatch_model::attack::{Attack, AttackPage};
use floodwatch_model::names::{RegionName, ZoneName};
use floodwatch_model::status::{Heads, Status, Statuses, VerdictPage};
use floodwatch_model::time::LEASE;
use floodwatch_model::verdict::Verdict;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use reqwest::header::HeaderValue;
use reqwest::{Method, RequestBuilder, Response, StatusCode, Url};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::board::{CLOCKS_DISAGREE, is_confirmed};
use crate::{Board, Error, clock, connector, taking_compression, text_of};

/// The largest answer that a reader takes. A prefix has some 13 bytes in `cluster.toml`, and with its customer's name up
/// to 300 in an answer.
const MAX_BODY_BYTES: usize = 32 * ClusterFile::MAX_BYTES;
/// Servers answer within a second. This also covers a name lookup behind a dead first name server.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(8);
/// An answer may take any time on a slow link, but must not stand still for this long.
const MAX_STALL: Duration = Duration::from_secs(2);
/// How long one server has to itself before the next is asked as well.
const HEAD_START: Duration = Duration::from_millis(200);
/// How long an incomplete answer waits for a better one to begin.
const OTHER_HUB_WITHIN: Duration = Duration::from_millis(1500);
const PAGE_LEN: usize = 1_000;

/// The way to a cluster. Clones share their connections.
#[derive(Clone, Debug)]
pub struct Client {
    http: reqwest::Client,
    servers: Arc<[String]>,
    /// The server that answered last, which is asked first.
    preferred: Arc<AtomicUsize>,
    is_controller: bool,
    follows_orders: bool,
    /// A digest of what it was made from.
    settings: u64,
    /// The zones that a hub has last said an answer may lack, so that this is logged once.
    missed: Arc<Mutex<Option<HeaderValue>>>,
}

impl Client {
    /// `servers` are base URLs. `ca_pem` is an authority to trust besides the system's.
    pub fn new(servers: &[String], token: Option<&str>, ca_pem: Option<&[u8]>) -> Result<Self, Error> {
        if servers.is_empty() {
            return Err(Error::Settings("no server is named".into()));
        }
        let settings = BuildHasherDefault::<DefaultHasher>::default().hash_one((servers, token, ca_pem));
        let urls = servers.iter().map(|server| base_url(server)).collect::<Result<Vec<_>, _>>()?;
        let http = connector(&urls, token, ca_pem)?;
        let servers = urls.iter().map(|url| url.as_str().trim_end_matches('/').to_owned()).collect();
        Ok(Self {
            http,
            servers,
            preferred: Arc::default(),
            is_controller: false,
            follows_orders: false,
            settings,
            missed: Arc::default(),
        })
    }

    pub fn of_file(ClientFile { servers, token, ca, .. }: &ClientFile) -> Result<Self, Error> {
        let servers: Vec<_> = servers.iter().map(ToString::to_string).collect();
        Self::new(&servers, token.as_ref().map(Secret::expose), ca.as_deref().map(str::as_bytes))
    }

    /// Whether both were made from the same servers, token and authority.
    pub(crate) fn is_like(&self, other: &Self) -> bool {
        self.settings == other.settings
    }

    /// Servers keep some streams back for controllers.
    pub fn as_controller(&self) -> Self {
        Self { is_controller: true, ..self.clone() }
    }

    /// Its subscriptions and feeds are told of the operators' orders too.
    pub fn following_orders(&self) -> Self {
        Self { follows_orders: true, ..self.clone() }
    }

    pub(crate) fn follows_orders(&self) -> bool {
        self.follows_orders
    }

    /// A client of only these of its servers, in this order. Far cheaper than `new`.
    ///
    /// # Panics
    /// If `servers` is empty or an index is out of range.
    pub fn only(&self, servers: &[usize]) -> Self {
        assert!(!servers.is_empty(), "a client needs a server");
        let servers = servers.iter().map(|&server| self.servers[server].clone()).collect();
        Self { servers, preferred: Arc::default(), ..self.clone() }
    }

    /// For a client of hubs: one that administers this zone alone, through them.
    pub fn for_zone(self, zone: &ZoneName) -> Self {
        Self { servers: self.servers.iter().map(|hub| format!("{hub}/zones/{zone}")).collect(), ..self }
    }

    pub fn servers(&self) -> &[String] {
        &self.servers
    }

    /// One server's answer to `GET /v1/regions`.
    pub async fn statuses_of(&self, server: usize) -> Result<Statuses, Error> {
        self.get(server, "/v1/regions").await
    }

    /// What the cluster says now. The first answer is enough unless it leaves a region unknown. Then the other
    /// servers have `HEAD_START` to do better, or longer while none has shown that it knows of every alarm. If this
    /// machine's clock disagrees with theirs, it takes a second longer.
    pub async fn board(&self) -> Result<Board, Error> {
        let ask = |server| async move {
            let asked = clock::now().mono;
            self.statuses_of(server).await.map(|statuses| (server, asked, statuses))
        };
        let (mut board, mut errors, mut asked) = (Board::default(), Vec::new(), FuturesUnordered::new());
        let (began, mut unasked, mut best, mut give_up) = (Instant::now(), self.in_turn(), None, None);
        loop {
            asked.extend(unasked.by_ref().take(if best.is_some() { usize::MAX } else { 1 }).map(ask));
            match timeout_at(give_up.unwrap_or(Instant::now() + HEAD_START), asked.next()).await {
                Ok(Some(Ok((server, since, statuses)))) => {
                    let (now, has_quorum) = (clock::now(), statuses.regions.iter().any(is_confirmed));
                    board.on_connected(server, since);
                    board.on_statuses(now, server, &statuses);
                    best = Some(best.filter(|_| !has_quorum).unwrap_or(server));
                    if board.statuses(now).iter().all(|region| region.status != Status::Unknown) {
                        break;
                    }
                    let until = Instant::now() + if has_quorum { HEAD_START } else { MAX_STALL };
                    give_up = Some(give_up.map_or(until, |sooner| until.min(sooner)));
                }
                Ok(Some(Err(error))) => errors.push(error),
                Err(_) if give_up.is_none() => {}
                Ok(None) | Err(_) => break,
            }
        }
        let first = best.ok_or(Error::AllFailed(errors))?;
        self.preferred.store(first, Ordering::Relaxed);
        // Its answer may have lapsed in the wait for the others.
        if began.elapsed() >= LEASE
            && let Ok(statuses) = self.statuses_of(first).await
        {
            board.on_statuses(clock::now(), first, &statuses);
        }
        for _ in 0..2 {
            if board
                .statuses(clock::now())
                .iter()
                .any(|region| region.reason.as_deref() == Some(CLOCKS_DISAGREE))
            {
                sleep(LEASE / 2).await;
                let statuses = self.statuses_of(first).await?;
                board.on_statuses(clock::now(), first, &statuses);
            }
        }
        Ok(board)
    }

    /// Asks its first server, and no other.
    pub async fn post(&self, path: &str, body: &impl serde::Serialize) -> Result<(), Error> {
        self.send(0, self.request(0, Method::POST, path).json(body)).await.map(drop)
    }

    /// From a server that has a quorum in `ledger`.
    pub async fn confirmed_statuses(&self, ledger: &Option<String>) -> Option<Statuses> {
        let ask = |server| async move {
            let statuses = self.statuses_of(server).await?;
            let is_usable =
                statuses.regions.iter().any(is_confirmed) && (ledger.is_none() || statuses.ledger == *ledger);
            is_usable
                .then_some(statuses)
                .ok_or_else(|| Error::unavailable(&self.servers[server], anyhow!("no quorum")))
        };
        let mut statuses = self.any(ask).await.ok()?;
        // Another hub may reach a zone that this one does not.
        for hub in self.in_turn().skip(1) {
            if !statuses.zone_ledgers.is_empty()
                && !statuses.regions.iter().all(is_confirmed)
                && let Ok(Ok(other)) = timeout(OTHER_HUB_WITHIN, ask(hub)).await
            {
                for own in statuses.regions.iter_mut().filter(|own| !is_confirmed(own)) {
                    if let Some(theirs) = other.regions.iter().find(|it| it.region == own.region) {
                        own.clone_from(theirs);
                    }
                }
            }
        }
        Some(statuses)
    }

    /// Every open attack, newest first, and the cursor from which a stream goes on from them.
    pub async fn open_attacks(&self) -> Result<AttackPage, Error> {
        self.all_attacks("/v1/attacks?open=true", |_| Ok(())).await
    }

    /// One region's open attacks, never from a hub that is out of touch with its zone.
    pub async fn open_attacks_in(&self, region: &RegionName) -> Result<Vec<Attack>, Error> {
        let check = |page: &AttackPage| match page.incomplete {
            true => Err(anyhow!("it is out of touch with {region}")),
            false => Ok(()),
        };
        Ok(self.all_attacks(&format!("/v1/attacks?open=true&region={region}"), check).await?.attacks)
    }

    async fn all_attacks(
        &self,
        path: &str,
        check: impl Fn(&AttackPage) -> anyhow::Result<()>,
    ) -> Result<AttackPage, Error> {
        let mut all: AttackPage = self.fetch_checked(path, &check).await?;
        // Later pages are read later, which is harmless: the stream repeats what has happened since the first.
        while let Some(before) = all.next {
            let page: AttackPage = self.fetch_checked(&format!("{path}&before={before}"), &check).await?;
            all.next = page.next.filter(|next| *next != before);
            all.attacks.extend(page.attacks);
        }
        Ok(all)
    }

    /// Whether the prefix list has a customer of that name.
    pub async fn lists_customer(&self, name: &str) -> Result<bool, Error> {
        let url =
            floodwatch_config::Url::parse_with_params("path:/v1/prefixes?limit=1", [("customer", name)])
                .expect("it is a URL");
        let page: serde_json::Value =
            self.fetch(&format!("{}?{}", url.path(), url.query().unwrap_or_default())).await?;
        Ok(!page["prefixes"][0].is_null())
    }

    /// `GET path`, from any server.
    pub async fn fetch<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        self.fetch_checked(path, |_| Ok(())).await
    }

    /// The same, but an answer that `may_be_old` is taken only if no server has a better one.
    pub(crate) async fn fetch_current<T: DeserializeOwned>(
        &self,
        path: &str,
        may_be_old: impl Fn(&T) -> bool,
    ) -> Result<T, Error> {
        match self.fetch_checked(path, |it| (!may_be_old(it)).then_some(()).context("it may be old")).await {
            Err(_) => self.fetch(path).await,
            current => current,
        }
    }

    /// `GET path` from every server. Gives the answers that are whole in time.
    pub(crate) async fn fetch_each<T: DeserializeOwned>(&self, path: &str, within: Duration) -> Vec<T> {
        let fetch = async |server| {
            let response = self.ask(server, path).await.ok()?;
            Some((response.headers().get(MISSED_HEADER).cloned(), parsed::<T>(response).await.ok()?))
        };
        let answers = join_all((0..self.servers.len()).map(|server| timeout(within, fetch(server)))).await;
        let (missed, answers): (Vec<_>, Vec<T>) = answers.into_iter().flatten().flatten().unzip();
        missed.iter().min().into_iter().flatten().for_each(|zones| self.on_missed(zones));
        answers
    }

    /// A hub that is cut off from a zone may not know of its newest regions.
    pub(crate) async fn regions_at_any_hub(&self) -> BTreeSet<RegionName> {
        let answers = self.fetch_each::<Heads>("/v1/history", OTHER_HUB_WITHIN).await;
        answers.into_iter().flat_map(|heads| heads.regions.into_keys()).collect()
    }

    /// `GET path`, for an answer that is not JSON.
    pub(crate) async fn download(&self, path: &str) -> Result<Vec<u8>, Error> {
        let read = |server| async move {
            let body = bounded_body(self.ask(server, path).await?).await;
            body.map_err(|why| Error::unavailable(&self.servers[server], why))
        };
        self.any(read).await
    }

    /// Servers race only until one begins to answer, so that a slow link carries the answer once.
    pub(crate) async fn fetch_checked<T: DeserializeOwned>(
        &self,
        path: &str,
        check: impl Fn(&T) -> anyhow::Result<()>,
    ) -> Result<T, Error> {
        let mut broken = Vec::new();
        let mut errors = Vec::new();
        while broken.len() < self.servers.len() {
            let ask = |server| async move { Ok((server, self.ask(server, path).await?)) };
            let (server, response) = match self.any_but(&broken, ask).await {
                Ok(begun) => begun,
                Err(Error::AllFailed(others)) => {
                    return Err(Error::AllFailed(errors.into_iter().chain(others).collect()));
                }
                Err(error) => return Err(error),
            };
            let (server, response) = self.most_complete(server, response, path, &broken).await;
            match parsed(response).await.and_then(|answer| check(&answer).map(|()| answer)) {
                Ok(answer) => return Ok(answer),
                Err(why) => errors.push(Error::unavailable(&self.servers[server], why)),
            }
            broken.push(server);
        }
        Err(Error::AllFailed(errors))
    }

    /// A hub that lacks a zone's news gives way to one that lacks fewer.
    async fn most_complete(
        &self,
        first: usize,
        response: Response,
        path: &str,
        skipped: &[usize],
    ) -> (usize, Response) {
        let missed = |response: &Response| {
            response
                .headers()
                .get(MISSED_HEADER)
                .map_or(0, |zones| zones.as_bytes().split(|&it| it == b',').count())
        };
        let mut best = (first, response);
        for other in self.in_turn().filter(|other| *other != first && !skipped.contains(other)) {
            if missed(&best.1) > 0
                && let Ok(Ok(response)) = timeout(OTHER_HUB_WITHIN, self.ask(other, path)).await
                && missed(&response) < missed(&best.1)
            {
                self.prefer(other);
                best = (other, response);
            }
        }
        best.1.headers().get(MISSED_HEADER).into_iter().for_each(|zones| self.on_missed(zones));
        best
    }

    /// Fails if the cluster turns this client away. A cluster that is merely down may come back.
    pub async fn check_access(&self) -> Result<(), Error> {
        match self.any(|server| self.statuses_of(server)).await {
            Err(error) if !error.is_transient() => Err(error),
            _ => Ok(()),
        }
    }

    /// The page of a region's history that follows `after`, from any server. Only the last ends at `after`.
    pub async fn verdicts(&self, region: &RegionName, after: u64) -> Result<VerdictPage, Error> {
        self.page(region, after, PAGE_LEN).await
    }

    pub(crate) async fn page(
        &self,
        region: &RegionName,
        after: u64,
        limit: usize,
    ) -> Result<VerdictPage, Error> {
        let check = |page: &VerdictPage| {
            let after = after.saturating_add(page.lost.unwrap_or(0));
            let follows = |(verdict, k): (&Verdict, u64)| {
                verdict.region == *region && Some(verdict.seq) == after.checked_add(k)
            };
            page.verdicts.iter().zip(1..).all(follows).then_some(()).context("its history has a gap")
        };
        let path = format!("/v1/regions/{region}/verdicts?after={after}&limit={limit}");
        self.fetch_checked(&path, check).await
    }

    async fn any<T, F: Future<Output = Result<T, Error>>>(
        &self,
        ask: impl Fn(usize) -> F,
    ) -> Result<T, Error> {
        self.any_but(&[], ask).await
    }

    /// The first success of `ask`. A slow server costs `HEAD_START`, and a dead one nothing.
    async fn any_but<T, F>(&self, skipped: &[usize], ask: impl Fn(usize) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let mut unasked =
            self.in_turn().filter(|server| !skipped.contains(server)).collect::<Vec<_>>().into_iter();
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

    /// All servers, from one that answers. Fails if none can be reached.
    pub(crate) async fn awake_first(&self) -> Result<impl Iterator<Item = usize> + use<>, Error> {
        let is_awake = |server| async move {
            let answer = self.request(server, Method::GET, "/healthz").timeout(ANSWER_TIMEOUT).send().await;
            answer.map_err(|error| Error::unavailable(&self.servers[server], error))
        };
        self.any(is_awake).await?;
        Ok(self.in_turn())
    }

    /// That server is asked first, until another answers in its place.
    pub(crate) fn prefer(&self, server: usize) {
        self.preferred.store(server, Ordering::Relaxed);
    }

    pub(crate) fn has_missed_a_zone(&self) -> bool {
        self.missed.lock().expect("nothing panics under this lock").is_some()
    }

    fn in_turn(&self) -> impl Iterator<Item = usize> + use<> {
        let (first, count) = (self.preferred.load(Ordering::Relaxed), self.servers.len());
        (first..first + count).map(move |server| server % count)
    }

    pub fn request(&self, server: usize, method: Method, path: &str) -> RequestBuilder {
        let request = self.http.request(method, format!("{}{path}", self.servers[server]));
        if self.is_controller { request.header("Floodwatch-Role", "controller") } else { request }
    }

    pub(crate) async fn get<T: DeserializeOwned>(&self, server: usize, path: &str) -> Result<T, Error> {
        parsed(self.ask(server, path).await?)
            .await
            .map_err(|why| Error::unavailable(&self.servers[server], why))
    }

    async fn ask(&self, server: usize, path: &str) -> Result<Response, Error> {
        let request = taking_compression(self.request(server, Method::GET, path));
        let answer = timeout(ANSWER_TIMEOUT, self.send(server, request)).await;
        answer.map_err(|_| Error::unavailable(&self.servers[server], anyhow!("no answer")))?
    }

    /// Turns any answer but a success into an error that quotes the server.
    pub(crate) async fn send(&self, server: usize, request: RequestBuilder) -> Result<Response, Error> {
        let server = &self.servers[server];
        let response = request.send().await.map_err(|error| Error::unavailable(server, error))?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let body = bounded_body(response).await.unwrap_or_default();
        let (message, refusal) =
            (quoted(&body), serde_json::from_slice::<serde_json::Value>(&body).unwrap_or_default());
        if refusal["resend_key"].is_string() && status.is_server_error() {
            let why = format!("{status}: {message}");
            return Err(Error::ZonesMissed { server: server.clone(), why });
        }
        if status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS {
            return Err(Error::unavailable(server, anyhow!("{status}: {message}")));
        }
        if status == StatusCode::CONFLICT && refusal["base"].is_string() {
            return Err(Error::StaleBase { server: server.clone(), message });
        }
        Err(Error::Refused { server: server.clone(), status, message })
    }

    pub(crate) fn on_missed(&self, zones: &HeaderValue) {
        if self.missed.lock().expect("nothing panics under this lock").replace(zones.clone()).as_ref()
            != Some(zones)
        {
            let zones = quoted(zones.as_bytes());
            tracing::warn!(
                "the hub cannot reach these zones, or they lack a change, so its list may be old: {zones}"
            );
        }
    }
}

async fn parsed<T: DeserializeOwned>(response: Response) -> anyhow::Result<T> {
    Ok(serde_json::from_slice(&bounded_body(response).await?)?)
}

async fn bounded_body(response: Response) -> anyhow::Result<Vec<u8>> {
    let (mut chunks, mut body) = (text_of(response).await?, Vec::new());
    while let Some(chunk) = timeout(MAX_STALL, chunks.next()).await.ok().context("the answer stalled")? {
        body.extend_from_slice(&chunk?);
        anyhow::ensure!(body.len() <= MAX_BODY_BYTES, "the answer is over {} MiB", MAX_BODY_BYTES >> 20);
    }
    Ok(body)
}

/// An error's text, made short and safe for a terminal.
fn quoted(body: &[u8]) -> String {
    let json = serde_json::from_slice::<serde_json::Value>(body).unwrap_or_default();
    let text = json["error"].as_str().map_or_else(|| String::from_utf8_lossy(body), Into::into);
    crate::words::printable(text.trim()).chars().take(300).collect()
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
