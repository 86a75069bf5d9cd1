//! What a recovery keeps of a damaged history: every slot that is known to belong to it, on both sides of each hole.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_ledger::{Gap, LedgerId, Link, Slot};
use floodwatch_model::names::RegionName;
use floodwatch_model::time::Epoch;
use floodwatch_model::verdict::Ruling;
use floodwatch_record::{Change, End, Entry, Key, Record, RegionState, State};
use serde::{Deserialize, Serialize};

use crate::Store;
use crate::error::Result;
use crate::index::Mark;

const RESTORED: &str = "restored";

/// What backups have told of a history beside its slots. Past a disk's head, nothing else vouches for what follows a hole.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Restored {
    pub holes: Vec<Gap>,
    /// The state after a slot.
    pub checkpoint: Option<(Link, Vec<u8>)>,
}

impl Restored {
    /// A recovery leaves the file behind, under a ledger that is no longer the disk's.
    pub fn load(store: &Store) -> Self {
        let saved = store.folder().load::<(Option<LedgerId>, Self)>(RESTORED);
        saved.filter(|(ledger, _)| *ledger == store.ledger()).unwrap_or_default().1
    }

    pub fn add_to(self, store: &Store) -> Result<()> {
        let mut all = Self::load(store);
        all.holes.retain(|hole| !self.holes.contains(hole));
        all.holes.extend(self.holes);
        all.checkpoint = all.checkpoint.max(self.checkpoint);
        store.folder().save(RESTORED, &(store.ledger(), all))
    }

    /// A slot that was only voted for may have lost to another.
    pub fn contradicts(&self, slot: &Slot) -> bool {
        self.holes.iter().any(|hole| hole.last.number == slot.number() && hole.last != slot.link())
    }

    /// The hole that begins after `base`. None if nothing is known to follow, so that the history had better end here.
    pub fn hole_after(&self, store: &Store, base: Link, voted: Option<&Slot>) -> Option<Gap> {
        let held = store.0.held.lock().clone();
        let mut last = base;
        loop {
            let next = last.number + 1;
            let own = (next <= held.head.number).then(|| store.gap_from(next, &held));
            let told = self.holes.iter().filter(|hole| (hole.first..=hole.last.number).contains(&next));
            last = told.chain(&own).map(|hole| hole.last).min()?;
            let is_followed = store.archived(last.number + 1).iter().chain(voted).any(|it| it.prev() == last);
            if is_followed || self.checkpoint.as_ref().is_some_and(|(link, _)| link.number <= last.number) {
                return Some(Gap { first: base.number + 1, last });
            }
        }
    }
}

/// What the entries after a hole show of the verdicts in it, where no checkpoint covers that.
#[derive(Default)]
pub(crate) struct Traces {
    /// The latest verdict of each region that they hold or name, and when.
    latest: BTreeMap<RegionName, (u64, Epoch)>,
    /// The slot of the last verdict that they hold.
    last_slots: BTreeMap<RegionName, u64>,
}

impl Traces {
    /// Call it before the entry is applied.
    pub fn follow(&mut self, state: &State, slot: u64, entry: &mut Entry) {
        let mut note = |region: &RegionName, seq, epoch| {
            let latest = self.latest.entry(region.clone()).or_insert((seq, epoch));
            *latest = (seq, epoch).max(*latest);
        };
        if let Some(record) = entry.verdict_mut() {
            record.ended.extend(lost_ends(state.region(&record.region), record));
            note(&record.region, record.seq, record.epoch);
            self.last_slots.insert(record.region.clone(), slot);
        } else if let Some(given) = entry.order() {
            let named = given.attack.iter().map(|id| (&id.region, &id.seq)).chain(&given.up_to);
            named.filter(|(_, seq)| **seq > 0).for_each(|(region, seq)| note(region, *seq, given.at.epoch()));
        }
    }

    /// The holes after a region's last verdict may have held more, which were shown. The index knows their numbers as
    /// far as it had come. Beyond that, the log puts at most one of each region in a slot.
    pub fn allow_for(&mut self, holes: &[Gap], index: &Mark, state: &State) {
        let indexed_to = index.holes.first().map_or(index.link.number, |hole| hole.first - 1);
        let epoch = state.regions().filter_map(|(_, it)| Some(it.head()?.epoch)).max().unwrap_or(Epoch(0));
        let names: BTreeSet<_> = state.regions().map(|(name, _)| name).chain(index.seqs.keys()).collect();
        for name in names {
            let known_to = indexed_to.max(self.last_slots.get(name).copied().unwrap_or(0));
            let unknown: u64 =
                holes.iter().map(|it| it.last.number.saturating_sub(known_to.max(it.first - 1))).sum();
            let known = state.region(name).head().map(|head| head.seq).max(index.seqs.get(name).copied());
            let latest = self.latest.entry(name.clone()).or_insert((0, epoch));
            latest.0 = latest.0.max(known.unwrap_or(0) + unknown);
        }
    }

    /// The verdicts without which the state would mislead. One goes past each number that may have been used, so that
    /// none gets a second meaning. One closes each alarm whose attacks all began in a hole, which would else be
    /// taken for an alarm of format 1. The judges begin again whatever still goes on.
    pub fn into_verdicts(self, state: &State) -> Vec<Record> {
        let verdict = |(name, (seq, epoch)): (RegionName, (u64, Epoch))| {
            let region = state.region(&name);
            let own = region.head().map_or((0, epoch), |head| (head.seq, head.epoch));
            let (status, summary) = match region.head().filter(|_| !region.open().is_empty()) {
                Some(head) => (Ruling::Attack, head.summary.clone()),
                None => (Ruling::Clear, Default::default()),
            };
            let (began, changed, ended) = Default::default();
            (seq > own.0 || region.migrated_alarm().is_some()).then(|| {
                let (seq, epoch) = (seq.max(own.0) + 1, Epoch(epoch.max(own.1).0 + 1));
                Record { region: name, seq, epoch, status, began, changed, ended, summary }
            })
        };
        self.latest.into_iter().filter_map(verdict).collect()
    }
}

/// The ends that a verdict shows to have been in a hole: of every attack if it is a clear, and else of those whose
/// victim it opens again. The judges end any other that is over.
fn lost_ends(region: &RegionState, record: &Record) -> Vec<End> {
    let ending: BTreeSet<_> = record.ended.iter().map(|end| end.last.key).collect();
    let opening = record.keyed_begins().filter(|(key, _)| !ending.contains(key));
    let over: BTreeSet<Key> = match record.status {
        Ruling::Clear => region.open().keys().copied().collect(),
        Ruling::Attack => opening.filter_map(|(_, begin)| region.key_of(begin.victim)).collect(),
    };
    // The last moment at which it is known to have been open.
    let at = region.head().map_or(record.epoch, |head| head.epoch).start();
    let end = |key: &Key| {
        let begin = &region.open()[key];
        let last = Change { key: *key, victim: begin.victim, profile: begin.profile.clone() };
        End { last, began: None, ended: at, calm_until: at }
    };
    over.difference(&ending).map(end).collect()
}
