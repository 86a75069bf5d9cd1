//! A cell's shards. Each /16 or /32 belongs to one, so all routers' samples of a victim meet and trimming stays exact.
//!
//! In calm the tracker's own thread polls them in turn. A shard that has more to do goes on by itself on another thread,
//! and is given each turn at its [`desk`]. So a flood waits only for its own shard, and no shard waits for the slowest or
//! for the outbox. The tracker waits only for a shard that cannot even count its samples, and its stream then thins those.

mod desk;

use std::sync::Arc;

use floodwatch_model::run::RunIds;
use parking_lot::MutexGuard;

use self::desk::{Activity, SLICES, Seat};
pub use self::desk::{Job, Progress, Spread};
use crate::cell::Cell;
use crate::intake::Observation;
use crate::prefix::Prefix;
use crate::report::Report;
use crate::shard::{Outlook, Shard};
use crate::time::{LONG_AGO, Ms};

/// Counting a sample takes as long as this much other work.
const WORK_PER_SAMPLE: usize = 8;
/// So much work takes about half of a core. With more, every shard goes on by itself.
const BUSY_WORK_PER_MS: f32 = 6000.0;
/// The work is a mean over this long.
const LOAD_SPAN_MS: f32 = 32.0;
/// A shard that has not begun a turn for this long is overloaded, or has no core. The tracker then works for it.
const LONGEST_WAIT_MS: Ms = 100;
/// Samples are counted in the next poll, unless so many have gathered for one shard.
const MOST_GATHERED: usize = 131_072;

pub struct Shards {
    all: Vec<Place>,
    pub spread: Option<Spread>,
    /// The recent work, each part faded by its age, as of `load_at`.
    load: f32,
    load_at: Ms,
    /// All the work that polls have done.
    pub work: u64,
}

/// The tracker's own side of a shard.
struct Place {
    seat: Arc<Seat>,
    gathered: Vec<Observation>,
    /// These are as of the reports that were last collected.
    outlook: Outlook,
    activity: Activity,
}

impl Shards {
    pub fn new(count: usize, memory_bytes: usize, seed: u64) -> Self {
        let room = Arc::default();
        let place = |_| Place {
            seat: Seat::new(Shard::new(memory_bytes, count, seed), Arc::clone(&room)).into(),
            gathered: Vec::new(),
            outlook: Outlook::default(),
            activity: Activity::Idle,
        };
        Self { all: (0..count).map(place).collect(), spread: None, load: 0.0, load_at: LONG_AGO, work: 0 }
    }

    /// Multiples of the golden ratio divide any run of neighbouring blocks evenly.
    #[inline]
    fn place_of(&self, prefix: Prefix) -> usize {
        let number = (prefix.first() >> if prefix.is_v4() { 16 } else { 96 }) as u32;
        ((u64::from(number.wrapping_mul(0x9e37_79b9)) * self.all.len() as u64) >> 32) as usize
    }

