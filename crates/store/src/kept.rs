//! The bytes that a server keeps for itself, outside the log: a file that is replaced whole, and a sequel that grows.
//!
//! The sequel begins with the checksum of the file that it continues, so one that a crash has left behind is ignored.

use crate::error::Result;
use crate::frame::checksum;
use crate::store::Store;

pub(crate) const KEPT: &str = "kept";
const SEQUEL: &str = "kept-sequel";

#[derive(Default)]
pub(crate) struct Sequel {
    head: [u8; 4],
    synced_bytes: u64,
}

fn head_for(kept: &[u8]) -> [u8; 4] {
    checksum(SEQUEL, kept).to_le_bytes()
}

impl Store {
    /// Durably replaces the kept bytes.
    pub fn keep(&self, bytes: &[u8]) -> Result<()> {
        self.0.folder.save(KEPT, bytes)?;
        *self.0.sequel.lock() = Sequel { head: head_for(bytes), synced_bytes: 0 };
        self.0.folder.remove(SEQUEL)
    }

    /// Durably adds to what this process has [kept](Self::keep). If the disk is full it can be repeated.
    pub fn keep_more(&self, bytes: &[u8]) -> Result<()> {
        let (mut sequel, file) = (self.0.sequel.lock(), self.0.folder.file(SEQUEL)?);
        if sequel.synced_bytes == 0 {
            file.write(0, &sequel.head)?;
            self.0.folder.sync_names()?;
            sequel.synced_bytes = sequel.head.len() as u64;
        }
        file.write(sequel.synced_bytes, bytes)?;
        file.sync()?;
        sequel.synced_bytes += bytes.len() as u64;
        Ok(())
    }

    /// What was added may be torn or damaged, so it needs checksums of its own.
    pub fn kept(&self) -> Vec<u8> {
        let kept: Vec<u8> = self.0.folder.load(KEPT).unwrap_or_default();
        let sequel = std::fs::read(self.0.folder.path_of(SEQUEL)).unwrap_or_default();
        [&kept, sequel.strip_prefix(&head_for(&kept)).unwrap_or_default()].concat()
    }
}
