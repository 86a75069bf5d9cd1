//! One cell's routers at one collector: their datagrams go in, and datagrams for the cell's judges come out.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_flow::{Refused, Router, Scratch, TunnelEnds, prefetch};
use floodwatch_model::export::ExportSettings;
use floodwatch_model::link::{Abstention, LinkReport};
use floodwatch_model::sample::Delivery;
use floodwatch_model::time::{Mono, Now};

use crate::bucket::Bucket;
use crate::deferred::Deferred;
use crate::{Arrival, Reporter, Setup};

/// A datagram that waited this long shows that the collector is behind. Only then is a router held to its share.
const BEHIND: Duration = Duration::from_millis(20);
/// A datagram counts as this many samples at least, and as one for so many of its bytes.
const LEAST_SAMPLES: usize = 4;
const SAMPLE_BYTES: usize = 200;
/// Some 40 ms of work.
const LEAST_BURST: u32 = 48_000;
/// A cached flow that is dropped may be all that tells of a flood until its next record, a timeout later.
const LONGEST_TIMEOUT: Duration = Duration::from_secs(62);
/// How often a cache that passed for none is swept, at the least.
const SWEEP: Duration = Duration::from_secs(1);
/// A router's state is fetched from memory while this many datagrams before its own are read.
const AHEAD: usize = 4;

pub struct Cell {
    pub reporter: Reporter,
    pub(crate) exporters: Vec<Exporter>,
    deferred: Deferred,
    /// As of the latest poll.
    clock: Now,
    /// Set if its one vantage captures packets, and has no router: up to when it has.
    pub(crate) captured: Option<Result<Mono, Abstention>>,
}

pub(crate) struct Exporter {
    share: Bucket,
    /// As much again for only decoding datagrams, if its latest samples came from a cache.
    decoding: Bucket,
    has_cache: bool,
    /// When some of its cached flows were last dropped.
    cut: Option<Mono>,
    pub(crate) router: Router,
    pub(crate) over_share: u64,
}

impl Cell {
    /// `share` is how many samples a second are each router's own.
    pub fn new(setup: Setup, tunnel_ends: &Arc<TunnelEnds>, share: u32) -> Self {
        let share = Bucket::new(share.into(), LEAST_BURST.max(share / 2));
        let exporter = |_| Exporter {
            share: share.clone(),
            decoding: share.clone(),
            has_cache: false,
            cut: None,
            router: Router::new(tunnel_ends.clone()),
            over_share: 0,
        };
        Self {
            exporters: setup.routers.iter().map(exporter).collect(),
            reporter: Reporter::new(setup),
            deferred: Deferred::default(),
            clock: Now::default(),
            captured: None,
        }
    }

    /// What the roster says of a router's exports.
    pub fn set_export(&mut self, router: usize, roster: ExportSettings) {
        self.exporters[router].router.set_export(roster);
    }

    /// As [`Self::on_datagram`] for each, but faster. `on_new` is given the places of those that counted.
    pub fn on_datagrams(
        &mut self,
        now: Mono,
        arrivals: &[Arrival],
        scratch: &mut Scratch,
        mut on_new: impl FnMut(usize),
    ) {
        arrivals.iter().take(AHEAD).for_each(|next| self.prefetch(next));
        for (turn, &arrival) in arrivals.iter().enumerate() {
            arrivals.get(turn + AHEAD).into_iter().for_each(|next| self.prefetch(next));
            if self.on_datagram(now, arrival, scratch) {
                on_new(turn);
            }
        }
    }

    fn prefetch(&self, &Arrival { router, bytes, .. }: &Arrival) {
        let exporter = &self.exporters[router];
        prefetch(&exporter.share);
        exporter.router.prefetch(bytes);
        self.reporter.prefetch(router);
    }

