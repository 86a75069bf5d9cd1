//! Times a controller from a verdict to its route, while many other attacks are open.
//!
//! It plays one server and the far end of the output itself, on loopback. With `bird`, the far end is a real BIRD
//! behind `floodwatch bgp`, and a route counts when BIRD has logged it.
//!
//!     verdict_to_route target/release/floodwatch bird|bgp|webhook|command [OPEN] [FLOODS]

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant, SystemTime};
use std::{env, fs};

use anyhow::{Context, Result, bail};
use axum::extract::{Query, State};
use axum::response::sse::{Event, Sse};
use axum::routing::{get, post, put};
use axum::{Json, Router};
use floodwatch_model::time::{LEASE, UnixMs};
use floodwatch_routes::{Notice, SPEAKER_SOCKET, Update, split};
use futures_util::stream;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::{TcpListener, UnixListener};
use tokio::process::{Child, Command};
use tokio::sync::{broadcast, mpsc, watch};
use tokio::time::{sleep, timeout};

/// At the end so many attacks begin at once, in verdicts of this size.
const CAMPAIGN: u32 = 10_000;
const VERDICT: usize = 2_500;
const IDLE: Duration = Duration::from_secs(5);

const PEER: &str = "kind = 'bgp'\nneighbor = '127.0.0.1'\nport = 1790\nlocal_address = '127.0.0.2'
    local_as = 1\npeer_as = 1\nrouter_id = '192.0.2.21'\nnext_hop_v4 = '192.0.2.66'";
const BIRD: &str = "router id 192.0.2.20; log stderr all; protocol bgp {
    local 127.0.0.1 port 1790 as 1; neighbor 127.0.0.2 as 1; passive; strict bind;
    debug { routes }; ipv4 { import all; export none; }; }";

type Ledger = watch::Receiver<Vec<Value>>;
/// What the far end was told, and when.
type Heard = mpsc::UnboundedSender<(Instant, String)>;

fn main() -> Result<()> {
    let args: Vec<String> = env::args().skip(1).collect();
    let count = |at: usize, default| args.get(at).map_or(Ok(default), |text| text.parse::<u32>());
    match args.as_slice() {
        // The controller's command is this same program.
        [first, socket, call @ ..] if first == "--tell" => {
            Ok(UnixDatagram::unbound()?.send_to(call.join(" ").as_bytes(), socket).map(drop)?)
        }
        [binary, kind, ..] => tokio::runtime::Runtime::new()?.block_on(measure(
            &fs::canonicalize(binary)?,
            kind,
            count(2, 5_000)?.max(1),
            count(3, 200)?.max(1),
        )),
        _ => bail!("usage: verdict_to_route FLOODWATCH bird|bgp|webhook|command [OPEN] [FLOODS]"),
    }
}

fn now() -> UnixMs {
    SystemTime::now().into()
}

fn network(number: u32) -> Ipv4Addr {
    Ipv4Addr::from_bits(0x0a00_0000 + (number << 8))
}

/// It serves as the attack and as its beginning.
fn attack(number: u32, seq: u64) -> Value {
    json!({
        "id": format!("r0-{seq}-{}", number + 1), "region": "r0", "victim": format!("{}/32", network(number)),
        "customer": "acme", "vectors": ["syn"], "source_ports": [], "basis": "cell", "slow": false, "began_ms": seq,
        "pps": 1_000_000, "bps": 1_000_000_000, "peak_pps": 1_000_000, "peak_bps": 1_000_000_000, "routers": 3,
        "entrances": [1, 2, 3], "entrance_rates": [],
    })
}

/// The verdicts that begin these attacks, from `first_seq` on.
fn verdicts(numbers: Range<u32>, first_seq: usize) -> Vec<Value> {
    let numbers = Vec::from_iter(numbers);
    let parts = numbers.chunks(VERDICT).zip(first_seq as u64..);
    parts.map(|(part, seq)| verdict(seq, part.iter().map(|&number| attack(number, seq)).collect())).collect()
}

