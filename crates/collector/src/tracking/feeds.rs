//! The half of a cell that reads: its routers' decoders and links. Its work for each sample is small and constant.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_flow::{Dating, Refused, Router, Scratch, TunnelEnds, prefetch};
use floodwatch_model::link::{Axis, LinkReport};
use floodwatch_model::run::BatchId;
use floodwatch_model::sample::Delivery;
use floodwatch_model::time::{Mono, Now, TICK};
use floodwatch_model::wire::calm::{Calm, MAX_HEAD_BYTES};
use floodwatch_score::Counts;
use floodwatch_tracker::Haste;

use super::exporter::{Arrival, Exporter};
use super::meter::Meter;
use super::queue::Queue;
use super::stall::Stall;
use super::weigher::{Notice, Weigher};
use super::{CellPlan, Plan};
use crate::channel::Channel;
use crate::links::{Contents, Links, Vantage};

/// A router's state is fetched from memory while this many datagrams before its own are read.
const AHEAD: usize = 4;
/// In calm, samples gather for this long before they are weighed, or until they are so many. It leaves the larger
/// part of a burst's length for a flood's first turn.
const CALM_GATHER: Duration = Duration::from_millis(20);
const CALM_SAMPLES: usize = 2048;

pub(super) struct Feeds {
    pub exporters: Vec<Exporter>,
    pub links: Links,
    tunnel_ends: Arc<TunnelEnds>,
    queue: Queue,
    /// What else the weigher is told in its next turn.
    pub notices: Vec<Notice>,
    /// When the oldest sample of the weigher's present turn arrived.
    weighing_since: Option<Mono>,
    /// Until when the tracker has looked, and the batch with the last run that it found by then, if it decides.
    vouched: Option<(Mono, Option<BatchId>)>,
    /// When the newest of the keys that are forwarded rose.
    risen_at: Option<Mono>,
    pub thinned: u64,
    next_tick: Mono,
    pub stall: Stall,
    /// What the weigher's last turn found, and when that began.
    haste: Haste,
    handed_over_at: Mono,
}

impl Feeds {
    pub fn new(plan: &Plan, cell: &CellPlan, seed: u64) -> Self {
        let share_per_s = plan.router_share_per_s(cell);
        let exporter = |&export| {
            let mut decoder = Router::new(plan.tunnel_ends.clone()).with_dating(Dating::Exact);
            decoder.set_export(export);
            Exporter::new(decoder, share_per_s)
        };
        Self {
            exporters: cell.exports.iter().map(exporter).collect(),
            links: Links::new(cell.routers.clone(), cell.roster, plan.budget, MAX_HEAD_BYTES, seed),
            tunnel_ends: plan.tunnel_ends.clone(),
            queue: Queue::new(seed),
            notices: Vec::new(),
            weighing_since: None,
            vouched: None,
            risen_at: None,
            thinned: 0,
            next_tick: Mono::default(),
            stall: Stall::default(),
            haste: Haste::default(),
            handed_over_at: Mono::default(),
        }
    }

    /// Carries on from the same cell, of the revision before.
    pub fn succeed(&mut self, before: &Self) {
        self.links.succeed(&before.links);
        self.thinned = before.thinned;
    }

    /// Takes a router's decoder and link from a cell of the revision before.
    pub fn take_router(&mut self, place: usize, home: &mut Self, from: usize) {
        self.links.take_router(place, &mut home.links, from);
        let own = &mut self.exporters[place];
        let export = own.decoder.export();
        own.succeed(&mut home.exporters[from]);
        own.decoder.set_export(export);
        own.decoder.set_tunnel_ends(&self.tunnel_ends);
    }

    pub fn on_datagrams(
        &mut self,
        now: Now,
        arrivals: &[Arrival],
        scratch: &mut Scratch,
        mut on_new: impl FnMut(usize),
    ) {
        arrivals.first().into_iter().for_each(|first| self.stall.on_read(now.mono, first.at));
        arrivals.iter().take(AHEAD).for_each(|next| self.prefetch(next));
        for (place, arrival) in arrivals.iter().enumerate() {
            arrivals.get(place + AHEAD).into_iter().for_each(|next| self.prefetch(next));
            if self.on_datagram(now, arrival, scratch) {
                on_new(place);
            }
        }
    }

    fn prefetch(&self, arrival: &Arrival) {
        self.exporters[arrival.router].prefetch(arrival.bytes);
        prefetch(&self.links.vantages[arrival.router]);
    }

