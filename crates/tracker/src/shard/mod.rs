//! The second stage, which works by destination: the keys and floods of some /16s and /32s.
//!
//! A shard shares nothing with another but what it is lent to read, so each can have a thread. A sample costs a
//! bounded number of steps, in [`counting`]. All other work comes from the [`agenda`]: [`weighing`] the keys that have
//! risen, advancing the [`floods`], and the [`upkeep`] of each key.

mod agenda;
mod counting;
mod fed;
mod floods;
pub mod haste;
mod host_history;
mod picker;
mod relisting;
mod reviews;
mod sweeps;
pub mod table;
pub mod tap;
pub mod unwatched;
mod upkeep;
mod weighing;

use rustc_hash::FxHashSet;
use slab::Slab;

use self::agenda::{Schedule, WeighingQueue};
use self::counting::Step;
use self::haste::Signs;
use self::host_history::HostHistory;
use self::picker::Picker;
use self::reviews::Carpets;
use self::table::{KeyId, KeyTable};
use self::tap::Tapped;
use self::unwatched::Unwatched;
use crate::calm::Doubts;
use crate::chance::Digest;
use crate::claim::FloodId;
use crate::flood::Flood;
use crate::intake::Observation;
use crate::listings::Listings;
use crate::report::{Report, Reporter};
use crate::room::{MemoryQuota, Payer, Usage};
use crate::routers::Routers;
use crate::time::{LONG_AGO, Ms};

/// How many samples' worth of each kind of work one poll does. That takes a millisecond or two, so new samples
/// never wait for long.
const WORK_PER_POLL: usize = 32_768;
/// So many samples are counted together.
const BATCH: usize = 128;
/// Sizes renew the lease of an open alarm, and a steady flood is measured only once in a lease. So one size is repeated.
const REPEAT_SIZE_EVERY_MS: Ms = 250;

/// What a shard is lent.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub now: Ms,
    /// The day by the wall clock, for the baselines' peaks.
    pub day: u32,
    pub routers: &'a Routers,
    pub listings: &'a Listings,
}

pub struct Shard {
    pub keys: KeyTable,
    pub floods: Slab<Flood>,
    pub room: MemoryQuota,
    pub unwatched: Unwatched,
    /// The prefixes whose limits have lately been lowered. Only their smallest keys have an unknown past.
    refined: Unwatched,
    pub doubts: Doubts,
    pub signs: Signs,
    /// What the forwarder has yet to take.
    pub tapped: Vec<Tapped>,
    /// The samples that are yet to be counted.
    pub inbox: Vec<Observation>,
    picker: Picker,
    host_history: HostHistory,
    /// The floods that are on more than a host. While there are none, most samples need not look at any block.
    carpets: Carpets,
    /// Until then some block logs the samples that blocks are usually spared.
    fine_until: Ms,
    /// By then a key that can be forwarded will have learned again, if there still is one.
    forwardable_until: Ms,
    /// When the tracker last woke from a stall.
    pub woke_at: Ms,
    /// Until then some block has an annex.
    annexes_until: Ms,
    /// The carpets that are due for an early review.
    surging: Vec<FloodId>,
    /// The floods whose prefixes have changed since they were last advanced.
    relisted: FxHashSet<FloodId>,
    /// Each key is in here once, and so is each flood in the next.
    to_learn: Schedule<KeyId>,
    to_advance: Schedule<FloodId>,
    to_weigh: Schedule<Digest>,
    waiting: WeighingQueue,
    /// How many samples have come since the last poll. Learning and floods get that much more work, to keep pace.
    counted: usize,
    /// What the last poll did, or would have done if it had been a whole one.
    last_work: usize,
    /// Whether it left some of what was due.
    was_behind: bool,
    /// Both are empty between two batches.
    hosts: Vec<Step>,
    steps: Vec<Step>,
    repeat_size_at: Ms,
}

impl Shard {
    /// So many `shards` share the memory.
    pub fn new(memory_bytes: usize, shards: usize, seed: u64) -> Self {
        Self {
            keys: KeyTable::new(seed),
            floods: Slab::new(),
            room: MemoryQuota::new(memory_bytes / 16 * 13, shards, seed),
            unwatched: Unwatched::default(),
            refined: Unwatched::default(),
            doubts: Doubts::default(),
            signs: Signs::default(),
            tapped: Vec::new(),
            inbox: Vec::new(),
            picker: Picker::new(memory_bytes / 16 * 3, shards),
            host_history: HostHistory::new(memory_bytes / 32 / shards),
            carpets: Carpets::default(),
            fine_until: LONG_AGO,
            forwardable_until: LONG_AGO,
            woke_at: LONG_AGO,
            annexes_until: LONG_AGO,
            surging: Vec::new(),
            relisted: FxHashSet::default(),
            to_learn: Schedule::default(),
            to_advance: Schedule::default(),
            to_weigh: Schedule::default(),
            waiting: WeighingQueue::default(),
            counted: 0,
            last_work: 0,
            was_behind: false,
            hosts: Vec::new(),
            steps: Vec::new(),
            repeat_size_at: 0,
        }
    }

