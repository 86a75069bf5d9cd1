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
use floodwatch_node::Node;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{mpsc, watch};
use tracing::info;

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
    let clock = Clock::of(host.clone());
    let (inputs, inbox) = mpsc::channel(QUEUE);
    let (requests, asked) = mpsc::channel(QUEUE);
    let (publish, feeds) = watch::channel(None);

    memory::keep_trimming()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let _inside = runtime.enter();
    let peers = Peers::start(&config, &metrics, inputs.clone())?;
    let (disk, stored) = Disk::open(&config, &*host, metrics.disk.clone(), inputs.clone())?;
    let ingest = Ingest::start(&config, clock.clone(), metrics.ingest.clone(), inputs)?;
    priority::wake_promptly();
    let api = api::start(&config, NodeHandle { requests, feeds }, disk.archive(), metrics.clone())?;
    let ServerConfig { name, topology, listen, .. } = config;
    info!(reports = %listen.reports, peers = %listen.peer, api = %listen.api, "server {name} is listening");

    let node = Node::new(Arc::new(topology), name, stored, rand::random());
    let driver = Driver { node, clock, peers, disk, ingest, metrics, feeds: publish, reads: VecDeque::new() };
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let ended = runtime.block_on(async {
        tokio::select! {
            error = driver.run(inbox, asked) => Err(error),
            _ = terminate.recv() => Ok(()),
            _ = interrupt.recv() => Ok(()),
        }
    });
    // Dropping them would wait for a stuck disk or resolver.
    api.shutdown_background();
    runtime.shutdown_background();
    ended
}
