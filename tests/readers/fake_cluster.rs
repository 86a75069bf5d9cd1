//! Servers that speak the HTTP API from a ledger that the test writes.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use axum::extract::{Path, Query, Request, State};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::sse::{Event, Sse};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post, put};
use axum::{Json, Router, body::Body};
use floodwatch_model::attack::{Attack, AttackId, AttackPage, Unconfirmed};
use floodwatch_model::controller_report::ControllerReport;
use floodwatch_model::status::{RegionStatus, Status, Statuses, VerdictPage};
use floodwatch_model::time::{Epoch, LEASE, UnixMs};
use floodwatch_model::verdict::{Began, Evidence, FloodKind, Ruling, Verdict};
use futures_util::{FutureExt, StreamExt, stream};
use serde_json::{Value, from_value, json};
use tokio::runtime::Runtime;
use tokio::time::sleep;

pub const TOKEN: &str = "open-sesame";
pub const BACKUP: &str = r#"{"floodwatch_backup":1,"cluster":"test"}
{"blake3":"f48c4e1830e3a42248616d16d5e667ea2642dcd30afd8139dfc23b9b77894d14"}
"#;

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
    /// Has a quorum, but says that everything is unknown.
    Unsure,
    /// Up, and takes 0.6 s to answer.
    Distant,
}

