//! The ledger's file. One thread writes batches to it, while any others read history.

mod backup;
mod error;
mod offline;
mod tables;
mod truthful;

use std::fs::{self, File, TryLockError};
use std::io::{self, BufReader};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use floodwatch_model::names::{ClusterName, RegionName, list};
use floodwatch_model::topology::Topology;
use floodwatch_model::verdict::Verdict;
use redb::{Database, ReadableDatabase, StorageBackend};

pub use self::backup::Backup;
pub use self::error::StoreError;
pub use self::offline::{Offline, preload};
use self::tables::Owner;
use self::truthful::Truthful;
use crate::durable::{Batch, Stored};

const FILE_NAME: &str = "ledger.redb";
const LOCK_NAME: &str = "ledger.lock";
/// A process that was just killed holds its lock for a moment more.
const LOCK_PATIENCE: Duration = Duration::from_secs(2);
/// Enough for the pages of a commit. The kernel caches the file anyway, so more would only cost memory.
const CACHE_BYTES: usize = 256 << 10;

#[derive(Clone, Debug)]
pub struct Store(Arc<Opened>);

#[derive(Debug)]
struct Opened {
    database: Database,
    cluster: ClusterName,
    /// Our own lock, as a wrapped backend may not pass on redb's. Its length is [`Truthful`]'s mark.
    _lock: File,
}

impl Store {
    /// Opens or creates the ledger in `dir`, and checks every page of it. A corrupt file is renamed, and
    /// an empty one takes its place. `disk` is `redb::backends::FileBackend::new`, unless faults are wanted.
    pub fn open<B: StorageBackend>(
        dir: &Path,
        topology: &Topology,
        disk: impl Fn(File) -> B,
    ) -> Result<(Self, Stored), StoreError> {
        let wanted = Owner::of(topology);
        let (store, found, stored) = match Self::open_as_found(dir, &wanted, &disk) {
            Err(StoreError::Corrupt(why)) => {
                set_aside(dir, &why)?;
                Self::open_as_found(dir, &wanted, &disk)?
            }
            opened => opened?,
        };
        if stored == Stored::default() {
            tracing::info!("the ledger in {} is empty", dir.display());
        }
        if found != wanted {
            // Majorities of two different sets need not overlap. A disk that never voted binds nobody.
            if stored.tenure.joined {
                return Err(StoreError::OtherMembers {
                    found: list(&found.members),
                    wanted: list(&wanted.members),
                });
            }
            store.rewrite(&wanted, &stored)?;
        }
        Ok((store, stored))
    }

    fn open_as_found<B: StorageBackend>(
        dir: &Path,
        wanted: &Owner,
        disk: impl Fn(File) -> B,
    ) -> Result<(Self, Owner, Stored), StoreError> {
        let lock = lock(dir)?;
        let database = open_checked(&dir.join(FILE_NAME), lock.try_clone()?, disk)?;
        let found = tables::get_stored(&database.begin_read()?)?;
        let store = Self(Arc::new(Opened { database, cluster: wanted.cluster.clone(), _lock: lock }));
        let Some((owner, stored)) = found else {
            store.rewrite(wanted, &Stored::default())?;
            sync_folders(dir)?;
            return Ok((store, wanted.clone(), Stored::default()));
        };
        store.check_cluster(&owner.cluster)?;
        Ok((store, owner, stored))
    }

    /// Returns once the batch is synced. After an error the process must stop, since nobody knows what
    /// the disk holds.
    pub fn write(&self, batch: &Batch) -> Result<(), StoreError> {
        let txn = self.0.database.begin_write()?;
        tables::put_batch(&txn, batch)?;
        Ok(txn.commit()?)
    }

    /// The synced verdicts after `after`, oldest first. It may be short, but is empty only at the end.
    pub fn page(&self, region: &RegionName, after: u64, limit: usize) -> Result<Vec<Verdict>, StoreError> {
        tables::get_page(&self.0.database.begin_read()?, region, after, limit)
    }

    fn stored(&self) -> Result<Stored, StoreError> {
        Ok(tables::get_stored(&self.0.database.begin_read()?)?.map(|(_, stored)| stored).unwrap_or_default())
    }

    fn rewrite(&self, owner: &Owner, stored: &Stored) -> Result<(), StoreError> {
        let txn = self.0.database.begin_write()?;
        tables::put_owner(&txn, owner)?;
        tables::put_batch(&txn, &Batch { changes: stored.clone(), runs: Vec::new() })?;
        Ok(txn.commit()?)
    }

    fn check_cluster(&self, found: &ClusterName) -> Result<(), StoreError> {
        if *found == self.0.cluster {
            return Ok(());
        }
        Err(StoreError::OtherCluster { found: found.clone(), wanted: self.0.cluster.clone() })
    }
}

fn open_checked<B: StorageBackend>(
    path: &Path,
    lock: File,
    disk: impl Fn(File) -> B,
) -> Result<Database, StoreError> {
    let backend = Truthful::open(open_file(path)?, lock, disk)?;
    thread::scope(|scope| {
        // The check jumps about the file. After a reboot it is faster if the kernel's cache is filled in order.
        scope.spawn(|| io::copy(&mut BufReader::with_capacity(1 << 20, File::open(path)?), &mut io::sink()));
        Ok(Database::builder()
            .set_cache_size(CACHE_BYTES)
            .set_check_integrity_on_open(true)
            .create_with_backend(backend)?)
    })
}

/// A new file lasts only once its folder is synced, and the folders above may be just as new.
fn sync_folders(dir: &Path) -> io::Result<()> {
    let dir = dir.canonicalize()?;
    File::open(&dir)?.sync_all()?;
    // One that cannot be opened or synced, such as a read-only root, was not made by this process.
    dir.ancestors().skip(1).for_each(|folder| _ = File::open(folder).and_then(|folder| folder.sync_all()));
    Ok(())
}

fn open_file(path: &Path) -> Result<File, StoreError> {
    Ok(File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?)
}

fn lock(dir: &Path) -> Result<File, StoreError> {
    fs::create_dir_all(dir)?;
    let file = open_file(&dir.join(LOCK_NAME))?;
    let give_up = Instant::now() + LOCK_PATIENCE;
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::WouldBlock) if Instant::now() < give_up => thread::sleep(LOCK_PATIENCE / 200),
            Err(TryLockError::WouldBlock) => return Err(StoreError::InUse(dir.into())),
            Err(TryLockError::Error(error)) => return Err(error.into()),
        }
    }
}

fn set_aside(dir: &Path, why: &str) -> Result<(), StoreError> {
    let _lock = lock(dir)?;
    let mut names = (1..).map(|n| dir.join(format!("{FILE_NAME}.corrupt-{n}")));
    let aside = names.find(|name| !name.exists()).expect("an endless list has a free name");
    fs::rename(dir.join(FILE_NAME), &aside)?;
    tracing::error!(
        "THE LEDGER IS CORRUPT ({why}). It was moved to {}. This server starts empty, and fetches the history \
         from the ledger's other members.",
        aside.display()
    );
    Ok(())
}
