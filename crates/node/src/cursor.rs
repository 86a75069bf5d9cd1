//! A stream's position, as the text of an event's `id`.
//!
//! It names regions, never their places in a configuration, so it holds on any server and across
//! revisions. A region that it does not name is at 0.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use floodwatch_model::names::RegionName;

/// Room for the most regions with the longest names, and as many again that have been retired.
const MAX_CURSOR_LEN: usize = 36 * 1024;
const VERSION: &str = "v1";

/// For each region, the `seq` of the last verdict that a subscriber was given or chose to skip.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cursor(BTreeMap<RegionName, u64>);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum CursorError {
    #[error("the cursor is not the id of an event of this stream: resend one exactly, or send none")]
    Malformed,
    #[error(
        "the cursor is at verdict {seq} of region {region}, but the ledger ends at {head}: it comes \
         from another cluster, or from before a recovery that lost verdicts. Start again without it"
    )]
    Ahead { region: RegionName, seq: u64, head: u64 },
}

impl Cursor {
    pub fn seq(&self, region: &RegionName) -> u64 {
        self.0.get(region).copied().unwrap_or(0)
    }

    pub(crate) fn set(&mut self, region: &RegionName, seq: u64) {
        self.0.insert(region.clone(), seq);
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (&RegionName, u64)> {
        self.0.iter().map(|(region, &seq)| (region, seq))
    }
}

impl FromIterator<(RegionName, u64)> for Cursor {
    fn from_iter<I: IntoIterator<Item = (RegionName, u64)>>(seqs: I) -> Self {
        Self(seqs.into_iter().filter(|&(_, seq)| seq > 0).collect())
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // Each subscriber makes one for most verdicts of a burst, where a `write!` for each region is slow.
        let (mut text, mut digits) = (String::with_capacity(16 * self.0.len()), itoa::Buffer::new());
        text.push_str(VERSION);
        for (region, seq) in self.iter() {
            text.extend(["~", region.as_str(), ":", digits.format(seq)]);
        }
        // The closing mark keeps a cursor that was cut short from passing for an earlier one.
        text.push('~');
        f.write_str(&text)
    }
}

impl FromStr for Cursor {
    type Err = CursorError;

    fn from_str(text: &str) -> Result<Self, CursorError> {
        let entry = |entry: &str| {
            let (region, seq) = entry.split_once(':')?;
            Some((region.parse().ok()?, seq.parse().ok()?))
        };
        let parse = || {
            let entries = text.strip_prefix(VERSION)?.strip_prefix('~')?.split_terminator('~');
            let cursor: Self = entries.map(entry).collect::<Option<_>>()?;
            (cursor.to_string() == text).then_some(cursor)
        };
        (text.len() <= MAX_CURSOR_LEN).then(parse).flatten().ok_or(CursorError::Malformed)
    }
}
