//! What can go wrong with a store.

use std::io;
use std::path::PathBuf;

use floodwatch_migrate::ledger;
use floodwatch_model::names::{ClusterName, RegionName};
use floodwatch_record::BadBytes;

pub type Result<T, E = StoreError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("the ledger in {0} is in use: stop the server that runs on it")]
    InUse(PathBuf),
    #[error("there is no ledger in {0}")]
    Missing(PathBuf),
    #[error("a later version of floodwatch wrote this, and it was left as it is: upgrade floodwatch")]
    LaterFormat,
    #[error("slot {0} cannot be read: {why}", why = BadBytes)]
    UnreadableSlot(u64),
    #[error("the checkpoint cannot be read: {}", BadBytes)]
    UnreadableCheckpoint,
    #[error("this history belongs to cluster {found}, not to {wanted}")]
    OtherCluster { found: ClusterName, wanted: ClusterName },
    #[error("this is the history of another ledger, or one that was given up: {0}")]
    Foreign(String),
    #[error("verdict {seq} of {region} does not fit the history before it")]
    Misfit { region: RegionName, seq: u64 },
    /// It is on its way from a peer, if one has it.
    #[error("this server lacks part of the history, or that part is damaged")]
    Incomplete,
    #[error("the ledger of an earlier release is damaged: {0}")]
    Corrupt(String),
    #[error("not a whole backup: {0}")]
    BadBackup(String),
    /// The kernel may have dropped the data, and would call the next sync a success. The process must stop.
    #[error("the disk failed to sync: {0}")]
    Sync(io::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl From<ledger::Error> for StoreError {
    fn from(error: ledger::Error) -> Self {
        match error {
            ledger::Error::Corrupt(why) => Self::Corrupt(why),
            ledger::Error::LaterFormat => Self::LaterFormat,
            ledger::Error::BadBackup => Self::BadBackup(error.to_string()),
            ledger::Error::Io(error) => Self::Io(error),
        }
    }
}

impl StoreError {
    /// Whether the same call can safely be repeated, and will work once there is space.
    pub fn is_full(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Io(error) if matches!(error.kind(), StorageFull | QuotaExceeded))
    }
}