#[derive(Default)]
pub struct World {
    pub ledger: Vec<Verdict>,
    /// The place in it of a verdict that no server has any more.
    pub lost: Option<usize>,
    /// If not 0, a list of attacks has so many copies of the open one, in pages, with `seq` counting down.
    pub past_attacks: u64,
    /// A page below this `seq` is refused.
    pub first_readable_attack: u64,
    pub modes: [Mode; 3],
    /// Whether regions read unknown, though their verdicts are confirmed.
    pub drowning: bool,
    /// Whether cached flows are the only reason for that.
    pub cached_only: bool,
    /// Which servers cut off their backups and pages of history.
    pub answers_break: [bool; 3],
    /// In good order, as behind a proxy.
    pub backups_end_early: bool,
    pub relearned: Vec<String>,
    pub last_epoch: u64,
    pub identity: u32,
    /// Whether streams send statuses after each verdict, in which regions with more to come are unconfirmed.
    pub replays_slowly: bool,
    /// Listed in every region.
    pub unconfirmed: Vec<Unconfirmed>,
    /// If set, each answer and stream takes this long for a kilobyte.
    pub pace: Option<Duration>,
    /// A region that these servers do not list, as in a rolling change.
    pub lacks_r0: [bool; 3],
    /// Takes the place of `TOKEN`.
    pub token: Option<&'static str>,
    /// If controllers' reports need another.
    pub report_token: Option<&'static str>,
    /// Those of the attacks to come. With none, they are SYN floods.
    pub vectors: Vec<&'static str>,
    /// Theirs too. With none, it has a name that would clear a terminal.
    pub customer: Option<&'static str>,
    /// The answer to `GET /v1/unconfirmed`.
    pub past_unconfirmed: Vec<Value>,
    pub orders: Vec<Value>,
    /// The last list of routes that a controller has sent.
    pub diversions: BTreeMap<u64, Value>,
    /// How far its readers' clocks are ahead of the cluster's.
    pub readers_ahead: Duration,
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
        let service = router.into_make_service_with_connect_info::<std::net::SocketAddr>();
        self.runtime.spawn(axum::serve(listener, service).into_future());
        url
    }

    pub fn world(&self) -> MutexGuard<'_, World> {
        self.world.lock().unwrap()
    }

    /// Afterwards exactly these victims are under attack in the region.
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
    pub fn record(&mut self, region: &str, status: Ruling, mut evidence: Evidence) {
        let seq = self
            .ledger
            .iter()
            .rfind(|verdict| verdict.region.as_str() == region)
            .map_or(1, |last| last.seq + 1);
        self.last_epoch = self.now().epoch().0.max(self.last_epoch + 1);
        let (epoch, open) = (Epoch(self.last_epoch), self.open());
        let open: Vec<_> = open.iter().filter(|attack| attack.region.as_str() == region).collect();
        let new = evidence
            .targets
            .iter()
            .filter(|&&victim| open.iter().all(|attack| attack.victim != Some(victim)));
        let vectors = if self.vectors.is_empty() { &["syn"] } else { &self.vectors[..] };
        let began = new.zip(1..).map(|(victim, place)| {
            json!({
                "id": format!("{region}-{seq}-{place}"), "victim": victim, "customer": self.customer.unwrap_or("acme\u{1b}[2J"), "vectors": vectors,
                "source_ports": [], "basis": "cell", "routers": 2, "entrances": [2, 1], "began_ms": epoch.start(),
                "pps": evidence.pps, "bps": 500_000_000, "slow": false,
            })
        });
        let over = open
            .iter()
            .filter(|attack| !attack.victim.is_some_and(|victim| evidence.targets.contains(&victim)));
        let ended = over.map(|Attack { id, victim, pps, bps, .. }| {
            json!({"id": id, "victim": victim, "ended_ms": epoch.start(), "peak_pps": pps, "peak_bps": bps})
        });
        let (began, ended) = (from_value(began.collect()).unwrap(), from_value(ended.collect()).unwrap());
        let targets = BTreeSet::from_iter(evidence.targets.iter().copied().map(floodwatch_record::target_of));
        evidence.targets = targets.into_iter().collect();
        self.ledger.push(Verdict {
            began,
            ended,
            ..Verdict::plain(region.parse().unwrap(), seq, epoch, status, evidence)
        });
    }

    /// Newest first.
    pub fn open(&self) -> Vec<Attack> {
        let ended: HashSet<_> =
            self.ledger.iter().flat_map(|verdict| &verdict.ended).map(|end| &end.id).collect();
        let began =
            self.ledger.iter().flat_map(|verdict| &verdict.began).filter(|began| !ended.contains(&began.id));
        let attack = |began: &Began| {
            let mut attack = json!(began);
            (attack["region"], attack["entrance_rates"]) = (json!(began.id.region), json!([]));
            (attack["peak_pps"], attack["peak_bps"]) = (json!(began.pps), json!(began.bps));
            from_value(attack).unwrap()
        };
        began.rev().map(attack).collect()
    }

    fn now(&self) -> UnixMs {
        UnixMs::from(SystemTime::now() - self.readers_ahead)
    }

    fn cursor(&self, position: usize) -> String {
        format!("{}.{position}", self.identity)
    }

    fn statuses(&self, server: usize) -> Statuses {
        let now_ms = self.now();
        let confirmed = self.modes[server] != Mode::CutOff;
        let known = confirmed && !self.drowning && self.modes[server] != Mode::Unsure;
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
            cached_only: confirmed && self.cached_only,
            calm_as_of_ms: None,
            partly_watched: false,
            unconfirmed: self.unconfirmed.clone(),
        });
        let regions = regions.filter(|status| !self.lacks_r0[server] || status.region.as_str() != "r0");
        Statuses {
            regions: regions.collect(),
            now_ms,
            ledger: Some(self.identity.to_string()),
            ..Statuses::default()
        }
    }
}

fn api(server: Server) -> Router {
    let statuses = async |State((index, world)): State<Server>| Json(world.lock().unwrap().statuses(index));
    let relearn =
        async |State((_, world)): State<Server>, Path(cell)| world.lock().unwrap().relearned.push(cell);
    let orders =
        async |State((_, world)): State<Server>| Json(json!({"orders": world.lock().unwrap().orders}));
    let unconfirmed = async |State((_, world)): State<Server>| {
        Json(json!({"unconfirmed": world.lock().unwrap().past_unconfirmed}))
    };
    let vantage = |number, name: Option<&str>| json!({"vantage": number, "name": name, "region": "r1", "cell": "ams", "state": "silent"});
    Router::new()
        .route("/v1/regions", get(statuses))
        .route("/v1/regions/{region}/verdicts", get(history))
        .route("/v1/history", get(heads))
        .route("/v1/attacks", get(open_attacks))
        .route(
            "/v1/vantages",
            get(async move || Json(json!({"vantages": [vantage(1, Some("edge1")), vantage(2, None)]}))),
        )
        .route("/v1/unconfirmed", get(unconfirmed))
        .route("/v1/orders", get(orders))
        .route("/v1/controllers/{name}", put(report).get(async || StatusCode::NOT_FOUND))
        .route("/v1/stream", get(events))
        .route("/v1/admin/cells/{cell}/relearn", post(relearn))
        .route("/v1/admin/backup", post(backup))
        .layer(from_fn_with_state(server.clone(), gate))
        .with_state(server)
}

