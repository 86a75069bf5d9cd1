//! The server daemon: sockets, threads and HTTP around a node.
//!
//! ```text
//!                           recorder, scribe
//!                                   |
//! reports -> ingest -- findings --> driver <--> peers
//!                                   |    \-- feeds --> api -> readers
//!                                  disk ---- pages ----^
//! ```
//!
//! Ingest, the recorder, the scribe, the disk and the API each have their own threads, and every queue between them is bounded.

mod api;
mod backlog;
pub mod backup;
pub mod cli;
mod cluster_clock;
mod copying;
mod deaf;
mod desk;
mod disk;
mod driver;
mod gate;
mod host;
mod ingest;
mod input;
mod line_file;
mod lists;
mod metrics;
mod peers;
mod priority;
mod profiles;
mod recorder;
mod revisions;
mod rota;
mod scribe;
pub mod shared;
mod space;
mod tls;
mod unconfirmed;
mod upgrade;
mod wakes;

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::Result;
use floodwatch_config::ServerConfig;
use floodwatch_daemon::dns;
use floodwatch_daemon::signals::{Signal, Signals};
use floodwatch_daemon::systemd::{Pulse, bad_configuration};
use floodwatch_ledger::LedgerId;
use floodwatch_node::{Node, Start};
use tokio::sync::{mpsc, watch};
use tokio::task::spawn_blocking;
use tracing::{error, info};

use crate::cluster_clock::ClusterClock;
use crate::disk::Disk;
use crate::driver::{Driver, NodeHandle, QUEUE};
use crate::host::Clock;
pub use crate::host::{Host, SystemHost};
use crate::ingest::{Baselines, Ingest};
use crate::metrics::Metrics;
use crate::peers::Peers;
use crate::profiles::Profiles;
use crate::revisions::{Follower, Revisions};
use crate::upgrade::Upgrade;
use crate::wakes::Wakes;

/// Serves until SIGTERM or SIGINT, until the disk fails, or until a revision removes this server. The process must
/// then exit: nothing is wound down, because a stop has to be as safe as a crash anyway.
pub fn run(config: ServerConfig, host: impl Host) -> Result<()> {
    run_with_routes(config, host, axum::Router::new())
}

