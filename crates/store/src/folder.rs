//! A server's data folder: its lock, and the files in it.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use parking_lot::Mutex;
use redb::backends::FileBackend;
use redb::{BackendError, StorageBackend};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::damage::Damage;
use crate::error::{Result, StoreError};
use crate::frame;
use crate::overlay::Overlay;

/// Holds everything since format 2.
const LOG: &str = "log";
/// What releases up to 0.3.0 lock.
const OLD_LOCK: &str = "ledger.lock";
/// A process that was just killed holds its lock for a moment more.
const LOCK_PATIENCE: Duration = Duration::from_secs(2);
pub const PAGE: usize = 4096;

type Disk = Box<dyn Fn(File) -> Box<dyn StorageBackend> + Send + Sync>;

/// A locked data folder.
pub struct Folder {
    dir: PathBuf,
    /// None if nothing may be written.
    disk: Option<Disk>,
    /// Saves share one draft file.
    saving: Mutex<()>,
    pub(crate) damage: Damage,
    _locks: Vec<File>,
}

impl Folder {
    /// For a command that changes a server's ledger. It makes the folder if that is missing.
    pub fn writable(dir: &Path) -> Result<Self> {
        Self::writable_on(dir, FileBackend::new)
    }

    /// For a server, whose host says what is behind each file.
    pub fn writable_on<B: StorageBackend>(
        dir: &Path,
        disk: impl Fn(File) -> B + Send + Sync + 'static,
    ) -> Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
        let locks = [File::open(dir)?, create(&dir.join(OLD_LOCK))?];
        Self::locked(dir, locks.into(), Some(Box::new(move |file| Box::new(disk(file)))))
    }

    /// Opens no file for writing, and so works on a read-only disk.
    pub fn read_only(dir: &Path) -> Result<Self> {
        let folder = File::open(dir).map_err(|error| match error.kind() {
            ErrorKind::NotFound => StoreError::Missing(dir.into()),
            _ => error.into(),
        })?;
        Self::locked(dir, [folder].into_iter().chain(File::open(dir.join(OLD_LOCK))).collect(), None)
    }

    /// Only for files that are replaced whole.
    pub(crate) fn unlocked(dir: &Path) -> Self {
        Self {
            dir: dir.into(),
            disk: None,
            saving: Mutex::default(),
            damage: Damage::default(),
            _locks: Vec::new(),
        }
    }

    /// The lock is on the folder itself, where nobody can remove it from under a running server.
    fn locked(dir: &Path, locks: Vec<File>, disk: Option<Disk>) -> Result<Self> {
        let give_up = Instant::now() + LOCK_PATIENCE;
        for file in &locks {
            loop {
                match if disk.is_some() { file.try_lock() } else { file.try_lock_shared() } {
                    Ok(()) => break,
                    Err(TryLockError::Error(error)) => return Err(error.into()),
                    Err(_) if Instant::now() > give_up => return Err(StoreError::InUse(dir.into())),
                    Err(TryLockError::WouldBlock) => thread::sleep(LOCK_PATIENCE / 200),
                }
            }
        }
        Ok(Self { disk, _locks: locks, ..Self::unlocked(dir) })
    }

    pub fn path(&self) -> &Path {
        &self.dir
    }

    pub(crate) fn is_writable(&self) -> bool {
        self.disk.is_some()
    }

    pub(crate) fn path_of(&self, name: &str) -> PathBuf {
        self.dir.join(LOG).join(name)
    }

    /// Makes the file if it is missing. Its name lasts once [`Self::sync_names`] has returned.
    pub(crate) fn file(&self, name: &str) -> Result<Blocks> {
        let path = self.path_of(name);
        let Some(disk) = &self.disk else {
            return Ok(Blocks { disk: Box::new(Overlay::open(&path)?), cached: None });
        };
        DirBuilder::new().recursive(true).mode(0o700).create(self.dir.join(LOG))?;
        let file = create(&path)?;
        Ok(Blocks { cached: Some(file.try_clone()?), disk: disk(file) })
    }

    /// The names in that folder.
    pub(crate) fn names(&self) -> Vec<String> {
        let entries = fs::read_dir(self.dir.join(LOG)).into_iter().flatten().flatten();
        entries.filter_map(|entry| entry.file_name().into_string().ok()).collect()
    }

    pub(crate) fn remove(&self, name: &str) -> Result<()> {
        match self.disk.as_ref().map(|_| fs::remove_file(self.path_of(name))) {
            Some(Err(error)) if error.kind() != ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }

    pub(crate) fn sync_names(&self) -> Result<()> {
        if self.is_writable() {
            File::open(self.dir.join(LOG))?.sync_all().map_err(StoreError::Sync)?;
        }
        Ok(())
    }

    /// A new folder lasts only once the one above it is synced, and that may be just as new.
    pub(crate) fn sync_folders(&self) -> Result<()> {
        let dir = self.dir.canonicalize()?;
        File::open(&dir)?.sync_all().map_err(StoreError::Sync)?;
        // One that cannot be opened or synced, such as a read-only root, was not made by this process.
        dir.ancestors().skip(1).for_each(|folder| _ = File::open(folder).and_then(|file| file.sync_all()));
        Ok(())
    }

    /// Replaces a small file, atomically and durably.
    pub(crate) fn save(&self, name: &str, value: &(impl Serialize + ?Sized)) -> Result<()> {
        self.save_bytes(name, &encode(value))
    }

    fn save_bytes(&self, name: &str, bytes: &[u8]) -> Result<()> {
        if !self.is_writable() {
            return Ok(());
        }
        let _turn = self.saving.lock();
        let draft = self.file("draft")?;
        draft.clear()?;
        draft.write(0, &frame::twice(bytes))?;
        draft.sync()?;
        fs::rename(self.path_of("draft"), self.path_of(name))?;
        self.sync_names()
    }

    /// Durably replaces a value of fixed length where it lies, which takes no space once the file is there.
    pub(crate) fn overwrite<const N: usize>(&self, name: &str, value: [u8; N]) -> Result<()> {
        if !self.path_of(name).exists() {
            return self.save_bytes(name, &value);
        }
        let file = self.file(name)?;
        file.write(0, &frame::twice(&value))?;
        file.sync()
    }

    /// What was saved, unless both of its copies are damaged.
    pub(crate) fn load<T: DeserializeOwned>(&self, name: &str) -> Option<T> {
        let _turn = self.saving.lock();
        let bytes = match fs::read(self.path_of(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return None,
            bytes => bytes.unwrap_or_default(),
        };
        let copies: Vec<_> = frame::copies(&bytes);
        if copies.len() < 2 {
            self.damage.count(format_args!("the file {name} has {} of its 2 copies left", copies.len()));
            if let Some(copy) = copies.first().filter(|_| self.is_writable()) {
                // In place, the whole copy is overwritten with itself. If that fails, it is still there.
                let mended = self.file(name).and_then(|file| file.write(0, &frame::twice(copy)));
                self.damage.count_repairs(mended.is_ok().into());
            }
        }
        postcard::from_bytes(copies.first()?).ok()
    }
}

pub fn encode(value: &(impl Serialize + ?Sized)) -> Vec<u8> {
    postcard::to_stdvec(value).expect("stored types have no sequence of unknown length")
}

fn create(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
}

/// One file, on the host's disk.
pub struct Blocks {
    disk: Box<dyn StorageBackend>,
    cached: Option<File>,
}

impl Blocks {
    pub fn len(&self) -> Result<u64> {
        Ok(self.disk.len().map_err(as_io)?)
    }

    /// Never fails, since whatever is read has a checksum. Past the end are zeros, and a page that the disk
    /// cannot read is all ones.
    pub fn read(&self, offset: u64, len: usize) -> Vec<u8> {
        let mut bytes = vec![0; len];
        if self.disk.read(offset, &mut bytes).is_ok() {
            return bytes;
        }
        bytes.fill(0);
        let present = len.min(self.len().unwrap_or(0).saturating_sub(offset) as usize);
        let (first, rest) = bytes[..present].split_at_mut(present.min(PAGE - offset as usize % PAGE));
        let mut at = offset;
        for page in [first].into_iter().chain(rest.chunks_mut(PAGE)) {
            if self.disk.read(at, page).is_err() {
                page.fill(0xff);
            }
            at += page.len() as u64;
        }
        bytes
    }

    pub fn write(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        if bytes.is_empty() { Ok(()) } else { Ok(self.disk.write(offset, bytes).map_err(as_io)?) }
    }

    pub fn clear(&self) -> Result<()> {
        Ok(self.disk.set_len(0).map_err(as_io)?)
    }

    pub fn sync(&self) -> Result<()> {
        self.disk.sync_data().map_err(|error| StoreError::Sync(as_io(error)))
    }

    /// Makes the next read come from the disk, and not from the kernel's cache.
    pub fn uncache(&self, offset: u64, len: u64) {
        if let Some(file) = self.cached.as_ref().filter(|_| len > 0) {
            _ = posix_fadvise(file, offset as i64, len as i64, PosixFadviseAdvice::POSIX_FADV_DONTNEED);
        }
    }
}

fn as_io(error: BackendError) -> io::Error {
    match error {
        BackendError::Io(error) => error,
        other => io::Error::other(other.to_string()),
    }
}
