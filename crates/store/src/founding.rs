//! Founds a ledger on a history that no log is deciding: one of format 1, or what is left after a loss.

use std::collections::BTreeSet;
use std::mem;

use floodwatch_ledger::{Gap, LedgerId, Link, Slot, Stored, Write};
use floodwatch_model::names::{RegionName, ServerName};
use floodwatch_record::{Entry, Record, State};

use crate::Store;
use crate::archive::Reading;
use crate::contents;
use crate::error::{Result, StoreError};
use crate::packer::Packer;
use crate::remains::{Restored, Traces};

const SLOTS_PER_WRITE: usize = 64;

/// Nothing of it counts until [`Self::finish`] has returned.
pub struct Founding {
    store: Store,
    state: State,
    packer: Packer,
    missing: Vec<Gap>,
    /// The holes that no checkpoint covers, so that the state lacks what they held.
    skipped: Vec<Gap>,
    traces: Traces,
    restored: Restored,
    slots: Vec<Slot>,
    voters: BTreeSet<ServerName>,
}

impl Founding {
    /// On a disk that has never belonged to a ledger. It drops what an interrupted attempt left.
    pub fn anew(store: &Store) -> Result<Self> {
        assert!(store.ledger().is_none(), "a ledger's history is never dropped");
        store.0.archive.clear()?;
        Ok(Self::at(store, Link::default(), State::default()))
    }

    /// On as much as this disk can vouch for: its checkpoint, the slots after that, restored ones too, and then the
    /// slot that it voted for, which may have been shown.
    pub fn on_what_is_left(store: &Store, stored: &Stored) -> Result<Self> {
        let mut founding = match &stored.checkpoint {
            Some(checkpoint) => Self::at(store, checkpoint.link, contents::state(&checkpoint.state)?),
            None => Self::at(store, Link::default(), State::default()),
        };
        // A disk without a journal cannot tell what it lacks. The scrub will.
        let (missing, base) = (stored.meta.iter().flat_map(|meta| meta.missing()), founding.base());
        let below = missing.filter(|gap| gap.first <= base.number);
        founding.missing.extend(below.map(|gap| Gap { last: gap.last.min(base), ..*gap }));
        founding.go_through(Restored::load(store), stored.meta.as_ref().and_then(|meta| meta.voted()))
    }

    /// Takes the stored slots after the base, and goes past the holes between them.
    pub(crate) fn go_through(mut self, restored: Restored, voted: Option<&Slot>) -> Result<Self> {
        self.flush()?;
        self.restored = restored;
        self.restored.checkpoint.take_if(|(link, _)| link.number <= self.packer.base.number);
        loop {
            self.adopt_archive(self.store.0.archive.end()?)?;
            let hole = self.restored.hole_after(&self.store, self.base(), voted);
            if let Some(voted) = voted.filter(|voted| hole.is_none_or(|hole| hole.last == voted.link()))
                && self.adopt(voted)?
            {
                self.slots.push(voted.clone());
            } else if let Some(hole) = hole {
                self.missing.push(hole);
                self.skipped.push(hole);
                self.arrive(hole.last)?;
            } else {
                return Ok(self);
            }
        }
    }

    fn at(store: &Store, base: Link, state: State) -> Self {
        let mut packer = Packer::default();
        packer.base = base;
        Self {
            store: store.clone(),
            state,
            packer,
            missing: Vec::new(),
            skipped: Vec::new(),
            traces: Traces::default(),
            restored: Restored::default(),
            slots: Vec::new(),
            voters: BTreeSet::new(),
        }
    }

    /// The stored slots before `end`, as far as they follow each other.
    fn adopt_archive(&mut self, end: u64) -> Result<()> {
        loop {
            let page = self.store.0.archive.page(self.base().number + 1..end, Reading::Forwards);
            if page.is_empty() {
                return Ok(());
            }
            for slot in page {
                if !slot.map_or(Ok(false), |slot| self.adopt(&slot))? {
                    return Ok(());
                }
            }
        }
    }

    fn adopt(&mut self, slot: &Slot) -> Result<bool> {
        let follows = slot.prev() == self.packer.base && !self.restored.contradicts(slot);
        if follows {
            for mut entry in contents::entries(slot)? {
                if !self.skipped.is_empty() {
                    self.traces.follow(&self.state, slot.number(), &mut entry);
                }
                self.state.apply(&entry);
            }
            self.arrive(slot.link())?;
            self.voters.extend(slot.members().into_iter().flat_map(|members| &members.voters).cloned());
        }
        Ok(follows)
    }

