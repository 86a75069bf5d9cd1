//! The ring's files, in a folder beside the baselines. They have a thread of their own, so no trouble with the disk holds
//! up the relay.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use floodwatch_model::ids::CellId;
use floodwatch_model::time::TICK;
use floodwatch_model::wire::budget::Budget;
use floodwatch_relay::{Chore, Ring};
use tracing::{info, warn};

use super::clock;
use super::shared::Shared;
use crate::tracking::Collector;

const EXTENSION: &str = "ring";
/// A disk that fails is tried this often, and one that hangs delays a stop by as much.
const PATIENCE: Duration = Duration::from_secs(1);

pub(super) struct RingFiles {
    folder: PathBuf,
    /// The segments that have been written to since their last sync.
    unsynced: BTreeSet<u64>,
    is_failing: bool,
}

impl RingFiles {
    /// Gives the collector the ring that it had when it last stopped. What cannot be read is a hole.
    pub(super) fn restore(state: &Path, collector: &Collector) -> Self {
        let folder = state.with_added_extension(EXTENSION);
        let segment = |entry: fs::DirEntry| {
            let number =
                entry.file_name().to_str()?.strip_suffix(EXTENSION)?.strip_suffix('.')?.parse::<u32>();
            Some((number.ok()?.into(), entry.metadata().ok()?.len()))
        };
        let lengths =
            BTreeMap::from_iter(fs::read_dir(&folder).into_iter().flatten().flatten().filter_map(segment));
        let files = Self { folder, unsynced: BTreeSet::new(), is_failing: false };
        collector.ring().restore(&lengths, |number, most| files.read(number, most));
        files
    }

    /// Moves a tape of 0.7.0 into the ring. True once that is on the disk.
    pub(super) fn take_tape(
        &mut self,
        collector: &Collector,
        budget: Budget,
        tape: (CellId, &[u8]),
    ) -> Result<bool> {
        let mut outcome = Ok(());
        collector.take_tape(clock::now(), budget, tape, |ring| {
            while outcome.is_ok()
                && let Some(chore) = ring.next_chore(clock::now().mono)
            {
                outcome = self.do_chore(chore, |tell| tell(ring));
            }
        })?;
        Ok(outcome.and_then(|()| self.sync()).is_ok())
    }

    /// Keeps the files up to date. What it returns waits for the last writes.
    pub(super) fn start(mut self, shared: Arc<Shared>) -> Result<impl FnOnce()> {
        let ((running, stopped), (working, done)) = (mpsc::channel::<()>(), mpsc::channel::<()>());
        let keep = move || {
            let _working = working;
            while stopped.recv_timeout(if self.is_failing { PATIENCE } else { TICK })
                == Err(RecvTimeoutError::Timeout)
            {
                // While all judges hear the relay, the ring is only a spare, and the kernel can write it when it likes.
                let is_needed = shared.revision.read().uplinks.iter().any(|uplink| !uplink.is_up());
                self.keep_up(&shared, is_needed);
            }
            self.keep_up(&shared, true);
        };
        thread::Builder::new().name("ring".into()).spawn(keep)?;
        Ok(move || {
            drop(running);
            _ = done.recv_timeout(PATIENCE);
        })
    }

    fn keep_up(&mut self, shared: &Shared, must_sync: bool) {
        let result = self.do_chores(shared).and_then(|()| if must_sync { self.sync() } else { Ok(()) });
        match (&result, std::mem::replace(&mut self.is_failing, result.is_err())) {
            (Err(why), false) => warn!(
                "cannot write in {}, so only the newest samples outlast an outage of the judges: {why}",
                self.folder.display()
            ),
            (Ok(()), true) => info!("the ring is on disk again"),
            _ => {}
        }
    }

    fn do_chores(&mut self, shared: &Shared) -> io::Result<()> {
        // Pages keep coming, so a turn ends when a segment's turn comes again.
        let mut written = BTreeSet::new();
        let is_new = |chore: &Chore, written: &mut BTreeSet<_>| match chore {
            Chore::Write { number, .. } => written.insert(*number),
            _ => true,
        };
        // No lock is held during a call to the disk.
        let next = || shared.cells().collector.ring().next_chore(clock::now().mono);
        while let Some(chore) = next().filter(|chore| is_new(chore, &mut written)) {
            self.do_chore(chore, |tell| tell(&mut shared.cells().collector.ring()))?;
        }
        Ok(())
    }

    /// `with_ring` calls its argument with the ring.
    fn do_chore(&mut self, chore: Chore, mut with_ring: impl FnMut(&dyn Fn(&mut Ring))) -> io::Result<()> {
        match chore {
            Chore::Delete(number) => {
                self.unsynced.remove(&number);
                _ = fs::remove_file(self.path(number));
            }
            Chore::Read(number) => {
                let bytes = self.read(number, u64::MAX);
                with_ring(&|ring| ring.on_read(number, &bytes));
            }
            Chore::Write { number, offset, bytes, done } => {
                if offset == 0 {
                    // They hold addresses.
                    fs::DirBuilder::new().recursive(true).mode(0o700).create(&self.folder)?;
                    let disk = nix::sys::statvfs::statvfs(&self.folder)?;
                    with_ring(&|ring| ring.set_free_bytes(disk.blocks_available() * disk.fragment_size()));
                }
                let file =
                    File::options().write(true).create(true).truncate(offset == 0).open(self.path(number))?;
                // The ring takes a segment with no write to have no file.
                let is_new = offset == 0;
                file.write_all_at(&bytes, offset)
                    .inspect_err(|_| _ = is_new.then(|| fs::remove_file(self.path(number))))?;
                self.unsynced.insert(number);
                with_ring(&|ring| ring.on_written(number, done));
            }
        }
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        let numbers = std::mem::take(&mut self.unsynced);
        let folder = (!numbers.is_empty()).then(|| self.folder.clone());
        numbers
            .into_iter()
            .rev()
            .map(|number| self.path(number))
            .chain(folder)
            .try_for_each(|path| File::open(path)?.sync_data())
    }

    fn read(&self, number: u64, most_bytes: u64) -> Vec<u8> {
        let (path, mut bytes) = (self.path(number), Vec::new());
        if let Err(why) = File::open(&path).and_then(|file| file.take(most_bytes).read_to_end(&mut bytes)) {
            warn!("cannot read {}, so its time may stay unwatched: {why}", path.display());
        }
        bytes
    }

    fn path(&self, number: u64) -> PathBuf {
        self.folder.join(format!("{number:010}.{EXTENSION}"))
    }
}
