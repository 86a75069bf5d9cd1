//! Brings the configuration in force onto the disk of a server or a hub, however long that disk is full.
//!
//! A revocation counts at once, so a restart may find saved tokens that are older than those last in force. The number of
//! the revision that last changed them is therefore noted too, in a file that needs no new space. A process that starts
//! with an earlier revision cannot tell which of its tokens still count.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_config::Configuration;
use floodwatch_model::time::UnixMs;
use floodwatch_store::{SavedVersions, Store, StoreError};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tracing::{info, warn};

use super::prefix_history::Version;
use crate::disk::Fullness;

const RETRY_AFTER: Duration = Duration::from_secs(1);

pub struct Saver {
    saved: Arc<Mutex<SavedVersions>>,
    /// Those of `saved` that have been in force. Reading these never waits for the disk.
    pub(super) lists: Arc<Mutex<Vec<Version>>>,
    newest: watch::Sender<Option<(Configuration, Option<UnixMs>)>>,
    tokens_revision: watch::Sender<Option<u64>>,
}

impl Saver {
    /// Starts its tasks on the current runtime. It waits for the disk.
    pub fn open(store: &Store, fullness: &Fullness) -> Self {
        let saved = Arc::new(Mutex::new(SavedVersions::open(store)));
        // Writing it at the start gives the file its space.
        let (newest, tokens_revision) =
            (watch::Sender::new(None), watch::Sender::new(Some(store.tokens_revision())));
        let lists = Arc::new(Mutex::new(lists_of(&saved.lock())));
        let (versions, shared_lists, store) = (saved.clone(), lists.clone(), store.clone());
        let save = move |(next, since): (Configuration, Option<UnixMs>)| {
            let mut versions = versions.lock();
            let outcome = match since {
                Some(since) => versions.succeed(&next, since),
                None => versions.put_in_force(&next),
            };
            *shared_lists.lock() = lists_of(&versions);
            outcome
        };
        let note = move |revision| store.note_tokens_revision(revision);
        tokio::spawn(keep_writing("the configuration", newest.subscribe(), save, fullness.clone()));
        tokio::spawn(keep_writing(
            "the tokens' revision",
            tokens_revision.subscribe(),
            note,
            fullness.clone(),
        ));
        Self { saved, lists, newest, tokens_revision }
    }

    /// It waits for a save that is under way.
    pub fn on_disk(&self) -> MutexGuard<'_, SavedVersions> {
        self.saved.lock()
    }

    /// Never waits. Given the date on which `next` came into force, the disk keeps the version before it too.
    pub fn save(&self, next: Configuration, since: Option<UnixMs>) {
        self.newest.send_replace(Some((next, since)));
    }

    /// The tokens of any earlier revision are outdated.
    pub fn tokens_revision(&self) -> u64 {
        self.tokens_revision.borrow().unwrap_or(0)
    }

    /// Never waits.
    pub fn note_tokens_revision(&self, revision: u64) {
        self.tokens_revision.send_if_modified(|noted| noted.replace(revision) != Some(revision));
    }
}

fn lists_of(saved: &SavedVersions) -> Vec<Version> {
    let former = saved.former().iter().map(|(it, replaced)| (it, Some(*replaced)));
    let mut all = Vec::from_iter(former.chain(saved.in_force().map(|it| (it, None))));
    // After a failed save, the one in force is among the former ones too.
    all.dedup_by_key(|(it, _)| it.version());
    all.into_iter().map(|(it, replaced)| Version::of(it, replaced)).collect()
}