    /// What cannot be read is counted for its router.
    /// False for a copy of an earlier datagram, and for one beyond the router's share.
    pub fn on_datagram(&mut self, now: Mono, arrival: Arrival, scratch: &mut Scratch) -> bool {
        let Arrival { router, at: arrived, port, bytes } = arrival;
        let exporter = &mut self.exporters[router];
        let is_in_share = exporter.share.has_more_than(0, arrived);
        let must_wait = !is_in_share && now.since(arrived) > BEHIND;
        if must_wait
            && !(exporter.has_cache
                && exporter.decoding.has_more_than(0, arrived)
                && self.deferred.has_room(router))
        {
            // The decoder takes these for lost, and scales up the rest.
            exporter.over_share += 1;
            if exporter.has_cache {
                exporter.cut = Some(arrived);
                self.reporter.on_impaired(router, arrived);
            }
            return false;
        }
        let (mut at_once, mut cached) = (0, 0);
        let mut was_prompt = exporter.router.is_prompt(arrived, port);
        let deliver = |delivery: Delivery| {
            if delivery.is_slow && std::mem::take(&mut was_prompt) {
                // Its sweep before held nothing. The last that seemed one may be minutes old.
                let swept = Mono(arrived.0.saturating_sub(SWEEP));
                self.reporter.on_flows(
                    router,
                    &Delivery { from: swept, to: swept, samples: &[], is_slow: true },
                    swept,
                );
            }
            *if delivery.is_slow { &mut cached } else { &mut at_once } += delivery.samples.len();
            match delivery.is_slow {
                true if must_wait => self.deferred.add(router, arrived..now, &delivery),
                true => self.reporter.on_flows(router, &delivery, arrived),
                false => self.reporter.on_delivery(router, &delivery),
            }
        };
        exporter.router.set_clock(self.clock);
        let result = exporter.router.on_datagram(arrived, port, bytes, scratch, deliver);
        let cost = |samples: usize| samples.max(bytes.len() / SAMPLE_BYTES).max(LEAST_SAMPLES) as u32;
        if is_in_share {
            exporter.share.spend_many(cost(at_once + cached), arrived);
        } else if must_wait {
            exporter.decoding.spend_many(cost(at_once), arrived);
        }
        exporter.has_cache = cached > 0 || (exporter.has_cache && at_once == 0);
        if exporter.router.is_impaired() {
            self.reporter.on_impaired(router, arrived);
        }
        // One lost record of a long flow hides it for a whole timeout, however few of the datagrams that was.
        let lost = exporter.router.just_lost() * u32::from(exporter.has_cache);
        if let Some(kept) = exporter.router.kept_in_loss().or((lost > 0).then(|| 1.0 / (lost + 1) as f32)) {
            self.reporter.on_loss(router, arrived, kept);
        }
        if exporter.router.is_partial() {
            self.reporter.on_partial(router);
        }
        if exporter.router.has_grown() {
            self.reporter.on_grown(router);
        }
        result != Err(Refused::Duplicate)
    }

    /// Takes a router's decoder and link from a cell of the revision before.
    pub fn take_router(&mut self, place: usize, old: &mut Self, from: usize, ends: &Arc<TunnelEnds>) {
        self.reporter.take_router(place, &mut old.reporter, from);
        self.deferred.take_router(place, &mut old.deferred, from);
        let (own, other) = (&mut self.exporters[place], &mut old.exporters[from]);
        std::mem::swap(&mut own.router, &mut other.router);
        own.router.set_export(other.router.export());
        own.router.set_tunnel_ends(ends);
        (own.over_share, own.cut, self.captured) = (other.over_share, other.cut, old.captured);
    }

    /// A router's decoder, whose templates are kept across a restart.
    pub fn decoder(&mut self, router: usize) -> &mut Router {
        &mut self.exporters[router].router
    }

    /// How many cached flows wait for their turn.
    pub fn deferred(&self) -> usize {
        self.deferred.flows
    }

    /// As [`Reporter::poll`].
    pub fn poll(&mut self, now: Now, send: impl FnMut(&[u8])) {
        let Self { reporter, exporters, deferred, clock, captured } = self;
        *clock = now;
        let cut =
            deferred.play(now.mono, |router, delivery, arrived| reporter.on_flows(router, delivery, arrived));
        if let Some(router) = cut {
            exporters[router].cut = Some(now.mono);
            reporter.on_impaired(router, now.mono);
        }
        reporter.poll(now, |router| exporters[router].known_until(now.mono, *captured), send);
    }

    /// What a router's vantage says, and how old that is.
    pub(crate) fn report(&self, router: usize, now: Mono) -> (Duration, LinkReport) {
        self.reporter.report(router, now, self.exporters[router].known_until(now, self.captured))
    }
}

impl Exporter {
    fn known_until(&self, now: Mono, captured: Option<Result<Mono, Abstention>>) -> Result<Mono, Abstention> {
        match captured.unwrap_or_else(|| self.router.known_until(now)) {
            // A slow router leaves the quorum for clear only since its floods will show in the end.
            Err(Abstention::Slow) if self.cut.is_some_and(|cut| now.since(cut) < LONGEST_TIMEOUT) => {
                Err(Abstention::NoSamples)
            }
            known => known,
        }
    }
}