fn server(ledger: Ledger, events: broadcast::Sender<Event>) -> Router {
    let open = Vec::from_iter(
        ledger.borrow().iter().filter_map(|verdict| verdict["began"].as_array()).flatten().cloned(),
    );
    let attacks = json!({"attacks": open, "cursor": "0"}).to_string();
    let events = async move || {
        let next = async |mut events: broadcast::Receiver<_>| {
            Some((Ok::<_, Infallible>(events.recv().await.ok()?), events))
        };
        Sse::new(stream::unfold(events.subscribe(), next))
    };
    let history = async |State(ledger): State<Ledger>, Query(query): Query<HashMap<String, usize>>| {
        let next = ledger.borrow().get(query["after"]).map(Value::to_string);
        format!(r#"{{"verdicts": [{}]}}"#, next.unwrap_or_default())
    };
    Router::new()
        .route("/v1/regions", get(async |State(ledger): State<Ledger>| Json(statuses(&ledger.borrow()))))
        .route("/v1/regions/r0/verdicts", get(history))
        .route("/v1/attacks", get(async move || attacks))
        .route("/v1/growth", get(async || Json(json!({"attacks": [], "mark": "0", "more": false}))))
        .route("/v1/orders", get(async || Json(json!({"orders": []}))))
        .route(
            "/v1/controllers/{name}",
            put(async |_: String| ())
                .get(async || axum::http::StatusCode::NOT_FOUND)
                .layer(axum::extract::DefaultBodyLimit::disable()),
        )
        .route("/v1/stream", get(events))
        .with_state(ledger)
}

fn verdict(seq: u64, began: Vec<Value>) -> Value {
    let evidence = floodwatch_model::verdict::Evidence::default();
    json!({"region": "r0", "seq": seq, "epoch": now().epoch(), "status": "attack", "began": began, "evidence": evidence})
}

fn statuses(ledger: &[Value]) -> Value {
    let head = &ledger[ledger.len() - 1];
    let region = json!({
        "region": "r0", "status": "attack", "seq": head["seq"], "epoch": head["epoch"], "alarm_open": true,
        "valid_until_ms": now() + LEASE,
    });
    json!({"regions": [region], "now_ms": now(), "ledger": "0"})
}

async fn serve(router: Router) -> Result<String> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}", listener.local_addr()?);
    let listener = axum::serve::ListenerExt::tap_io(listener, |tcp| _ = tcp.set_nodelay(true));
    tokio::spawn(axum::serve(listener, router).into_future());
    Ok(url)
}

fn command(program: &Path, args: &str, dir: &Path) -> Command {
    let mut command = Command::new(program);
    command.args(args.split(' ')).current_dir(dir).stderr(Stdio::null()).kill_on_drop(true);
    command
}

/// Of its main thread, and of all its threads.
fn cpu_time(process: &Child) -> Result<[Duration; 2]> {
    let of_thread = |folder: PathBuf| {
        let text = fs::read_to_string(folder.join("schedstat")).ok()?;
        Some(Duration::from_nanos(text.split(' ').next()?.parse().ok()?))
    };
    let folder = PathBuf::from(format!("/proc/{}", process.id().context("it has ended")?));
    let all =
        fs::read_dir(folder.join("task"))?.flatten().filter_map(|thread| of_thread(thread.path())).sum();
    Ok([of_thread(folder).unwrap_or_default(), all])
}

/// Returns the output's keys.
async fn far_end(kind: &str, dir: &Path, heard: Heard) -> Result<String> {
    let socket = &dir.join("socket");
    let hear = move |text| _ = heard.send((Instant::now(), text));
    Ok(match kind {
        "webhook" => {
            format!(
                "kind = 'webhook'\nurl = '{}'",
                serve(Router::new().fallback(post(async move |text| hear(text)))).await?
            )
        }
        "command" => {
            let (calls, mut buffer) = (tokio::net::UnixDatagram::bind(socket)?, [0; 128]);
            tokio::spawn(async move {
                while let Ok(length) = calls.recv(&mut buffer).await {
                    hear(String::from_utf8_lossy(&buffer[..length]).into());
                }
            });
            format!("kind = 'command'\nprogram = {:?}\nargs = ['--tell', {socket:?}]", env::current_exe()?)
        }
        "bird" => {
            fs::write(dir.join("bird.conf"), BIRD)?;
            let mut bird =
                command("bird".as_ref(), "-f -c bird.conf -s socket", dir).stderr(Stdio::piped()).spawn()?;
            tokio::spawn(async move {
                let mut lines = BufReader::new(bird.stderr.as_mut().expect("it is piped")).lines();
                while let Ok(Some(line)) = lines.next_line().await {
                    hear(line);
                }
                bird.wait().await
            });
            PEER.into()
        }
        _ => {
            let listener = UnixListener::bind(dir.join(SPEAKER_SOCKET))?;
            tokio::spawn(async move {
                let (mut updates, mut notices) = split::<Update, Notice>(listener.accept().await?.0);
                notices.send(&Notice::Hello { tables: Default::default() }).await?;
                while let Some(update) = updates.receive().await? {
                    hear(format!("{update:?}"));
                    notices.send(&Notice::Acknowledged { number: update.number() }).await?;
                }
                anyhow::Ok(())
            });
            PEER.into()
        }
    })
}