    pub fn flush(&mut self, context: Context) {
        let mut inbox = std::mem::take(&mut self.inbox);
        inbox.chunks(BATCH).for_each(|batch| self.count(context, batch));
        inbox.clear();
        self.inbox = inbox;
    }

    /// A guess at the next poll's.
    pub fn likely_work(&self) -> usize {
        self.last_work + 2 * self.inbox.len()
    }

    /// Does what is due, up to one of so many `slices` of the limit. Returns how many samples' worth of work that was.
    pub fn poll(&mut self, context: Context, slices: usize, reporter: &mut Reporter) -> usize {
        self.picker.set_second(context.routers.second);
        self.flush(context);
        let counted = std::mem::take(&mut self.counted);
        let limit = (WORK_PER_POLL + 4 * counted) / slices;
        let reviewed = work_up_to(limit, || self.review_next(context));
        if context.now >= self.repeat_size_at && !self.floods.is_empty() {
            self.repeat_size_at = context.now + REPEAT_SIZE_EVERY_MS;
            if let Some(size) = self.floods.iter().find_map(|(_, flood)| flood.last_size()) {
                (reporter.emit)(Report::Size(size));
            }
        }
        self.admit_due_rises(context);
        let weighed =
            work_up_to((WORK_PER_POLL / slices + counted) / 2, || self.weigh_next(context, reporter));
        let is_ripening = |key| self.keys.find_digest(key).is_some_and(|id| self.keys[id].rise.is_ripening);
        self.signs.forget_decided(context.now, is_ripening);
        let work = reviewed
            + weighed
            + work_up_to(limit, || self.advance_next(context, reporter))
            + work_up_to(limit, || self.learn_next(context, reporter));
        self.was_behind = self.has_backlog(context.now);
        self.last_work = if self.was_behind { work * slices } else { work };
        work
    }

    /// Whether the last poll left some of what was due.
    pub fn has_backlog(&self, now: Ms) -> bool {
        self.waiting.waiting_since().is_some() || self.to_advance.has_due(now) || self.to_learn.has_due(now)
    }

    /// Up to when every rise has been weighed, and none is in doubt.
    pub fn calm_until(&self, now: Ms) -> Option<Ms> {
        Some(self.doubts.calm_until(now)?.min(self.waiting.waiting_since().unwrap_or(now)))
    }

    pub fn check_invariants(&self) {
        self.keys.check_invariants();
        assert_eq!(self.to_learn.len(), self.keys.len(), "each key is due to learn");
        assert_eq!(self.to_advance.len(), self.floods.len(), "each flood is due to advance");
        self.carpets.iter().for_each(|(&id, carpet)| carpet.check_invariants(self.floods[id].victim()));
        assert_eq!(self.carpets.len(), self.floods.iter().filter(|(_, flood)| !flood.key.is_host()).count());

        let mut usage = vec![Usage::default(); self.room.usage().len()];
        for key in self.keys.iter() {
            if let Some(Payer::Router(router) | Payer::Reserve(router)) = key.charged_to {
                usage[usize::from(router)].keys += 1;
            }
            key.log.iter().for_each(|entry| usage[usize::from(entry.router)].entries += 1);
            let rows = &key.baselines.rows;
            assert!(
                rows.is_sorted_by(|one, next| one.order() < next.order()),
                "rows are sorted, without repeats"
            );
            assert!(rows.iter().all(|row| row.level.is_sane()), "baselines are modest numbers");
            assert!(key.floods().all(|id| self.floods[id].key == key.prefix), "a claim is its own flood's");
        }
        assert_eq!(usage, self.room.usage(), "each router is charged for what it holds");
        assert_eq!(
            self.keys.iter().flat_map(|key| key.floods()).count(),
            self.floods.len(),
            "each flood has one claim"
        );
        self.floods.iter().for_each(|(_, flood)| flood.check_invariants());
    }
}

/// Runs `next` until it has nothing to do, or its work has added up to `limit`.
fn work_up_to(limit: usize, mut next: impl FnMut() -> Option<usize>) -> usize {
    let mut done = 0;
    while done < limit
        && let Some(work) = next()
    {
        done += work;
    }
    done
}