    /// A backup's checkpoint knows what the holes before it held.
    fn arrive(&mut self, base: Link) -> Result<()> {
        self.packer.base = base;
        if let Some((link, state)) = self.restored.checkpoint.take_if(|(link, _)| link.number <= base.number)
        {
            self.state = contents::state(&state)?;
            self.skipped.retain(|hole| hole.last.number > link.number);
        }
        Ok(())
    }

    /// The holes so far, as far as they are known without a scrub.
    pub fn missing(&self) -> &[Gap] {
        &self.missing
    }

    /// The slots so far that the archive lacks.
    pub(crate) fn unstored(&self) -> &[Slot] {
        &self.slots
    }

    /// The holes of which even the effect is lost, on open attacks, orders and maintenance.
    pub fn skipped(&self) -> &[Gap] {
        &self.skipped
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    /// Every server that the slots so far have made a voter.
    pub fn voters(&self) -> &BTreeSet<ServerName> {
        &self.voters
    }

    /// The last slot so far.
    pub fn base(&self) -> Link {
        self.packer.base
    }

    /// Zero before the region's first verdict.
    pub fn seq(&self, region: &RegionName) -> u64 {
        self.state.region(region).head().map_or(0, |head| head.seq)
    }

    pub fn push(&mut self, entry: &Entry) -> Result<()> {
        if let Some(Record { region, seq, epoch, .. }) = entry.verdict() {
            let head = self.state.region(region).head();
            if !head.map_or(*seq == 1, |head| *seq == head.seq + 1 && *epoch > head.epoch) {
                return Err(StoreError::Misfit { region: region.clone(), seq: *seq });
            }
        }
        self.add(entry)
    }

    fn add(&mut self, entry: &Entry) -> Result<()> {
        self.state.apply(entry);
        self.packer.push(entry).map_or(Ok(()), |slot| self.write(slot))
    }

    /// Puts the entries since the last call in a slot of their own.
    pub fn end_slot(&mut self) -> Result<()> {
        self.packer.end_slot().map_or(Ok(()), |slot| self.write(slot))
    }

    fn flush(&mut self) -> Result<()> {
        self.end_slot()?;
        self.store.0.archive.put(&mem::take(&mut self.slots))
    }

    /// Makes this history that of `founding`, the slot by which another member has founded a ledger. Where the two
    /// differ, `fetch` must give that member's page of slots up to a number.
    pub fn finish_like<E: From<StoreError>>(
        mut self,
        founding: &Slot,
        fetch: impl Fn(u64) -> Result<Vec<Slot>, E>,
    ) -> Result<Stored, E> {
        self.flush()?;
        let mut last = founding.prev();
        while last.number > 0 && self.store.archived(last.number).is_none_or(|own| own.link() != last) {
            let page = fetch(last.number)?;
            let is_chained = page.windows(2).all(|pair| pair[1].prev() == pair[0].link());
            if !is_chained || page.last().map(Slot::link) != Some(last) {
                return Err(StoreError::Incomplete.into());
            }
            self.store.0.archive.put(&page)?;
            last = page[0].prev();
        }
        if self.base() != founding.prev() {
            self = Self::at(&self.store, Link::default(), State::default());
            self.adopt_archive(founding.number())?;
        }
        let members = founding.members().filter(|_| self.base() == founding.prev());
        let members = members.ok_or(StoreError::Incomplete)?;
        Ok(self.finish_as(members.ledger, members.voters.iter().cloned())?)
    }

    /// Stores a slot, and leaves the state as it is.
    pub(crate) fn write(&mut self, slot: Slot) -> Result<()> {
        let is_past_a_hole = self.slots.last().is_some_and(|last| last.link() != slot.prev());
        if is_past_a_hole || self.slots.len() >= SLOTS_PER_WRITE {
            self.store.0.archive.put(&mem::take(&mut self.slots))?;
        }
        self.slots.push(slot);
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
        if !self.skipped.is_empty() {
            self.traces.allow_for(&self.skipped, &self.store.0.index.mark.lock(), &self.state);
        }
        for record in mem::take(&mut self.traces).into_verdicts(&self.state) {
            self.add(&Entry::Verdict(record))?;
        }
        if !self.skipped.is_empty() {
            self.state.on_slots_lost();
        }
        self.flush()?;
        self.store.0.archive.sync()?;
        let index = &self.store.0.index;
        if index.mark.lock().link.number > self.base().number || !self.skipped.is_empty() {
            // It may hold verdicts that were given up.
            *index.mark.lock() = Default::default();
            index.save()?;
        }
        let write =
            Write::found(ledger, voters, (self.packer.base, self.state.checkpoint().into()), &self.missing);
        self.store.write(&write)?;
        Ok(Stored { meta: Some(write.meta), checkpoint: write.checkpoint, tail: Vec::new() })
    }
}
