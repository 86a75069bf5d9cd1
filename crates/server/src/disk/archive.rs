//! The store as readers use it: off the API's threads, a few at a time, and never for long.

use std::io::{self, BufWriter, Write};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use floodwatch_ledger::Store;
use floodwatch_model::names::RegionName;
use floodwatch_model::verdict::Verdict;
use futures_util::{Stream, stream};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

const CONCURRENT_PAGES: usize = 2;
const PAGE_TIMEOUT: Duration = Duration::from_secs(2);
const CHUNK_BYTES: usize = 64 << 10;

pub struct Archive {
    store: Store,
    pages: Arc<Semaphore>,
    backups: Arc<Semaphore>,
}

impl Archive {
    pub(super) fn new(store: Store) -> Self {
        Self { store, pages: Semaphore::new(CONCURRENT_PAGES).into(), backups: Semaphore::new(1).into() }
    }

    /// The verdicts after `after` that this server has synced.
    pub async fn page(&self, region: &RegionName, after: u64, limit: usize) -> Result<Vec<Verdict>> {
        let (store, region) = (self.store.clone(), region.clone());
        let load = async {
            let turn = self.pages.clone().acquire_owned().await?;
            // The thread keeps the turn, so that a stuck disk cannot collect threads.
            Ok(spawn_blocking(move || (store.page(&region, after, limit), turn).0).await??)
        };
        timeout(PAGE_TIMEOUT, load).await.ok().context("this server's disk is too slow: ask another")?
    }

    /// A snapshot of the history, read no faster than the client takes it.
    pub fn backup(&self) -> Result<impl Stream<Item = io::Result<Bytes>> + use<>> {
        let turn = self.backups.clone().try_acquire_owned().ok().context("another backup is running")?;
        let ((sender, mut chunks), store) = (mpsc::channel(2), self.store.clone());
        spawn_blocking(move || {
            let mut out = BufWriter::with_capacity(CHUNK_BYTES, Chunks(&sender));
            if let Err(error) = store.backup(&mut out).map_err(io::Error::other).and_then(|_| out.flush()) {
                _ = sender.blocking_send(Err(error));
            }
            drop(turn);
        });
        Ok(stream::poll_fn(move |context| chunks.poll_recv(context)))
    }
}

struct Chunks<'a>(&'a mpsc::Sender<io::Result<Bytes>>);

impl Write for Chunks<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let sent = self.0.blocking_send(Ok(Bytes::copy_from_slice(bytes)));
        sent.map(|()| bytes.len()).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
