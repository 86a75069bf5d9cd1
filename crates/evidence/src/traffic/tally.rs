//! Adds every sample to its customer's count, in the thread that has decoded it.
//!
//! A sample costs one lookup and one addition. Memory is taken only for the first sample of a step.

use std::sync::Arc;

use floodwatch_model::names::VantageId;
use floodwatch_model::sample::{Delivery, Sample};
use floodwatch_model::time::Mono;
use rustc_hash::FxHashMap;

use super::accounts::{Accounts, GuardBits, UNLISTED};
use super::blocks::prefetch;
use super::{Account, Load, STEP_MS, steps_of};
use crate::profile::{RouterSet, Side};

/// Counts are taken for so many steps from the first open one. So they stay few even if nobody takes them.
const MOST_OPEN_STEPS: u64 = 32;
/// Samples are counted so many at a time.
const AT_ONCE: usize = 64;

pub type Sets = FxHashMap<VantageId, RouterSet>;

/// How samples are to be counted.
#[derive(Clone)]
pub struct Counting {
    pub(super) accounts: Arc<Accounts>,
    /// It is empty if all the routers are one set.
    pub(super) sets: Arc<Sets>,
    /// Added to the monotonic clock with wrapping, it gives Unix milliseconds.
    pub(super) offset_ms: u64,
    /// No more samples are counted for the steps before this.
    pub(super) first_open: u64,
}

impl Counting {
    #[inline]
    pub(super) fn date(&self, time: Mono) -> u64 {
        (time.0.as_secs() * 1000 + u64::from(time.0.subsec_millis())).wrapping_add(self.offset_ms)
    }
}

pub struct Tally {
    counting: Counting,
    routers: Arc<[VantageId]>,
    /// By the routers' places.
    seats: Vec<(Option<RouterSet>, GuardBits)>,
    /// The newest last.
    open: Vec<Counts>,
    waiting: Vec<Waiting>,
}

/// A sample that is yet to be counted.
struct Waiting {
    destination: u128,
    packets: f32,
    /// Its place in [`Counts::by_leaf`], once that is known.
    cell: u32,
    router: u32,
    length: u16,
    /// In [`Tally::open`].
    place: u16,
}

/// One step's samples of one set of routers.
pub struct Counts {
    pub(super) step: u64,
    pub(super) set: Option<RouterSet>,
    accounts: Arc<Accounts>,
    /// Packets and bytes for each leaf, on the entering side and then on the guards'.
    by_leaf: Vec<[f64; 2]>,
    routers: Arc<[VantageId]>,
    packets_by_router: Vec<f64>,
}

impl Tally {
    pub fn new(routers: &[VantageId], counting: Counting) -> Self {
        Self {
            seats: seats(routers, &counting),
            routers: routers.into(),
            counting,
            open: Vec::new(),
            waiting: Vec::with_capacity(AT_ONCE),
        }
    }

    #[inline]
    pub fn prefetch(&self, router: usize) {
        self.open.last().into_iter().for_each(|newest| prefetch(&newest.packets_by_router, router));
    }

    #[inline]
    pub fn count(&mut self, router: usize, delivery: &Delivery) {
        let [from_ms, until_ms] = [delivery.from, delivery.to].map(|time| self.counting.date(time));
        if from_ms / STEP_MS == until_ms / STEP_MS {
            self.add(router, delivery.samples, until_ms / STEP_MS, 1.0);
        } else {
            self.spread(router, delivery.samples, from_ms, until_ms);
        }
    }

    #[inline(never)]
    fn spread(&mut self, router: usize, samples: &[Sample], from_ms: u64, until_ms: u64) {
        let steps = steps_of(from_ms.max(until_ms.saturating_sub(MOST_OPEN_STEPS * STEP_MS)), until_ms);
        steps.for_each(|(step, share)| self.add(router, samples, step, share as f32));
    }

