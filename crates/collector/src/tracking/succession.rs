//! How the cells of a revision take over from those of the last.
//!
//! Reading stops while they do. So whatever is slow comes before or after: memory is taken and given back, and baselines
//! are copied, while the sockets are read.

use std::collections::BTreeMap;

use floodwatch_model::names::VantageId;
use floodwatch_model::time::Mono;
use floodwatch_owner::{Baselines, Owner};
use floodwatch_relay::GuardFilter;
use floodwatch_runs::Outbox;
use floodwatch_stream::Intake;
use parking_lot::Mutex;

use super::cell::TrackedCell;
use super::decoding::Decoding;
use super::feeds::Feeds;
use super::region::Region;
use super::weigher::Weigher;
use super::{CellPlan, Collector, Plan};
use crate::channel::Channel;

/// A revision that is ready to be put in use.
pub struct Prepared {
    cells: Vec<BlankCell>,
    places: BTreeMap<VantageId, (usize, usize)>,
    moving: Vec<Baselines>,
}

/// It knows nothing of its routers yet.
struct BlankCell {
    feeds: Feeds,
    decodings: Vec<Mutex<Decoding>>,
    weigher_seed: u64,
}

/// What is left to do once reading goes on.
#[must_use]
pub struct Remains {
    _former: Vec<TrackedCell>,
    moving: Vec<Baselines>,
}

impl Collector {
    /// Cells and routers that stay keep all that is known of them, also a router that changes its cell.
    pub fn revise(&mut self, now: Mono, plan: &Plan) {
        let remains = self.switch_to(now, plan, self.prepare(now, plan));
        self.settle(now, remains);
    }

    /// The first step of [`Self::revise`]. Reading and weighing go on meanwhile.
    pub fn prepare(&self, now: Mono, plan: &Plan) -> Prepared {
        // A tracker forgets the routers that leave it, so their baselines are copied for the tracker that they join.
        let is_left = |cell: &&TrackedCell| {
            let mut others = plan.cells.iter().filter(|next| !cell.plan.is_continued_by(next));
            others.any(|next| plan.decides(next) && next.shares_a_router_with(&cell.plan))
        };
        let moving = self.cells.iter().filter(is_left).map(|it| it.baselines(now, self.clock.date(now)));
        Prepared {
            moving: moving.collect(),
            cells: plan.cells.iter().map(|next| self.blank_cell(now, plan, next)).collect(),
            places: plan.places(),
        }
    }

    /// The second step, for the same plan. Nothing may be weighed until the third.
    pub fn switch_to(&mut self, now: Mono, plan: &Plan, prepared: Prepared) -> Remains {
        for cell in &self.cells {
            let goes_on = plan.cells.iter().any(|next| cell.plan.is_continued_by(next) && plan.decides(next));
            self.wind_up(now, cell, goes_on);
        }
        let mut former = std::mem::take(&mut self.cells);
        for (next, blank) in plan.cells.iter().zip(prepared.cells) {
            let cell = self.successor(now, plan, next, blank, &mut former);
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
            let outbox = || Outbox::new(self.me, self.clock).on_machine(self.machine);
            let empty = || Region::new(name.clone(), self.me, self.clock, outbox()).into();
            self.regions.entry(name.clone()).or_insert_with(empty);
        }
        self.places = prepared.places;
        self.choose_carriers();
        Remains { _former: former, moving: prepared.moving }
    }

    /// The third step. Reading may go on meanwhile.
    pub fn settle(&self, now: Mono, remains: Remains) {
        self.offer(now, &remains.moving);
    }

    fn blank_cell(&self, now: Mono, plan: &Plan, next: &CellPlan) -> BlankCell {
        let seed = self.draw_seed();
        let mut feeds = Feeds::new(now, plan, next, self.clock, seed);
        if plan.decides(next) {
            feeds.set_guards(GuardFilter::new(plan.prefixes.clone(), next.routers.clone()));
        }
        let decoding = |rank: usize| {
            let mut intake = Intake::new(plan.prefixes.clone(), seed.rotate_left(rank as u32));
            intake.is_in_lockstep = plan.lockstep_seed.is_some();
            Decoding::new(feeds.exporters.clone(), intake, plan.expected.clone()).into()
        };
        BlankCell {
            decodings: (0..plan.threads.count).map(decoding).collect(),
            feeds,
            weigher_seed: plan.lockstep_seed.unwrap_or_else(|| self.draw_seed()),
        }
    }

    fn successor(
        &self,
        now: Mono,
        plan: &Plan,
        next: &CellPlan,
        BlankCell { mut feeds, decodings, weigher_seed }: BlankCell,
        former: &mut [TrackedCell],
    ) -> TrackedCell {
        feeds.begin_ticks(now);
        feeds.fetched_at = former.first_mut().and_then(|cell| cell.feeds.get_mut().fetched_at);
        let spare_per_s = plan.budget.spare_per_s(&next.routers);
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
        let weigher = plan.decides(next).then(|| {
            weigher.revise(plan, next, weigher_seed);
            weigher.into()
        });
        for (place, vantage) in next.routers.iter().enumerate() {
            if let Some(&(home, from)) = self.places.get(vantage) {
                feeds.take_router(place, former[home].feeds.get_mut(), from);
            }
        }
        TrackedCell {
            plan: next.clone(),
            decodings,
            weigher,
            relay: relay.into(),
            spare_per_s,
            is_in_lockstep: plan.lockstep_seed.is_some(),
            feeds: feeds.into(),
            channel: channel.into(),
        }
    }
}
