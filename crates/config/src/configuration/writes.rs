//! When each row was last written, so that a change with an older base can be refused.
//!
//! It is a part of each version, so every server, hub and backup has the same. A removed row keeps its entry. A row of
//! the file with which the ledger was founded has none.
//!
//! The rows that were last written through a hub are noted apart, since hubs forward those. Zones that are even have
//! equal tables of them, which are compared by their digests.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodwatch_model::base::Write;
use floodwatch_model::expected::ExpectationKey;
use floodwatch_model::groups::{Guard, Terms};
use floodwatch_model::names::VantageId;
use floodwatch_model::time::UnixMs;
use floodwatch_tables::{Blob, Blobs, Digest, LoadError, Table};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::{ClusterFile, ExpectedEntry, ExpectedRows, Rows};

/// The entries beyond one for each row in force. They take about 60 MB of memory.
const MOST_REMOVED: usize = 1_000_000;

/// A clone shares the entries.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Writes {
    prefixes: Table<Write>,
    routers: Arc<BTreeMap<VantageId, Write>>,
    prefixes_from_hubs: Table<HubRow>,
    /// Those that a hub has added here, or removed from all zones.
    routers_from_hubs: Arc<BTreeSet<VantageId>>,
    /// No file has these rows, so they are kept with their writes.
    expected: ExpectedRows,
    marks: Marks,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HubRow {
    pub stamp: u64,
    /// In all zones.
    pub guards: Vec<Guard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Marks {
    /// The version that the last `cluster.toml` made. Only a file writes what is not a row.
    file: u64,
    /// The last file that replaced all rows.
    everything: Write,
    /// No entry that was dropped had a greater version or stamp.
    forgotten: Write,
    highest_stamp: u64,
}

/// What a manifest holds.
#[derive(Serialize, Deserialize)]
pub(super) struct StoredWrites {
    prefixes: Digest,
    prefixes_from_hubs: Digest,
    routers: Digest,
    marks: Marks,
}

impl Writes {
    /// Those of a version before which no row is known to have been written.
    pub fn of_file(version: u64) -> Self {
        Self { marks: Marks { file: version, ..Marks::default() }, ..Self::default() }
    }

    /// For a write that was meant for this zone alone.
    pub fn with(&self, rows: &Rows, write: Write) -> Self {
        let (shared, nets) = (Arc::new(write), rows.prefixes.iter().copied());
        let mut next =
            self.with_hub_routers(write.version, rows.routers.iter().map(|&it| (it, write.stamp)), false);
        next.prefixes = self.prefixes.patched(&nets.clone().map(|net| (net, Some(shared.clone()))).collect());
        let from_hubs = nets.filter(|&net| self.prefixes_from_hubs.get(net).is_some());
        next.prefixes_from_hubs =
            self.prefixes_from_hubs.patched(&from_hubs.map(|net| (net, None)).collect());
        // A revision that writes no row must have a digest that follows from its file, for a restore to recognise that.
        if !rows.is_empty() {
            next.marks.highest_stamp = next.marks.highest_stamp.max(write.stamp);
        }
        next
    }

    /// Each row has its stamp, and its terms unless it is removed.
    pub fn with_hub_prefixes<'a>(
        &self,
        version: u64,
        rows: impl Iterator<Item = (IpNet, u64, Option<&'a Terms>)> + Clone,
    ) -> Self {
        let write = |(net, stamp, _)| (net, Some(Arc::new(Write { version, stamp })));
        let hub_row = |(net, stamp, terms): (_, _, Option<&Terms>)| {
            (
                net,
                Some(Arc::new(HubRow {
                    stamp,
                    guards: terms.map(|it| it.guards.clone()).unwrap_or_default(),
                })),
            )
        };
        let highest_stamp = rows.clone().map(|(_, stamp, _)| stamp).fold(self.marks.highest_stamp, u64::max);
        Self {
            prefixes: self.prefixes.patched(&rows.clone().map(write).collect()),
            prefixes_from_hubs: self.prefixes_from_hubs.patched(&rows.map(hub_row).collect()),
            marks: Marks { highest_stamp, ..self.marks },
            ..self.clone()
        }
    }

    /// Each router has its stamp. If these writes `spread`, other zones lose the routers that they have from before.
    pub fn with_hub_routers(
        &self,
        version: u64,
        rows: impl IntoIterator<Item = (VantageId, u64)>,
        spread: bool,
    ) -> Self {
        let mut next = self.clone();
        for (vantage, stamp) in rows {
            Arc::make_mut(&mut next.routers).insert(vantage, Write { version, stamp });
            let from_hubs = Arc::make_mut(&mut next.routers_from_hubs);
            _ = if spread { from_hubs.insert(vantage) } else { from_hubs.remove(&vantage) };
            next.marks.highest_stamp = next.marks.highest_stamp.max(stamp);
        }
        next
    }

    pub fn with_expected(&self, written: Vec<(ExpectationKey, ExpectedEntry)>, now: UnixMs) -> Self {
        let highest_stamp =
            written.iter().map(|(_, it)| it.write.stamp).fold(self.marks.highest_stamp, u64::max);
        Self {
            expected: self.expected.with(written, now),
            marks: Marks { highest_stamp, ..self.marks },
            ..self.clone()
        }
    }

    pub fn expected(&self) -> &ExpectedRows {
        &self.expected
    }

    pub fn with_file(mut self, write: Write, replaces_all_rows: bool) -> Self {
        self.marks.file = write.version;
        if replaces_all_rows {
            self.marks.everything = write;
            self.marks.highest_stamp = self.marks.highest_stamp.max(write.stamp);
            (self.prefixes_from_hubs, self.routers_from_hubs) = Default::default();
        }
        self
    }

    /// For a revision that names a new zone. That zone's first roster is newer than all that the hubs did before.
    pub fn without_routers_from_hubs(self) -> Self {
        Self { routers_from_hubs: Arc::default(), ..self }
    }

    pub fn highest_stamp(&self) -> u64 {
        self.marks.highest_stamp
    }

    pub fn prefixes_from_hubs(&self) -> &Table<HubRow> {
        &self.prefixes_from_hubs
    }

    /// With their stamps.
    pub fn routers_from_hubs(&self) -> impl Iterator<Item = (VantageId, u64)> {
        self.routers_from_hubs.iter().map(|&vantage| (vantage, self.of_router(vantage).stamp))
    }

    /// The last write that the row has had, or may have had.
    pub fn of_prefix(&self, net: IpNet) -> Write {
        self.last(self.prefixes.get(net).map(|row| &*row.value))
    }

    pub fn of_router(&self, vantage: VantageId) -> Write {
        self.last(self.routers.get(&vantage))
    }

    pub fn of_rows(&self, rows: &Rows) -> impl Iterator<Item = Write> {
        let routers = rows.routers.iter().map(|&vantage| self.of_router(vantage));
        let expected = rows.expected.iter().map(|key| self.expected.last_write(key));
        rows.prefixes.iter().map(|&net| self.of_prefix(net)).chain(routers).chain(expected)
    }

    fn last(&self, entry: Option<&Write>) -> Write {
        let (own, everything) = (*entry.unwrap_or(&self.marks.forgotten), self.marks.everything);
        if own.version > everything.version { own } else { everything }
    }

    pub fn has_file_after(&self, version: u64) -> bool {
        self.marks.file > version
    }

    /// Those of the rows that were written after that version, or may have been.
    pub fn after(&self, version: u64, rows: &Rows) -> Rows {
        self.among(rows, |last| last.version > version)
    }

    /// Those of the rows that the API has written since the last `cluster.toml`.
    pub fn after_the_last_file(&self, rows: &Rows) -> Rows {
        self.among(rows, |last| last.version > self.marks.file.max(self.marks.forgotten.version))
    }

    /// Those of the rows whose last write passes the test.
    pub fn among(&self, rows: &Rows, test: impl Fn(Write) -> bool) -> Rows {
        Rows {
            prefixes: rows.prefixes.iter().copied().filter(|&net| test(self.of_prefix(net))).collect(),
            routers: rows.routers.iter().copied().filter(|&it| test(self.of_router(it))).collect(),
            expected: rows.expected.iter().copied().filter(|it| test(self.expected.last_write(it))).collect(),
        }
    }

    /// Whether nobody has ever written any of the rows.
    pub fn are_new(&self, rows: &Rows, in_force: &ClusterFile) -> bool {
        let is_new = |&net| self.prefixes.get(net).is_none() && in_force.prefixes.get(net).is_none();
        self.marks.forgotten.version == 0
            && rows.prefixes.iter().all(is_new)
            && rows.expected.iter().all(|key| self.expected.last_write(key).version == 0)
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
        let dropped = prefixes.filter(|row| row.version <= last).map(|row| row.net);
        Arc::make_mut(&mut self.routers)
            .retain(|vantage, write| write.version > last || roster.contains(vantage));
        Arc::make_mut(&mut self.routers_from_hubs).retain(|vantage| self.routers.contains_key(vantage));
        Self {
            prefixes: self.prefixes.patched(&dropped.clone().map(|net| (net, None)).collect()),
            prefixes_from_hubs: self.prefixes_from_hubs.patched(&dropped.map(|net| (net, None)).collect()),
            marks: Marks { forgotten, ..self.marks },
            ..self
        }
    }

    /// With the blob of the routers' entries and the expected traffic.
    pub(super) fn store(&self) -> (StoredWrites, Blob) {
        let parts = (&*self.routers, &*self.routers_from_hubs, &self.expected);
        let cut_short = &self.expected.cut_short;
        let routers =
            if cut_short.is_empty() { Blob::encode(&parts) } else { Blob::encode(&(parts, cut_short)) };
        let stored = StoredWrites {
            prefixes: self.prefixes.digest(),
            prefixes_from_hubs: self.prefixes_from_hubs.digest(),
            routers: routers.digest(),
            marks: self.marks,
        };
        (stored, routers)
    }

    /// What they share with `like` is not read again.
    pub(super) fn load(
        stored: StoredWrites,
        blobs: &Blobs,
        like: Option<&Self>,
    ) -> Result<(Self, Blob), LoadError> {
        let (known, blob) = (like.cloned().unwrap_or_default(), blobs.get(&stored.routers)?);
        let ((routers, routers_from_hubs, mut expected), cut_short): ((_, _, ExpectedRows), _) =
            blob.decode().or_else(|_| blob.decode().map(|parts| (parts, Arc::default())))?;
        expected.cut_short = cut_short;
        let writes = Self {
            prefixes: known.prefixes.load(&stored.prefixes, blobs)?,
            routers: Arc::new(routers),
            prefixes_from_hubs: known.prefixes_from_hubs.load(&stored.prefixes_from_hubs, blobs)?,
            routers_from_hubs: Arc::new(routers_from_hubs),
            expected,
            marks: stored.marks,
        };
        Ok((writes, blob.clone()))
    }

    pub(super) fn blobs_of_prefixes(&self) -> impl Iterator<Item = &Blob> {
        self.prefixes.blobs().chain(self.prefixes_from_hubs.blobs())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rows(prefixes: &[u8], routers: &[u32]) -> Rows {
        Rows {
            prefixes: prefixes.iter().map(|k| format!("10.{k}.0.0/16").parse().unwrap()).collect(),
            routers: routers.iter().copied().map(VantageId).collect(),
            ..Rows::default()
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
