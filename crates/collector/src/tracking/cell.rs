//! One cell at one sender, and how the cells of a revision take over from those of the last.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::groups::PrefixList;
use floodwatch_model::time::Mono;
use floodwatch_model::widenings::ListStamp;
use floodwatch_owner::Owner;
use floodwatch_relay::GuardFilter;
use floodwatch_runs::Outbox;
use floodwatch_stream::Intake;
use floodwatch_tracker::Haste;
use parking_lot::{Mutex, MutexGuard};
use rand::RngCore;

use super::decoding::Decoding;
use super::feeds::Feeds;
use super::region::{Region, carriers};
use super::relay::Relay;
use super::weigher::{Notice, Weigher};
use super::{CellPlan, Collector, Plan};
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

    /// Cells and routers that stay keep all that is known of them, also a router that changes its cell.
    pub fn revise(&mut self, now: Mono, plan: &Plan) {
        // A tracker forgets the routers that leave it, so their baselines are taken first.
        let is_kept = |cell: &TrackedCell| {
            plan.cells.iter().any(|next| next.holds_all_of(&cell.plan) && plan.decides(next))
        };
        let leaving: Vec<_> = self
            .cells
            .iter()
            .filter(|it| !is_kept(it))
            .map(|it| it.baselines(now, self.clock.date(now)))
            .collect();
        let fetched_at = self.cells.first().and_then(|cell| cell.feeds.lock().fetched_at);
        for cell in &self.cells {
            let goes_on = plan.cells.iter().any(|next| cell.plan.is_continued_by(next) && plan.decides(next));
            self.wind_up(now, cell, goes_on);
        }
        let mut former = std::mem::take(&mut self.cells);
        for next in &plan.cells {
            let cell = self.successor(now, plan, next, &mut former);
            leaving.iter().for_each(|baselines| _ = cell.offer(self.clock.date(now), baselines));
            self.filter_by(&cell, &plan.prefixes);
            cell.feeds.lock().fetched_at = fetched_at;
            self.cells.push(cell);
        }
        self.pass_on_recorders(now, &mut former);
        if !plan.cells.is_empty() {
            self.ring().set_size(plan.ring_size());
        }
        for relay in former.iter_mut().filter_map(|cell| cell.relay.get_mut().take()) {
            self.past_relays += relay.sender.statistics();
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

    fn successor(
        &mut self,
        now: Mono,
        plan: &Plan,
        next: &CellPlan,
        former: &mut [TrackedCell],
    ) -> TrackedCell {
        let (seed, spare_per_s) = (self.draw_seed(), plan.budget.spare_per_s(&next.routers));
        let mut feeds = Feeds::new(now, plan, next, self.clock, seed);
        let mut weigher = Weigher::new(Owner::new(now, self.ids.clone(), self.clock));
        let (mut channel, mut relay) = (Channel::new(plan.key.clone(), next.tag, spare_per_s), None);
        if let Some(before) = former.iter_mut().find(|cell| cell.plan.tag == next.tag) {
            // A judge would take a lower sequence number for a replay.
            let Channel { sequence, relay_sequence, .. } = *before.channel.get_mut();
            (channel.sequence, channel.relay_sequence) = (sequence, relay_sequence);
            let is_same = (&before.plan.routers, before.spare_per_s) == (&next.routers, spare_per_s);
            relay = before.relay.get_mut().take_if(|_| is_same);
            relay.iter_mut().for_each(|relay| relay.sender.set_owners(next.judges.len()));
        }
        if let Some(before) = former.iter_mut().find(|cell| cell.plan.is_continued_by(next)) {
            feeds.succeed(before.feeds.get_mut());
            before.weigher.iter_mut().for_each(|before| std::mem::swap(&mut weigher, before.get_mut()));
        }
        let weigher_seed = plan.lockstep_seed.unwrap_or_else(|| self.draw_seed());
        let weigher = plan.decides(next).then(|| {
            weigher.revise(plan, next, weigher_seed);
            weigher.into()
        });
        for (place, vantage) in next.routers.iter().enumerate() {
            if let Some(&(home, from)) = self.places.get(vantage) {
                feeds.take_router(place, former[home].feeds.get_mut(), from);
            }
        }
        let decoding = |rank: usize| {
            let mut intake = Intake::new(plan.prefixes.clone(), seed.rotate_left(rank as u32));
            intake.is_in_lockstep = plan.lockstep_seed.is_some();
            Decoding::new(feeds.exporters.clone(), intake, plan.expected.clone()).into()
        };
        TrackedCell {
            plan: next.clone(),
            decodings: (0..plan.threads.count).map(decoding).collect(),
            weigher,
            relay: relay.into(),
            spare_per_s,
            is_in_lockstep: plan.lockstep_seed.is_some(),
            feeds: feeds.into(),
            channel: channel.into(),
        }
    }
}
