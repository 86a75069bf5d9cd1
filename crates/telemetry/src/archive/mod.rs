//! A server's files beside the ledger: one for each attack, and one for each step of the customers' graphs.
//!
//! No file is synced, since the ledger shares the disk. Every member keeps its own, so one that a power loss has damaged
//! counts as missing, and is copied again from a peer.
//!
//! Each file has a rank, which grows with what it holds. Merging two versions gives one of at least both their ranks, and
//! changes nothing the second time. So servers can copy from each other in any order, and end up with the same files.

mod attacks;
mod copying;
mod traffic;

use std::fs::{self, File};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};

use anyhow::Result;
use floodwatch_model::attack::AttackId;
use floodwatch_model::time::UnixMs;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use self::attacks::{AttackFile, Part, Retention};
use self::copying::ChangeLog;
pub use self::copying::{Found, Lookup, Progress};
pub use self::traffic::Row;

/// The last byte is the version.
const MAGIC: [u8; 8] = *b"FWTELEM\x01";
/// The magic, the rank, and the body's length and checksum.
const HEAD_BYTES: usize = 32;
const DAY_MS: u64 = 86_400_000;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Name {
    /// A restore can give an id to another attack, which then has another date.
    Attack {
        began: UnixMs,
        id: AttackId,
    },
    Step {
        step_ms: u64,
        from: UnixMs,
    },
}

/// Folders sort as the names in them do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Folder {
    Attacks { day: u64 },
    Steps { step_ms: u64 },
}

impl Name {
    fn folder(&self) -> Folder {
        match *self {
            Self::Attack { began, .. } => Folder::Attacks { day: began.0 / DAY_MS },
            Self::Step { step_ms, .. } => Folder::Steps { step_ms },
        }
    }

    fn parse(folder: Folder, file: &str) -> Option<Self> {
        Some(match (folder, file.split_once('-')) {
            (Folder::Attacks { .. }, Some((began, id))) => {
                Self::Attack { began: UnixMs(began.parse().ok()?), id: id.parse().ok()? }
            }
            (Folder::Steps { step_ms }, None) => Self::Step { step_ms, from: UnixMs(file.parse().ok()?) },
            _ => return None,
        })
    }
}

pub struct Archive {
    root: PathBuf,
    /// Held while a file is read, merged and written.
    writing: Mutex<()>,
    changes: Mutex<ChangeLog>,
}

impl Archive {
    /// `boot` must be drawn anew for each start.
    pub fn open(data_dir: &Path, boot: u64) -> Self {
        Self {
            root: data_dir.join("telemetry"),
            writing: Mutex::default(),
            changes: ChangeLog::new(boot).into(),
        }
    }

    fn folder_path(&self, folder: Folder) -> PathBuf {
        self.root.join(match folder {
            Folder::Attacks { day } => format!("attacks-{day}"),
            Folder::Steps { step_ms } => format!("traffic-{step_ms}"),
        })
    }

    fn path(&self, name: &Name) -> PathBuf {
        self.folder_path(name.folder()).join(match name {
            Name::Attack { began, id } => format!("{}-{id}", began.0),
            Name::Step { from, .. } => from.0.to_string(),
        })
    }

    /// Sorted.
    fn folders(&self) -> Vec<Folder> {
        listed(&self.root, |name| match name.split_once('-')? {
            ("attacks", day) => Some(Folder::Attacks { day: day.parse().ok()? }),
            ("traffic", step_ms) => Some(Folder::Steps { step_ms: step_ms.parse().ok()? }),
            _ => None,
        })
    }

    /// Sorted.
    fn names_in(&self, folder: Folder) -> Vec<Name> {
        listed(&self.folder_path(folder), |file| Name::parse(folder, file))
    }

    /// With its rank. None if it is missing or cut short.
    fn open_file(&self, name: &Name) -> Option<(File, u64)> {
        let (file, mut head) = (File::open(self.path(name)).ok()?, [[0; 8]; HEAD_BYTES / 8]);
        file.read_exact_at(head.as_flattened_mut(), 0).ok()?;
        let [magic, rank, length, _] = head;
        let is_whole =
            file.metadata().ok()?.len().checked_sub(HEAD_BYTES as u64) == Some(u64::from_le_bytes(length));
        (magic == MAGIC && is_whole).then_some((file, u64::from_le_bytes(rank)))
    }

    /// A damaged file is removed, so that a peer's copy can take its place.
    fn body(&self, name: &Name) -> Option<Vec<u8>> {
        let bytes = fs::read(self.path(name)).ok()?;
        let body = unframed(&bytes).map(|(_, body)| body.to_vec());
        if body.is_none() && bytes.starts_with(&MAGIC) {
            _ = fs::remove_file(self.path(name));
        }
        body
    }

    fn write(&self, name: &Name, rank: u64, body: &[u8]) -> Result<()> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(self.folder_path(name.folder()))?;
        let head = [MAGIC, rank.to_le_bytes(), (body.len() as u64).to_le_bytes(), checksum(rank, body)];
        floodwatch_config::replace(&self.path(name), &[head.as_flattened(), body].concat())?;
        self.changes.lock().push(name.clone(), rank);
        Ok(())
    }

    /// Takes in a whole file of another server's.
    fn merge(&self, name: &Name, bytes: &[u8]) -> Result<()> {
        let Some((rank, body)) = unframed(bytes) else { return Ok(()) };
        match name {
            Name::Attack { began, id } => {
                self.update_attack(*began, id, |own| own.merge(AttackFile::decode(body).unwrap_or_default()))
            }
            Name::Step { .. } => self.write_if_higher(name, rank, body),
        }
    }

    fn write_if_higher(&self, name: &Name, rank: u64, body: &[u8]) -> Result<()> {
        let _writing = self.writing.lock();
        if self.lacks(name, rank) { self.write(name, rank, body) } else { Ok(()) }
    }

    /// Whether a file of that name and rank would add to what is here.
    fn lacks(&self, name: &Name, rank: u64) -> bool {
        self.open_file(name).is_none_or(|(_, own)| own < rank)
    }
}

fn listed<T: Ord>(folder: &Path, parse: impl Fn(&str) -> Option<T>) -> Vec<T> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let mut parsed = Vec::from_iter(entries.filter_map(|entry| parse(entry.file_name().to_str()?)));
    parsed.sort_unstable();
    parsed
}

fn checksum(rank: u64, body: &[u8]) -> [u8; 8] {
    let hash = blake3::Hasher::new().update(&rank.to_le_bytes()).update(body).finalize();
    *hash.as_bytes().first_chunk().expect("a hash is longer")
}

/// The rank and the body of a file that is whole.
fn unframed(bytes: &[u8]) -> Option<(u64, &[u8])> {
    let (head, body) = bytes.split_at_checked(HEAD_BYTES)?;
    let &[MAGIC, rank, _, sum] = head.as_chunks().0 else { return None };
    let rank = u64::from_le_bytes(rank);
    (sum == checksum(rank, body)).then_some((rank, body))
}
