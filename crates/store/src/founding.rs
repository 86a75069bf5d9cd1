//! Founds a ledger on a history that no log is deciding: one of format 1, or what is left after a loss.

use std::mem;

use bytes::Bytes;
use floodwatch_ledger::{Gap, LedgerId, Link, Slot, Stored, Write};
use floodwatch_model::names::{RegionName, ServerName};
use floodwatch_record::{Entry, Record, State};

use crate::archive::Reading;
use crate::error::{Result, StoreError};
use crate::{Store, format1};

/// Reading one verdict costs its whole slot.
const SLOT_BYTES: usize = 4 << 10;
const SLOTS_PER_WRITE: usize = 64;

/// Nothing of it counts until [`Self::finish`] has returned.
pub struct Founding {
    store: Store,
    state: State,
    base: Link,
    missing: Vec<Gap>,
    entries: Vec<Bytes>,
    entry_bytes: usize,
    slots: Vec<Slot>,
}

impl Founding {
    /// On a disk that has never belonged to a ledger. It drops what an interrupted attempt left.
    pub fn anew(store: &Store) -> Result<Self> {
        assert!(store.ledger().is_none(), "a ledger's history is never dropped");
        store.0.archive.clear()?;
        Ok(Self::at(store, Link::default(), State::default()))
    }

    /// On as much as this disk can vouch for by the chain: its checkpoint, the slots that follow it, restored
    /// ones too, and then the slot that it voted for, which may have been shown.
    pub fn on_what_is_left(store: &Store, stored: &Stored) -> Result<Self> {
        let checkpoint = stored.checkpoint.as_ref();
        let start = checkpoint.and_then(|at| Some(Self::at(store, at.link, State::restore(&at.state).ok()?)));
        let mut founding = start.unwrap_or_else(|| Self::at(store, Link::default(), State::default()));
        // A disk without a journal cannot tell what it lacks. The scrub will.
        let missing = stored.meta.iter().flat_map(|meta| meta.missing());
        founding.missing.extend(missing.filter(|gap| gap.last.number <= founding.base.number));
        loop {
            let page =
                store.0.archive.page(founding.base.number + 1..store.0.archive.end()?, Reading::Forwards);
            if page.is_empty()
                || !page.iter().all(|slot| slot.as_ref().is_some_and(|slot| founding.adopt(slot)))
            {
                break;
            }
        }
        if let Some(voted) = stored.meta.as_ref().and_then(|meta| meta.voted())
            && founding.adopt(voted)
        {
            founding.slots.push(voted.clone());
        }
        Ok(founding)
    }

    fn at(store: &Store, base: Link, state: State) -> Self {
        let (missing, entries, slots) = Default::default();
        Self { store: store.clone(), state, base, missing, entries, entry_bytes: 0, slots }
    }

    fn adopt(&mut self, slot: &Slot) -> bool {
        let follows = slot.prev() == self.base;
        if follows {
            slot.entries()
                .iter()
                .flat_map(|entry| Entry::decode(entry))
                .for_each(|entry| self.state.apply(&entry));
            self.base = slot.link();
        }
        follows
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    /// The last slot so far.
    pub fn base(&self) -> Link {
        self.base
    }

    /// Zero before the region's first verdict.
    pub fn seq(&self, region: &RegionName) -> u64 {
        self.state.region(region).head().map_or(0, |head| head.seq)
    }

    pub fn push_old(&mut self, verdict: format1::Verdict) -> Result<()> {
        self.push(&Entry::Verdict(Record::migrated(&verdict.into())))
    }

    pub fn push(&mut self, entry: &Entry) -> Result<()> {
        if let Entry::Verdict(Record { region, seq, epoch, .. }) = entry {
            let head = self.state.region(region).head();
            if !head.map_or(*seq == 1, |head| *seq == head.seq + 1 && *epoch > head.epoch) {
                return Err(StoreError::Misfit { region: region.clone(), seq: *seq });
            }
        }
        self.state.apply(entry);
        let entry = Bytes::from(entry.encode());
        self.entry_bytes += entry.len();
        self.entries.push(entry);
        if self.entry_bytes >= SLOT_BYTES {
            self.end_slot()?;
        }
        Ok(())
    }

    /// Puts the entries since the last call in a slot of their own.
    pub fn end_slot(&mut self) -> Result<()> {
        if !self.entries.is_empty() {
            let slot = Slot::after(self.base, None, &mem::take(&mut self.entries));
            (self.base, self.entry_bytes) = (slot.link(), 0);
            self.write(slot)?;
        }
        Ok(())
    }

    /// It must follow the last.
    pub(crate) fn push_slot(&mut self, slot: Slot) -> Result<()> {
        assert!(self.adopt(&slot), "a backup's chain was checked");
        self.write(slot)
    }

    fn write(&mut self, slot: Slot) -> Result<()> {
        self.slots.push(slot);
        if self.slots.len() >= SLOTS_PER_WRITE {
            self.store.0.archive.put(&mem::take(&mut self.slots))?;
        }
        Ok(())
    }

    /// Draws the new ledger's identity, and returns what a start would read.
    pub fn finish(self, voters: impl IntoIterator<Item = ServerName>) -> Result<Stored> {
        self.finish_as(LedgerId(rand::random()), voters)
    }

    /// For several disks that are given one history.
    pub fn finish_as(
        mut self,
        ledger: LedgerId,
        voters: impl IntoIterator<Item = ServerName>,
    ) -> Result<Stored> {
        self.end_slot()?;
        self.store.0.archive.put(&self.slots)?;
        self.store.0.archive.sync()?;
        let write = Write::found(ledger, voters, (self.base, self.state.checkpoint().into()), &self.missing);
        self.store.write(&write)?;
        let mut mark = self.store.0.index.mark.lock();
        if mark.link.number > self.base.number {
            // It holds verdicts that were given up.
            *mark = Default::default();
        }
        Ok(Stored { meta: Some(write.meta), checkpoint: write.checkpoint, tail: Vec::new() })
    }
}
