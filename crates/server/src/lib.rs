//! The server daemon: sockets, threads and HTTP around a node.
//!
//! ```text
//! reports -> ingest -- findings --> driver <--> peers
//!                                   |    \-- feeds --> api -> readers
//!                                  disk ---- pages ----^
//! ```
//!
//! Ingest, the disk and the API each have their own threads, and every queue between them is bounded.

mod api;
mod backlog;
mod bind;
pub mod cli;
mod cluster_clock;
mod disk;
mod driver;
mod gate;
mod host;
mod ingest;
mod memory;
mod metrics;
mod peers;
mod priority;
mod tls;

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::Result;
use floodwatch_config::ServerConfig;
use floodwatch_daemon::signals::{Signal, Signals};
use floodwatch_log::LedgerId;
use floodwatch_node::{Node, Start};
use tokio::sync::{mpsc, watch};
use tracing::info;

use crate::cluster_clock::ClusterClock;
use crate::disk::Disk;
use crate::driver::{Driver, NodeHandle, QUEUE};
use crate::host::Clock;
pub use crate::host::{Host, SystemHost};
use crate::ingest::Ingest;
use crate::metrics::Metrics;
use crate::peers::Peers;

/// Serves until SIGTERM or SIGINT, or until the disk fails. The process must then exit: nothing is
/// wound down, because a stop has to be as safe as a crash anyway.
pub fn run(config: ServerConfig, host: impl Host) -> Result<()> {
    let (host, metrics) = (Arc::new(host), Arc::new(Metrics::new(&config)));
    let mut signals = Signals::listen()?;
    let (clock, cluster_clock) = (Clock::of(host.clone()), ClusterClock::default());
    let (inputs, inbox) = mpsc::channel(QUEUE);
    let (requests, asked) = mpsc::channel(QUEUE);
    let (publish, feeds) = watch::channel(None);

    memory::keep_trimming()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let _inside = runtime.enter();
    let peers = Peers::start(&config, &metrics, inputs.clone())?;
    let (disk, stored) = Disk::open(&config, host, metrics.disk.clone(), inputs.clone())?;
    let ingest = Ingest::start(&config, cluster_clock.over(clock.clone()), metrics.ingest.clone(), inputs)?;
    priority::wake_promptly();
    let api = api::start(&config, NodeHandle { requests, feeds }, disk.archive(), metrics.clone())?;
    let (name, listen) = (config.name.clone(), &config.listen);
    info!(reports = %listen.reports, peers = %listen.peer, api = %listen.api, "server {name} is listening");

    let token = config.file.founding_token.as_ref().map(|token| LedgerId(token.0));
    let start = Start {
        stored,
        kept: disk.store().kept().into(),
        token: token.filter(|_| disk.store().ledger().is_none()),
        nonce: rand::random(),
    };
    let node = Node::new(Arc::new(config.topology.clone()), name, start, clock.now());
    let (unspent, reads) = (token.map(|_| Arc::new(config)), VecDeque::new());
    let driver =
        Driver { node, clock, cluster_clock, unspent, peers, disk, ingest, metrics, feeds: publish, reads };
    let ended = runtime.block_on(async {
        tokio::select! {
            error = driver.run(inbox, asked) => Err(error),
            () = async { while signals.next().await != Signal::Stop {} } => Ok(()),
        }
    });
    // Dropping them would wait for a stuck disk or resolver.
    api.shutdown_background();
    runtime.shutdown_background();
    ended
}
