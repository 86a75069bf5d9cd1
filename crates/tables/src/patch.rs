//! How one table becomes another.

use std::collections::HashSet;
use std::sync::Arc;

use ipnet::IpNet;
use rustc_hash::FxHashSet;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::blob::{Blobs, Digest, LoadError};
use crate::chunk::{Chunk, Packed, Row, Value, begins_a_chunk};
use crate::table::{Census, Table};
use crate::tree::Tree;

/// For each of some prefixes, its new value, or none to remove its row.
#[derive(Debug, PartialEq, Eq)]
pub struct Patch<V>(Vec<Edit<V>>);

type Edit<V> = (IpNet, Option<Arc<V>>);

/// A prefix for which two tables have different values.
#[derive(Debug, PartialEq, Eq)]
pub struct Difference<'a, V> {
    pub net: IpNet,
    pub old: Option<&'a Arc<V>>,
    pub new: Option<&'a Arc<V>>,
}

impl<V> Patch<V> {
    /// In the order of the prefixes.
    pub fn edits(&self) -> &[Edit<V>] {
        &self.0
    }
}

/// Of two edits of one prefix, the later counts. Bits beyond a prefix's length are dropped.
impl<V> FromIterator<Edit<V>> for Patch<V> {
    fn from_iter<I: IntoIterator<Item = Edit<V>>>(edits: I) -> Self {
        let mut edits: Vec<_> = edits.into_iter().map(|(net, value)| (net.trunc(), value)).collect();
        edits.reverse();
        edits.sort_by_key(|&(net, _)| net);
        edits.dedup_by_key(|&mut (net, _)| net);
        Self(edits)
    }
}

impl<'a, V> FromIterator<Difference<'a, V>> for Patch<V> {
    fn from_iter<I: IntoIterator<Item = Difference<'a, V>>>(differences: I) -> Self {
        differences.into_iter().map(|difference| (difference.net, difference.new.cloned())).collect()
    }
}

impl<V: Value> Serialize for Patch<V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Packed::of(self.0.iter().map(|(net, value)| (*net, value.as_deref()))).serialize(serializer)
    }
}

impl<'de, V: Value> Deserialize<'de> for Patch<V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let packed = Packed::<Option<Arc<V>>>::deserialize(deserializer)?;
        Ok(packed.unpack().map_err(D::Error::custom)?.into_iter().collect())
    }
}

impl<V: Value> Table<V> {
    /// It rebuilds the chunks that the patch touches, and copies a pointer for each other chunk and each distinct value.
    pub fn patched(&self, patch: &Patch<V>) -> Self {
        let mut census = self.census().clone();
        let mut chunks: Vec<Arc<Chunk<V>>> = Vec::with_capacity(self.chunks().len() + 1);
        let (mut edits, mut copied) = (&patch.0[..], 0);
        while let Some(&(net, _)) = edits.first() {
            let place = self.chunk_of(net).unwrap_or(0);
            let next = self.chunks().get(place + 1).map(|chunk| chunk.first());
            let own;
            (own, edits) =
                edits.split_at(edits.partition_point(|edit| next.is_none_or(|next| edit.0 < next)));
            chunks.extend_from_slice(&self.chunks()[copied..place]);
            copied = self.chunks().len().min(place + 1);

            let old = self.chunks().get(place).map_or(&[][..], |chunk| &chunk.rows);
            let mut rows = edited(old, own, &mut census);
            // A chunk that has lost its first row joins the chunk before it.
            let is_headless = rows.first().is_some_and(|first| !begins_a_chunk(first.net));
            if let Some(before) = chunks.pop_if(|_| is_headless) {
                rows.splice(..0, before.rows.iter().cloned());
            }
            chunks.extend(Chunk::cut(&rows));
        }
        chunks.extend_from_slice(&self.chunks()[copied..]);
        Self::of_chunks(chunks, census)
    }

    /// The patch that makes this table of an empty one.
    pub fn to_patch(&self) -> Patch<V> {
        Patch(self.iter().map(|row| (row.net, Some(row.value.clone()))).collect())
    }

    /// In the order of the prefixes. It reads only the chunks that the tables do not share.
    pub fn diff<'a>(&'a self, new: &'a Self) -> Vec<Difference<'a, V>> {
        let (own_chunks, new_chunks) = (self.chunk_digests(), new.chunk_digests());
        let (mut olds, mut differences) = (self.rows_outside(&new_chunks).peekable(), Vec::new());
        let removed = |row: &'a Row<V>| Difference { net: row.net, old: Some(&row.value), new: None };
        for &Row { net, ref value } in new.rows_outside(&own_chunks) {
            differences.extend(std::iter::from_fn(|| olds.next_if(|old| old.net < net)).map(removed));
            let old = olds.next_if(|old| old.net == net).map(|old| &old.value);
            differences.extend((old != Some(value)).then_some(Difference { net, old, new: Some(value) }));
        }
        differences.extend(olds.map(removed));
        differences
    }

    /// Reads the stored table that has this digest. The chunks that it shares with `self` are not read again.
    pub fn load(&self, digest: &Digest, blobs: &Blobs) -> Result<Self, LoadError> {
        if *digest == self.digest() {
            return Ok(self.clone());
        }
        let leaves = Tree::leaves(digest, blobs)?;
        let wanted: FxHashSet<_> = leaves.iter().copied().collect();
        let mut edits: Vec<Edit<V>> = self.rows_outside(&wanted).map(|row| (row.net, None)).collect();
        let (mut known, mut values) = (self.chunk_digests(), HashSet::new());
        for leaf in leaves.iter().filter(|&&leaf| known.insert(leaf)) {
            let rows = blobs.get(leaf)?.decode::<Packed<Arc<V>>>()?.unpack()?;
            for (net, value) in rows {
                // Each chunk has its own copy of a value. Keeping them all would take ten times the table's memory.
                values.insert(value.clone());
                edits.push((net, values.get(&value).cloned()));
            }
        }
        // Rows that were stored out of order, or cut in other places, give another digest.
        Some(self.patched(&edits.into_iter().collect()))
            .filter(|table| table.digest() == *digest)
            .ok_or(LoadError::Malformed)
    }

    fn chunk_digests(&self) -> FxHashSet<Digest> {
        self.chunks().iter().map(|chunk| chunk.blob.digest()).collect()
    }

    fn rows_outside<'a>(&'a self, chunks: &FxHashSet<Digest>) -> impl Iterator<Item = &'a Row<V>> {
        let outside = self.chunks().iter().filter(|chunk| !chunks.contains(&chunk.blob.digest()));
        outside.flat_map(|chunk| &chunk.rows)
    }
}

/// Merges sorted edits into sorted rows, and keeps the census.
fn edited<V: Value>(old: &[Row<V>], edits: &[Edit<V>], census: &mut Census<V>) -> Vec<Row<V>> {
    let (mut old, mut rows) = (old.iter().peekable(), Vec::with_capacity(old.len() + edits.len()));
    for &(net, ref value) in edits {
        rows.extend(std::iter::from_fn(|| old.next_if(|row| row.net < net).cloned()));
        if let Some(replaced) = old.next_if(|row| row.net == net) {
            let count = census.get_mut(&replaced.value).expect("the census has every row's value");
            *count -= 1;
            if *count == 0 {
                census.remove(&replaced.value);
            }
        }
        if let Some(value) = value {
            let entry = census.entry(value.clone());
            rows.push(Row { net, value: entry.key().clone() });
            *entry.or_default() += 1;
        }
    }
    rows.extend(old.cloned());
    rows
}