    /// The one that has the prefix's first address, for reading.
    pub fn of(&self, prefix: Prefix) -> MutexGuard<'_, Shard> {
        self.all[self.place_of(prefix)].seat.visit()
    }

    pub fn get(&self, place: usize) -> Option<MutexGuard<'_, Shard>> {
        Some(self.all.get(place)?.seat.visit())
    }

    pub fn each(&self) -> impl Iterator<Item = MutexGuard<'_, Shard>> {
        self.all.iter().map(|it| it.seat.visit())
    }

    pub fn of_mut(&mut self, prefix: Prefix) -> MutexGuard<'_, Shard> {
        self.all[self.place_of(prefix)].seat.recall()
    }

    pub fn each_mut(&mut self) -> impl Iterator<Item = MutexGuard<'_, Shard>> {
        self.all.iter().map(|it| it.seat.recall())
    }

    /// Those that may have any of its addresses.
    pub fn across(&mut self, prefix: Prefix) -> impl Iterator<Item = MutexGuard<'_, Shard>> {
        let place = self.place_of(prefix);
        let places =
            if prefix.widest_block().contains(prefix) { &self.all[place..=place] } else { &self.all };
        places.iter().map(|it| it.seat.recall())
    }

    /// Whether the address is a victim or lies in one. A shard at work stops for the question, until the next poll.
    #[inline]
    pub fn is_flooded(&mut self, address: u128, listed_length: impl FnOnce() -> Option<u8>) -> bool {
        let Place { seat, outlook, .. } = &self.all[self.place_of(Prefix::host(address))];
        outlook.has_floods && listed_length().is_some_and(|it| seat.recall().is_flooded(address, it))
    }

    #[inline]
    pub fn gather(&mut self, cell: &Cell, observation: Observation) {
        let place = self.place_of(Prefix::host(observation.entry.destination));
        let place = &mut self.all[place];
        place.gathered.push(observation);
        if place.gathered.len() >= MOST_GATHERED {
            place.count_here(cell);
        }
    }

    /// The samples that have been gathered are counted as of this `cell`, before it moves on to another second or list.
    pub fn flush(&mut self, cell: &Cell) {
        let (is_busy, mut copy) = (self.add_load(cell.now), None);
        for place in &mut self.all {
            if self.spread.is_some() && (is_busy || place.activity != Activity::Idle) {
                let samples = place.take_gathered();
                place.seat.leave(copy.get_or_insert_with(|| cell.clone().into()), samples);
            } else {
                place.count_here(cell);
            }
        }
    }

    /// Gives each shard a turn, and hands on what they have reported so far.
    pub fn poll(&mut self, cell: &Cell, ids: &mut RunIds, emit: &mut dyn FnMut(Report)) {
        let (is_busy, mut copy) = (self.add_load(cell.now), None);
        let shards = self.all.len();
        for place in 0..shards {
            let Place { seat, activity, .. } = &self.all[place];
            let is_overdue = || seat.waiting_since().is_some_and(|since| cell.now > since + LONGEST_WAIT_MS);
            if *activity == Activity::Working && is_overdue() {
                seat.work(ids);
            }
            self.collect(place, emit);
            let own = &mut self.all[place];
            let stays = self.spread.is_none() || !is_busy && own.activity == Activity::Idle;
            if stays {
                own.seat.poll_here(cell, &own.gathered, if self.spread.is_some() { SLICES } else { 1 }, ids);
                own.gathered.clear();
                self.collect(place, emit);
            }
            let own = &mut self.all[place];
            if let Some(spread) = self.spread.filter(|_| !stays || own.outlook.has_backlog) {
                let samples = own.take_gathered();
                let job = own.seat.give(copy.get_or_insert_with(|| cell.clone().into()), samples, ids);
                job.into_iter().for_each(spread);
            }
        }
        (0..shards).take_while(|_| copy.is_some()).for_each(|place| self.collect(place, emit));
    }

    /// Does a slice of each shard's unfinished work on the caller's thread, after any that is under way.
    pub fn help(&mut self, ids: &mut RunIds, emit: &mut dyn FnMut(Report)) {
        for place in 0..self.all.len() {
            if self.all[place].activity == Activity::Working {
                self.all[place].seat.work(ids);
                self.collect(place, emit);
            }
        }
    }

    /// Stops every shard until the next poll, and hands on its last reports.
    pub fn halt(&mut self, emit: &mut dyn FnMut(Report)) {
        self.each_mut().for_each(drop);
        (0..self.all.len()).for_each(|place| self.collect(place, emit));
    }

    fn collect(&mut self, place: usize, emit: &mut dyn FnMut(Report)) {
        let own = &mut self.all[place];
        let (output, activity) = own.seat.collect();
        (own.outlook, own.activity) = (output.outlook.unwrap_or(own.outlook), activity);
        (self.work, self.load) = (self.work + output.work as u64, self.load + output.work as f32);
        output.reports.into_iter().for_each(emit);
        for notice in output.notices {
            self.all[self.place_of(Prefix::host(notice.address))].seat.tell(notice);
        }
    }

    /// Takes in the samples that have been gathered. Says whether there has lately been too much work for one thread.
    fn add_load(&mut self, now: Ms) -> bool {
        let samples: usize = self.all.iter().map(|it| it.gathered.len()).sum();
        let spans = (now - std::mem::replace(&mut self.load_at, now)) as f32 / LOAD_SPAN_MS;
        self.load = (self.load + (WORK_PER_SAMPLE * samples) as f32) / (1.0 + spans);
        self.load >= BUSY_WORK_PER_MS * LOAD_SPAN_MS
    }

    pub fn outlooks(&self) -> impl Iterator<Item = &Outlook> {
        self.all.iter().map(|it| &it.outlook)
    }

    /// Since when samples have waited: in a key that has risen, or for a shard that has yet to report on them.
    pub fn waiting_since(&self) -> Option<Ms> {
        let since = |it: &Place| {
            it.outlook.waiting_since.or((it.activity != Activity::Idle).then_some(it.outlook.at))
        };
        self.all.iter().filter_map(since).min()
    }

    /// Whether any is at work on another thread.
    pub fn are_working(&self) -> bool {
        self.all.iter().any(|it| it.activity == Activity::Working)
    }

    /// Whether work is due that only the next poll will do.
    pub fn have_backlog(&self) -> bool {
        self.all.iter().any(|it| match it.activity {
            Activity::Idle => it.outlook.has_backlog,
            Activity::Waiting => true,
            Activity::Working => false,
        })
    }
}

impl Place {
    fn count_here(&mut self, cell: &Cell) {
        self.seat.recall().count_all(cell.context(), &self.gathered);
        self.gathered.clear();
    }

    fn take_gathered(&mut self) -> Vec<Observation> {
        let next = Vec::with_capacity(2 * self.gathered.len());
        std::mem::replace(&mut self.gathered, next)
    }
}
