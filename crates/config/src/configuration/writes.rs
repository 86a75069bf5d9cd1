//! When each row was last written, so that a change with an older base can be refused.
//!
//! It is a part of each version, so every server, hub and backup has the same. A removed row keeps its entry. A row of
//! the file with which the ledger was founded has none.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwatch_model::base::Write;
use floodwatch_model::names::VantageId;
use floodwatch_tables::{Blob, Blobs, Digest, LoadError, Table};
use serde::{Deserialize, Serialize};

use crate::{ClusterFile, Rows};

/// The entries beyond one for each row in force. They take about 60 MB of memory.
const MOST_REMOVED: usize = 1_000_000;

/// A clone shares the entries.
#[derive(Clone, Debug, PartialEq)]
pub struct Writes {
    prefixes: Table<Write>,
    routers: Arc<BTreeMap<VantageId, Write>>,
    marks: Marks,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Marks {
    /// The version that the last `cluster.toml` made. Only a file writes what is not a row.
    file: u64,
    /// The last file that replaced all rows.
    everything: Write,
    /// No entry that was dropped had a greater version or stamp.
    forgotten: Write,
}

/// What a manifest holds.
#[derive(Serialize, Deserialize)]
pub(super) struct StoredWrites {
    prefixes: Digest,
    routers: Digest,
    marks: Marks,
}

impl Writes {
    /// Those of a version before which no row is known to have been written.
    pub fn of_file(version: u64) -> Self {
        let marks = Marks { file: version, ..Marks::default() };
        Self { prefixes: Table::default(), routers: Arc::default(), marks }
    }

    pub fn with(&self, rows: &Rows, write: Write) -> Self {
        let (shared, mut routers) = (Arc::new(write), self.routers.clone());
        let patch = rows.prefixes.iter().map(|&net| (net, Some(shared.clone()))).collect();
        if !rows.routers.is_empty() {
            Arc::make_mut(&mut routers).extend(rows.routers.iter().map(|&vantage| (vantage, write)));
        }
        Self { prefixes: self.prefixes.patched(&patch), routers, marks: self.marks }
    }

    pub fn with_file(mut self, write: Write, replaces_all_rows: bool) -> Self {
        self.marks.file = write.version;
        if replaces_all_rows {
            self.marks.everything = write;
        }
        self
    }

    pub fn has_file_after(&self, version: u64) -> bool {
        self.marks.file > version
    }

    /// Those of the rows that were written after that version, or may have been.
    pub fn after(&self, version: u64, rows: &Rows) -> Rows {
        let Marks { everything, forgotten, .. } = self.marks;
        let is_later =
            |last: Option<&Write>| last.unwrap_or(&forgotten).version.max(everything.version) > version;
        Rows {
            prefixes: (rows.prefixes.iter().copied())
                .filter(|&net| is_later(self.prefixes.get(net).map(|row| &*row.value)))
                .collect(),
            routers: rows.routers.iter().copied().filter(|it| is_later(self.routers.get(it))).collect(),
        }
    }

    /// Whether nobody has ever written any of the rows.
    pub fn are_new(&self, rows: &Rows, in_force: &ClusterFile) -> bool {
        let is_new = |&net| self.prefixes.get(net).is_none() && in_force.prefixes.get(net).is_none();
        self.marks.forgotten.version == 0
            && rows.prefixes.iter().all(is_new)
            && rows.routers.iter().all(|vantage| !self.routers.contains_key(vantage))
            && (rows.routers.is_empty() || rows.routers.is_disjoint(&in_force.vantages()))
    }

    /// If too many removed rows have an entry, the older half lose it.
    pub fn bounded(self, in_force: &ClusterFile) -> Self {
        self.with_room_for(MOST_REMOVED, in_force)
    }