/// As [`run`]. Whoever may read the API may also ask for these paths.
pub fn run_with_routes(config: ServerConfig, host: impl Host, routes: axum::Router) -> Result<()> {
    let (host, metrics) = (Arc::new(host), Arc::new(Metrics::new(config.topology.cluster().as_str())));
    let mut signals = Signals::listen()?;
    let (clock, cluster_clock) = (Clock::of(host.clone()), ClusterClock::default());
    let (inputs, inbox) = mpsc::channel(QUEUE);
    let (requests, asked) = mpsc::channel(QUEUE);
    let (publish_open, open) = watch::channel(None);
    let (publish, feeds) = watch::channel(None);

    let runtime = tokio::runtime::Builder::new_current_thread()
        .on_thread_start(priority::give_way)
        .enable_all()
        .build()?;
    let _inside = runtime.enter();
    let (files, gauges, events) = (config.clone(), metrics.disk.clone(), inputs.clone());
    // It may wait for space, or check a long history.
    let opening = spawn_blocking(move || {
        let (disk, stored) = Disk::open(&files.data_dir, files.topology.cluster(), host, gauges, events)?;
        dns::remember_in(files.data_dir.join("names"));
        anyhow::Ok((Arc::new(Upgrade::open(disk.store().clone())?), disk, stored))
    });
    let mut is_reload_due = false;
    let opened = runtime.block_on(async {
        tokio::select! {
            opened = opening => Some(opened.expect("a panic aborts")),
            () = async { while signals.next().await == Signal::Reload { is_reload_due = true } } => None,
        }
    });
    let Some(opened) = opened else {
        runtime.shutdown_background();
        return Ok(());
    };
    let (upgrade, disk, stored) = opened?;
    space::keep_measuring(config.data_dir.clone(), metrics.disk.clone())?;
    let revisions = Arc::new(
        Revisions::open(config, disk.store().clone(), &stored, &metrics.disk.full)
            .map_err(bad_configuration)?,
    );
    let former = revisions.former();
    let (unconfirmed, sightings) = unconfirmed::Keeper::open(&revisions.config().data_dir);
    let controllers = Arc::new(api::Controllers::open(&revisions.config().data_dir));
    let baselines = Arc::new(Baselines::open(&revisions.config().data_dir));
    let (profiles, evidence) =
        Profiles::open(revisions.watch(), cluster_clock.over(clock.clone()), metrics.disk.clone());
    let config = revisions.config();
    let links = revisions.links();
    metrics.set_configuration(config.configuration.as_ref());
    // Reports come first: the peers can do without their UDP port, if a configuration gives both one number.
    let ingest = Ingest::start(
        &config,
        baselines.clone(),
        cluster_clock.over(clock.clone()),
        metrics.ingest.clone(),
        inputs.clone(),
        sightings,
    )?;
    profiles.start_thread(ingest.pass_evidence_to(profiles.inlet.clone()), evidence)?;
    let desk = desk::desk(
        revisions.clone(),
        upgrade.clone(),
        feeds.clone(),
        copying::Stores { floods: unconfirmed.file.clone(), profiles: profiles.clone() },
        controllers.clone(),
        (baselines, ingest.clone()),
    );
    let peers = Peers::start(
        revisions.watch_links(),
        revisions.logged(),
        revisions.applied(),
        desk,
        &metrics,
        inputs,
    )?;
    priority::wake_promptly();
    let handle = NodeHandle { requests, open, feeds };
    let api = api::start(
        revisions.clone(),
        peers.clone(),
        handle.clone(),
        ingest.clone(),
        disk.archive(),
        metrics.clone(),
        (unconfirmed, controllers, profiles, routes),
    )?;
    api.spawn(ingest::keep_borrowing(ingest.clone(), rota::Rota::new(handle.clone(), peers.clone())));
    let (name, listen) = (config.name.clone(), &config.listen);
    floodwatch_tracker::TRACKERS_MEMORY.limit_to(floodwatch_daemon::memory::for_trackers());
    info!(reports = %listen.reports, peers = %listen.peer, api = %listen.api, "server {name} is listening");

    let follower = Follower {
        revisions: revisions.clone(),
        peers: peers.clone(),
        node: handle,
        ingest: ingest.clone(),
        metrics: metrics.clone(),
    };
    let (reloading, retiring, listening) = (revisions.clone(), revisions.clone(), peers.clone());
    let obey = async move {
        while std::mem::take(&mut is_reload_due) || signals.next().await == Signal::Reload {
            let revisions = reloading.clone();
            spawn_blocking(move || match revisions.reload() {
                Ok(()) => info!("the secrets and certificates have been read again"),
                Err(why) => error!("the old secrets and certificates stay: {why:#}"),
            });
        }
    };
    let serve = async {
        let token = config.file.founding_token.as_ref().map(|token| LedgerId(token.0));
        let start = Start {
            stored: upgrade.finish(&links, &peers, stored).await?,
            kept: disk.store().kept(),
            token: token.filter(|_| upgrade.is_blank()),
            nonce: rand::random(),
        };
        if !floodwatch_node::can_read_kept(&start.kept) {
            error!(
                "this release cannot read the floods in log/kept, so only their other judges can record them"
            );
        }
        let mut node = Node::new(Arc::new(config.topology.clone()), name, start, clock.now());
        node.remember(former);
        node.await_passes();
        node.learn_also_from(links.peers.keys().cloned());
        let (unspent, reads, feeds) = (token.map(|_| config), VecDeque::new(), publish);
        node.detach_scribe();
        let recorder =
            recorder::start(node.detach_recorder().expect("the node is new"), publish_open, ingest.clone())?;
        let driver = Driver {
            node,
            recorder,
            scribe: scribe::Scribe::start()?,
            clock,
            cluster_clock,
            wakes: Wakes::open(),
            unspent,
            revisions,
            peers,
            disk,
            ingest,
            metrics,
            feeds,
            maintenance: (0, 0),
            pulse: Pulse::default(),
            reads,
        };
        Err(driver.run(inbox, asked).await)
    };
    let ended = runtime.block_on(async {
        tokio::select! {
            failed = serve => failed,
            never = follower.run() => never,
            number = listening.until_removed() => Err(bad_configuration(retiring.retire(number))),
            () = obey => Ok(()),
        }
    });
    // Dropping them would wait for a stuck disk or resolver.
    api.shutdown_background();
    runtime.shutdown_background();
    ended
}