async fn measure(binary: &Path, kind: &str, open: u32, floods: u32) -> Result<()> {
    let (dir, (heard, mut hearing)) = (tempfile::tempdir()?, mpsc::unbounded_channel());
    let (ledger, events) = (watch::Sender::new(verdicts(0..open, 1)), broadcast::Sender::new(1_000));
    let url = serve(server(ledger.subscribe(), events.clone())).await?;
    let (beats, head) = (events.clone(), ledger.subscribe());
    tokio::spawn(async move {
        loop {
            let orders = json!({"slot": 1, "whole": true, "standing": [], "ended": []});
            let statuses = statuses(&head.borrow());
            let update = json!({"verdicts": [], "statuses": statuses, "orders": orders});
            _ = beats.send(Event::default().event("update").data(update.to_string()));
            // So that 0.5.0 can be timed too.
            _ = beats.send(Event::default().event("status").data(statuses.to_string()));
            sleep(LEASE / 4).await;
        }
    });
    let keys = far_end(kind, dir.path(), heard).await?;
    let rules = format!("allow = ['10.0.0.0/7']\nmax_routes = 131072\n[output.o]\n{keys}");
    fs::write(dir.path().join("rules.toml"), rules)?;
    let start =
        |args| command(binary, &format!("{args} --rules rules.toml --state-dir ."), dir.path()).spawn();
    let _speaker = (kind == "bird").then(|| start("bgp".into())).transpose()?;
    let controller = start(format!("controller --server {url}"))?;

    let mut until = async |numbers: Range<u32>| {
        let mut awaited = HashSet::<_>::from_iter(numbers.map(|number| format!("{}/24", network(number))));
        loop {
            let next = timeout(Duration::from_secs(30), hearing.recv()).await;
            let (at, text) = next.ok().flatten().context("the controller says nothing")?;
            text.split(['"', ' ', ',']).for_each(|word| _ = awaited.remove(word));
            if awaited.is_empty() {
                break anyhow::Ok(at);
            }
        }
    };
    let (started, mut times) = (Instant::now(), Vec::new());
    println!("all {open} were diverted {:.2?} after the start", until(0..open).await? - started);
    sleep(IDLE).await;
    let before = cpu_time(&controller)?;
    sleep(IDLE).await;
    let after = cpu_time(&controller)?;
    let [plan, all] = [0, 1].map(|k| 100.0 * (after[k] - before[k]).div_duration_f64(IDLE));
    println!(
        "the start took {:.2?} of CPU; idle, it uses {all:.1}% of a core, {plan:.1}% in the plan",
        before[1]
    );
    for (number, seq) in (open..open + floods).zip(1 + u64::from(open).div_ceil(VERDICT as u64)..) {
        sleep(Duration::from_millis(53)).await;
        let verdict = verdict(seq, vec![attack(number, seq)]);
        let (event, sent) = (Event::default().event("verdict").data(verdict.to_string()), Instant::now());
        _ = events.send(event);
        ledger.send_modify(|ledger| ledger.push(verdict));
        times.push(until(number..number + 1).await? - sent);
    }
    times.sort();
    let [median, p90, p99, most] = [50, 90, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    println!(
        "{kind}, {open} open, {floods} floods: median {median:.1?}, p90 {p90:.1?}, p99 {p99:.1?}, most {most:.1?}"
    );

    let first = open + floods;
    let campaign = verdicts(first..first + CAMPAIGN, ledger.borrow().len() + 1);
    let sent = Instant::now();
    for verdict in campaign {
        _ = events.send(Event::default().event("verdict").data(verdict.to_string()));
        ledger.send_modify(|ledger| ledger.push(verdict));
    }
    println!("{CAMPAIGN} more were diverted in {:.2?}", until(first..first + CAMPAIGN).await? - sent);
    Ok(())
}
