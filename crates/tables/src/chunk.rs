//! Some hundreds of neighbouring rows, which are stored, sent and replaced as one.

use std::hash::Hash;
use std::ops::Deref;
use std::sync::Arc;

use ipnet::IpNet;
use rustc_hash::FxHashMap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use crate::blob::{Blob, LoadError};
use crate::nesting::{self, Parent};

/// A patch rewrites a chunk and copies the list of all chunks. This size keeps the first to a few kilobytes, and the
/// second to some thousands of pointers. It is part of the stored format.
const MEAN_ROWS: u64 = 256;

/// What a table can hold for a prefix.
pub trait Value: Eq + Hash + Serialize + DeserializeOwned {}

impl<V: Eq + Hash + Serialize + DeserializeOwned> Value for V {}

/// Within one table, equal values are one allocation.
#[derive(Debug, PartialEq, Eq)]
pub struct Row<V> {
    pub net: IpNet,
    pub value: Arc<V>,
}

impl<V> Clone for Row<V> {
    fn clone(&self) -> Self {
        Self { net: self.net, value: self.value.clone() }
    }
}

impl<V> Deref for Row<V> {
    type Target = V;

    fn deref(&self) -> &V {
        &self.value
    }
}

pub(crate) struct Chunk<V> {
    /// Sorted, and never empty.
    pub rows: Vec<Row<V>>,
    ranks: Vec<u64>,
    parents: Vec<Parent>,
    /// The rows that contain the last row, widest first. No other row can contain one of a later chunk.
    pub open: Vec<Row<V>>,
    pub blob: Blob,
}

/// Rows as they are stored and sent: each value once, and each prefix with the place of its value.
#[derive(Serialize, Deserialize)]
pub(crate) struct Packed<T> {
    values: Vec<T>,
    rows: Vec<(IpNet, u32)>,
}

impl<T: Clone + Eq + Hash> Packed<T> {
    pub fn of(rows: impl Iterator<Item = (IpNet, T)>) -> Self {
        let (mut values, mut places) = (Vec::new(), FxHashMap::default());
        let mut place_of = |value| {
            *places.entry(value).or_insert_with_key(|value: &T| {
                values.push(value.clone());
                values.len() as u32 - 1
            })
        };
        let rows = rows.map(|(net, value)| (net, place_of(value))).collect();
        Self { values, rows }
    }

    pub fn unpack(self) -> Result<Vec<(IpNet, T)>, LoadError> {
        let row = |&(net, place): &(IpNet, u32)| {
            let value = self.values.get(place as usize).filter(|_| net == net.trunc());
            value.map(|value| (net, value.clone())).ok_or(LoadError::Malformed)
        };
        self.rows.iter().map(row).collect()
    }
}

pub(crate) fn begins_a_chunk(net: IpNet) -> bool {
    let hasher = SipHasher13::new_with_keys(net.prefix_len().into(), 0);
    let hash = match net {
        IpNet::V4(net) => hasher.hash(&net.addr().octets()),
        IpNet::V6(net) => hasher.hash(&net.addr().octets()),
    };
    hash.is_multiple_of(MEAN_ROWS)
}

impl<V: Value> Chunk<V> {
    /// Cuts sorted rows into chunks.
    pub fn cut(rows: &[Row<V>]) -> impl Iterator<Item = Arc<Self>> {
        rows.chunk_by(|_, next| !begins_a_chunk(next.net)).map(|rows| Arc::new(Self::new(rows)))
    }

    fn new(rows: &[Row<V>]) -> Self {
        let parents = nesting::parents(rows.iter().map(|row| row.net));
        let last = Some(rows.len() as u32 - 1);
        let mut open: Vec<_> = nesting::outwards(&parents, last).map(|place| rows[place].clone()).collect();
        open.reverse();
        Self {
            rows: rows.to_vec(),
            ranks: rows.iter().map(|row| nesting::rank(row.net)).collect(),
            parents,
            open,
            blob: Blob::encode(&Packed::of(rows.iter().map(|row| (row.net, &*row.value)))),
        }
    }
}

impl<V> Chunk<V> {
    pub fn first(&self) -> IpNet {
        self.rows[0].net
    }

    /// How many rows do not sort after `net`.
    pub fn count_up_to(&self, net: IpNet) -> usize {
        nesting::count_up_to(net, &self.ranks, &self.rows, |row| row.net)
    }

    /// The last row that does not sort after `net`, and the rows around that one, longest first.
    pub fn candidates(&self, net: IpNet) -> impl Iterator<Item = &Row<V>> {
        let last = (self.count_up_to(net) as u32).checked_sub(1);
        nesting::outwards(&self.parents, last).map(|place| &self.rows[place])
    }
}