    fn with_room_for(mut self, most_removed: usize, in_force: &ClusterFile) -> Self {
        let roster: u64 = in_force.cells.iter().map(|cell| cell.vantages.count()).sum();
        if self.prefixes.len() + self.routers.len()
            <= in_force.prefixes.len() + roster as usize + most_removed
        {
            return self;
        }
        let roster = in_force.vantages();
        let prefixes = self.prefixes.iter().filter(|row| in_force.prefixes.get(row.net).is_none());
        let routers = self.routers.iter().filter(|(vantage, _)| !roster.contains(vantage));
        let mut removed: Vec<_> =
            prefixes.clone().map(|row| *row.value).chain(routers.map(|it| *it.1)).collect();
        removed.sort_unstable_by_key(|write| write.version);
        let (mut forgotten, last) = (self.marks.forgotten, removed[removed.len() / 2].version);
        for write in removed.iter().take_while(|write| write.version <= last) {
            forgotten =
                Write { version: forgotten.version.max(last), stamp: forgotten.stamp.max(write.stamp) };
        }
        let patch = prefixes.filter(|row| row.version <= last).map(|row| (row.net, None)).collect();
        Arc::make_mut(&mut self.routers)
            .retain(|vantage, write| write.version > last || roster.contains(vantage));
        Self {
            prefixes: self.prefixes.patched(&patch),
            routers: self.routers,
            marks: Marks { forgotten, ..self.marks },
        }
    }

    /// With the blob of the routers' entries.
    pub(super) fn store(&self) -> (StoredWrites, Blob) {
        let routers = Blob::encode(&*self.routers);
        (
            StoredWrites { prefixes: self.prefixes.digest(), routers: routers.digest(), marks: self.marks },
            routers,
        )
    }

    /// What they share with `like` is not read again.
    pub(super) fn load(
        stored: StoredWrites,
        blobs: &Blobs,
        like: Option<&Self>,
    ) -> Result<(Self, Blob), LoadError> {
        let known = like.map(|like| like.prefixes.clone()).unwrap_or_default();
        let (prefixes, routers) = (known.load(&stored.prefixes, blobs)?, blobs.get(&stored.routers)?);
        Ok((Self { prefixes, routers: Arc::new(routers.decode()?), marks: stored.marks }, routers.clone()))
    }

    pub(super) fn blobs_of_prefixes(&self) -> impl Iterator<Item = &Blob> {
        self.prefixes.blobs()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rows(prefixes: &[u8], routers: &[u32]) -> Rows {
        Rows {
            prefixes: prefixes.iter().map(|k| format!("10.{k}.0.0/16").parse().unwrap()).collect(),
            routers: routers.iter().copied().map(VantageId).collect(),
        }
    }

    fn write(version: u64) -> Write {
        Write { version, stamp: 0 }
    }

    #[test]
    fn a_row_counts_as_written_by_its_own_entry_or_by_a_file_that_replaced_all() {
        let writes = Writes::of_file(1).with(&rows(&[1], &[1]), write(2)).with(&rows(&[2], &[2]), write(3));
        let all = rows(&[1, 2, 3], &[1, 2, 3]);
        assert_eq!([writes.after(2, &all), writes.after(3, &all)], [rows(&[2], &[2]), Rows::default()]);
        assert_eq!(writes.clone().with_file(write(4), false).after(3, &all), Rows::default());
        assert_eq!(writes.with_file(write(4), true).after(3, &all), all);
    }

    #[test]
    fn a_row_whose_entry_may_have_been_dropped_is_not_new_and_needs_a_base_from_since() {
        let empty = ClusterFile::new("a".parse().unwrap(), Vec::new(), Vec::new());
        let writes = (2..=5).fold(Writes::of_file(1), |last, k| last.with(&rows(&[k], &[]), write(k.into())));
        assert_eq!(writes.clone().with_room_for(4, &empty), writes);
        assert!(writes.are_new(&rows(&[9], &[9]), &empty) && !writes.are_new(&rows(&[9, 2], &[]), &empty));

        let (writes, all) = (writes.with_room_for(3, &empty), rows(&[2, 5, 9], &[]));
        assert_eq!(writes.prefixes.len(), 1);
        assert!(!writes.are_new(&rows(&[2], &[]), &empty));
        assert_eq!([writes.after(3, &all), writes.after(4, &all)], [all, rows(&[5], &[])]);
    }
}
