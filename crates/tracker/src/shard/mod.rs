//! The second stage, which works by destination: the keys and floods of some /16s and /32s.
//!
//! A shard shares nothing with another but what it is lent to read, so each can have a thread. A sample costs a
//! bounded number of steps, in [`counting`]. All other work comes from the [`agenda`]: [`weighing`] the keys that have
//! risen, advancing the [`floods`], and the [`upkeep`] of each key.

mod agenda;
mod calendar;
mod counting;
mod explain;
mod floods;
pub mod haste;
mod host_history;
mod lengths;
mod named_floods;
mod open_floods;
mod picker;
mod picking;
mod relisting;
mod reviews;
mod sweeps;
pub mod table;
mod unlearning;
pub mod unwatched;
mod upkeep;
mod weighing;
mod workload;

use self::agenda::WeighingQueue;
use self::calendar::Calendar;
use self::counting::Counting;
use self::haste::{Haste, Signs};
use self::open_floods::OpenFloods;
use self::picking::Unfollowed;
use self::table::KeyTable;
use self::workload::{Budget, Workload};
use crate::calm::Doubts;
use crate::intake::Observation;
use crate::key::edges::Edges;
use crate::key::learning::Scratch;
use crate::listings::Listings;
use crate::prefetch::Wanted;
use crate::prefix::Prefix;
use crate::report::{Report, Reporter};
use crate::room::{MemoryQuota, Payer, Usage};
use crate::routers::Routers;
use crate::time::Ms;

/// So many samples are counted together.
const BATCH: usize = 128;

/// What a shard is lent.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub now: Ms,
    /// The day by the wall clock, for the baselines' peaks.
    pub day: u32,
    pub routers: &'a Routers,
    pub listings: &'a Listings,
}

/// What a tracker tells its owner of a shard, as of one of that shard's polls.
#[derive(Clone, Copy)]
pub struct Outlook {
    pub at: Ms,
    /// Since when a rise has waited to be weighed.
    pub waiting_since: Option<Ms>,
    /// When the next turn of an open flood is due.
    pub next_look: Option<Ms>,
    /// Up to when every rise has been weighed, and none is in doubt.
    pub calm_until: Option<Ms>,
    pub unnamed_block: Option<Prefix>,
    pub haste: Haste,
    pub has_backlog: bool,
    pub has_floods: bool,
}

impl Default for Outlook {
    fn default() -> Self {
        Self {
            at: 0,
            waiting_since: None,
            next_look: None,
            calm_until: None,
            unnamed_block: None,
            haste: Haste::Calm,
            has_backlog: false,
            has_floods: false,
        }
    }
}

pub struct Shard {
    counting: Counting,
    pub unfollowed: Unfollowed,
    pub keys: KeyTable,
    pub room: MemoryQuota,
    /// Each key is in here once.
    to_learn: Calendar,
    scratch: Scratch,
    to_weigh: WeighingQueue,
    pub floods: OpenFloods,
    pub edges: Edges,
    pub doubts: Doubts,
    pub signs: Signs,
    workload: Workload,
    /// How many floods it has named that were not thin.
    pub named: u64,
    /// It is empty between two uses, and is kept for its memory.
    wanted: Wanted,
}

impl Shard {
    /// So many `shards` share the memory.
    pub fn new(memory_bytes: usize, shards: usize, seed: u64) -> Self {
        Self {
            counting: Counting::default(),
            unfollowed: Unfollowed::new(memory_bytes, shards),
            keys: KeyTable::new(seed),
            room: MemoryQuota::new(memory_bytes / 16 * 13, shards, seed),
            to_learn: Calendar::default(),
            scratch: Scratch::default(),
            to_weigh: WeighingQueue::default(),
            floods: OpenFloods::default(),
            edges: Edges::default(),
            doubts: Doubts::default(),
            signs: Signs::default(),
            workload: Workload::default(),
            named: 0,
            wanted: Wanted::default(),
        }
    }

    pub fn count_all(&mut self, context: Context, samples: &[Observation]) {
        self.unfollowed.picker.set_second(context.routers.second);
        samples.chunks(BATCH).for_each(|batch| self.count(context, batch));
    }

    pub fn visits(&self) -> u64 {
        self.counting.visits
    }

    /// Does what is due, up to one of so many `slices` of the limit. Returns how many samples' worth of work that was.
    pub fn poll(&mut self, context: Context, slices: usize, reporter: &mut Reporter) -> usize {
        self.unfollowed.picker.set_second(context.routers.second);
        let Budget { weighing, each_other: limit } = self.workload.next_budget(slices);
        let reviewed = work_up_to(limit, || self.review_next(context));
        self.floods
            .size_to_repeat(context.now)
            .into_iter()
            .for_each(|size| (reporter.emit)(Report::Size(size)));
        self.to_weigh.admit_due(context, &mut self.keys);
        let weighed = work_up_to(weighing, || self.weigh_next(context, reporter));
        let is_ripening = |key| self.keys.find_digest(key).is_some_and(|id| self.keys[id].rise.is_ripening);
        self.signs.forget_decided(context.now, is_ripening);
        let work = reviewed
            + weighed
            + work_up_to(limit, || self.advance_next(context, reporter))
            + work_up_to(limit, || self.learn_next(context, reporter));
        self.workload.on_polled(context.now, self.has_backlog(context.now));
        work
    }

    /// Whether the last poll left some of what was due.
    pub fn has_backlog(&self, now: Ms) -> bool {
        self.to_weigh.waiting_since().is_some() || self.floods.has_due(now) || self.to_learn.has_due(now)
    }

    pub fn outlook(&self, now: Ms) -> Outlook {
        let waiting_since = self.to_weigh.waiting_since();
        Outlook {
            at: now,
            waiting_since,
            next_look: self.floods.first_due(),
            calm_until: self.doubts.calm_until(now).map(|until| until.min(waiting_since.unwrap_or(now))),
            unnamed_block: self.doubts.unnamed(now),
            haste: self.signs.haste(now),
            has_backlog: self.has_backlog(now),
            has_floods: !self.floods.is_empty(),
        }
    }

    pub fn check_invariants(&self) {
        self.keys.check_invariants();
        assert_eq!(self.to_learn.len(), self.keys.len(), "each key is due to learn");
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
        self.floods.check_invariants();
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
