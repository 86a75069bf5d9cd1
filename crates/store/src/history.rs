//! The archive as readers may use it: only what the log says that this disk holds. Anything else that
//! cannot be read is damage.

use std::ops::RangeInclusive;

use floodwatch_ledger::{Gap, Link, PAGE_BYTES, Slot};

use crate::Store;
use crate::archive::Reading;
use crate::error::{Result, StoreError};
use crate::held::Held;

impl Store {
    /// The newest slot that was written.
    pub fn head(&self) -> Link {
        self.0.held.lock().head
    }

    /// How many slots up to the head are still to come from peers.
    pub fn missing(&self) -> u64 {
        self.0.held.lock().missing.iter().map(|gap| gap.last.number + 1 - gap.first).sum()
    }

    /// No server can fill these gaps, so backups and searches need not wait for them. None is no news.
    pub fn on_lost(&self, gaps: &[Gap]) {
        if !gaps.is_empty() {
            *self.0.lost.lock() = gaps.into();
        }
    }

    /// The slots that no server has.
    pub fn lost(&self) -> Vec<Gap> {
        let mut lost = self.0.lost.lock().clone();
        let held = self.0.held.lock();
        lost.retain(|gap| held.missing.contains(gap));
        lost
    }

    /// Whether no server has that slot.
    pub fn is_lost(&self, number: u64) -> bool {
        self.lost().iter().any(|gap| (gap.first..=gap.last.number).contains(&number))
    }

    /// Whether no other server has more of the history up to this disk's head.
    pub fn has_all_that_is_left(&self) -> bool {
        let lost = self.lost();
        self.0.held.lock().missing == lost
    }

    /// Every slot that this disk lacks or cannot read. It checks all of the disk.
    pub fn holes(&self) -> Result<Vec<Gap>> {
        self.scrub()?;
        let mut holes = self.damaged();
        holes.extend(&self.0.held.lock().missing);
        holes.sort_by_key(|hole| hole.first);
        Ok(holes)
    }

    /// About a page of the slots after `after`. It is empty only at the head.
    pub fn slots(&self, after: u64) -> Result<Vec<Slot>> {
        self.few_slots(after, PAGE_BYTES)
    }

    /// As [`Self::slots`], for a caller that may hold them for long. The last slot may pass the limit.
    pub fn few_slots(&self, after: u64, bytes: usize) -> Result<Vec<Slot>> {
        if after >= self.head().number {
            return Ok(Vec::new());
        }
        let page = self.read(after + 1..=u64::MAX, Reading::Only(bytes));
        if page.is_empty() { Err(StoreError::Incomplete) } else { Ok(page) }
    }

    pub(crate) fn slot(&self, number: u64) -> Result<Slot> {
        self.read(number..=number, Reading::Forwards).pop().ok_or(StoreError::Incomplete)
    }

    /// Whether this disk's history is known to have that slot, held or not.
    pub(crate) fn vouches_for(&self, link: Link) -> bool {
        let ends_a_gap = self.0.held.lock().missing.iter().any(|gap| gap.last == link);
        ends_a_gap || self.slot(link.number + 1).is_ok_and(|next| next.prev() == link)
    }

    /// The slot that founded the ledger, if this disk has all before it and none after.
    pub fn founding_slot(&self) -> Option<Slot> {
        let head = self.slot(self.head().number).ok().filter(|_| self.missing() == 0)?;
        (head.members()?.founded == head.number()).then_some(head)
    }

    /// The answer to the log's `Load`: about a page from the end of the range, in ascending order.
    pub fn load(&self, range: RangeInclusive<u64>) -> Vec<Slot> {
        self.read(range, Reading::Backwards)
    }

    /// Stops at a slot that is missing or damaged.
    pub(crate) fn read(&self, range: RangeInclusive<u64>, how: Reading) -> Vec<Slot> {
        let from = if how == Reading::Backwards { *range.end() } else { *range.start() };
        let Some(held) = self.0.held.lock().stretch(from) else { return Vec::new() };
        let numbers = *range.start().max(held.start())..range.end().min(held.end()) + 1;
        let mut page = self.0.archive.page(numbers, how);
        if how == Reading::Backwards {
            if let Some(bad) = page.iter().rposition(Option::is_none) {
                self.damage().want(from - (page.len() - 1 - bad) as u64);
                page.drain(..bad);
            }
        } else if let Some(bad) = page.iter().position(Option::is_none) {
            self.damage().want(from + bad as u64);
            page.truncate(bad);
        }
        page.into_iter().flatten().collect()
    }

    /// The damage that readers and the scrub have found, and that the log has not yet noted.
    pub fn damaged(&self) -> Vec<Gap> {
        let (mut held, mut found) = (self.0.held.lock().clone(), Vec::new());
        for number in self.damage().wanted() {
            if number <= held.head.number && held.gap_at(number).is_none() {
                found.push(self.gap_from(number, &held));
                held.missing.extend(found.last());
            }
        }
        found
    }

    /// It ends where a whole slot, or the log, vouches for a hash.
    pub(crate) fn gap_from(&self, first: u64, held: &Held) -> Gap {
        let next_gap = held.missing.iter().find(|gap| gap.last.number >= first);
        let (end, last) = next_gap.map_or((held.head.number + 1, held.head), |gap| (gap.first, gap.last));
        let mut from = first + 1;
        while from < end {
            let page = self.0.archive.page(from..end, Reading::Forwards);
            if let Some(whole) = page.iter().flatten().next() {
                return Gap { first, last: whole.prev() };
            }
            from += page.len() as u64;
        }
        Gap { first, last }
    }
}
