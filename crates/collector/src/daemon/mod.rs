//! The daemon: sockets and threads around the cells.
//!
//! Traffic has threads of its own, which never wait for a disk, a name server or a reader of the metrics. Those that
//! read never wait for those that weigh, either.

mod clock;
mod crew;
mod deposits;
mod early_exports;
mod evidence;
mod fetch;
mod follow;
mod forward;
mod health;
mod http;
mod interface;
mod kept;
mod outboxes;
mod plan;
mod receive;
mod revision;
mod ring_files;
mod shared;
mod state;
mod survey;
mod tap;
mod turns;
mod uplink;
mod weighers;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use floodwatch_config::read_text;
use floodwatch_daemon::signals::{Signal, Signals};
use floodwatch_daemon::systemd::bad_configuration;
use floodwatch_daemon::{dns, probes};
use tokio::task::JoinSet;
use tracing::{error, info, warn};

pub use self::clock::now;
use self::follow::Follower;
pub(crate) use self::forward::Forwarding;
use self::kept::Kept;
use self::outboxes::Outboxes;
use self::plan::Plan;
pub(crate) use self::plan::{Local, Role, Source};
use self::revision::Revision;
use self::ring_files::RingFiles;
use self::shared::Shared;
use self::state::State;
pub use self::tap::{Heard, Tap, Templates};
use crate::capture::Capture;
use crate::tracking::Collector;

const BIND_AGAIN: Duration = Duration::from_secs(1);
/// More threads than this only lengthen each sweep of the lanes. They read some 20 million samples a second.
const MOST_THREADS: usize = 8;

/// As `floodwatch collector` with these options.
pub fn run_with_tap(config: &Path, listen: SocketAddr, state: PathBuf, tap: Arc<dyn Tap>) -> Result<()> {
    run(
        config,
        Local {
            role: Role::Collector { listen: Some(listen) },
            state,
            ring_bytes: None,
            forwarding: Forwarding::default(),
        },
        Some(tap),
    )
}

