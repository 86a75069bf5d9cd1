//! One cell's decoders, links and tracker.

use std::collections::BTreeSet;
use std::sync::Arc;

use floodwatch_flow::{Refused, Router, Scratch, TunnelEnds};
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{BatchId, Handover, OwnerClock, Period, RunIds, Versions};
use floodwatch_model::sample::Delivery;
use floodwatch_model::time::{LEASE, Mono, Now, TICK, UnixMs};
use floodwatch_model::wire::calm::{Calm, MAX_HEAD_BYTES};
use floodwatch_model::wire::note::Note;
use floodwatch_model::wire::{DropReason, Envelope, Kind};
use floodwatch_tracker::{Report, Roster, Settings, Tracker};

use super::baselines::Knowledge;
use super::{Action, CellPlan, Plan};
use crate::Arrival;
use crate::channel::Channel;
use crate::links::{Contents, Links, Vantage};

pub(super) struct TrackedCell {
    pub plan: CellPlan,
    pub channel: Channel,
    pub links: Links,
    /// None if the sender hears only a part of the cell, or is a lone vantage.
    pub tracker: Option<Tracker>,
    pub exporters: Vec<Exporter>,
    pub clock: OwnerClock,
    /// The last time at which the tracker would have seen a flood.
    pub watched_until: UnixMs,
    maintenance: BTreeSet<VantageId>,
    next_tick: Mono,
}

pub(super) struct Exporter {
    pub decoder: Router,
    pub knowledge: Knowledge,
    /// Whether any of its latest complete time has arrived.
    is_heard: bool,
}

impl TrackedCell {
    pub fn new(plan: &Plan, cell: &CellPlan, clock: OwnerClock, seed: u64) -> Self {
        let links = Links::new(cell.routers.clone(), cell.roster, plan.budget, MAX_HEAD_BYTES, seed);
        let exporter = |_| Exporter {
            decoder: Router::new(plan.tunnel_ends.clone()),
            knowledge: Knowledge::AsOf(UnixMs(0)),
            is_heard: false,
        };
        let tracker = plan.decides(cell).then(|| {
            let (roster, prefixes, memory_bytes) =
                (roster(plan, cell), plan.prefixes.clone(), plan.memory_bytes);
            let mut tracker =
                Tracker::new(Settings { cell: cell.id, roster, prefixes, memory_bytes, seed, clock });
            tracker.set_versions(versions(plan));
            tracker
        });
        Self {
            plan: cell.clone(),
            channel: Channel::new(plan.key.clone(), cell.tag, links.spare_per_s),
            links,
            tracker,
            exporters: cell.routers.iter().map(exporter).collect(),
            clock,
            watched_until: UnixMs(0),
            maintenance: BTreeSet::new(),
            next_tick: Mono::default(),
        }
    }

    /// Carries on from the same cell, of the revision before.
    pub fn succeed(&mut self, now: Mono, before: &mut Self, plan: &Plan) {
        // A judge would take a lower sequence number for a replay.
        self.channel.sequence = before.channel.sequence;
        self.links.succeed(&before.links);
        self.watched_until = before.watched_until;
        self.maintenance = std::mem::take(&mut before.maintenance);
        let Some(tracker) = &mut self.tracker else { return };
        if let Some(former) = before.tracker.take() {
            *tracker = former;
            tracker.set_roster(&roster(plan, &self.plan));
            tracker.set_prefixes(now, plan.prefixes.clone());
            tracker.set_versions(versions(plan));
            for (vantage, exporter) in self.plan.routers.iter().zip(&mut self.exporters) {
                if let Ok(place) = before.plan.routers.binary_search(vantage) {
                    exporter.knowledge = before.exporters[place].knowledge;
                }
            }
        }
        tracker.set_maintenance(&self.maintenance);
    }

    /// Takes a router's decoder and link from a cell of the revision before.
    pub fn take_router(&mut self, place: usize, home: &mut Self, from: usize, ends: &Arc<TunnelEnds>) {
        self.links.take_router(place, &mut home.links, from);
        let (own, other) = (&mut self.exporters[place], &mut home.exporters[from]);
        std::mem::swap(&mut own.decoder, &mut other.decoder);
        own.decoder.set_tunnel_ends(ends.clone());
        own.is_heard = other.is_heard;
    }

    /// Reports that its floods are no longer heard here.
    pub fn abandon(&mut self, now: Mono, ids: &mut RunIds, emit: impl FnMut(Report)) {
        if let Some(mut tracker) = self.tracker.take() {
            tracker.abandon(now, ids, emit);
        }
    }

