//! Servers that speak the HTTP API from a ledger that the test writes.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use axum::extract::{Path, Query, Request, State};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::sse::{Event, Sse};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router, body::Body};
use floodwatch_model::status::{RegionStatus, Status, Statuses, VerdictPage};
use floodwatch_model::time::{Epoch, LEASE, UnixMs};
use floodwatch_model::verdict::{Evidence, FloodKind, Ruling, Verdict};
use futures_util::{StreamExt, stream};
use serde_json::json;
use tokio::runtime::Runtime;
use tokio::time::sleep;

pub const TOKEN: &str = "open-sesame";

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Mode {
    #[default]
    Up,
    /// Ends its streams and answers 503.
    Down,
    /// Keeps its connections and says nothing.
    Stalled,
    /// Has no quorum: everything is unknown.
    CutOff,
}

#[derive(Default)]
pub struct World {
    pub ledger: Vec<Verdict>,
    pub modes: [Mode; 3],
    /// Whether regions read unknown, though their verdicts are confirmed.
    pub drowning: bool,
    /// Which servers cut off their backups and pages of history.
    pub answers_break: [bool; 3],
    pub relearned: Vec<String>,
    pub last_epoch: u64,
}

type Server = (usize, Arc<Mutex<World>>);

pub struct FakeCluster {
    pub urls: Vec<String>,
    world: Arc<Mutex<World>>,
    pub runtime: Runtime,
}

impl FakeCluster {
    /// Three servers, and regions r0 and r1, each with one clear verdict.
    pub fn start() -> Self {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let mut cluster = Self { urls: Vec::new(), world: Arc::default(), runtime };
        cluster.urls = (0..3).map(|index| cluster.serve(api((index, cluster.world.clone())))).collect();
        cluster.clear("r0");
        cluster.clear("r1");
        cluster
    }

    pub fn serve(&self, router: Router) -> String {
        let listener = self.runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        self.runtime.spawn(axum::serve(listener, router).into_future());
        url
    }

    pub fn world(&self) -> MutexGuard<'_, World> {
        self.world.lock().unwrap()
    }

    pub fn attack(&self, region: &str, targets: &[&str]) {
        let targets = targets.iter().map(|target| target.parse().unwrap()).collect();
        let evidence =
            Evidence { kind: Some(FloodKind::Syn), targets, pps: 1_200_000, ..Evidence::default() };
        self.world().record(region, Ruling::Attack, evidence);
    }

    pub fn clear(&self, region: &str) {
        self.world().record(region, Ruling::Clear, Evidence::default());
    }
}

impl World {
    pub fn record(&mut self, region: &str, status: Ruling, evidence: Evidence) {
        let seq = self
            .ledger
            .iter()
            .rfind(|verdict| verdict.region.as_str() == region)
            .map_or(1, |last| last.seq + 1);
        self.last_epoch = UnixMs::from(SystemTime::now()).epoch().0.max(self.last_epoch + 1);
        let (region, epoch) = (region.parse().unwrap(), Epoch(self.last_epoch));
        self.ledger.push(Verdict { region, seq, epoch, status, evidence });
    }

    fn statuses(&self, server: usize) -> Statuses {
        let now_ms = UnixMs::from(SystemTime::now());
        let confirmed = self.modes[server] != Mode::CutOff;
        let known = confirmed && !self.drowning;
        let heads: BTreeMap<_, _> = self.ledger.iter().map(|verdict| (&verdict.region, verdict)).collect();
        let regions = heads.into_values().map(|head| RegionStatus {
            region: head.region.clone(),
            status: match head.status {
                _ if !known => Status::Unknown,
                Ruling::Attack => Status::Attack,
                Ruling::Clear => Status::Clear,
            },
            reason: (!known).then(|| "too few vantages heard".into()),
            seq: confirmed.then_some(head.seq),
            epoch: confirmed.then_some(head.epoch),
            alarm_open: confirmed.then_some(head.status == Ruling::Attack),
            valid_until_ms: known.then_some(now_ms + LEASE),
        });
        Statuses { regions: regions.collect(), now_ms }
    }
}

fn api(server: Server) -> Router {
    let statuses = async |State((index, world)): State<Server>| Json(world.lock().unwrap().statuses(index));
    let relearn =
        async |State((_, world)): State<Server>, Path(cell)| world.lock().unwrap().relearned.push(cell);
    Router::new()
        .route("/v1/regions", get(statuses))
        .route("/v1/regions/{region}/verdicts", get(history))
        .route("/v1/stream", get(events))
        .route("/v1/admin/cells/{cell}/relearn", post(relearn))
        .route("/v1/admin/backup", post(backup))
        .layer(from_fn_with_state(server.clone(), gate))
        .with_state(server)
}

async fn gate(State((index, world)): State<Server>, request: Request, next: Next) -> Response {
    if request.headers().get("authorization").is_none_or(|header| *header != format!("Bearer {TOKEN}")) {
        return (StatusCode::UNAUTHORIZED, Json(json!({"error": "wrong token"}))).into_response();
    }
    let mode = world.lock().unwrap().modes[index];
    match mode {
        Mode::Down => StatusCode::SERVICE_UNAVAILABLE.into_response(),
        Mode::Stalled => std::future::pending().await,
        Mode::Up | Mode::CutOff => next.run(request).await,
    }
}

/// Pages are short, as they may be.
async fn history(
    State((index, world)): State<Server>,
    Path(region): Path<String>,
    Query(query): Query<BTreeMap<String, u64>>,
) -> Body {
    let wanted = |verdict: &&Verdict| verdict.region.as_str() == region && verdict.seq > query["after"];
    let world = world.lock().unwrap();
    let page = VerdictPage { verdicts: world.ledger.iter().filter(wanted).take(7).cloned().collect() };
    in_halves(json!(page).to_string(), world.answers_break[index])
}

/// The cursor is a position in the ledger.
async fn events(State((index, world)): State<Server>, headers: HeaderMap) -> Response {
    let end = world.lock().unwrap().ledger.len();
    let start = headers.get("last-event-id").map_or(end, |id| id.to_str().unwrap().parse().unwrap());
    if start > end {
        return StatusCode::CONFLICT.into_response();
    }
    let batches = stream::unfold((world, start), move |(shared, mut sent)| async move {
        sleep(Duration::from_millis(10)).await;
        let mut batch = Vec::new();
        let world = shared.lock().unwrap();
        let mode = Some(world.modes[index]).filter(|&mode| mode != Mode::Down)?;
        for verdict in world.ledger.get(sent..)?.iter().filter(|_| mode == Mode::Up) {
            sent += 1;
            batch.push(Event::default().event("verdict").id(sent.to_string()).json_data(verdict));
        }
        if mode != Mode::Stalled {
            batch
                .push(Event::default().event("status").id(sent.to_string()).json_data(world.statuses(index)));
        }
        drop(world);
        Some((stream::iter(batch), (shared, sent)))
    });
    Sse::new(batches.flatten().map(|event| Ok::<_, Infallible>(event.unwrap()))).into_response()
}

async fn backup(State((index, world)): State<Server>) -> Body {
    in_halves("the whole ledger".into(), world.lock().unwrap().answers_break[index])
}

fn in_halves(mut text: String, breaks: bool) -> Body {
    let rest = text.split_off(text.len() / 2);
    let chunks = [Ok(text), if breaks { Err("broken") } else { Ok(rest) }];
    Body::from_stream(stream::iter(chunks).then(async |chunk| {
        sleep(Duration::from_millis(10)).await;
        chunk
    }))
}
