//! What can go wrong with a store.

use std::io;
use std::path::PathBuf;

use floodwatch_model::names::{ClusterName, RegionName};

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("the ledger in {0} is in use: stop the server that runs on it")]
    InUse(PathBuf),
    #[error("there is no ledger in {0}")]
    Missing(PathBuf),
    #[error("the ledger is corrupt: {0}")]
    Corrupt(String),
    #[error("the file has format {0}, which this version cannot read: upgrade floodwatch")]
    Format(u32),
    #[error("this history belongs to cluster {found}, not to {wanted}")]
    OtherCluster { found: ClusterName, wanted: ClusterName },
    #[error(
        "the ledger's members are {found}, but the configuration names {wanted}: undo that change, or \
         see `floodwatch ledger replace --help`"
    )]
    OtherMembers { found: String, wanted: String },
    #[error("verdict {seq} of {region} does not fit the stored history")]
    Misfit { region: RegionName, seq: u64 },
    #[error("not a whole backup: {0}")]
    BadBackup(String),
    #[error("ledger storage failed: {0}")]
    Storage(redb::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl From<redb::Error> for StoreError {
    fn from(error: redb::Error) -> Self {
        use io::ErrorKind::{InvalidData, UnexpectedEof};
        match error {
            redb::Error::Corrupted(why) => Self::Corrupt(why),
            // This is how redb reports a foreign or truncated file.
            redb::Error::Io(why) if matches!(why.kind(), InvalidData | UnexpectedEof) => {
                Self::Corrupt(why.to_string())
            }
            other => Self::Storage(other),
        }
    }
}

impl From<postcard::Error> for StoreError {
    fn from(error: postcard::Error) -> Self {
        Self::Corrupt(format!("unreadable record: {error}"))
    }
}

macro_rules! from_redb {
    ($($error:ident),*) => {$(
        impl From<redb::$error> for StoreError {
            fn from(error: redb::$error) -> Self {
                redb::Error::from(error).into()
            }
        }
    )*};
}

from_redb!(CommitError, CursorError, DatabaseError, StorageError, TableError, TransactionError);