    #[inline]
    fn add(&mut self, router: usize, samples: &[Sample], step: u64, share: f32) {
        let set = if self.counting.sets.is_empty() { None } else { self.seats[router].0 };
        let found = self.open.iter().rposition(|it| it.step == step && it.set == set);
        let Some(place) = found.or_else(|| self.begin(step, set)) else { return };
        let packets: u64 = samples.iter().map(|sample| u64::from(sample.weight)).sum();
        self.open[place].packets_by_router[router] += packets as f64 * f64::from(share);
        for some in samples.chunks(AT_ONCE) {
            if self.waiting.len() + some.len() > AT_ONCE {
                self.add_waiting();
            }
            self.waiting.extend(some.iter().map(|sample| Waiting {
                destination: sample.destination,
                packets: sample.weight as f32 * share,
                cell: 0,
                router: router as u32,
                length: sample.length,
                place: place as u16,
            }));
        }
    }

    /// Each pass asks for the memory that the next one needs, so that all the samples' cache misses overlap.
    #[inline(never)]
    fn add_waiting(&mut self) {
        let Self { counting: Counting { accounts, .. }, seats, open, waiting, .. } = self;
        let (accounts, leaves) = (&**accounts, accounts.len());
        for it in waiting.iter() {
            accounts.prefetch_leaf(it.destination);
        }
        for it in waiting.iter_mut() {
            it.cell = accounts.leaf(it.destination) as u32;
            prefetch(&open[usize::from(it.place)].by_leaf, it.cell as usize);
        }
        if accounts.has_guards() {
            for it in waiting.iter_mut() {
                it.cell +=
                    accounts.side(it.cell as usize, &seats[it.router as usize].1) as u32 * leaves as u32;
            }
        }
        for Waiting { packets, cell, length, place, .. } in waiting.drain(..) {
            let (own, packets) = (&mut open[usize::from(place)].by_leaf[cell as usize], f64::from(packets));
            *own = [own[0] + packets, own[1] + packets * f64::from(length)];
        }
    }

    #[cold]
    fn begin(&mut self, step: u64, set: Option<RouterSet>) -> Option<usize> {
        let Counting { accounts, first_open, .. } = &self.counting;
        ((*first_open..first_open + MOST_OPEN_STEPS).contains(&step) && self.open.len() <= u16::MAX.into())
            .then(|| {
                self.open.push(Counts {
                    step,
                    set,
                    accounts: accounts.clone(),
                    by_leaf: vec![[0.0; 2]; 2 * accounts.len()],
                    routers: self.routers.clone(),
                    packets_by_router: vec![0.0; self.routers.len()],
                });
                self.open.len() - 1
            })
    }

    /// Gives the counts that are not added to from now on.
    pub fn take(&mut self, counting: Counting) -> Vec<Counts> {
        self.add_waiting();
        let former = std::mem::replace(&mut self.counting, counting);
        let Counting { accounts, sets, first_open, .. } = &self.counting;
        if !Arc::ptr_eq(accounts, &former.accounts) || !Arc::ptr_eq(sets, &former.sets) {
            self.seats = seats(&self.routers, &self.counting);
            return self.take_all();
        }
        let steps = *first_open..first_open + MOST_OPEN_STEPS;
        self.open.extract_if(.., |it| !steps.contains(&it.step)).collect()
    }

    pub fn take_all(&mut self) -> Vec<Counts> {
        self.add_waiting();
        std::mem::take(&mut self.open)
    }
}

fn seats(
    routers: &[VantageId],
    Counting { accounts, sets, .. }: &Counting,
) -> Vec<(Option<RouterSet>, GuardBits)> {
    routers.iter().map(|router| (sets.get(router).copied(), accounts.guard_bits(*router))).collect()
}

impl Counts {
    /// An account may come several times. A prefix with no guard counts on both sides, so that it is in the larger one,
    /// whichever that is for its customer's other prefixes.
    pub(super) fn loads(&self) -> impl Iterator<Item = (Account, Load)> {
        let sides = self.by_leaf.chunks(self.accounts.len()).zip([Side::Entering, Side::Guard]);
        sides.flat_map(move |(leaves, side)| {
            let used = leaves.iter().enumerate().filter(|&(leaf, own)| leaf != UNLISTED && own[0] > 0.0);
            used.map(move |(leaf, &own)| {
                let mut load = Load::in_step(side, own);
                if !self.accounts.is_guarded(leaf) {
                    load += Load::in_step(Side::Guard, own);
                }
                (self.accounts.account(leaf), load)
            })
        })
    }

    pub(super) fn packets_by_router(&self) -> impl Iterator<Item = (VantageId, f64)> {
        self.routers.iter().copied().zip(self.packets_by_router.iter().copied())
    }
}
