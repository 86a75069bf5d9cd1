//! The rows of expected traffic, each with its last write.
//!
//! They are in no `cluster.toml`, so no `apply` changes them. A row that is removed or has expired keeps its entry, so
//! that no late request or lagging zone brings it back.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwatch_model::base::Write;
use floodwatch_model::expected::{Expectation, ExpectationKey, ExpectedList, MOST_EXPECTATIONS};
use floodwatch_model::time::UnixMs;
use serde::{Deserialize, Serialize};

/// The entries beyond those of the rows that stand.
const MOST_ENDED: usize = 4 * MOST_EXPECTATIONS;

/// A clone shares the entries.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ExpectedRows {
    entries: Arc<BTreeMap<ExpectationKey, ExpectedEntry>>,
    /// No entry that was dropped had a greater version or stamp.
    forgotten: Write,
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
        entries.extend(written);
        entries.values_mut().for_each(|entry| _ = entry.row.take_if(|row| row.expires_ms <= now));
        let ended = entries.iter().filter(|(_, entry)| entry.row.is_none());
        let mut ended = Vec::from_iter(ended.map(|(&key, entry)| (entry.write, key)));
        ended.sort_by_key(|(write, _)| write.stamp);
        for (write, key) in &ended[..ended.len().saturating_sub(MOST_ENDED)] {
            entries.remove(key);
            forgotten = Write {
                version: forgotten.version.max(write.version),
                stamp: forgotten.stamp.max(write.stamp),
            };
        }
        Self { entries: entries.into(), forgotten }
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