/// Runs until SIGTERM or SIGINT.
pub(crate) fn run(config: &Path, local: Local, tap: Option<Arc<dyn Tap>>) -> Result<()> {
    let mut signals = Signals::listen()?;
    let plan = |text: String| local.role.plan(&text).with_context(|| format!("in {}", config.display()));
    let issued = Arc::new(read_text(config).and_then(plan).map_err(bad_configuration)?);
    let kept = Kept::new(&local.state, &issued);
    let (own_source, own_metrics) = (issued.source.clone(), issued.metrics);
    let (plan, part) = kept.load(&local, &issued);
    floodwatch_tracker::TRACKERS_MEMORY.limit_to(floodwatch_daemon::memory::for_trackers());
    plan.awaited().inspect(|awaited| info!("reports begin once a server has sent {awaited}"));
    // A collector may be given more routers later. A thread that is not needed sleeps. There is a lane for each
    // that there could be, since a collector on one core needs the most room for a backlog.
    let most = if matches!(local.role, Role::Collector { .. }) { MOST_THREADS } else { 1 };
    let threads = thread::available_parallelism()?.get().min(most);
    let lock = state::lock(&local.state);
    let state = State::load(&local.state, plan.key.sender, lock.as_ref())?;
    let revision = Revision::first(plan, threads, local.ring_bytes);
    let mut collector =
        Collector::on_machine(clock::machine_boot(), &revision.tracking, clock::now(), rand::random());
    let mut ring_files = RingFiles::restore(&local.state, &collector);
    let outboxes = Outboxes::restore(&local.state, &mut collector, &mut ring_files, revision.plan.budget)?;
    let shared = Arc::new(Shared::new(revision, collector, local.forwarding.start()?, tap));
    *shared.unrestored.lock() = state;
    shared.restore_into(&shared.cells().collector, clock::now().mono, &shared.revision.read());
    let (saving, path) = (shared.clone(), local.state.clone());
    let save = move || {
        let sender = saving.revision.read().plan.key.sender;
        let unrestored = saving.unrestored.lock().clone();
        unrestored.unwrap_or_else(|| State::of(&saving.cells_for_copying().collector)).save(&path, sender)
    };
    match save() {
        Err(error) if state::is_disk_fault(&error, &local.state) => warn!("{error:#}"),
        saved => _ = saved.context("the baseline needs a writable place: set one with --state")?,
    }
    let (stop, stop_ring) = (outboxes.start(shared.clone())?, ring_files.start(shared.clone())?);

    dns::remember_in(local.state.with_added_extension("names"));
    evidence::start(shared.clone())?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let _inside = runtime.enter();
    let mut tasks = JoinSet::new();
    if matches!(local.role, Role::Collector { .. }) {
        tasks.spawn(deposits::keep_fetching(shared.clone()));
        tasks.spawn(deposits::keep_leaving(shared.clone()));
    }
    tasks.spawn(Follower::new(shared.clone(), local, kept, part, issued).run());
    let own = shared.clone();
    tasks.spawn(async move {
        let listen = |address: &Option<_>| {
            let bind = |at| probes::listen(at).with_context(|| format!("cannot serve metrics on {at}"));
            address.map(bind).transpose()
        };
        match bind_once_corrected(&own, |plan| plan.metrics, own_metrics, listen).await? {
            Some(listener) => match probes::serve(listener, http::routes(own)).await {},
            None => std::future::pending().await,
        }
    });
    let ended = runtime.block_on(async {
        let start = |source: &Source| start_traffic(source, &shared, most, threads, &mut tasks);
        tokio::select! {
            biased;
            started = bind_once_corrected(&shared, |plan| plan.source.clone(), own_source, start) => started?,
            () = async { while signals.next().await == Signal::Reload {} } => return Ok(()),
        }
        let mut health = std::pin::pin!(health::watch(&shared));
        let started = tokio::time::Instant::now();
        let mut saves = tokio::time::interval_at(started + state::SHORTEST_PAUSE, state::SHORTEST_PAUSE);
        let mut early_saves = tokio::time::interval(state::SHORTEST_PAUSE / state::EARLY_SAVES);
        early_saves.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let mut saver = JoinSet::new();
        loop {
            tokio::select! {
                () = &mut health => {}
                Some(ended) = tasks.join_next() => return ended?,
                _ = saves.tick(), if saver.is_empty() => drop(saver.spawn_blocking(save.clone())),
                _ = early_saves.tick(), if saver.is_empty() => {
                    if shared.cells().collector.has_unsaved_flood(clock::now().mono) {
                        saves.reset_immediately();
                    }
                }
                Some(Ok(saved)) = saver.join_next() => match saved {
                    Ok(bytes) => {
                        let pause = state::pause_after(bytes, started.elapsed());
                        saves.reset_after(pause);
                        early_saves.reset_after(pause / state::EARLY_SAVES);
                    }
                    Err(error) => warn!("{error:#}"),
                },
                signal = signals.next() => match signal {
                    Signal::Stop => break,
                    Signal::Reload => info!("there is nothing to read again: revisions come from the servers"),
                },
            }
        }
        saver.join_all().await;
        let stopped = save().and(stop());
        stop_ring();
        stopped
    });
    // Dropping it would wait for a stuck resolver.
    runtime.shutdown_background();
    ended
}

/// The address in the sender's own file must work. One that was fetched may be mistyped, and only a sender that
/// goes on running can fetch the correction.
async fn bind_once_corrected<A: PartialEq, T>(
    shared: &Shared,
    address_in: impl Fn(&Plan) -> A,
    issued: A,
    mut bind: impl FnMut(&A) -> Result<T>,
) -> Result<T> {
    let (mut address, mut failed) = (address_in(&shared.revision.read().plan), None);
    loop {
        match bind(&address) {
            Err(why) if address != issued => {
                if failed.as_ref() != Some(&address) {
                    error!("{why:#}: trying again until that works, or a revision corrects it");
                }
                failed = Some(address);
            }
            bound => return bound,
        }
        tokio::time::sleep(BIND_AGAIN).await;
        address = address_in(&shared.revision.read().plan);
    }
}

fn start_traffic(
    source: &Source,
    shared: &Arc<Shared>,
    lanes: usize,
    threads: usize,
    tasks: &mut JoinSet<Result<()>>,
) -> Result<()> {
    match source {
        Source::Port(address) => {
            let address = receive::start(shared, *address, lanes, threads)
                .with_context(|| format!("cannot listen for routers on {address}"))?;
            info!("listening on {address} for sFlow, IPFIX and NetFlow");
        }
        Source::Interface(name) => {
            let (capture, shared) =
                (Capture::open(name, shared.revision.read().tracking.tunnel_ends.clone())?, shared.clone());
            tasks.spawn_blocking(move || interface::watch(capture, &shared).context("cannot read traffic"));
        }
    }
    Ok(())
}
