//! Everything that a server may tell readers at one moment, as one immutable value.
//!
//! All subscribers pull from the newest feed, so nothing is queued for any of them: one that stalls
//! holds a single feed, and later reads what it missed from the store.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use floodwatch_model::names::RegionName;
use floodwatch_model::status::Statuses;
use floodwatch_model::verdict::Verdict;
use serde::Serialize;

use crate::cursor::Cursor;

/// How many of a region's newest verdicts a feed holds. They may not be in this server's store yet.
pub(crate) const RECENT: usize = 32;

/// A value that is turned into JSON at most once, however many readers are sent it.
#[derive(Debug)]
pub struct Shared<T> {
    value: T,
    json: OnceLock<String>,
}

impl<T: Serialize> Shared<T> {
    pub(crate) fn new(value: T) -> Arc<Self> {
        Arc::new(Self { value, json: OnceLock::new() })
    }

    pub fn json(&self) -> &str {
        self.json
            .get_or_init(|| serde_json::to_string(&self.value).expect("the model's types are plain data"))
    }
}

impl<T> Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

/// Each region's newest verdicts, oldest first and without a gap. It changes only with a verdict.
#[derive(Clone, Debug, Default)]
pub(crate) struct Tails {
    regions: BTreeMap<RegionName, Arc<[Arc<Shared<Verdict>>]>>,
    cursor_text: OnceLock<Arc<str>>,
}

impl Tails {
    pub(crate) fn push(&mut self, verdict: Verdict) {
        let tail = self.regions.entry(verdict.region.clone()).or_default();
        let follows = tail.last().is_some_and(|head| head.seq + 1 == verdict.seq);
        let kept = if follows { &tail[tail.len().saturating_sub(RECENT - 1)..] } else { &[] };
        *tail = kept.iter().cloned().chain([Shared::new(verdict)]).collect();
        self.cursor_text = OnceLock::new();
    }

    pub(crate) fn head(&self, region: &RegionName) -> Option<&Verdict> {
        self.regions.get(region)?.last().map(|head| &head.value)
    }

    pub(crate) fn heads(&self) -> impl Iterator<Item = (&RegionName, u64)> {
        self.regions.iter().filter_map(|(region, tail)| Some((region, tail.last()?.seq)))
    }

    pub(crate) fn cursor(&self) -> Cursor {
        self.heads().map(|(region, seq)| (region.clone(), seq)).collect()
    }

    pub(crate) fn cursor_text(&self) -> Arc<str> {
        self.cursor_text.get_or_init(|| self.cursor().to_string().into()).clone()
    }
}

#[derive(Debug)]
pub struct Feed {
    /// Rises with each feed of one node.
    pub(crate) version: u64,
    pub(crate) confirmed: bool,
    pub(crate) tails: Arc<Tails>,
    pub(crate) statuses: Arc<Shared<Statuses>>,
}

impl Feed {
    /// Whether a majority of the ledger stands behind it. In the answer to a read this means that
    /// its heads are behind no verdict that any server showed before the read began.
    pub fn is_confirmed(&self) -> bool {
        self.confirmed
    }

    pub fn statuses(&self) -> &Arc<Shared<Statuses>> {
        &self.statuses
    }

    /// The `seq` of the region's newest verdict, or 0.
    pub fn head(&self, region: &RegionName) -> u64 {
        self.tails.head(region).map_or(0, |head| head.seq)
    }

    /// All of the region's verdicts after `after`, or none if the first of them is only in the store.
    pub fn verdicts_after(&self, region: &RegionName, after: u64) -> Option<&[Arc<Shared<Verdict>>]> {
        let tail = self.tails.regions.get(region).map_or(&[][..], |tail| tail);
        let missed = usize::try_from(self.head(region).saturating_sub(after)).ok()?;
        Some(&tail[tail.len().checked_sub(missed)?..])
    }
}
