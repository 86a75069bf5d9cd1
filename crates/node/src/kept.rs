//! The file in which a server keeps what the ledger lacks: a byte for its format, and the file of each region's outbox.

use floodwatch_migrate::kept as migrate;
use floodwatch_model::names::RegionName;

/// The lower numbers are those of earlier releases.
const FORMAT: u8 = 4;

type Outboxes = Vec<(RegionName, Vec<u8>)>;

#[derive(Default)]
pub(crate) struct Kept {
    pub outboxes: Outboxes,
    pub migrated: migrate::Kept,
}

impl Kept {
    /// Bytes that cannot be read are passed over: the other servers that heard the floods keep them too.
    pub(crate) fn read(bytes: &[u8]) -> Self {
        match bytes.split_first() {
            Some((&FORMAT, rest)) => {
                Self { outboxes: postcard::from_bytes(rest).unwrap_or_default(), ..Self::default() }
            }
            _ => Self { migrated: migrate::read(bytes).unwrap_or_default(), ..Self::default() },
        }
    }

    pub(crate) fn encode(outboxes: Outboxes) -> Vec<u8> {
        postcard::to_stdvec(&(FORMAT, outboxes)).expect("files are plain data")
    }
}
