//! What readers ask of the history.

use std::collections::BTreeMap;
use std::rc::Rc;

use floodwatch_ledger::{PAGE_BYTES, Slot};
use floodwatch_model::attack::{Attack, AttackId};
use floodwatch_model::names::RegionName;
use floodwatch_model::verdict::Verdict;
use floodwatch_record::{Entry, Key, Record};

use crate::Store;
use crate::error::{Result, StoreError};
use crate::index::{LOST, Mark};
use crate::table::Row;

const MOST_VERDICTS: usize = 4096;

impl Store {
    /// Indexes one more page, and returns whether the index has reached the head.
    pub(crate) fn follow(&self) -> Result<bool> {
        let mut mark = self.0.index.mark.lock();
        let (head, page) = (self.head(), self.slots(mark.link.number)?);
        let expected = page.first().map(Slot::prev).or((head.number == mark.link.number).then_some(head));
        if expected.is_some_and(|expected| expected != mark.link) {
            // The disk lost its journal, and has since been given another history.
            *mark = Mark::default();
            return Ok(false);
        }
        self.0.index.extend(&mut mark, &page)?;
        Ok(mark.link.number >= head.number)
    }

    /// Whether the index holds every slot that was written before this call.
    pub(crate) fn is_indexed(&self) -> bool {
        self.follow().unwrap_or(false)
    }

    fn indexed_seq(&self, region: &RegionName) -> u64 {
        self.0.index.mark.lock().seqs.get(region).copied().unwrap_or(0)
    }

    /// The verdicts after `after`, oldest first. It may be short, but is empty only at the end of this disk.
    pub fn verdicts(&self, region: &RegionName, after: u64, limit: usize) -> Result<Vec<Verdict>> {
        let is_indexed = self.is_indexed();
        let count = self.indexed_seq(region).saturating_sub(after).min(limit.min(MOST_VERDICTS) as u64);
        if count == 0 {
            // A hole may have held the region's last verdicts.
            return if is_indexed && self.0.index.mark.lock().holes.is_empty() {
                Ok(Vec::new())
            } else {
                Err(StoreError::Incomplete)
            };
        }
        let (mut reader, mut page) = (Reader::new(self), Vec::new());
        for (row, seq) in
            self.0.index.verdicts(region)?.rows(after + 1, count as usize).into_iter().zip(after + 1..)
        {
            match reader.verdict(row, region, seq) {
                Ok(record) => page.push(record.to_verdict()),
                Err(error) if page.is_empty() => return Err(error),
                Err(_) => break,
            }
            if reader.bytes >= PAGE_BYTES {
                break;
            }
        }
        Ok(page)
    }

    /// How many of the verdicts right after `after` no server has. `head` was the region's newest as of slot `slot`.
    pub fn lost_verdicts(&self, region: &RegionName, after: u64, (head, slot): (u64, u64)) -> Result<u64> {
        let lost = self.lost();
        // Even if no slot is lost any more, a recovery may have passed over numbers that were never used.
        if !self.is_indexed() {
            return Ok(0);
        }
        let mark = self.0.index.mark.lock();
        if mark.link.number < slot || !mark.holes.iter().all(|hole| hole.lies_in(&lost)) {
            return Ok(0);
        }
        let (table, indexed) = (self.0.index.verdicts(region)?, mark.seqs.get(region).copied().unwrap_or(0));
        // Only a later verdict leaves rows for those before it.
        let is_lost = |before: &u64| {
            *before >= indexed
                || table.row(before + 1).whole().is_some_and(|row| row == LOST || self.is_lost(row[0]))
        };
        Ok((after..head).take(MOST_VERDICTS).take_while(is_lost).count() as u64)
    }

    /// As it was recorded: one that is open has the sizes of its begin.
    pub fn attack(&self, id: &AttackId) -> Result<Option<Attack>> {
        self.attack_by(&mut Reader::new(self), id)
    }

