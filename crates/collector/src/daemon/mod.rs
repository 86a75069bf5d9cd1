//! The daemon: sockets and threads around the cells.
//!
//! Traffic has threads of its own, which never wait for a disk, a name server or a reader of the metrics.

mod clock;
mod health;
mod http;
mod interface;
mod plan;
mod receive;
mod shared;
mod state;
mod survey;
mod uplink;

use std::net::SocketAddr;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use floodwatch_daemon::signals::{Signal, Signals};
use floodwatch_model::time::LEASE;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tracing::{info, warn};

pub(crate) use self::plan::{Plan, Source};
use self::shared::Shared;
use self::state::Saved;
use crate::capture::Capture;

const SAVE_EVERY: Duration = Duration::from_secs(5);
/// More threads than this only lengthen each sweep of the lanes. They read some 20 million samples a second.
const MOST_THREADS: usize = 8;

/// Runs until SIGTERM or SIGINT.
pub(crate) fn run(plan: Plan) -> Result<()> {
    let mut signals = Signals::listen()?;
    let routers: usize = plan.cells.iter().map(|cell| cell.routers.len()).sum();
    let threads = thread::available_parallelism()?.get().min(routers).clamp(1, MOST_THREADS);
    let (shared, sender) = (Arc::new(Shared::new(&plan, threads)), plan.key.sender);
    if let Some(saved) = Saved::load(&plan.state, sender)? {
        saved.restore(&shared, clock::read().now);
    }
    let (saving, path) = (shared.clone(), plan.state.clone());
    let save = move || Saved::of(&saving, sender, clock::read().now.wall).save(&path);
    save().context("the baseline needs a writable place: set one with --state")?;

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let _inside = runtime.enter();
    let mut tasks = JoinSet::new();
    start_traffic(&plan.source, &shared, threads, &mut tasks)?;
    for judge in 0..shared.uplinks.len() {
        tasks.spawn(follow_judge(shared.clone(), judge));
    }
    if let Some(address) = plan.metrics {
        let listener = listen(address).with_context(|| format!("cannot serve metrics on {address}"))?;
        let routes = http::routes(shared.clone());
        tasks.spawn(async { Ok(axum::serve(listener, routes).await?) });
    }
    let ended = runtime.block_on(async {
        let mut health = std::pin::pin!(health::watch(&shared));
        let mut saves = tokio::time::interval_at(tokio::time::Instant::now() + SAVE_EVERY, SAVE_EVERY);
        let mut saver = JoinSet::new();
        loop {
            tokio::select! {
                () = &mut health => {}
                Some(ended) = tasks.join_next() => return ended?,
                _ = saves.tick(), if saver.is_empty() => drop(saver.spawn_blocking(save.clone())),
                Some(Ok(saved)) = saver.join_next() => saved.unwrap_or_else(|error| warn!("{error:#}")),
                signal = signals.next() => match signal {
                    Signal::Stop => break,
                    Signal::Reload => info!("a new file takes a restart, which the router's other collector covers"),
                },
            }
        }
        saver.join_all().await;
        save()
    });
    // Dropping it would wait for a stuck resolver.
    runtime.shutdown_background();
    ended
}

fn start_traffic(
    source: &Source,
    shared: &Arc<Shared>,
    threads: usize,
    tasks: &mut JoinSet<Result<()>>,
) -> Result<()> {
    match source {
        Source::Port(address) => {
            let address = receive::start(shared, *address, threads)
                .with_context(|| format!("cannot listen for routers on {address}"))?;
            info!("listening on {address} for sFlow, IPFIX and NetFlow");
        }
        Source::Interface(name) => {
            let (capture, shared) = (Capture::open(name, shared.tunnel_ends.clone())?, shared.clone());
            tasks.spawn_blocking(move || interface::watch(capture, &shared).context("cannot read traffic"));
        }
    }
    Ok(())
}

async fn follow_judge(shared: Arc<Shared>, judge: usize) -> Result<()> {
    let slowest = shared.cells.iter().map(|cell| cell.state.lock().reporter.note_period()).max();
    shared.uplinks[judge].maintain(LEASE + 2 * slowest.unwrap_or_default()).await;
    Ok(())
}

fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = floodwatch_daemon::bind::socket_for(address, socket2::Type::STREAM)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(64)?;
    TcpListener::from_std(socket.into())
}
