//! Reads everything from the disk, a page at a time, so that damage is found while other copies are whole.

use floodwatch_model::names::RegionName;

use crate::archive::Reading;
use crate::error::Result;
use crate::index::{MARK, Mark};
use crate::kept::KEPT;
use crate::label::LABEL;
use crate::store::{CHECKPOINT, LEDGER};
use crate::table::{Row, Table};
use crate::{Store, revisions};

const PAGE_ROWS: u64 = 8192;

/// One pass over what was indexed or written when it began.
pub struct Scrub {
    head: u64,
    mark: Mark,
    part: Part,
    /// The next slot or row.
    next: u64,
}

enum Part {
    Slots,
    Verdicts(RegionName),
    Begins,
    Keys,
    Past,
    /// With the whole rows so far. An open attack's is blank, so only their number shows a zeroed page.
    Ends(u64),
}

impl Store {
    /// A whole pass at once. [`Self::damage`] tells what it found.
    pub fn scrub(&self) -> Result<()> {
        let mut scrub = Scrub::new(self);
        while scrub.step(self)? {}
        Ok(())
    }
}

impl Scrub {
    pub fn new(store: &Store) -> Self {
        let mark = store.0.index.mark.lock().clone();
        Self { head: store.head().number, mark, part: Part::Slots, next: 1 }
    }

    /// Returns whether the pass goes on.
    pub fn step(&mut self, store: &Store) -> Result<bool> {
        let index = &store.0.index;
        match &self.part {
            Part::Slots => {
                self.check_slots(store);
                if self.next > self.head {
                    self.turn_to_region_after(None);
                }
            }
            Part::Verdicts(region) => {
                let (region, end) = (region.clone(), self.mark.seqs[region] + 1);
                if self.rows(&*index.verdicts(&region)?, end).iter().any(|row| row.whole().is_none()) {
                    index.on_damage();
                }
                if self.next >= end {
                    self.turn_to_region_after(Some(region));
                }
            }
            Part::Begins => {
                if self.rows(&index.begins, self.mark.begun).iter().any(|row| row.whole().is_none()) {
                    index.on_damage();
                }
                if self.next >= self.mark.begun {
                    (self.part, self.next) = (Part::Keys, 0);
                }
            }
            Part::Keys => {
                for (number, row) in (self.next..).zip(self.rows(&index.keys, self.mark.begun)) {
                    if row.whole().is_none() && index.keys_at_rest(number).is_err() {
                        break;
                    }
                }
                if self.next >= self.mark.begun {
                    (self.part, self.next) = (Part::Past, 0);
                }
            }
            Part::Past => {
                if self.rows(&index.past, self.mark.past.rows).iter().any(|row| row.whole().is_none()) {
                    index.on_damage();
                }
                if self.next >= self.mark.past.rows {
                    (self.part, self.next) = (Part::Ends(0), 0);
                }
            }
            &Part::Ends(whole) => {
                let rows = self.rows(&index.ends, self.mark.begun);
                let whole = whole + rows.iter().filter_map(|row| row.whole()).count() as u64;
                let is_done = self.next >= self.mark.begun;
                if rows.contains(&Row::Damaged) || (is_done && whole < self.mark.ended) {
                    index.on_damage();
                }
                self.part = Part::Ends(whole);
                if is_done {
                    check_small_files(store);
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    fn check_slots(&mut self, store: &Store) {
        let held = store.0.held.lock().clone();
        let whole = store.read(self.next..=self.head, Reading::FromDisk).len() as u64;
        self.next = match whole {
            0 => store.gap_from(self.next, &held).last.number.max(self.next) + 1,
            _ => self.next + whole,
        };
    }

    fn rows<const N: usize>(&mut self, table: &Table<N>, end: u64) -> Vec<Row<N>> {
        let (first, count) = (self.next, end.saturating_sub(self.next).min(PAGE_ROWS));
        self.next += count;
        table.uncache(first, count as usize);
        table.rows(first, count as usize)
    }

    fn turn_to_region_after(&mut self, last: Option<RegionName>) {
        let next = self.mark.seqs.keys().find(|region| Some(*region) > last.as_ref());
        (self.part, self.next) = next.map_or((Part::Begins, 0), |region| (Part::Verdicts(region.clone()), 1));
    }
}

/// Loading one repairs it from its second copy.
fn check_small_files(store: &Store) {
    for name in store.folder().names() {
        if [CHECKPOINT, KEPT, LABEL, LEDGER, MARK].contains(&&*name) || name.starts_with(revisions::PREFIX) {
            store.folder().load::<()>(&name);
        }
    }
}
