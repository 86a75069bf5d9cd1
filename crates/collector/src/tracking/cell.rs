//! One cell at one sender, and how the cells of a revision take over from those of the last.

use std::sync::Arc;

use floodwatch_model::groups::PrefixList;
use floodwatch_model::time::Mono;
use floodwatch_owner::Owner;
use floodwatch_runs::Outbox;
use floodwatch_stream::Intake;
use floodwatch_tracker::Haste;
use parking_lot::{Mutex, MutexGuard};
use rand::RngCore;

use super::decoding::Decoding;
use super::feeds::Feeds;
use super::region::{Region, carriers};
use super::weigher::{Notice, Weigher};
use super::{CellPlan, Collector, Plan};
use crate::channel::Channel;

/// Locks are taken in this order: the weigher, the decodings, then a region or the feeds, then a channel.
pub(super) struct TrackedCell {
    pub plan: CellPlan,
    pub weigher: Mutex<Weigher>,
    /// One for each thread.
    pub decodings: Vec<Mutex<Decoding>>,
    pub feeds: Mutex<Feeds>,
    pub channel: Mutex<Channel>,
}

impl TrackedCell {
    pub fn free_decoding(&self) -> MutexGuard<'_, Decoding> {
        self.decodings.iter().find_map(Mutex::try_lock).unwrap_or_else(|| self.decodings[0].lock())
    }

    /// Until these are dropped, all that has been decoded is in the feeds.
    pub fn halt_decoding(&self) -> Vec<MutexGuard<'_, Decoding>> {
        self.decodings.iter().map(Mutex::lock).collect()
    }

    fn thin_by(&self, prefixes: &Arc<PrefixList>) {
        self.decodings.iter().for_each(|it| it.lock().harvest.intake.set_prefixes(prefixes.clone()));
    }
}

impl Collector {
    /// Cells and routers that stay keep all that is known of them, also a router that changes its cell.
    pub fn revise(&mut self, now: Mono, plan: &Plan) {
        // A tracker forgets the routers that leave it, so their baselines are taken first.
        let is_kept = |cell: &TrackedCell| {
            plan.cells.iter().any(|next| next.holds_all_of(&cell.plan) && plan.decides(next))
        };
        let leaving: Vec<_> =
            self.cells.iter().filter(|it| !is_kept(it)).map(|it| it.baselines(now)).collect();
        for cell in &self.cells {
            let goes_on = plan.cells.iter().any(|next| cell.plan.is_continued_by(next) && plan.decides(next));
            self.wind_up(now, cell, goes_on);
        }
        let mut former = std::mem::take(&mut self.cells);
        for next in &plan.cells {
            let cell = self.successor(now, plan, next, &mut former);
            leaving.iter().for_each(|baselines| _ = cell.offer(now, baselines));
            self.cells.push(cell);
        }
        for name in plan.cells.iter().flat_map(|cell| &cell.region) {
            let empty = || {
                Region::new(
                    name.clone(),
                    self.me,
                    self.clock,
                    Outbox::new(self.me, self.clock).on_machine(self.machine),
                )
                .into()
            };
            self.regions.entry(name.clone()).or_insert_with(empty);
        }
        self.places = plan.places();
        self.choose_carriers();
    }

    /// For a version that changes nothing else. Neither reading nor weighing stops for it.
    pub fn set_prefixes(&self, version: u64, prefixes: &Arc<PrefixList>) {
        for cell in &self.cells {
            cell.thin_by(prefixes);
            cell.feeds.lock().notices.push(Notice::Prefixes(version, prefixes.clone()));
        }
    }

    /// As `set_prefixes`, but it does the work itself, and each cell's weighing waits for that.
    pub fn take_prefixes(&self, version: u64, prefixes: &Arc<PrefixList>) {
        for cell in &self.cells {
            let mut weigher = cell.weigher.lock();
            cell.feeds.lock().notices.retain(|notice| !matches!(notice, Notice::Prefixes(..)));
            cell.thin_by(prefixes);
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
        let weigher = &mut *cell.weigher.lock();
        cell.feeds.lock().hand_over(now, weigher);
        let caught_up = std::iter::repeat_with(|| weigher.turn(now)).flatten().next();
        let outcomes = [caught_up, (!goes_on).then(|| weigher.abandon())];
        outcomes.into_iter().flatten().for_each(|outcome| self.file(now, &cell.plan, weigher, outcome));
        cell.feeds.lock().take_back(weigher, None, Haste::Keen);
    }

    fn successor(
        &mut self,
        now: Mono,
        plan: &Plan,
        next: &CellPlan,
        former: &mut [TrackedCell],
    ) -> TrackedCell {
        let seed = self.rng.next_u64();
        let mut feeds = Feeds::new(now, plan, next, self.clock, seed);
        let mut weigher = Weigher::new(Owner::new(now, self.ids.clone(), self.clock), self.rng.next_u64());
        let mut channel = Channel::new(plan.key.clone(), next.tag, feeds.links.spare_per_s);
        if let Some(before) = former.iter_mut().find(|cell| cell.plan.tag == next.tag) {
            // A judge would take a lower sequence number for a replay.
            channel.sequence = before.channel.get_mut().sequence;
        }
        if let Some(before) = former.iter_mut().find(|cell| cell.plan.is_continued_by(next)) {
            feeds.succeed(before.feeds.get_mut());
            std::mem::swap(&mut weigher, before.weigher.get_mut());
        }
        weigher.revise(plan, next, self.rng.next_u64());
        for (place, vantage) in next.routers.iter().enumerate() {
            if let Some(&(home, from)) = self.places.get(vantage) {
                feeds.take_router(place, former[home].feeds.get_mut(), from);
            }
        }
        let decoding = |rank: usize| {
            let intake = Intake::new(plan.prefixes.clone(), seed.rotate_left(rank as u32));
            Decoding::new(feeds.exporters.clone(), intake).into()
        };
        TrackedCell {
            plan: next.clone(),
            decodings: (0..plan.threads.count).map(decoding).collect(),
            weigher: weigher.into(),
            feeds: feeds.into(),
            channel: channel.into(),
        }
    }
}
