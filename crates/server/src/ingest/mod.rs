//! The report plane: sockets, the threads that read them, and this server's judges.
//!
//! It shares no thread, socket or queue with verdicts but the channel that carries its findings, whose
//! rate the judges bound. However much arrives here, the most that can happen is that reports are lost.

mod origin;
mod reader;
mod sockets;
mod timekeeper;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use anyhow::{Context, Result};
use floodwatch_config::ServerConfig;
use floodwatch_detect::Judge;
use floodwatch_model::names::CellName;
use floodwatch_model::report::Authenticator;
use floodwatch_model::topology::Cell;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use self::origin::Origin;
use self::reader::Reader;
use self::sockets::{LANES, Sockets};
use crate::driver::Input;
use crate::host::Clock;
use crate::metrics::IngestMetrics;

/// More threads than this mostly contend for the lanes.
const MAX_READERS: usize = LANES / 2;

pub struct Ingest {
    sockets: Sockets,
    authenticator: Authenticator,
    /// In the authenticator's order.
    benches: Vec<Mutex<Bench>>,
    relearn: Vec<(CellName, AtomicBool)>,
    clock: Clock,
    inputs: mpsc::Sender<Input>,
    metrics: IngestMetrics,
}

/// One cell's judge, and the way back to its vantages.
struct Bench {
    judge: Judge,
    /// For each seat, the source of its last accepted report. A replay cannot redirect its notes.
    sources: Vec<Option<Origin>>,
}

impl Ingest {
    pub fn start(
        config: &ServerConfig,
        clock: Clock,
        metrics: IngestMetrics,
        inputs: mpsc::Sender<Input>,
    ) -> Result<Arc<Self>> {
        let cells = || config.topology.cells_judged_by(&config.name);
        let bench = |cell: &Cell| Bench {
            judge: Judge::new(cell, config.topology.tolerated_liars()),
            sources: vec![None; cell.roster.len()],
        };
        let ingest = Arc::new(Self {
            authenticator: Authenticator::new(cells(), &config.fleet_secret),
            benches: cells().map(bench).map(Mutex::new).collect(),
            relearn: cells().map(|cell| (cell.name.clone(), false.into())).collect(),
            sockets: Sockets::bind(config.listen.reports, rand::random())
                .with_context(|| format!("cannot listen for reports on {}", config.listen.reports))?,
            clock,
            inputs,
            metrics,
        });
        // Half the cores stay free for verdicts, and for the kernel's share of the work.
        let readers = (thread::available_parallelism()?.get() / 2).clamp(1, MAX_READERS);
        let mut relief = None;
        for rank in (0..readers).rev() {
            let (ingest, next) = (ingest.clone(), relief.take());
            let read = move || {
                let reader = Reader::new(&ingest, rank * LANES / readers, next);
                if rank == 0 { reader.lead() } else { reader.relieve() }
            };
            relief =
                Some(thread::Builder::new().name(format!("reader-{rank}")).spawn(read)?.thread().clone());
        }
        Ok(ingest)
    }

    /// Leaves the order for the timekeeper, since the node must never wait for a judge's lock.
    pub fn relearn(&self, cell: &CellName) {
        if let Some((_, ordered)) = self.relearn.iter().find(|(name, _)| name == cell) {
            ordered.store(true, Ordering::Relaxed);
        }
    }

    /// Sends under the cell's lock, so that its findings arrive in order. It waits for room, since
    /// reports may be dropped and findings may not.
    fn poll(&self, bench: &mut Bench) {
        if let Some(finding) = bench.judge.poll(self.clock.now()) {
            _ = self.inputs.blocking_send(Input::Finding(finding));
        }
    }
}
