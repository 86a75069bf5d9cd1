//! Everything that a server may tell readers at one moment, as one immutable value.
//!
//! All subscribers pull from the newest feed, so nothing is queued for any of them: one that stalls
//! holds only its cursor, and later reads what it missed from the store.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use floodwatch_ledger::{Hash, LedgerId, Link, Slot};
use floodwatch_model::names::RegionName;
use floodwatch_model::status::{Heads, Statuses};
use floodwatch_model::time::Mono;
use floodwatch_model::verdict::Verdict;
use floodwatch_record::State;
use serde::Serialize;

use crate::cursor::{Cursor, CursorError, Place};
use crate::standing_orders::StandingOrders;

/// How many of the newest slots a feed holds, and how many of their stored bytes. They may not be in this
/// server's store yet.
const RECENT_SLOTS: usize = 256;
const RECENT_BYTES: usize = 4 << 20;

/// A value that is turned into JSON at most once, however many readers are sent it.
#[derive(Debug)]
pub struct Shared<T> {
    value: T,
    json: OnceLock<Bytes>,
}

impl<T: Serialize> Shared<T> {
    pub fn new(value: T) -> Arc<Self> {
        Arc::new(Self { value, json: OnceLock::new() })
    }

    pub fn json(&self) -> &Bytes {
        let encode = || serde_json::to_vec(&self.value).expect("the model's types are plain data");
        self.json.get_or_init(|| encode().into())
    }
}

impl<T> Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

#[derive(Debug)]
pub(crate) struct ShownSlot {
    /// None for an entry that is no verdict.
    pub entries: Vec<Option<Arc<Shared<Verdict>>>>,
    pub slot: Slot,
}

/// The end of the log. It changes only with a slot.
#[derive(Clone, Debug, Default)]
pub(crate) struct Tail {
    /// The number of the newest slot.
    pub head: u64,
    hash: Hash,
    /// That of the newest in which an attack began.
    pub last_begin: u64,
    slots: VecDeque<Arc<ShownSlot>>,
    bytes: usize,
    /// Each region's newest `seq`, and a place that is after it.
    pub regions: BTreeMap<RegionName, (u64, Place)>,
    pub orders: Arc<StandingOrders>,
}

impl Tail {
    /// Starts after a checkpoint.
    pub(crate) fn at(Link { number: head, hash }: Link, state: &State) -> Self {
        let seqs = state.regions().filter_map(|(name, region)| Some((name.clone(), region.head()?.seq)));
        let regions = seqs.map(|(region, seq)| (region, (seq, Place::after_slot(head)))).collect();
        Self { head, hash, last_begin: head, regions, ..Self::default() }
    }

    pub(crate) fn push(&mut self, slot: ShownSlot) {
        (self.head, self.hash) = (self.head + 1, slot.slot.link().hash);
        for (verdict, entry) in slot.entries.iter().zip(1..) {
            if let Some(verdict) = verdict {
                self.regions.insert(verdict.region.clone(), (verdict.seq, Place { slot: self.head, entry }));
                self.last_begin = if verdict.began.is_empty() { self.last_begin } else { self.head };
            }
        }
        self.bytes += slot.slot.bytes().len();
        self.slots.push_back(Arc::new(slot));
        while self.slots.len() > RECENT_SLOTS || self.bytes > RECENT_BYTES {
            self.bytes -= self.slots.pop_front().map_or(0, |oldest| oldest.slot.bytes().len());
        }
    }

    pub(crate) fn slot(&self, number: u64) -> Option<&ShownSlot> {
        let age = usize::try_from(self.head.checked_sub(number)?).ok()?;
        Some(&self.slots[self.slots.len().checked_sub(age + 1)?])
    }
}

#[derive(Debug)]
pub struct Feed {
    /// Rises with each feed of one node.
    pub(crate) version: u64,
    pub(crate) made: Mono,
    pub(crate) confirmed: bool,
    pub(crate) is_stalled: bool,
    pub(crate) revision: u64,
    pub(crate) ledger: Option<LedgerId>,
    pub(crate) tail: Arc<Tail>,
    pub(crate) statuses: Arc<Shared<Statuses>>,
}

impl Feed {
    /// Whether a majority of the ledger stands behind it. In the answer to a read this means that
    /// its heads are behind no verdict that any server showed before the read began.
    pub fn is_confirmed(&self) -> bool {
        self.confirmed
    }

    /// Whether what this server's judges find may never be recorded: it has no quorum, or the members cannot write.
    pub fn is_cut_off(&self) -> bool {
        !self.confirmed || self.is_stalled
    }

    /// The number of the configuration's version that the log names, or 0.
    pub fn config_version(&self) -> u64 {
        self.revision
    }

    pub fn statuses(&self) -> &Arc<Shared<Statuses>> {
        &self.statuses
    }

    /// The number of the log's newest slot.
    pub fn last_slot(&self) -> u64 {
        self.tail.head
    }

    /// The log's newest slot.
    pub fn link(&self) -> Link {
        Link { number: self.tail.head, hash: self.tail.hash }
    }

    /// None until the server has joined one.
    pub fn ledger(&self) -> Option<LedgerId> {
        self.ledger
    }

    /// The end of the log. None until the server has joined a ledger.
    pub fn cursor(&self) -> Option<Cursor> {
        Some(Cursor::after(self.ledger?, self.link()))
    }

    /// Whether only the store can say if the cursor is of this history.
    pub fn has_passed(&self, cursor: Cursor) -> bool {
        cursor.slot() <= self.tail.head && self.tail.slot(cursor.slot()).is_none()
    }

    /// Holds a cursor of this ledger against the newest slots.
    pub(crate) fn check(&self, cursor: &mut Cursor) -> Result<(), CursorError> {
        match self.tail.slot(cursor.slot()) {
            _ if self.ledger != Some(cursor.ledger) => Ok(()),
            Some(shown) => cursor.check(&shown.slot),
            None if cursor.place == Place::after_slot(self.tail.head) => cursor.check_link(self.link()),
            None => Ok(()),
        }
    }

    /// The `seq` of the region's newest verdict, or 0.
    pub fn head(&self, region: &RegionName) -> u64 {
        self.tail.regions.get(region).map_or(0, |&(seq, _)| seq)
    }

    /// Of every region that is configured, or has a verdict.
    pub fn heads(&self) -> Heads {
        let names = self.statuses.regions.iter().map(|status| &status.region).chain(self.tail.regions.keys());
        Heads { regions: names.map(|name| (name.clone(), self.head(name))).collect() }
    }

    /// The newest verdict of each region that has had one since `earlier`, as `REGION,SEQ`.
    pub fn heads_since(&self, earlier: &Self) -> Vec<String> {
        let newer = self.tail.regions.iter().filter(|(name, (seq, _))| *seq > earlier.head(name));
        newer.map(|(name, (seq, _))| format!("{name},{seq}")).collect()
    }

    /// All of the region's verdicts after `after`, or none if the first of them is only in the store.
    pub fn verdicts_after(&self, region: &RegionName, after: u64) -> Option<Vec<Arc<Shared<Verdict>>>> {
        let missed = usize::try_from(self.head(region).saturating_sub(after)).ok()?;
        let newest_first = self.tail.slots.iter().flat_map(|slot| slot.entries.iter().flatten()).rev();
        let mut found: Vec<_> = newest_first.filter(|v| v.region == *region).take(missed).cloned().collect();
        found.reverse();
        (found.len() == missed).then_some(found)
    }
}