    pub fn on_datagram(&mut self, now: Now, arrival: Arrival, scratch: &mut Scratch) -> bool {
        let Self { links, tracker, exporters, .. } = self;
        let Arrival { router, at, port, bytes } = arrival;
        let deliver = |delivery: Delivery| {
            tracker.iter_mut().for_each(|tracker| tracker.on_delivery(now.mono, router, &delivery));
            links.on_delivery(router, &delivery, |address| {
                tracker.as_mut().is_some_and(|it| it.is_flooded(address))
            });
        };
        let decoder = &mut exporters[router].decoder;
        decoder.set_clock(now);
        let result = decoder.on_datagram(at, port, bytes, scratch, deliver);
        if decoder.is_partial() {
            links.on_partial(router);
        }
        if decoder.has_grown() {
            tracker.iter_mut().for_each(|tracker| tracker.make_cold(router));
        }
        result != Err(Refused::Duplicate)
    }

    pub fn on_note(&mut self, now: Now, answer: &Envelope) -> Result<(), DropReason> {
        let note = Note::read(self.channel.open(now, Kind::Note, answer)?)?;
        if self.links.on_note(now.mono, &note) {
            note.maintenance.update(&mut self.maintenance);
            self.tracker.iter_mut().for_each(|tracker| tracker.set_maintenance(&self.maintenance));
        }
        Ok(())
    }

    pub fn adopt(&mut self, now: Mono, handover: &Handover) {
        self.tracker.iter_mut().for_each(|tracker| tracker.adopt(now, handover));
    }

    /// Moves the watermarks on in each tick, and polls the tracker. Gives the time that has newly been watched.
    pub fn track(&mut self, now: Mono, ids: &mut RunIds, emit: impl FnMut(Report)) -> Option<Period> {
        let (tracker, is_tick) = (self.tracker.as_mut()?, now >= self.next_tick);
        if is_tick {
            self.next_tick = now + TICK;
            for (router, exporter) in self.exporters.iter_mut().enumerate() {
                if let Some(coverage) = exporter.decoder.poll_coverage(now) {
                    exporter.is_heard = coverage.share > 0.0;
                    tracker.on_coverage(router, coverage);
                }
            }
        }
        tracker.poll(now, ids, emit);
        (is_tick && self.hears_most()).then(|| self.watch(self.clock.date(now)))
    }

    fn hears_most(&self) -> bool {
        let serving =
            self.plan.routers.iter().zip(&self.exporters).filter(|(it, _)| !self.maintenance.contains(it));
        2 * serving.clone().filter(|(_, exporter)| exporter.is_heard).count() > serving.count()
    }

    fn watch(&mut self, until: UnixMs) -> Period {
        let before = std::mem::replace(&mut self.watched_until, until);
        if until.since(before) <= LEASE {
            return Period { from: before, until };
        }
        // It has been stalled or deaf, and its twin may have learned more meanwhile.
        for exporter in self.exporters.iter_mut().filter(|it| it.knowledge == Knowledge::Current) {
            exporter.knowledge = Knowledge::AsOf(before);
        }
        Period { from: until, until }
    }

    /// Sends the link pages that are due. `needs` is the batch with the region's last new run.
    pub fn report(&mut self, now: Now, needs: Option<BatchId>, act: &mut impl FnMut(Action)) {
        let calm_until = self.tracker.as_ref().and_then(Tracker::calm_until);
        let age_ms = calm_until.and_then(|until| now.mono.since(until).as_millis().try_into().ok());
        let calm = age_ms.zip(needs).map_or(Calm::Unknown, |(age_ms, needs)| Calm::Tracked { age_ms, needs });
        let report = |router: usize, vantage: &Vantage| {
            vantage.report(now.mono, self.exporters[router].decoder.known_until(now.mono), now.mono)
        };
        let (head, judges) = (&mut [0; MAX_HEAD_BYTES], &self.plan.judges);
        let contents = Contents { head: calm.write(head), report: &report };
        self.links.poll(now, &mut self.channel, &contents, |datagram| act(Action::Send { judges, datagram }));
    }
}

fn roster(plan: &Plan, cell: &CellPlan) -> Roster {
    Roster { routers: cell.routers.clone(), tolerance: plan.tolerance }
}

/// Notes do not number the maintenance that they tell of, so the fold holds each run against all of it.
fn versions(plan: &Plan) -> Versions {
    Versions { config: plan.version, maintenance: 0 }
}
