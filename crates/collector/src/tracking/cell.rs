//! One cell at one sender.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::groups::PrefixList;
use floodwatch_model::time::Mono;
use floodwatch_model::widenings::ListStamp;
use floodwatch_relay::GuardFilter;
use floodwatch_tracker::Haste;
use parking_lot::{Mutex, MutexGuard};
use rand::RngCore;

use super::decoding::Decoding;
use super::feeds::Feeds;
use super::region::carriers;
use super::relay::Relay;
use super::weigher::{Notice, Weigher};
use super::{CellPlan, Collector};
use crate::channel::Channel;

/// A batch of 64 full datagrams takes about a third of this.
const LONGEST_BATCH: Duration = Duration::from_millis(1);

/// Locks are taken in this order: the weigher, the decodings, the relay, then a region, the feeds or the ring, then a channel.
pub(super) struct TrackedCell {
    pub plan: CellPlan,
    /// None if the judges weigh all of its samples.
    pub weigher: Option<Mutex<Weigher>>,
    /// None until there is something to relay.
    pub relay: Mutex<Option<Relay>>,
    pub spare_per_s: f64,
    pub is_in_lockstep: bool,
    /// One for each thread.
    pub decodings: Vec<Mutex<Decoding>>,
    pub feeds: Mutex<Feeds>,
    pub channel: Mutex<Channel>,
}

impl TrackedCell {
    pub fn free_decoding(&self) -> MutexGuard<'_, Decoding> {
        self.decodings.iter().find_map(Mutex::try_lock).unwrap_or_else(|| self.decodings[0].lock())
    }

    /// Until these are dropped, all that has been decoded is in the feeds. Unless it `must`, it gives up on a thread that
    /// has lost its core in the middle of a batch. The others would stand still with it, and their sockets overflow.
    pub fn halt_decoding(&self, must: bool) -> Option<Vec<MutexGuard<'_, Decoding>>> {
        self.decodings
            .iter()
            .map(|it| if must { Some(it.lock()) } else { it.try_lock_for(LONGEST_BATCH) })
            .collect()
    }

    pub fn tell_weigher(&self, notice: Notice) {
        if self.weigher.is_some() {
            self.feeds.lock().notices.push(notice);
        }
    }

    fn thin_by(&self, prefixes: &Arc<PrefixList>) {
        self.decodings.iter().for_each(|it| it.lock().harvest.intake.set_prefixes(prefixes.clone()));
    }
}

impl Collector {
    fn filter_by(&self, cell: &TrackedCell, prefixes: &Arc<PrefixList>) {
        let filter = || GuardFilter::new(prefixes.clone(), cell.plan.routers.clone());
        let guards = cell.weigher.is_some().then(filter).flatten();
        cell.feeds.lock().set_guards(guards);
    }

    pub(super) fn draw_seed(&self) -> u64 {
        self.rng.lock().next_u64()
    }

    /// For a version that changes nothing else. Neither reading nor weighing stops for it.
    pub fn set_prefixes(&self, version: u64, prefixes: &Arc<PrefixList>) {
        for cell in &self.cells {
            cell.thin_by(prefixes);
            self.filter_by(cell, prefixes);
            cell.feeds.lock().list = ListStamp::of(version, prefixes);
            cell.tell_weigher(Notice::Prefixes(version, prefixes.clone()));
        }
    }

    /// Pieces of the next prefix list have come.
    pub fn on_fetched(&self, now: Mono) {
        self.cells.iter().for_each(|cell| cell.feeds.lock().fetched_at = Some(now));
    }

    /// As `set_prefixes`, but it does the work itself, and each cell's weighing waits for that.
    pub fn take_prefixes(&self, version: u64, prefixes: &Arc<PrefixList>) {
        for cell in &self.cells {
            let weigher = cell.weigher.as_ref().map(Mutex::lock);
            cell.feeds.lock().notices.retain(|notice| !matches!(notice, Notice::Prefixes(..)));
            cell.thin_by(prefixes);
            let Some(mut weigher) = weigher else { continue };
            weigher.notices.retain(|notice| !matches!(notice, Notice::Prefixes(..)));
            weigher.owner.set_prefixes(version, prefixes.clone());
        }
    }

    pub(super) fn choose_carriers(&mut self) {
        for (name, region) in &mut self.regions {
            region.get_mut().carriers = carriers(&self.cells, name);
        }
        let has_cell = |name| self.cells.iter().any(|cell| cell.plan.region.as_ref() == Some(name));
        self.left_regions = self.regions.keys().filter(|name| !has_cell(name)).cloned().collect();
    }

    /// Weighs all that waits, since that names routers by places which are about to change.
    pub(super) fn wind_up(&self, now: Mono, cell: &TrackedCell, goes_on: bool) {
        self.wind_up_relay(now, cell);
        let Some(weigher) = &cell.weigher else { return self.take_receipts(now, cell) };
        let weigher = &mut *weigher.lock();
        cell.feeds.lock().hand_over(now, weigher);
        let caught_up = std::iter::repeat_with(|| weigher.turn(now)).flatten().next();
        let outcomes = [caught_up, (!goes_on).then(|| weigher.abandon())];
        outcomes.into_iter().flatten().for_each(|outcome| self.file(now, &cell.plan, weigher, outcome));
        cell.feeds.lock().take_back(weigher, None, Haste::Keen);
    }
}
