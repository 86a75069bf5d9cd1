//! A server's profiles, beside the ledger: a folder for each day, and a file for each attack that began in it.
//!
//! No file is synced, since the ledger shares the disk. Every member keeps its own, so one that a power loss has damaged
//! counts as missing, and is copied again from a peer.
//!
//! Each file has its profile's rank. Merging two versions gives one of at least both their ranks, and changes nothing the
//! second time. So servers can copy from each other in any order, and that comes to an end.

mod copying;
mod file;
mod pruning;
mod version_1;

use std::fs;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, ensure};
use floodwatch_model::time::UnixMs;
use parking_lot::Mutex;

use self::copying::ChangeLog;
pub use self::copying::{Found, Lookup, Progress};
pub(crate) use self::file::checksum;
use crate::profile::Profile;
use crate::wire::AttackKey;

const DAY_MS: u64 = 86_400_000;
/// A file takes whole blocks of the disk.
const BLOCK_BYTES: u64 = 4096;
const DRAFT: &str = "draft";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// The profile of an attack that began before this has expired.
    pub since: UnixMs,
    pub bytes: u64,
    pub masks: bool,
    /// False while the disk is so full that what is left belongs to the ledger.
    pub has_room: bool,
}

pub struct Archive {
    root: PathBuf,
    limits: Mutex<Limits>,
    /// How many bytes the files take. It is held while one is read, written or removed.
    used: Mutex<u64>,
    changes: Mutex<ChangeLog>,
    /// Counts the files that were removed for damage.
    damaged: AtomicU64,
    /// Says which files the next tidying reads in full.
    scrub_turn: AtomicU64,
}

impl Archive {
    /// `boot` must be drawn anew for each start. Call [`Self::tidy`] soon, which measures what is there.
    pub fn open(data_dir: &Path, limits: Limits, boot: u64) -> Self {
        let (root, changes) = (data_dir.join("profiles"), ChangeLog::new(boot).into());
        Self {
            root,
            limits: limits.into(),
            used: Mutex::default(),
            changes,
            damaged: 0.into(),
            scrub_turn: boot.into(),
        }
    }

    pub fn set_limits(&self, limits: Limits) {
        *self.limits.lock() = limits;
    }

    fn limits(&self) -> Limits {
        *self.limits.lock()
    }

    /// Empty if there is none.
    pub fn profile(&self, attack: &AttackKey) -> Profile {
        self.read(attack, &mut self.used.lock())
    }

    /// From a whole file of another server's.
    pub fn profile_of_peer(bytes: &[u8]) -> Option<Profile> {
        file::decode(bytes)
    }

    /// Merges it with what is on file.
    pub fn add(&self, attack: &AttackKey, profile: Profile) -> Result<()> {
        let used = &mut *self.used.lock();
        let mut merged = self.read(attack, used);
        let before = merged.rank();
        merged.merge(profile);
        if merged.rank() == before || attack.began < self.limits().since {
            return Ok(());
        }
        ensure!(self.limits().has_room, "the disk is nearly full, and the rest is left to the ledger");
        ensure!(*used < self.limits().bytes, "they fill disk_mib faster than old ones are removed");
        self.write(attack, merged, used)
    }

    /// A damaged file is removed, so that a peer's copy can take its place.
    fn read(&self, attack: &AttackKey, used: &mut u64) -> Profile {
        let Limits { since, masks, .. } = self.limits();
        let Some(bytes) = fs::read(self.path(attack)).ok().filter(|_| attack.began >= since) else {
            return Profile::default();
        };
        let mut profile = file::decode(&bytes).unwrap_or_else(|| {
            self.remove(attack, used);
            self.damaged.fetch_add(1, Relaxed);
            Profile::default()
        });
        if masks {
            profile.mask();
        }
        profile
    }

    fn write(&self, attack: &AttackKey, mut profile: Profile, used: &mut u64) -> Result<()> {
        let (masks, draft) = (self.limits().masks, self.root.join(DRAFT));
        profile.thin();
        if masks {
            profile.mask();
        }
        let bytes = file::encode(&profile, masks);
        fs::DirBuilder::new().recursive(true).mode(0o700).create(self.folder(day_of(attack.began)))?;
        fs::write(&draft, &bytes)?;
        // A rename over a file makes ext4 write the new one out at once, ahead of the ledger's next sync.
        self.remove(attack, used);
        fs::rename(draft, self.path(attack))?;
        *used += blocks(bytes.len() as u64);
        self.changes.lock().push(attack.clone(), profile.rank());
        Ok(())
    }

    fn remove(&self, attack: &AttackKey, used: &mut u64) {
        let size = self.size_of(attack);
        if fs::remove_file(self.path(attack)).is_ok() {
            *used = used.saturating_sub(size);
        }
    }

    fn size_of(&self, attack: &AttackKey) -> u64 {
        fs::metadata(self.path(attack)).map_or(0, |file| blocks(file.len()))
    }

    fn folder(&self, day: u64) -> PathBuf {
        self.root.join(day.to_string())
    }

    fn path(&self, AttackKey { began, id }: &AttackKey) -> PathBuf {
        self.folder(day_of(*began)).join(format!("{}-{id}", began.0))
    }

    /// Sorted.
    fn days(&self) -> Vec<u64> {
        listed(&self.root, |name| name.parse().ok())
    }

    /// Sorted.
    fn attacks_of(&self, day: u64) -> Vec<AttackKey> {
        listed(&self.folder(day), |name| {
            let (began, id) = name.split_once('-')?;
            Some(AttackKey { began: UnixMs(began.parse().ok()?), id: id.parse().ok()? })
        })
    }
}

fn day_of(time: UnixMs) -> u64 {
    time.0 / DAY_MS
}

fn blocks(length: u64) -> u64 {
    length.next_multiple_of(BLOCK_BYTES)
}

pub(crate) fn listed<T: Ord>(folder: &Path, parse: impl Fn(&str) -> Option<T>) -> Vec<T> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let mut parsed = Vec::from_iter(entries.filter_map(|entry| parse(entry.file_name().to_str()?)));
    parsed.sort_unstable();
    parsed
}
