//! The stored format: postcard records in redb tables.

use std::collections::BTreeSet;
use std::ops::Bound;

use crc::{CRC_32_ISCSI, Crc, Table};
use floodwatch_model::names::{ClusterName, RegionName, ServerName};
use floodwatch_model::topology::Topology;
use floodwatch_model::verdict::Verdict;
use redb::{ReadTransaction, ReadableTable, TableDefinition, TableError, WriteTransaction};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::StoreError;
use crate::durable::{Batch, Stored};

const FORMAT: u32 = 1;
/// Holds `format`, `owner` and `tenure`.
const META: TableDefinition<&str, &[u8]> = TableDefinition::new("meta");
const TIPS: TableDefinition<&str, &[u8]> = TableDefinition::new("tips");
/// redb verifies its own checksums only at a start. A verdict that rots later must not be served or spread.
static CRC: Crc<u32, Table<16>> = Crc::<u32, Table<16>>::new(&CRC_32_ISCSI);
/// A page ends at about this size, so that it holds up no link for long.
const PAGE_BYTES: usize = 128 << 10;

/// Whose ledger a store holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub cluster: ClusterName,
    pub members: BTreeSet<ServerName>,
}

impl Owner {
    pub fn of(topology: &Topology) -> Self {
        Self { cluster: topology.cluster().clone(), members: topology.members().cloned().collect() }
    }
}

/// Each region has a table of its own, keyed by seq, so that every insert is an append.
fn history_name(region: &RegionName) -> String {
    format!("history/{region}")
}

fn history(name: &str) -> TableDefinition<'_, u64, &'static [u8]> {
    TableDefinition::new(name)
}

fn put_meta(txn: &WriteTransaction, key: &str, value: &impl Serialize) -> Result<(), StoreError> {
    txn.open_table(META)?.insert(key, postcard::to_stdvec(value)?.as_slice())?;
    Ok(())
}

fn get_meta<T: DeserializeOwned>(txn: &ReadTransaction, key: &str) -> Result<T, StoreError> {
    let table = txn.open_table(META)?;
    let bytes = table.get(key)?.ok_or_else(|| StoreError::Corrupt(format!("it has no {key}")))?;
    Ok(postcard::from_bytes(bytes.value())?)
}

pub fn put_owner(txn: &WriteTransaction, owner: &Owner) -> Result<(), StoreError> {
    put_meta(txn, "format", &FORMAT)?;
    put_meta(txn, "owner", owner)
}

pub fn put_batch(txn: &WriteTransaction, batch: &Batch) -> Result<(), StoreError> {
    put_meta(txn, "tenure", &batch.changes.tenure)?;
    let mut tips = txn.open_table(TIPS)?;
    for (region, tip) in &batch.changes.regions {
        tips.insert(region.as_str(), postcard::to_stdvec(tip)?.as_slice())?;
    }
    let mut record = Vec::new();
    for runs in batch.runs.chunk_by(|a, b| a[0].region == b[0].region) {
        let mut table = txn.open_table(history(&history_name(&runs[0][0].region)))?;
        // A cursor fills each leaf once, where an insert would rebuild it for every verdict.
        let mut end = table.upper_bound_mut(Bound::<u64>::Unbounded)?;
        for verdict in runs.iter().flat_map(|run| run.iter()) {
            encode(verdict, &mut record)?;
            end.insert_before(verdict.seq, record.as_slice())?;
        }
        end.close()?;
    }
    Ok(())
}

/// A record is a verdict in postcard, and then its CRC in little-endian.
fn encode(verdict: &Verdict, record: &mut Vec<u8>) -> Result<(), StoreError> {
    record.clear();
    postcard::to_io(verdict, &mut *record)?;
    record.extend(CRC.checksum(record).to_le_bytes());
    Ok(())
}

fn decode(record: &[u8]) -> Result<Verdict, StoreError> {
    match record.split_last_chunk() {
        Some((body, crc)) if CRC.checksum(body).to_le_bytes() == *crc => Ok(postcard::from_bytes(body)?),
        _ => Err(StoreError::Corrupt("a verdict's checksum is wrong".into())),
    }
}

/// Nothing, if the store is new.
pub fn get_stored(txn: &ReadTransaction) -> Result<Option<(Owner, Stored)>, StoreError> {
    if txn.list_tables()?.next().is_none() {
        return Ok(None);
    }
    match get_meta(txn, "format")? {
        FORMAT => {}
        other => return Err(StoreError::Format(other)),
    }
    let mut stored = Stored { tenure: get_meta(txn, "tenure")?, ..Stored::default() };
    for entry in txn.open_table(TIPS)?.iter()? {
        let (region, tip) = entry?;
        let region = region.value().parse().map_err(|error| StoreError::Corrupt(format!("{error}")))?;
        stored.regions.insert(region, postcard::from_bytes(tip.value())?);
    }
    Ok(Some((get_meta(txn, "owner")?, stored)))
}

pub fn get_page(
    txn: &ReadTransaction,
    region: &RegionName,
    after: u64,
    limit: usize,
) -> Result<Vec<Verdict>, StoreError> {
    let table = match txn.open_table(history(&history_name(region))) {
        Err(TableError::TableDoesNotExist(_)) => return Ok(Vec::new()),
        table => table?,
    };
    let (mut page, mut bytes) = (Vec::with_capacity(limit.min(PAGE_BYTES / 64)), 0);
    for entry in table.range(after.saturating_add(1)..)?.take(limit) {
        let (_, record) = entry?;
        let verdict = decode(record.value())?;
        if verdict.region != *region || verdict.seq != after + 1 + page.len() as u64 {
            return Err(StoreError::Corrupt(format!("the history of {region} is out of order")));
        }
        page.push(verdict);
        bytes += record.value().len();
        if bytes >= PAGE_BYTES {
            break;
        }
    }
    Ok(page)
}