    /// As [`Self::attack`], but each verdict is decoded once for all of them.
    pub fn attacks<'a>(&self, ids: impl IntoIterator<Item = &'a AttackId>) -> Result<Vec<Attack>> {
        let mut reader = Reader::new(self);
        ids.into_iter().filter_map(|id| self.attack_by(&mut reader, id).transpose()).collect()
    }

    fn attack_by(&self, reader: &mut Reader, id: &AttackId) -> Result<Option<Attack>> {
        if !self.is_indexed() {
            return Err(StoreError::Incomplete);
        }
        if !(1..=self.indexed_seq(&id.region)).contains(&id.seq) {
            let has_holes = !self.0.index.mark.lock().holes.is_empty();
            return if has_holes { Err(StoreError::Incomplete) } else { Ok(None) };
        }
        let index = &self.0.index;
        let began = reader.verdict(index.verdicts(&id.region)?.row(id.seq), &id.region, id.seq)?;
        reader.attack(id, &began, index.number_of(&id.region, Key::of(id))?)
    }

    /// How many attacks were recorded before that one, or in all.
    pub(crate) fn attacks_before(&self, id: Option<&AttackId>) -> Result<u64> {
        if !self.is_indexed() {
            return Err(StoreError::Incomplete);
        }
        let begun = self.0.index.mark.lock().begun;
        match id.filter(|id| (1..=self.indexed_seq(&id.region)).contains(&id.seq)) {
            Some(id) => Ok(self.0.index.number_of(&id.region, Key::of(id))?.min(begun)),
            None => Ok(begun),
        }
    }
}

/// How many begins and ends a reader keeps decoded. A verdict may have thousands, and is needed for each of them.
const MOST_DECODED: usize = 1 << 17;

/// Follows rows to their records. Neighbours often share a slot.
pub(crate) struct Reader<'a> {
    store: &'a Store,
    last: Option<Slot>,
    /// By slot and place.
    decoded: BTreeMap<(u64, u64), Rc<Record>>,
    decoded_attacks: usize,
    bytes: usize,
}

impl<'a> Reader<'a> {
    pub fn new(store: &'a Store) -> Self {
        Self { store, last: None, decoded: BTreeMap::new(), decoded_attacks: 0, bytes: 0 }
    }

    /// The attack with that number in the index, unless no server has the slot that began it.
    pub fn numbered(&mut self, number: u64) -> Result<Option<Attack>> {
        let index = &self.store.0.index;
        let [slot, place, nth] = index.begins.row(number).whole().ok_or_else(|| index.on_damage())?;
        let Some(began) = self.record_unless_lost(slot, place)? else { return Ok(None) };
        let id = Key { seq: began.seq, place: nth as u32 }.id(&began.region);
        self.attack(&id, &began, number)?.ok_or_else(|| index.on_damage()).map(Some)
    }

    fn record_unless_lost(&mut self, number: u64, place: u64) -> Result<Option<Rc<Record>>> {
        match self.record(number, place) {
            Err(StoreError::Incomplete) if self.store.is_lost(number) => Ok(None),
            record => record.map(Some),
        }
    }

    fn record(&mut self, number: u64, place: u64) -> Result<Rc<Record>> {
        if let Some(record) = self.decoded.get(&(number, place)) {
            return Ok(record.clone());
        }
        let slot = self.last.take().filter(|last| last.number() == number);
        let slot = self.last.insert(slot.map_or_else(|| self.store.slot(number), Ok)?);
        let entry = slot.entries().get(place as usize).inspect(|entry| self.bytes += entry.len());
        let record = entry.map(|entry| Entry::verdict_in(entry)).transpose();
        let record = record.map_err(|_| StoreError::UnreadableSlot(number))?.flatten();
        let record = Rc::new(record.ok_or_else(|| self.store.0.index.on_damage())?);
        if self.decoded_attacks > MOST_DECODED {
            (self.decoded, self.decoded_attacks) = Default::default();
        }
        self.decoded_attacks += 1 + record.began.len() + record.changed.len() + record.ended.len();
        self.decoded.insert((number, place), record.clone());
        Ok(record)
    }

    fn verdict(&mut self, row: Row<3>, region: &RegionName, seq: u64) -> Result<Rc<Record>> {
        let record = row.whole().map(|[slot, place, _]| self.record(slot, place)).transpose()?;
        let record = record.filter(|record| record.region == *region && record.seq == seq);
        record.ok_or_else(|| self.store.0.index.on_damage())
    }

    fn attack(&mut self, id: &AttackId, began: &Record, number: u64) -> Result<Option<Attack>> {
        let ended = match self.store.0.index.ends.row(number) {
            Row::Whole([slot, place]) => self.record_unless_lost(slot, place)?,
            Row::Blank => None,
            Row::Damaged => return Err(self.store.0.index.on_damage()),
        };
        Ok(floodwatch_record::attack(id, began, ended.as_deref().filter(|ended| ended.region == id.region)))
    }
}
