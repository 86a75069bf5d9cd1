//! The files of revisions. The log names one by its hash, and holds nothing of it.

use std::collections::BTreeMap;
use std::path::Path;

use floodwatch_model::names::ServerName;
use serde::{Deserialize, Serialize};

use crate::Store;
use crate::error::Result;
use crate::folder::{Folder, encode};

pub const PREFIX: &str = "revision-";
const IN_FORCE: &str = "revision-in-force";
const REMOVED_BY: &str = "revision-removed-by";

pub type Digest = [u8; 32];

/// What a revision's hash covers.
#[derive(Serialize, Deserialize)]
pub struct RevisionFile {
    /// All of `cluster.toml`.
    pub cluster: String,
    /// The peer address of each member that it drops. They vote until the log has removed them, so they must
    /// stay in reach, also of a server that starts meanwhile.
    pub leaving: BTreeMap<ServerName, String>,
}

impl RevisionFile {
    pub fn encode(&self) -> Vec<u8> {
        encode(self)
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }

    /// In the data folder of a server that may be running.
    pub fn in_force(dir: &Path) -> Option<Self> {
        Self::decode(&in_force(&Folder::unlocked(dir))?)
    }
}

pub fn digest_of(revision: &[u8]) -> Digest {
    blake3::hash(revision).into()
}

fn name(number: u64, digest: &Digest) -> String {
    format!("{PREFIX}{number}-{}", hex::encode(digest))
}

impl Store {
    /// Durably holds a revision that may be logged next.
    pub fn hold_revision(&self, number: u64, revision: &[u8]) -> Result<()> {
        self.folder().save(&name(number, &digest_of(revision)), revision)
    }

    pub fn revision(&self, number: u64, digest: &Digest) -> Option<Vec<u8>> {
        self.folder().load(&name(number, digest))
    }

    /// Notes that the log names this one, which is held, and drops those that it can no longer name.
    pub fn put_in_force(&self, number: u64, digest: &Digest) -> Result<()> {
        self.folder().save(IN_FORCE, &(number, digest))?;
        let number_of = |name: &str| name.strip_prefix(PREFIX)?.split_once('-')?.0.parse::<u64>().ok();
        let is_outdated =
            |held: &String| number_of(held).is_some_and(|own| own <= number) && *held != name(number, digest);
        self.folder().names().into_iter().filter(is_outdated).try_for_each(|name| self.folder().remove(&name))
    }

    /// Durably notes that an applied revision no longer lists this server.
    pub fn note_removal(&self, number: u64) -> Result<()> {
        self.folder().save(REMOVED_BY, &number)
    }

    pub fn removed_by(&self) -> Option<u64> {
        self.folder().load(REMOVED_BY)
    }

    pub fn revision_in_force(&self) -> Option<Vec<u8>> {
        in_force(self.folder())
    }
}

fn in_force(folder: &Folder) -> Option<Vec<u8>> {
    let (number, digest) = folder.load(IN_FORCE)?;
    folder.load(&name(number, &digest))
}
