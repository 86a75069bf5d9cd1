//! A disk that remembers every state it has been in, so that it can return to any.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::rc::Rc;

use floodwatch_ledger::{Gap, Link, MemoryStore, Meta, Slot, Write};
use floodwatch_model::names::ServerName;
use floodwatch_node::KeptWrite;
use rand::Rng;

/// Pages are short here, so that a copy or a replay needs several.
const PAGE: usize = 3;

#[derive(Clone, Default)]
pub struct Disk {
    pub store: MemoryStore,
    /// The floods that could not be recorded.
    pub kept: Rc<Vec<u8>>,
    pub unkept: Vec<KeptWrite>,
    /// What made `store`, each with what was kept by then.
    written: Vec<(Rc<Write>, Rc<Vec<u8>>)>,
    /// One at most, unless a planted bug does not wait for its syncs.
    in_flight: VecDeque<Rc<Write>>,
    /// Every slot that it has held, if only as a vote.
    held: BTreeSet<Link>,
    /// The slots that cannot be read, and those of them that a reader or the scrub has come upon.
    rotten: BTreeSet<u64>,
    found: BTreeSet<u64>,
    /// It has lost something, and has not synced a recovery since. So has a disk that is brand new.
    pub harmed: bool,
    /// Its head at its last recovery from harm. It may still be filling in the slots up to there.
    recovered_at: u64,
}

impl Disk {
    pub fn new() -> Self {
        Self { harmed: true, ..Self::default() }
    }

    /// Returns whether it was harmed.
    pub fn on_recovered(&mut self) -> bool {
        if self.harmed {
            self.recovered_at = self.store.meta.as_ref().map_or(0, |meta| meta.head().number);
        }
        std::mem::take(&mut self.harmed)
    }

    pub fn begin_write(&mut self, write: Write) {
        self.in_flight.push_back(write.into());
    }

    pub fn is_writing(&self) -> bool {
        !self.in_flight.is_empty()
    }

    pub fn sync(&mut self) {
        if let Some(write) = self.in_flight.pop_front() {
            self.apply(write);
        }
    }

    pub fn sync_kept(&mut self) {
        self.unkept.drain(..).for_each(|write| write.apply_to(Rc::make_mut(&mut self.kept)));
    }

    fn apply(&mut self, write: Rc<Write>) {
        self.store.write(&write);
        self.held.extend(write.slots.iter().chain(write.meta.voted()).map(Slot::link));
        write.slots.iter().for_each(|slot| _ = self.rotten.remove(&slot.number()));
        self.written.push((write, self.kept.clone()));
    }

    /// The write in flight may have reached the platter, though nobody was told.
    pub fn lose_power(&mut self, rng: &mut impl Rng) {
        if rng.random() {
            self.sync();
        }
        self.in_flight.clear();
        self.unkept.clear();
        self.found.clear();
    }

    /// Mostly to a few writes ago: such a disk looks the most like a current one.
    pub fn rolled_back(&self, rng: &mut impl Rng) -> Self {
        let lost = (self.written.len() as f64 * rng.random::<f64>().powi(2)).ceil() as usize;
        let mut old = Self::new();
        for (write, kept) in &self.written[..self.written.len() - lost] {
            old.kept = kept.clone();
            old.apply(write.clone());
        }
        old
    }

    pub fn rot(&mut self, number: u64) {
        self.store.slots.remove(&number);
        self.rotten.insert(number);
    }

    pub fn excuse(&mut self, members: impl IntoIterator<Item = ServerName>) {
        if let Some(mut meta) = self.store.meta.clone() {
            meta.excuse(members);
            self.apply(Write { meta, checkpoint: None, slots: Vec::new() }.into());
        }
    }

    pub fn has_open_vote(&self) -> bool {
        self.voted().is_some()
    }

    fn voted(&self) -> Option<&Slot> {
        self.store.meta.as_ref()?.voted()
    }

    fn missing(&self) -> &[Gap] {
        self.store.meta.as_ref().map_or(&[], Meta::missing)
    }

    fn is_missing(&self, number: u64) -> bool {
        self.missing().iter().any(|gap| (gap.first..=gap.last.number).contains(&number))
    }

    pub fn is_whole(&self) -> bool {
        self.missing().is_empty() && self.rotten.is_empty()
    }

    /// The slot with this number, as chosen or as a vote.
    pub fn slot(&self, number: u64) -> Option<&Slot> {
        self.store.slots.get(&number).or(self.voted().filter(|slot| slot.number() == number))
    }

    /// Whether it holds the slot, or once did and is being made good.
    pub fn vouches_for(&self, link: Link) -> bool {
        let is_mending = self.rotten.contains(&link.number) || self.is_missing(link.number);
        self.slot(link.number).is_some_and(|slot| slot.link() == link)
            || (is_mending && (link.number <= self.recovered_at || self.held.contains(&link)))
    }

    pub fn page_after(&mut self, after: u64) -> Vec<Slot> {
        self.read(after + 1..)
    }

    pub fn load(&mut self, range: RangeInclusive<u64>) -> Vec<Slot> {
        self.read(range.rev()).into_iter().rev().collect()
    }

    fn read(&mut self, numbers: impl Iterator<Item = u64>) -> Vec<Slot> {
        let read = |number| {
            self.found.extend(self.rotten.get(&number));
            self.store.slots.get(&number).cloned()
        };
        numbers.take(PAGE).map_while(read).collect()
    }

    pub fn scrub(&mut self) {
        self.found.clone_from(&self.rotten);
    }

    /// The damage that has been found, and that the log has not noted. A gap ends where a hash is vouched for.
    pub fn damaged(&self) -> Vec<Gap> {
        let Some(head) = self.store.meta.as_ref().map(Meta::head) else { return Vec::new() };
        let gap = |&first: &u64| {
            let next_gap = self.missing().iter().find(|gap| gap.last.number >= first);
            let (end, last) = next_gap.map_or((head.number + 1, head), |gap| (gap.first, gap.last));
            Gap {
                first,
                last: self.store.slots.range(first..end).next().map_or(last, |(_, whole)| whole.prev()),
            }
        };
        let is_news = |&&number: &&u64| number <= head.number && !self.is_missing(number);
        self.found.intersection(&self.rotten).filter(is_news).map(gap).collect()
    }
}
