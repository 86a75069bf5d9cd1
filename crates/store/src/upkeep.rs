//! The store's work that no alarm waits for: settling writes, indexing, and the scrub.

use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use floodwatch_ledger::{Gap, Link};

use crate::Store;
use crate::error::{Result, StoreError};
use crate::index::{Hole, Mark};
use crate::scrub::Scrub;

/// Bounds what a start must do again.
const SAVE_GAP: Duration = Duration::from_secs(5);
/// Between pages of 256 KB, so the scrub reads 5 MB a second at most.
const SCRUB_GAP: Duration = Duration::from_millis(50);
/// Between passes, unless the last was long.
const SCRUB_REST: Duration = Duration::from_secs(30);
/// A long pass is followed by a rest this many times as long.
const RESTS_PER_PASS: u32 = 9;

/// A gap that has not shrunk for this long is not being filled. A copy turns to another source within a second.
const GAP_PATIENCE: Duration = Duration::from_secs(5);

pub struct Upkeep {
    store: Store,
    /// With when each was first seen as it is.
    gaps: Vec<(Gap, Instant)>,
    save_at: Instant,
    saved: Link,
    /// The pass that writes a damaged index again. Its other rows serve meanwhile.
    rewriting: Option<Mark>,
    scrub: Option<(Scrub, Instant)>,
    scrub_at: Instant,
}

impl Upkeep {
    pub fn new(store: Store, now: Instant) -> Self {
        let saved = store.0.index.mark.lock().link;
        Self {
            store,
            gaps: Vec::new(),
            save_at: now + SAVE_GAP,
            saved,
            rewriting: None,
            scrub: None,
            scrub_at: now,
        }
    }

    /// Does about a page of each job, and returns when there is more to do. Call it after each write too.
    /// Errors are as for [`Store::write`].
    pub fn step(&mut self, now: Instant) -> Result<Instant> {
        if self.store.must_settle() {
            self.store.settle()?;
        }
        self.store.save_spare_checkpoint()?;
        self.mind_gaps(now);
        let is_idle = unless_waiting(self.store.follow())? & unless_waiting(self.rewrite_index())?;
        if now >= self.save_at {
            self.save()?;
            self.save_at = now + SAVE_GAP;
        }
        if now >= self.scrub_at {
            let (scrub, began) = self.scrub.get_or_insert_with(|| (Scrub::new(&self.store), now));
            self.scrub_at = now + SCRUB_GAP;
            if !scrub.step(&self.store)? {
                self.scrub_at = now + SCRUB_REST.max(now.duration_since(*began) * RESTS_PER_PASS);
                self.scrub = None;
            }
        }
        Ok(if is_idle { self.save_at.min(self.scrub_at) } else { now })
    }

    /// Indexes all that it can, and makes that durable.
    pub fn finish(store: &Store) -> Result<()> {
        let mut upkeep = Self::new(store.clone(), Instant::now());
        while !unless_waiting(store.follow())? {}
        store.save_spare_checkpoint()?;
        upkeep.save()
    }

    fn mind_gaps(&mut self, now: Instant) {
        let held = self.store.0.held.lock().clone();
        let since =
            |gap: &Gap| self.gaps.iter().find(|(seen, _)| seen == gap).map_or(now, |(_, since)| *since);
        self.gaps = held.missing.iter().map(|gap| (*gap, since(gap))).collect();
        let lasting_gap_after = |mark: &Mark| {
            let next = held.gap_at(mark.link.number + 1)?;
            self.gaps.iter().any(|(gap, since)| gap == next && now >= *since + GAP_PATIENCE).then_some(next)
        };
        let index = &self.store.0.index;
        let mut mark = index.mark.lock();
        let is_missing =
            |hole: &Hole| held.gap_at(hole.first).is_some_and(|gap| gap.last.number >= hole.last);
        // Past a hole attacks get other numbers, so rows cannot be mended in place.
        let cannot_rewrite = self.rewriting.as_ref().and_then(lasting_gap_after).is_some();
        if cannot_rewrite || !mark.holes.iter().all(is_missing) {
            (*mark, self.rewriting, self.scrub, self.saved) = Default::default();
            self.store.damage().count_repairs(index.is_damaged.swap(false, SeqCst).into());
        } else if let Some(gap) = lasting_gap_after(&mark) {
            mark.pass(gap);
        }
    }

    fn save(&mut self) -> Result<()> {
        self.store.settle()?;
        let link = self.store.0.index.mark.lock().link;
        if link != self.saved {
            self.store.0.index.save()?;
            self.saved = link;
        }
        Ok(())
    }

    /// Returns whether it is done.
    fn rewrite_index(&mut self) -> Result<bool> {
        let index = &self.store.0.index;
        if !index.is_damaged.load(SeqCst) {
            return Ok(true);
        }
        let mark = self.rewriting.get_or_insert_default();
        let page = self.store.slots(mark.link.number)?;
        index.extend(mark, &page)?;
        if page.is_empty() {
            index.save()?;
            index.is_damaged.store(false, SeqCst);
            self.store.damage().count_repairs(1);
            // The scrub may have counted rows that were not yet written.
            (self.rewriting, self.scrub) = (None, None);
        }
        Ok(page.is_empty())
    }
}

/// A job that needs a slot from a peer has nothing to do until the write that brings it.
fn unless_waiting(is_done: Result<bool>) -> Result<bool> {
    if let Err(StoreError::Incomplete) = is_done { Ok(true) } else { is_done }
}