async fn heads(State((index, world)): State<Server>) -> Result<Json<Value>, StatusCode> {
    let world = world.lock().unwrap();
    let heads: BTreeMap<_, _> = world.ledger.iter().map(|verdict| (&verdict.region, verdict.seq)).collect();
    let heads = Json(json!({"regions": heads}));
    (world.modes[index] != Mode::CutOff).then_some(heads).ok_or(StatusCode::SERVICE_UNAVAILABLE)
}

async fn report(State((_, world)): State<Server>, body: axum::body::Bytes) -> StatusCode {
    if let Some(changes) = serde_json::from_slice::<ControllerReport>(&body).unwrap().changes {
        let list = &mut world.lock().unwrap().diversions;
        list.retain(|number, _| changes.after.is_some() && !changes.removed.contains(number));
        list.extend(changes.rows.iter().map(|row| (row.number, json!(row.diversion))));
    }
    StatusCode::NO_CONTENT
}

async fn gate(State((index, world)): State<Server>, request: Request, next: Next) -> Response {
    let own = world.lock().unwrap().report_token.filter(|_| request.method() == "PUT");
    let token = own.or(world.lock().unwrap().token).unwrap_or(TOKEN);
    if request.headers().get("authorization").is_none_or(|header| *header != format!("Bearer {token}")) {
        return (StatusCode::UNAUTHORIZED, Json(json!({"error": "wrong token"}))).into_response();
    }
    let mode = world.lock().unwrap().modes[index];
    match mode {
        Mode::Down => StatusCode::SERVICE_UNAVAILABLE.into_response(),
        Mode::Distant => sleep(Duration::from_millis(600)).then(|()| next.run(request)).await,
        Mode::Stalled => std::future::pending().await,
        Mode::Up | Mode::CutOff | Mode::Unsure => next.run(request).await.map(|body| paced(body, world)),
    }
}

fn paced(body: Body, world: Arc<Mutex<World>>) -> Body {
    let pieces = body.into_data_stream().flat_map(|chunk| match chunk {
        Ok(bytes) => {
            stream::iter(bytes.chunks(1000).map(|piece| Ok(bytes.slice_ref(piece))).collect::<Vec<_>>())
        }
        Err(error) => stream::iter(vec![Err(error)]),
    });
    Body::from_stream(pieces.then(move |piece| {
        let pace =
            world.lock().unwrap().pace.zip(piece.as_ref().ok()).map(|(pace, p)| pace * p.len() as u32 / 1000);
        async move {
            if let Some(pace) = pace {
                sleep(pace).await;
            }
            piece
        }
    }))
}

async fn open_attacks(
    State((index, world)): State<Server>,
    Query(query): Query<BTreeMap<String, String>>,
) -> Result<Json<AttackPage>, StatusCode> {
    let world = world.lock().unwrap();
    let (mut attacks, mut next) = (world.open(), None);
    if world.past_attacks > 0 {
        let before =
            query.get("before").map_or(world.past_attacks + 1, |id| id.parse::<AttackId>().unwrap().seq);
        let like = |seq| Attack { id: AttackId { seq, ..attacks[0].id.clone() }, ..attacks[0].clone() };
        let seqs = (world.first_readable_attack.max(1)..before).rev();
        attacks = seqs.take(query["limit"].parse::<usize>().unwrap().min(1000)).map(like).collect();
        next = Some(attacks.last().ok_or(StatusCode::NOT_FOUND)?.id.clone()).filter(|id| id.seq > 1);
    }
    let page = AttackPage {
        unwatched: Vec::new(),
        attacks,
        cursor: world.cursor(world.ledger.len()),
        next,
        incomplete: false,
        copied: [].into(),
    };
    if world.modes[index] == Mode::CutOff { Err(StatusCode::SERVICE_UNAVAILABLE) } else { Ok(Json(page)) }
}