    /// False for a copy of an earlier datagram, and for one beyond its router's share.
    fn on_datagram(&mut self, now: Now, arrival: &Arrival, scratch: &mut Scratch) -> bool {
        let Self { links, queue, exporters, .. } = self;
        let &Arrival { router, at, port, bytes } = arrival;
        let exporter = &mut exporters[router];
        if !exporter.admit(now.mono, at, links.vantages[router].is_cached) {
            return false;
        }
        let deliver = |delivery: Delivery| {
            let is_link_cold = !(delivery.is_slow || links.vantages[router].link.is_warm());
            queue.push_delivery(router, at, &delivery, is_link_cold);
            links.on_delivery(router, &delivery);
        };
        exporter.decoder.set_clock(now);
        let records_before = exporter.decoder.counters().samples;
        let result = exporter.decoder.on_datagram(at, port, bytes, scratch, deliver);
        let records = exporter.decoder.counters().samples - records_before;
        exporter.charge(arrival, records, links.vantages[router].is_cached);
        if exporter.decoder.is_partial() {
            links.on_partial(router);
        }
        if exporter.decoder.has_grown() {
            queue.push_grown(router);
        }
        result != Err(Refused::Duplicate)
    }

    pub fn on_counted(&mut self, router: usize, delivery: &Delivery, counts: Option<&Counts>) {
        self.exporters[router].meter.get_or_insert(Meter::new(delivery.from)).on_delivery(delivery);
        let vantage = &mut self.links.vantages[router];
        self.queue.push_delivery(router, delivery.to, delivery, !vantage.link.is_warm());
        match counts {
            Some(counts) => {
                vantage.proof.add(delivery.to, || counts.on(Axis::Packets));
                self.links.count(router, delivery, counts);
            }
            None => self.links.on_delivery(router, delivery),
        }
    }

    /// None while the weigher's next turn can wait.
    pub fn due_turn(&self, now: Mono) -> Option<Haste> {
        let has_gathered =
            now.since(self.handed_over_at) >= CALM_GATHER || self.queue.samples() >= CALM_SAMPLES;
        (has_gathered || self.haste > Haste::Calm).then_some(self.haste)
    }

    /// Begins the weigher's turn. It takes no time, so the readers never wait for it.
    pub fn hand_over(&mut self, now: Mono, weigher: &mut Weigher) {
        (self.weighing_since, self.handed_over_at) = (self.queue.since, now);
        std::mem::swap(&mut self.queue, &mut weigher.queue);
        weigher.notices.append(&mut self.notices);
    }

    /// Ends the weigher's turn. `needs` is the batch with the region's last new run.
    pub fn take_back(&mut self, weigher: &mut Weigher, needs: Option<BatchId>, haste: Haste) {
        self.haste = haste;
        let needs = if weigher.decides { needs.map(Some) } else { Some(None) };
        self.risen_at = weigher.forwarder.risen_at();
        (self.weighing_since, self.vouched) = (None, weigher.calm_until().zip(needs));
        self.thinned += std::mem::take(&mut weigher.queue.thinned);
        for (router, packets) in weigher.flooded.drain(..) {
            self.links.vantages[router].link.on_flooded(|| packets);
        }
    }

    /// Moves the routers' watermarks on, once in each tick.
    pub fn tick(&mut self, now: Mono) {
        if self.stall.is_catching_up(now) || now < self.next_tick {
            return;
        }
        // A stall may hold several stretches of one router.
        let stretches = 1 + now.since(self.next_tick).div_duration_f32(TICK) as usize;
        self.next_tick = now + TICK;
        for (router, exporter) in self.exporters.iter_mut().enumerate() {
            let complete = std::iter::from_fn(|| exporter.poll_coverage(now)).take(stretches);
            complete.for_each(|it| self.queue.push_coverage(router, it));
        }
        self.notices.push(Notice::Tick(now));
    }

    /// Sends the link pages that are due.
    pub fn report(&mut self, now: Now, channel: &mut Channel, send: impl FnMut(&[u8])) {
        let report = |router: usize, vantage: &Vantage| {
            vantage.report(now.mono, self.exporters[router].known_until(now.mono), now.mono)
        };
        let head = &mut [0; MAX_HEAD_BYTES];
        let contents = Contents { head: self.calm(now.mono).write(head), report: &report };
        self.links.poll(now, channel, &contents, send);
    }

    /// A datagram may have waited in its socket since before the tracker's last look, so calm also stops at the
    /// oldest sample that has not been weighed.
    fn calm(&self, now: Mono) -> Calm {
        let Some((looked_until, needs)) = self.vouched else { return Calm::Unknown };
        let until =
            [self.queue.since, self.weighing_since].into_iter().flatten().fold(looked_until, Mono::min);
        let risen_ms = self.risen_at.map(|at| now.since(at).as_millis().try_into().unwrap_or(u16::MAX));
        match (now.since(until).as_millis().try_into(), needs) {
            (Ok(age_ms), Some(needs)) => Calm::Tracked { age_ms, needs, risen_ms },
            (Ok(age_ms), None) => Calm::Forwarded { age_ms, risen_ms },
            (Err(_), _) => Calm::Unknown,
        }
    }

    /// What a router's vantage says, and how old that is.
    pub fn link_report(&self, now: Mono, router: usize) -> (Duration, LinkReport) {
        self.links.vantages[router].report(now, self.exporters[router].known_until(now), now)
    }
}
