//! The ledger of releases 0.1.0 to 0.3.0: postcard records in redb tables. It is only ever read.

mod alarm;
mod backup;
mod marker;
mod order;
mod settle;
pub mod upgrade;
mod verdict;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::io::ErrorKind::{InvalidData, UnexpectedEof};

use crc::{CRC_32_ISCSI, Crc, Table};
use floodwatch_model::names::RegionName;
use redb::{
    Database, ReadTransaction, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition, TableError,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::alarm::attacks_of_alarm;
pub use self::backup::{ORDERS, Order, read_backup};
pub use self::marker::{check_not_later, write_marker};
use self::order::by_time;
pub use self::settle::{Plan, Unsettled, settle};
pub use self::verdict::*;

pub const FILE: &str = "ledger.redb";
/// Holds `format`, `owner` and `tenure`.
const META: TableDefinition<&str, &[u8]> = TableDefinition::new("meta");
const TIPS: TableDefinition<&str, &[u8]> = TableDefinition::new("tips");
static CRC: Crc<u32, Table<16>> = Crc::<u32, Table<16>>::new(&CRC_32_ISCSI);
const CACHE_BYTES: usize = 1 << 20;
const PAGE_BYTES: usize = 256 << 10;

type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the ledger of an earlier release is damaged: {0}")]
    Corrupt(String),
    #[error("a later release wrote it")]
    LaterFormat,
    #[error("a line is not a verdict")]
    BadBackup,
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// All that a file holds but its history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub owner: Owner,
    /// Whether this disk has ever served as a member.
    pub joined: bool,
    pub tips: BTreeMap<RegionName, Tip>,
}

impl Summary {
    pub fn heads(&self) -> impl Iterator<Item = &Verdict> {
        self.tips.values().filter_map(|tip| tip.head.as_ref())
    }
}

pub struct OldLedger {
    database: Database,
    summary: Summary,
}

impl OldLedger {
    /// Checks every page. It is none if [`FILE`] is empty, or only marks a folder of a format up to `newest`. `file`
    /// must keep writes from the disk.
    pub fn open(file: impl StorageBackend, newest: u32) -> Result<Option<Self>> {
        let database = Database::builder()
            .set_cache_size(CACHE_BYTES)
            .set_check_integrity_on_open(true)
            .create_with_backend(file)?;
        let txn = database.begin_read()?;
        if txn.list_tables()?.next().is_none() {
            return Ok(None);
        }
        match meta::<u32>(&txn, "format")? {
            1 => {}
            format if (2..=newest).contains(&format) => return Ok(None),
            _ => return Err(Error::LaterFormat),
        }
        let mut tips = BTreeMap::new();
        for entry in txn.open_table(TIPS)?.iter()? {
            let (region, tip) = entry?;
            tips.insert(region.value().parse().map_err(corrupt)?, decode(tip.value())?);
        }
        let joined = meta::<Tenure>(&txn, "tenure")?.joined;
        let summary = Summary { owner: meta(&txn, "owner")?, joined, tips };
        Ok(Some(Self { database, summary }))
    }

    pub fn summary(&self) -> &Summary {
        &self.summary
    }

    /// The verdicts after `after`, oldest first. It is empty only at the end.
    pub fn page(&self, region: &RegionName, after: u64) -> Result<Vec<Verdict>> {
        let table = match self.database.begin_read()?.open_table(history(&history_name(region))) {
            Err(TableError::TableDoesNotExist(_)) => return Ok(Vec::new()),
            table => table?,
        };
        let (mut page, mut bytes) = (Vec::new(), 0);
        for entry in table.range(after.saturating_add(1)..)? {
            let (_, record) = entry?;
            match record.value().split_last_chunk() {
                Some((body, crc)) if CRC.checksum(body).to_le_bytes() == *crc => page.push(decode(body)?),
                _ => return Err(corrupt("a verdict's checksum is wrong")),
            }
            bytes += record.value().len();
            if bytes >= PAGE_BYTES {
                break;
            }
        }
        Ok(page)
    }

    /// The verdicts that this member has voted for. Any may have been shown, so a recovery keeps them.
    pub fn voted(&self) -> Vec<Verdict> {
        self.summary.tips.values().flat_map(|tip| &tip.vote).map(|vote| vote.ballot.verdict.clone()).collect()
    }

    /// Region by region, oldest first.
    pub fn verdicts(&self) -> impl Iterator<Item = Result<Verdict>> {
        self.summary.tips.keys().flat_map(|region| self.verdicts_of(region))
    }

    /// In the order of a conversion, with `rest`: later verdicts, of which each region's are in order.
    pub fn verdicts_with<'a>(&'a self, rest: &'a [Verdict]) -> impl Iterator<Item = Result<Verdict>> {
        let regions: BTreeSet<_> = self.summary.tips.keys().chain(rest.iter().map(|it| &it.region)).collect();
        let all_of = |region| {
            self.verdicts_of(region)
                .chain(rest.iter().filter(move |it| it.region == *region).cloned().map(Ok))
        };
        by_time(regions.into_iter().map(all_of).collect())
    }

    fn verdicts_of(&self, region: &RegionName) -> impl Iterator<Item = Result<Verdict>> {
        let mut page = Vec::new().into_iter();
        (1..=self.summary.tips.get(region).map_or(0, Tip::seq)).map(move |seq| {
            if page.len() == 0 {
                page = self.page(region, seq - 1)?.into_iter();
            }
            page.next().ok_or_else(|| corrupt(format!("verdict {seq} of {region} is missing")))
        })
    }
}

fn history_name(region: &RegionName) -> String {
    format!("history/{region}")
}

fn history(name: &str) -> TableDefinition<'_, u64, &'static [u8]> {
    TableDefinition::new(name)
}

fn meta<T: DeserializeOwned>(txn: &ReadTransaction, key: &str) -> Result<T> {
    let table = txn.open_table(META)?;
    decode(table.get(key)?.ok_or_else(|| corrupt(format!("it has no {key}")))?.value())
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(corrupt)
}

fn corrupt(why: impl ToString) -> Error {
    Error::Corrupt(why.to_string())
}

macro_rules! from_redb {
    ($($error:ident),*) => {$(
        impl From<redb::$error> for Error {
            fn from(error: redb::$error) -> Self {
                match error.into() {
                    // These two are how redb reports a foreign or truncated file.
                    redb::Error::Io(error) if !matches!(error.kind(), InvalidData | UnexpectedEof) => error.into(),
                    other => corrupt(other),
                }
            }
        }
    )*};
}

from_redb!(CommitError, DatabaseError, StorageError, TableError, TransactionError);
