//! The rows of expected traffic, each with its last write.
//!
//! They are in no `cluster.toml`, so no `apply` changes them. A row that is removed or has expired keeps its entry, so
//! that no late request or lagging zone brings it back. The oldest of those entries are dropped, but none while the row
//! that it has cut short may still stand in a zone that missed the change.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwatch_model::base::Write;
use floodwatch_model::expected::{Expectation, ExpectationKey, ExpectedList, MOST_EXPECTATIONS};
use floodwatch_model::time::UnixMs;
use serde::{Deserialize, Serialize};

/// The entries beyond those of the rows that stand, or may stand elsewhere.
const MOST_ENDED: usize = 4 * MOST_EXPECTATIONS;
/// Of rows that a hub has removed or shortened, and that have yet to reach their first expiry.
const MOST_CUT_SHORT: usize = 15 * MOST_EXPECTATIONS;

/// A clone shares the entries.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ExpectedRows {
    entries: Arc<BTreeMap<ExpectationKey, ExpectedEntry>>,
    /// No entry that was dropped had a greater version or stamp.
    forgotten: Write,
    /// The latest expiry of each row that a hub has cut short. It is stored apart, since 0.8.0 did not have it.
    #[serde(skip)]
    pub(super) cut_short: Arc<BTreeMap<ExpectationKey, UnixMs>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExpectedEntry {
    pub row: Option<Expectation>,
    pub write: Write,
    /// Only such a write is forwarded to other zones.
    pub is_from_hub: bool,
}

impl ExpectedRows {
    /// It also ends the rows that have expired by `now`.
    pub fn with(
        &self,
        written: impl IntoIterator<Item = (ExpectationKey, ExpectedEntry)>,
        now: UnixMs,
    ) -> Self {
        let (mut entries, mut forgotten) = (BTreeMap::clone(&self.entries), self.forgotten);
        let mut cut_short = BTreeMap::clone(&self.cut_short);
        for (key, entry) in written {
            let expiry = |entry: &ExpectedEntry| entry.row.as_ref().map(|row| row.expires_ms);
            let latest = cut_short.remove(&key).max(entries.get(&key).and_then(expiry));
            cut_short
                .extend(latest.filter(|_| entry.is_from_hub && latest > expiry(&entry)).map(|it| (key, it)));
            entries.insert(key, entry);
        }
        cut_short.retain(|_, expiry| now < *expiry);
        entries.values_mut().for_each(|entry| _ = entry.row.take_if(|row| row.expires_ms <= now));
        let ended = entries.iter().filter(|(key, entry)| entry.row.is_none() && !cut_short.contains_key(key));
        let mut ended = Vec::from_iter(ended.map(|(&key, entry)| (entry.write, key)));
        ended.sort_by_key(|(write, _)| (write.version, write.stamp));
        for (write, key) in &ended[..ended.len().saturating_sub(MOST_ENDED)] {
            entries.remove(key);
            forgotten = Write {
                version: forgotten.version.max(write.version),
                stamp: forgotten.stamp.max(write.stamp),
            };
        }
        Self { entries: entries.into(), forgotten, cut_short: cut_short.into() }
    }

    /// Whether a row may be added under that key. Any row may be removed.
    pub fn has_room_for(&self, key: &ExpectationKey, now: UnixMs) -> bool {
        self.cut_short.len() < MOST_CUT_SHORT
            || self.cut_short.contains_key(key)
            || self.entries.get(key).is_some_and(|entry| entry.row.is_some())
            || self.cut_short.values().filter(|&&expiry| now < expiry).count() < MOST_CUT_SHORT
    }

    pub fn entries(&self) -> &BTreeMap<ExpectationKey, ExpectedEntry> {
        &self.entries
    }

    pub fn standing(&self, now: UnixMs) -> impl Iterator<Item = &Expectation> {
        self.entries.values().filter_map(move |entry| entry.row.as_ref().filter(|row| now < row.expires_ms))
    }

    /// The last write that the row has had, or may have had.
    pub fn last_write(&self, key: &ExpectationKey) -> Write {
        self.entries.get(key).map_or(self.forgotten, |entry| entry.write)
    }

    /// What senders and owners need of them.
    pub fn to_list(&self) -> ExpectedList {
        let bare = |row: &Expectation| Expectation { by: String::new(), note: None, ..*row };
        Vec::from_iter(self.standing(UnixMs(0)).map(bare)).into()
    }
}

#[test]
fn a_row_whose_entry_was_dropped_still_counts_as_written() {
    let key = |port: u64| ExpectationKey {
        prefix: "192.0.2.0/24".parse().unwrap(),
        traffic: format!("udp to port {port}").parse().unwrap(),
    };
    let removal =
        |k| (key(k), ExpectedEntry { row: None, write: Write { version: k, stamp: k }, is_from_hub: false });
    let rows = ExpectedRows::default().with((1..=MOST_ENDED as u64 + 2).map(removal), UnixMs(0));
    assert_eq!(rows.entries().len(), MOST_ENDED);
    assert_eq!([1, 3, 60_000].map(|port| rows.last_write(&key(port)).version), [2, 3, 2]);
}

#[test]
fn a_removal_is_kept_for_as_long_as_its_row_could_stand_in_another_zone() {
    let key = |port: u64| ExpectationKey {
        prefix: "192.0.2.0/24".parse().unwrap(),
        traffic: format!("udp to port {port}").parse().unwrap(),
    };
    let entry = |port, version, expiry: Option<u64>| {
        let ExpectationKey { prefix, traffic } = key(port);
        let (ceiling_pps, ceiling_bps, given_ms, by, note) = Default::default();
        let row = expiry.map(UnixMs).map(|expires_ms| Expectation {
            prefix,
            traffic,
            ceiling_pps,
            ceiling_bps,
            given_ms,
            expires_ms,
            by,
            note,
        });
        (key(port), ExpectedEntry { row, write: Write { version, stamp: version }, is_from_hub: true })
    };
    let rows = ExpectedRows::default().with([entry(1, 1, Some(1000)), entry(2, 1, Some(1000))], UnixMs(0));
    let rows = rows.with([entry(1, 2, None), entry(2, 2, Some(5))], UnixMs(0));
    let others = |expiry| (3..3 + MOST_CUT_SHORT as u64).map(move |port| entry(port, 3, expiry));
    let rows = rows.with(others(Some(20)), UnixMs(10)).with(others(None), UnixMs(10));
    let has_room = |port, now| rows.has_room_for(&key(port), UnixMs(now));
    assert_eq!([has_room(1, 10), has_room(60_000, 10), has_room(60_000, 20)], [true, false, true]);
    for (now, is_kept) in [(999, true), (1000, false)] {
        let rows = rows.with([], UnixMs(now));
        assert_eq!([1, 2].map(|port| rows.entries().contains_key(&key(port))), [is_kept; 2]);
    }
    let (stored, blob) = super::Writes::default()
        .with_expected(vec![entry(1, 1, Some(9))], UnixMs(0))
        .with_expected(vec![entry(1, 2, None)], UnixMs(0))
        .store();
    let (loaded, _) = super::Writes::load(stored, &[blob].into_iter().collect(), None).unwrap();
    assert_eq!(loaded.expected().cut_short[&key(1)], UnixMs(9));
}
