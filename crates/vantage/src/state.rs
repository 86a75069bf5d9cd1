//! The baseline on disk, so that a vantage that restarts in a flood does not learn the flood.
//!
//! The file is `MAGIC`, the BLAKE3 hash of the rest, and a [`Saved`] in postcard's encoding.

use std::fs::{self, File};
use std::io::{ErrorKind, Read};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use floodwatch_detect::Baseline;
use floodwatch_model::names::VantageId;
use serde::{Deserialize, Serialize};

/// The last byte is the version.
const MAGIC: [u8; 4] = *b"FWB\x01";
const MAX_FILE_BYTES: u64 = 1 << 16;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Saved {
    pub vantage: VantageId,
    pub baseline: Option<Baseline>,
}

impl Saved {
    /// Gives no baseline if the file is missing or damaged. Refuses a file that is not this vantage's
    /// to overwrite.
    pub fn load(path: &Path, vantage: VantageId) -> Result<Self> {
        let empty = Self { vantage, baseline: None };
        let (name, mut bytes) = (path.display(), Vec::new());
        match File::open(path).and_then(|file| file.take(MAX_FILE_BYTES).read_to_end(&mut bytes)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(empty),
            result => result.with_context(|| format!("cannot read {name}"))?,
        };
        // A lost write leaves zeroes. Anything else is somebody's file.
        ensure!(
            bytes.starts_with(&MAGIC[..3]) || bytes.iter().all(|byte| *byte == 0),
            "{name} is not a baseline: give --state another path"
        );
        let Some(saved) = Self::decode(&bytes) else {
            let aside = path.with_added_extension("unreadable");
            fs::rename(path, &aside).with_context(|| format!("cannot set the unreadable {name} aside"))?;
            tracing::error!("the baseline is damaged or of a later version; moved it to {}", aside.display());
            return Ok(empty);
        };
        ensure!(
            saved.vantage == vantage,
            "{name} belongs to vantage {}: give --state another path",
            saved.vantage
        );
        Ok(saved)
    }

    /// Atomic, and blocks until it is on the disk.
    pub fn save(&self, path: &Path) -> Result<()> {
        let body = postcard::to_stdvec(self)?;
        floodwatch_config::replace_durably(
            path,
            &[&MAGIC[..], blake3::hash(&body).as_bytes(), &body].concat(),
        )
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (hash, body) = bytes.strip_prefix(&MAGIC)?.split_first_chunk::<{ blake3::OUT_LEN }>()?;
        (blake3::hash(body) == *hash).then(|| postcard::from_bytes(body).ok())?
    }
}
