//! The store as readers use it: off the API's threads, a few at a time, and never for long.

use std::io::{self, BufWriter, Write};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use floodwatch_config::Configuration;
use floodwatch_store::{BackedUpFile, Store, StoreError};
use futures_util::{Stream, stream};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tracing::warn;

const CONCURRENT_PAGES: usize = 2;
const PAGE_TIMEOUT: Duration = Duration::from_secs(2);
const CHUNK_BYTES: usize = 64 << 10;

#[derive(Clone)]
pub struct Archive {
    store: Store,
    pages: Arc<Semaphore>,
    backups: Arc<Semaphore>,
}

impl Archive {
    pub(super) fn new(store: Store) -> Self {
        Self { store, pages: Semaphore::new(CONCURRENT_PAGES).into(), backups: Semaphore::new(1).into() }
    }

    /// The number of the newest slot that can be read.
    pub fn head(&self) -> u64 {
        self.store.head().number
    }

    /// Whether every server lacks that slot.
    pub fn is_lost(&self, slot: u64) -> bool {
        self.store.is_lost(slot)
    }

    /// Runs one of the store's queries. Any error means that another server should be asked.
    pub async fn read<T: Send + 'static>(
        &self,
        query: impl FnOnce(&Store) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T> {
        let store = self.store.clone();
        let load = async {
            let turn = self.pages.clone().acquire_owned().await?;
            // The thread keeps the turn, so that a stuck disk cannot collect threads.
            let answer = spawn_blocking(move || (query(&store), turn).0).await?;
            answer.map_err(|error| anyhow!("{error}: ask another"))
        };
        timeout(PAGE_TIMEOUT, load).await.ok().context("this server's disk is too slow: ask another")?
    }

    /// A snapshot of the history, read no faster than the client takes it. It breaks off at a file that has failed.
    pub fn backup<Files: IntoIterator<Item = Result<BackedUpFile>> + Send + 'static>(
        &self,
        versions: Vec<Configuration>,
        last_slot: u64,
        files: Files,
    ) -> Result<impl Stream<Item = io::Result<Bytes>> + use<Files>> {
        ensure!(self.store.has_all_that_is_left(), "{}: ask another", StoreError::Incomplete);
        let turn = self.backups.clone().try_acquire_owned().ok().context("another backup is running")?;
        let ((sender, mut chunks), store) = (mpsc::channel(2), self.store.clone());
        spawn_blocking(move || {
            let break_off = |why: anyhow::Error| {
                warn!("a backup breaks off: {why:#}");
                _ = sender.blocking_send(Err(io::Error::other(why)));
            };
            let files = files.into_iter().map_while(|file| file.map_err(break_off).ok());
            let mut out = BufWriter::with_capacity(CHUNK_BYTES, Chunks(&sender));
            if let Err(error) = store
                .backup(&versions, last_slot, files, &mut out)
                .map_err(io::Error::other)
                .and_then(|_| out.flush())
            {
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