/// Pages are short, as they may be.
async fn history(
    State((index, world)): State<Server>,
    Path(region): Path<String>,
    Query(query): Query<BTreeMap<String, u64>>,
) -> Body {
    let wanted = |verdict: &&Verdict| verdict.region.as_str() == region && verdict.seq > query["after"];
    let world = world.lock().unwrap();
    let is_lost = |verdict: &&Verdict| world.lost.is_some_and(|lost| world.ledger[lost] == **verdict);
    let mut later = world.ledger.iter().filter(wanted).peekable();
    let lost = later.next_if(is_lost).map(|_| 1);
    let page =
        VerdictPage { verdicts: later.take_while(|own| !is_lost(own)).take(7).cloned().collect(), lost };
    in_halves(json!(page).to_string(), world.answers_break[index])
}

/// The cursor is a position in the ledger. A stream ends with its token, as a real server's does.
async fn events(
    State((index, world)): State<Server>,
    Query(query): Query<BTreeMap<String, String>>,
    headers: HeaderMap,
) -> Response {
    let wants_orders = query.contains_key("orders");
    let (identity, token, end) =
        world.lock().map(|world| (world.identity, world.token, world.ledger.len())).unwrap();
    let position = |id: &str| id.strip_prefix(&format!("{identity}."))?.parse().ok();
    let start = headers.get("last-event-id").map_or(Some(end), |id| position(id.to_str().unwrap()));
    let Some(start) = start.filter(|&start| start <= end) else {
        return StatusCode::CONFLICT.into_response();
    };
    if world.lock().unwrap().lost >= Some(start) {
        return StatusCode::BAD_REQUEST.into_response();
    }
    let batches = stream::unfold((world, start), move |(shared, mut sent)| async move {
        sleep(Duration::from_millis(10)).await;
        let mut batch = Vec::new();
        let world = shared.lock().unwrap();
        let mode = Some(world.modes[index])
            .filter(|&mode| mode != Mode::Down && (world.identity, world.token) == (identity, token))?;
        for verdict in world
            .ledger
            .get(sent..)?
            .iter()
            .take(if world.replays_slowly { 1 } else { usize::MAX })
            .filter(|_| [Mode::Up, Mode::Unsure].contains(&mode))
        {
            sent += 1;
            batch.push(Event::default().event("verdict").id(world.cursor(sent)).json_data(verdict));
        }
        let mut statuses = world.statuses(index);
        let is_behind =
            |status: &&mut RegionStatus| world.ledger[sent..].iter().any(|v| v.region == status.region);
        for status in statuses.regions.iter_mut().filter(is_behind) {
            (status.status, status.seq, status.alarm_open, status.valid_until_ms) =
                (Status::Unknown, None, None, None);
        }
        let event = Event::default().id(world.cursor(sent));
        if mode != Mode::Stalled && wants_orders {
            let orders =
                json!({"slot": statuses.now_ms, "whole": true, "standing": world.orders, "ended": []});
            let update = json!({"verdicts": [], "statuses": statuses, "orders": orders});
            batch.push(event.event("update").json_data(update));
        } else if mode != Mode::Stalled {
            batch.push(event.event("status").json_data(statuses));
        }
        drop(world);
        Some((stream::iter(batch), (shared, sent)))
    });
    Sse::new(batches.flatten().map(|event| Ok::<_, Infallible>(event.unwrap()))).into_response()
}

async fn backup(State((index, world)): State<Server>) -> Body {
    let world = world.lock().unwrap();
    let text = if world.backups_end_early { BACKUP.lines().next().unwrap() } else { BACKUP };
    in_halves(text.into(), world.answers_break[index])
}

fn in_halves(mut text: String, breaks: bool) -> Body {
    let rest = text.split_off(text.len() / 2);
    let chunks = [Ok(text), if breaks { Err("broken") } else { Ok(rest) }];
    Body::from_stream(stream::iter(chunks).then(async |chunk| {
        sleep(Duration::from_millis(10)).await;
        chunk
    }))
}
