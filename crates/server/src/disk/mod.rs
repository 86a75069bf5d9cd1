//! The threads that wait for the disk, so that the node never does.

mod archive;
mod patient;
#[allow(dead_code, unused_imports)]
pub mod v2;

use std::thread;
use std::time::Instant;

use anyhow::{Context, Result};
use floodwatch_config::{ServerConfig, make_private_folder};
use floodwatch_ledger::{Batch, Store, Stored};
use floodwatch_model::names::{RegionName, ServerName};
use tokio::sync::mpsc;

pub use self::archive::Archive;
use self::patient::Patient;
use crate::driver::Input;
use crate::host::Host;
use crate::metrics::DiskMetrics;

/// Peers ask again for any page that is turned away.
const QUEUED_LOADS: usize = 1024;

pub struct Disk {
    store: Store,
    writes: mpsc::Sender<Batch>,
    loads: mpsc::Sender<Load>,
}

/// A page of history for a peer that is behind.
pub struct Load {
    pub to: ServerName,
    pub region: RegionName,
    pub after: u64,
    pub limit: usize,
}

impl Disk {
    pub fn open(
        config: &ServerConfig,
        host: &impl Host,
        metrics: DiskMetrics,
        inputs: mpsc::Sender<Input>,
    ) -> Result<(Self, Stored)> {
        let dir = &config.data_dir;
        make_private_folder(dir)?;
        let patient = |file| Patient { disk: host.disk(file), full: metrics.full.clone() };
        let (store, stored) = Store::open(dir, &config.topology, patient)
            .with_context(|| format!("cannot open the ledger in {}", dir.display()))?;
        let writes = worker("disk-write", 1, &store, inputs.clone(), move |store, batch| {
            let began = Instant::now();
            let written = store.write(&batch).context("cannot write the ledger");
            metrics.write_seconds.observe(began.elapsed().as_secs_f64());
            written.map(|()| Input::Synced)
        })?;
        let loads = worker("disk-read", QUEUED_LOADS, &store, inputs, |store, load: Load| {
            let page = store.page(&load.region, load.after, load.limit).context("cannot read the ledger")?;
            Ok(Input::History(load.to, page))
        })?;
        Ok((Self { store, writes, loads }, stored))
    }

    pub fn write(&self, batch: Batch) {
        assert!(self.writes.try_send(batch).is_ok(), "the ledger has one write in flight at most");
    }

    pub fn load(&self, load: Load) {
        _ = self.loads.try_send(load);
    }

    pub fn archive(&self) -> Archive {
        Archive::new(self.store.clone())
    }
}

fn worker<Job: Send + 'static>(
    name: &str,
    queue: usize,
    store: &Store,
    inputs: mpsc::Sender<Input>,
    work: impl Fn(&Store, Job) -> Result<Input> + Send + 'static,
) -> Result<mpsc::Sender<Job>> {
    let ((sender, mut jobs), store) = (mpsc::channel(queue), store.clone());
    thread::Builder::new().name(name.into()).spawn(move || {
        crate::priority::wake_promptly();
        while let Some(job) = jobs.blocking_recv() {
            _ = inputs.blocking_send(work(&store, job).unwrap_or_else(Input::DiskFailed));
        }
    })?;
    Ok(sender)
}
