//! The threads that wait for the disk, so that the node never does.

mod archive;
mod fullness;

use std::mem::replace;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result};
use floodwatch_daemon::hops;
use floodwatch_ledger::{Gap, Slot, Stored, Write};
use floodwatch_model::names::{ClusterName, ServerName};
use floodwatch_node::KeptWrite;
use floodwatch_store::{Folder, Store, StoreError, Upkeep};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::mpsc;

pub use self::archive::Archive;
pub use self::fullness::Fullness;
use crate::host::Host;
use crate::metrics::DiskMetrics;

/// Peers ask again for any page that is turned away.
const QUEUED_LOADS: usize = 64;
const RETRY_WHEN_FULL: Duration = Duration::from_millis(100);
/// Damage that a reader finds waits this long at most to be reported.
const LONGEST_REST: Duration = Duration::from_millis(250);

pub enum DiskEvent {
    Synced,
    Loaded(ServerName, RangeInclusive<u64>, Vec<Slot>),
    Damaged(Gap),
    /// The server must stop.
    Failed(Error),
}

pub struct Disk {
    store: Store,
    writes: mpsc::Sender<Write>,
    loads: mpsc::Sender<(ServerName, RangeInclusive<u64>)>,
    /// What waits to be kept, and a call to the thread that keeps it.
    unkept: (Arc<Mutex<Option<KeptWrite>>>, mpsc::Sender<()>),
}

impl Disk {
    pub fn open<Input: From<DiskEvent> + Send + 'static>(
        dir: &Path,
        cluster: &ClusterName,
        host: Arc<impl Host>,
        metrics: DiskMetrics,
        inputs: mpsc::Sender<Input>,
    ) -> Result<(Self, Stored)> {
        // Not measured is not whole. The node measures it.
        metrics.slots_missing.set(1);
        let open = || {
            let host = host.clone();
            Store::open(Folder::writable_on(dir, move |file| host.disk(file))?, cluster)
        };
        let (store, stored) = until_there_is_space(&metrics.full, open)
            .with_context(|| format!("cannot open the ledger in {}", dir.display()))?;
        let tell = move |event: DiskEvent| _ = inputs.blocking_send(event.into());

        let upkeep = keep_up(store.clone(), metrics.clone(), tell.clone())?;
        let (own, done, full) = (store.clone(), tell.clone(), metrics.full.clone());
        let writes = worker("disk-write", 1, move |write| {
            let began = Instant::now();
            let written = until_there_is_space(&metrics.full, || own.write(&write));
            hops::stamp("synced", || [began.elapsed().as_micros()]);
            done(written.map_or_else(failure, |()| DiskEvent::Synced));
            metrics.write_seconds.observe(began.elapsed().as_secs_f64());
            upkeep.unpark();
        })?;
        let (own, done) = (store.clone(), tell.clone());
        let loads = worker("disk-read", QUEUED_LOADS, move |(to, range): (_, RangeInclusive<u64>)| {
            done(DiskEvent::Loaded(to, range.clone(), own.load(range)));
        })?;
        let (own, unkept) = (store.clone(), Arc::<Mutex<Option<KeptWrite>>>::default());
        let waiting = unkept.clone();
        let keeps = worker("disk-keep", 1, move |()| {
            let Some(write) = waiting.lock().take() else { return };
            let keep = || match &write {
                KeptWrite::Replace(bytes) => own.keep(bytes),
                KeptWrite::Append(bytes) => own.keep_more(bytes),
            };
            if let Err(error) = until_there_is_space(&full, keep) {
                tell(failure(error));
            }
        })?;
        Ok((Self { store, writes, loads, unkept: (unkept, keeps) }, stored))
    }

    pub fn write(&self, write: Write) {
        assert!(self.writes.try_send(write).is_ok(), "the log has one write in flight at most");
    }

    pub fn load(&self, to: ServerName, range: RangeInclusive<u64>) {
        _ = self.loads.try_send((to, range));
    }

    /// Soon changes the bytes that [`Store::kept`] gives, also after a restart.
    pub fn keep(&self, write: KeptWrite) {
        match &mut *self.unkept.0.lock() {
            Some(waiting) => waiting.absorb(write),
            none => *none = Some(write),
        }
        _ = self.unkept.1.try_send(());
    }

    /// Its calls wait for the disk.
    pub fn store(&self) -> &Store {
        &self.store
    }

    pub fn archive(&self) -> Archive {
        Archive::new(self.store.clone())
    }
}

fn worker<Job: Send + 'static>(
    name: &str,
    queue: usize,
    work: impl Fn(Job) + Send + 'static,
) -> Result<mpsc::Sender<Job>> {
    let (sender, mut jobs) = mpsc::channel(queue);
    thread::Builder::new().name(name.into()).spawn(move || {
        crate::priority::wake_promptly();
        std::iter::from_fn(|| jobs.blocking_recv()).for_each(work);
    })?;
    Ok(sender)
}

/// Starts the thread that settles, indexes and scrubs. Unpark it after a write.
fn keep_up(store: Store, metrics: DiskMetrics, tell: impl Fn(DiskEvent) + Send + 'static) -> Result<Thread> {
    // A hub's stores share their counters.
    let raise = |counter: &Counter, counted: &mut u64, to: u64| counter.inc_by(to - replace(counted, to));
    let thread = thread::Builder::new().name("disk-upkeep".into()).spawn(move || {
        crate::priority::give_way();
        let (mut upkeep, mut report_at) = (Upkeep::new(store.clone(), Instant::now()), Instant::now());
        let (mut found, mut repaired) = (0, 0);
        loop {
            let next = match until_there_is_space(&metrics.full, || upkeep.step(Instant::now())) {
                Ok(next) => next,
                Err(error) => return tell(failure(error)),
            };
            if Instant::now() >= report_at {
                store.damaged().into_iter().map(DiskEvent::Damaged).for_each(&tell);
                raise(&metrics.damage_found, &mut found, store.damage().found());
                raise(&metrics.damage_repaired, &mut repaired, store.damage().repaired());
                report_at = Instant::now() + LONGEST_REST;
            }
            thread::park_timeout(next.min(report_at).saturating_duration_since(Instant::now()));
        }
    })?;
    Ok(thread.thread().clone())
}

fn failure(error: StoreError) -> DiskEvent {
    DiskEvent::Failed(Error::from(error).context("cannot write the ledger"))
}

/// Turns a full disk into a slow one. Meanwhile the server still judges, learns verdicts from the other
/// members, and answers readers.
fn until_there_is_space<T>(
    full: &Fullness,
    mut write: impl FnMut() -> Result<T, StoreError>,
) -> Result<T, StoreError> {
    let mut writer = full.writer();
    loop {
        let result = write();
        if !writer.on_write(&result) {
            return result;
        }
        thread::sleep(RETRY_WHEN_FULL);
    }
}
