//! What a reading thread does before it needs the rest of its cell: it decodes, adds up and thins.
//!
//! Each router has a lock of its own, so any number of threads can do that for one cell. A thread holds its [`Decoding`]
//! until it has passed all of that on. So whoever holds them all finds no watermark ahead of its samples.

use std::sync::Arc;

use floodwatch_evidence::publisher::Recorder;
use floodwatch_flow::{Extent, Refused, Scratch};
use floodwatch_model::expected::ExpectedList;
use floodwatch_model::link::Abstention;
use floodwatch_model::sample::Delivery;
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_score::Counts;
use floodwatch_stream::{Event, Intake, Stream};

use super::exporter::{Arrival, Exporter, SharedExporter};
use crate::links::{LinkNews, Whereabouts};

/// A router's state is fetched from memory this many datagrams before its own, in so many parts.
const AHEAD: usize = 3;
const PARTS: usize = 3;

pub(super) struct Decoding {
    exporters: Arc<[SharedExporter]>,
    pub harvest: Harvest,
    /// As the feeds had it when the batch began.
    pub checked_clock: Option<Now>,
    /// Whether any router has had memory beyond its own.
    has_annexes: bool,
}

/// What has been made of the deliveries, and is yet to be passed on.
pub(super) struct Harvest {
    pub intake: Intake,
    pub stream: Stream,
    /// Each with its router's place.
    pub news: Vec<(usize, LinkNews)>,
    /// What each datagram's decoder has then said of its router's calm.
    pub known: Vec<(usize, Result<Mono, Abstention>)>,
    /// When a loud router's last datagram arrived.
    pub loud_at: Option<Mono>,
    /// It copies samples for attacks' profiles, once a daemon has begun to take those.
    pub recorder: Option<Recorder>,
    expected: ExpectedList,
    /// When the last batch was read.
    pub date: UnixMs,
}

impl Harvest {
    /// False for a copy of an earlier datagram, and for one beyond its router's share. `halfway` is called once it has
    /// been decoded, if it has traffic.
    #[inline]
    fn decode(
        &mut self,
        now: Now,
        exporter: &mut Exporter,
        arrival: &Arrival,
        scratch: &mut Scratch,
        halfway: impl FnOnce(),
    ) -> bool {
        let (&Arrival { router, at, port, bytes, .. }, mut halfway) = (arrival, Some(halfway));
        if exporter.is_loud(at) {
            self.loud_at = Some(at);
        }
        if !exporter.admit(now.mono, arrival) {
            return false;
        }
        let deliver = |delivery: Delivery| {
            halfway.take().into_iter().for_each(|it| it());
            exporter.has_cache = delivery.is_slow;
            self.add(router, at, &delivery, None);
        };
        exporter.decoder.set_clock(now);
        let records_before = exporter.decoder.counters().samples;
        let result = exporter.decoder.on_datagram(at, port, bytes, scratch, deliver);
        let records = exporter.decoder.counters().samples - records_before;
        exporter.charge(arrival, records);
        self.known.push((router, exporter.known_until(now.mono)));
        if exporter.decoder.is_partial() {
            self.news.push((router, LinkNews::Partial));
        }
        if exporter.decoder.has_no_backlog() {
            self.news.push((router, LinkNews::NoBacklog));
        }
        if exporter.decoder.has_grown() {
            self.stream.push(router, at, Event::Grown);
        }
        result != Err(Refused::Duplicate)
    }

    #[inline]
    fn add(&mut self, router: usize, arrived: Mono, delivery: &Delivery, counts: Option<&Counts>) {
        self.stream.push_delivery(&mut self.intake, router, arrived, delivery);
        if self.expected.stands_at(self.date) {
            self.intake.exempt_expected(&self.expected, self.date, delivery.samples);
        }
        self.news.push((router, LinkNews::of(delivery, counts, self.intake.kinds())));
        self.recorder.iter_mut().for_each(|it| it.record(router, delivery));
    }
}

impl Decoding {
    pub fn new(exporters: Arc<[SharedExporter]>, intake: Intake, expected: ExpectedList) -> Self {
        Self {
            exporters,
            harvest: Harvest {
                intake,
                stream: Stream::default(),
                news: Vec::new(),
                known: Vec::new(),
                loud_at: None,
                recorder: None,
                expected,
                date: UnixMs(0),
            },
            checked_clock: None,
            has_annexes: false,
        }
    }

    /// In a stall's backlog, each router has its ticks from `missed_tick` on between its datagrams.
    pub fn on_datagrams(
        &mut self,
        now: Now,
        missed_tick: Option<Mono>,
        links: Whereabouts,
        arrivals: &[Arrival],
        scratch: &mut Scratch,
        mut on_new: impl FnMut(usize),
    ) {
        self.harvest.date = now.wall;
        let exporters = &*self.exporters;
        let exporter_at = |place: usize| arrivals.get(place).map(|it| &exporters[it.router]);
        let fetch = |place, part| exporter_at(place).map(|it| Extent::of(it).prefetch(part, PARTS));
        (0..AHEAD).for_each(|place| (0..PARTS).for_each(|part| _ = fetch(place, part)));
        let mut next_annex = Extent::default();
        for (place, arrival) in arrivals.iter().enumerate() {
            let fetch_ahead = move |part| {
                next_annex.prefetch(part, PARTS);
                fetch(place + AHEAD, part);
                // It makes up for the requests that the processor has ignored.
                fetch(place + 1, part);
            };
            fetch_ahead(0);
            self.harvest.recorder.iter().for_each(|recorder| recorder.prefetch(arrival.router));
            let mut exporter = exporters[arrival.router].lock();
            if let Some(due) = missed_tick {
                let push =
                    |at, coverage| self.harvest.stream.push(arrival.router, at, Event::Coverage(coverage));
                exporter.make_up_ticks(due, arrival.at, push);
            }
            exporter.decoder.set_checked_clock(self.checked_clock);
            let halfway = || {
                fetch_ahead(1);
                arrivals.get(place + 1).into_iter().for_each(|next| Extent::of(next.bytes).prefetch(0, 1));
            };
            if self.harvest.decode(now, &mut exporter, arrival, scratch, halfway) {
                on_new(place);
            }
            self.has_annexes |= exporter.decoder.annex().is_some();
            drop(exporter);
            // Only a router's own state says where its annex is.
            let soon = exporter_at(place + 2).filter(|_| self.has_annexes);
            next_annex = soon.and_then(|it| it.try_lock()?.decoder.annex()).unwrap_or_default();
            fetch_ahead(2);
            links.prefetch(arrival.router);
        }
    }

    pub fn on_counted(&mut self, router: usize, delivery: &Delivery, counts: Option<&Counts>) {
        self.harvest.add(router, delivery.to, delivery, counts);
    }
}