/// Writes the newest value, and tries again until that has worked or there is a newer one.
async fn keep_writing<T: Clone + Send + Sync + 'static>(
    what: &str,
    mut values: watch::Receiver<Option<T>>,
    write: impl Fn(T) -> Result<(), StoreError> + Clone + Send + 'static,
    fullness: Fullness,
) {
    let (mut is_failing, mut writer) = (false, fullness.writer());
    loop {
        let (value, write) = (values.borrow_and_update().clone(), write.clone());
        let Ok(written) = spawn_blocking(move || value.map_or(Ok(()), write)).await else { return };
        writer.on_write(&written);
        match (&written, std::mem::replace(&mut is_failing, written.is_err())) {
            (Err(why), false) => warn!("cannot save {what} yet: {why}"),
            (Ok(()), true) => info!("{what} has been saved"),
            _ => {}
        }
        let rest = if is_failing { RETRY_AFTER } else { Duration::MAX };
        if let Ok(Err(_)) = timeout(rest, values.changed()).await {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::io::{self, ErrorKind};
    use std::os::unix::fs::FileExt;
    use std::sync::atomic::AtomicBool;
    use std::sync::atomic::Ordering::SeqCst;

    use floodwatch_config::{ClusterFile, parse_toml};
    use floodwatch_store::Folder;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use redb::{BackendError, StorageBackend};
    use tokio::time::sleep;

    use super::*;

    /// While the disk is full, no file can grow.
    #[derive(Debug)]
    struct SmallDisk(File, Arc<AtomicBool>);

    impl StorageBackend for SmallDisk {
        fn len(&self) -> Result<u64, BackendError> {
            Ok(self.0.metadata()?.len())
        }

        fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
            Ok(self.0.read_exact_at(out, offset)?)
        }

        fn set_len(&self, len: u64) -> Result<(), BackendError> {
            Ok(self.0.set_len(len)?)
        }

        fn sync_data(&self) -> Result<(), BackendError> {
            Ok(())
        }

        fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
            if self.1.load(SeqCst) && offset + data.len() as u64 > self.len()? {
                return Err(io::Error::from(ErrorKind::StorageFull).into());
            }
            Ok(self.0.write_all_at(data, offset)?)
        }
    }

    fn revision(number: u64) -> Configuration {
        let file: ClusterFile = parse_toml(&format!(
            "name = 'test'\nrevision = {number}\n[[cell]]\nname = 'c0'\nregion = 'r0'\nvantages = '1-4'\n\
             [[server]]\nname = 's0'\nmember = true\nreports = '127.0.0.1:1'\npeer = '127.0.0.1:2'\n\
             api = 'http://127.0.0.1:3'"
        ))
        .unwrap();
        Configuration::of_file(number, file).unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn a_start_knows_of_every_change_of_tokens_and_with_space_has_the_last_version() {
        for seed in 0..4 {
            let (dir, mut rng) = (tempfile::tempdir().unwrap(), SmallRng::seed_from_u64(seed));
            let (is_full, fullness) = (Arc::new(AtomicBool::new(false)), Fullness::default());
            let own = is_full.clone();
            let folder = Folder::writable_on(dir.path(), move |file| SmallDisk(file, own.clone())).unwrap();
            let (store, _) = Store::open(folder, &"test".parse().unwrap()).unwrap();
            let (mut saver, mut running) = (Saver::open(&store, &fullness), 0);
            let saved = || SavedVersions::peek(dir.path()).map_or(0, |it| it.revision());
            let mut last_revocation = 0;
            for _ in 0..60 {
                sleep(2 * RETRY_AFTER).await;
                assert_eq!(store.tokens_revision(), last_revocation, "seed {seed}");
                assert!(is_full.load(SeqCst) || saved() == running, "seed {seed}");
                assert_eq!(fullness.gauge.get() == 1, saved() != running, "seed {seed}");
                match rng.random_range(0..4) {
                    0 => _ = is_full.fetch_not(SeqCst),
                    1 => (saver, running) = (Saver::open(&store, &fullness), saved()),
                    kind => {
                        running = running.max(last_revocation) + 1;
                        if kind == 2 {
                            last_revocation = running;
                            saver.note_tokens_revision(running);
                        }
                        saver.save(revision(running), rng.random::<bool>().then_some(UnixMs(running)));
                    }
                }
            }
        }
    }
}
