//! The table, and how it is read.

use std::fmt;
use std::sync::Arc;

use ipnet::IpNet;
use rustc_hash::FxHashMap;

use crate::blob::{Blob, Digest};
use crate::chunk::{Chunk, Row, Value, begins_a_chunk};
use crate::nesting::{self, Parent};
use crate::tree::Tree;

/// A value for each of some prefixes. A clone shares everything.
pub struct Table<V>(Arc<Inner<V>>);

/// Each distinct value, and how many rows have it.
pub(crate) type Census<V> = FxHashMap<Arc<V>, usize>;

struct Inner<V> {
    chunks: Vec<Arc<Chunk<V>>>,
    /// The rank of each chunk's first row.
    ranks: Vec<u64>,
    /// The rows that may reach beyond their chunks, in order, and the parent of each among them.
    open: Vec<Row<V>>,
    open_parents: Vec<Parent>,
    /// For each chunk, how many of `open` come before it.
    open_before: Vec<u32>,
    census: Census<V>,
    len: usize,
    tree: Tree,
}

impl<V> Table<V> {
    pub(crate) fn of_chunks(chunks: Vec<Arc<Chunk<V>>>, census: Census<V>) -> Self {
        let (mut open, mut open_before) = (Vec::new(), Vec::new());
        for chunk in &chunks {
            open_before.push(open.len() as u32);
            open.extend_from_slice(&chunk.open);
        }
        let digests: Vec<_> = chunks.iter().map(|chunk| chunk.blob.digest()).collect();
        Self(Arc::new(Inner {
            ranks: chunks.iter().map(|chunk| nesting::rank(chunk.first())).collect(),
            open_parents: nesting::parents(open.iter().map(|row| row.net)),
            open,
            open_before,
            census,
            len: chunks.iter().map(|chunk| chunk.rows.len()).sum(),
            tree: Tree::over(&digests),
            chunks,
        }))
    }

    pub(crate) fn chunks(&self) -> &[Arc<Chunk<V>>] {
        &self.0.chunks
    }

    pub(crate) fn census(&self) -> &Census<V> {
        &self.0.census
    }

    pub fn len(&self) -> usize {
        self.0.len
    }

    pub fn is_empty(&self) -> bool {
        self.0.len == 0
    }

    /// Equal for equal tables, and for no others.
    pub fn digest(&self) -> Digest {
        self.0.tree.digest()
    }

    /// All that [`Self::load`] needs.
    pub fn blobs(&self) -> impl Iterator<Item = &Blob> {
        self.0.chunks.iter().map(|chunk| &chunk.blob).chain(self.0.tree.blobs())
    }

    /// Sorted by address, and then by length. IPv4 comes first.
    pub fn iter(&self) -> impl Iterator<Item = &Row<V>> + Clone {
        self.0.chunks.iter().flat_map(|chunk| &chunk.rows)
    }

    /// Each distinct value once, in no order.
    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.0.census.keys().map(|value| &**value)
    }

    /// The row of exactly this prefix.
    pub fn get(&self, net: IpNet) -> Option<&Row<V>> {
        self.0.chunks[self.chunk_of(net)?].candidates(net).next().filter(|row| row.net == net)
    }

    /// The longest prefix that contains all of `net`.
    pub fn longest(&self, net: IpNet) -> Option<&Row<V>> {
        self.around(net).next()
    }

    /// Every prefix that contains all of `net`, longest first.
    pub fn around(&self, net: IpNet) -> impl Iterator<Item = &Row<V>> {
        let Inner { chunks, open, open_parents, open_before, .. } = &*self.0;
        let candidates = move |chunk: usize| {
            let earlier = nesting::outwards(open_parents, open_before[chunk].checked_sub(1));
            chunks[chunk].candidates(net).chain(earlier.map(|place| &open[place]))
        };
        self.chunk_of(net).into_iter().flat_map(candidates).filter(move |row| row.net.contains(&net))
    }

    /// The prefix itself, if it is listed, and those inside it, in order.
    pub fn within(&self, net: IpNet) -> impl Iterator<Item = &Row<V>> {
        self.get(net).into_iter().chain(self.after(net).take_while(move |row| net.contains(&row.net)))
    }

    /// The rows that sort after `net`, in order.
    pub fn after(&self, net: IpNet) -> impl Iterator<Item = &Row<V>> {
        let chunks = &self.0.chunks[self.chunk_of(net).unwrap_or(0)..];
        chunks.iter().flat_map(move |chunk| &chunk.rows[chunk.count_up_to(net)..])
    }

    /// The last chunk that does not begin after `net`.
    pub(crate) fn chunk_of(&self, net: IpNet) -> Option<usize> {
        nesting::count_up_to(net, &self.0.ranks, &self.0.chunks, |chunk| chunk.first()).checked_sub(1)
    }
}

impl<V: Value> Table<V> {
    /// Panics unless the rows are sorted, the chunks begin where they should, and the census is right.
    pub fn check_invariants(&self) {
        assert!(self.iter().is_sorted_by(|a, b| a.net < b.net));
        for (place, chunk) in self.0.chunks.iter().enumerate() {
            assert!(place == 0 || begins_a_chunk(chunk.first()));
            assert!(chunk.rows[1..].iter().all(|row| !begins_a_chunk(row.net)));
        }
        let mut census = Census::default();
        for row in self.iter() {
            *census.entry(row.value.clone()).or_default() += 1;
        }
        assert!(census == self.0.census);
    }
}

impl<V> Default for Table<V> {
    fn default() -> Self {
        Self::of_chunks(Vec::new(), Census::default())
    }
}

impl<V> Clone for Table<V> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<V> PartialEq for Table<V> {
    fn eq(&self, other: &Self) -> bool {
        self.digest() == other.digest()
    }
}

impl<V> Eq for Table<V> {}

impl<V: fmt::Debug> fmt::Debug for Table<V> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self.iter().map(|row| (row.net, &row.value))).finish()
    }
}
