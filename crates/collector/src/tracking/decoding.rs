//! What a reading thread does before it needs the rest of its cell: it decodes, adds up and thins.
//!
//! Each router has a lock of its own, so any number of threads can do that for one cell. A thread holds its [`Decoding`]
//! until it has passed all of that on. So whoever holds them all finds no watermark ahead of its samples.

use std::sync::Arc;

use floodwatch_evidence::publisher::Recorder;
use floodwatch_flow::{Refused, Scratch, is_netflow, prefetch};
use floodwatch_model::expected::ExpectedList;
use floodwatch_model::sample::Delivery;
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_score::Counts;
use floodwatch_stream::{Event, Intake, Stream};

use super::exporter::{Arrival, SharedExporter};
use crate::links::LinkNews;

/// A router's state is fetched from memory in two steps, each of this many datagrams.
const AHEAD: usize = 2;

pub(super) struct Decoding {
    exporters: Arc<[SharedExporter]>,
    pub harvest: Harvest,
    /// As the feeds had it when the batch began.
    pub checked_clock: Option<Now>,
}

/// What has been made of the deliveries, and is yet to be passed on.
pub(super) struct Harvest {
    pub intake: Intake,
    pub stream: Stream,
    /// Each with its router's place.
    pub news: Vec<(usize, LinkNews)>,
    /// It copies samples for attacks' profiles, once a daemon has begun to take those.
    pub recorder: Option<Recorder>,
    expected: ExpectedList,
    /// When the last batch was read.
    pub date: UnixMs,
}

impl Harvest {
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
                recorder: None,
                expected,
                date: UnixMs(0),
            },
            checked_clock: None,
        }
    }

    /// In a stall's backlog, each router has its ticks from `missed_tick` on between its datagrams.
    pub fn on_datagrams(
        &mut self,
        now: Now,
        missed_tick: Option<Mono>,
        arrivals: &[Arrival],
        scratch: &mut Scratch,
        mut on_new: impl FnMut(usize),
    ) {
        self.harvest.date = now.wall;
        (0..2 * AHEAD).for_each(|place| self.prefetch(arrivals, place));
        for (place, arrival) in arrivals.iter().enumerate() {
            self.prefetch(arrivals, place + 2 * AHEAD);
            if let Some(due) = missed_tick {
                let push =
                    |at, coverage| self.harvest.stream.push(arrival.router, at, Event::Coverage(coverage));
                self.exporters[arrival.router].lock().make_up_ticks(due, arrival.at, push);
            }
            if self.on_datagram(now, arrival, scratch) {
                on_new(place);
            }
        }
    }

    /// It goes in two steps, since only a router's own state says where that of its NetFlow is.
    #[inline]
    fn prefetch(&self, arrivals: &[Arrival], place: usize) {
        if let Some(&Arrival { router, .. }) = arrivals.get(place) {
            prefetch(&self.exporters[router]);
            self.harvest.recorder.iter().for_each(|recorder| prefetch(recorder.state_of(router)));
        }
        if let Some(sooner) = arrivals.get(place.wrapping_sub(AHEAD)).filter(|it| is_netflow(it.bytes)) {
            self.exporters[sooner.router].lock().decoder.prefetch_netflow();
        }
    }

    /// False for a copy of an earlier datagram, and for one beyond its router's share.
    fn on_datagram(&mut self, now: Now, arrival: &Arrival, scratch: &mut Scratch) -> bool {
        let (&Arrival { router, at, port, bytes, .. }, harvest) = (arrival, &mut self.harvest);
        let exporter = &mut *self.exporters[router].lock();
        if !exporter.admit(now.mono, arrival) {
            return false;
        }
        let deliver = |delivery: Delivery| {
            exporter.has_cache = delivery.is_slow;
            harvest.add(router, at, &delivery, None);
        };
        exporter.decoder.set_clock(now);
        exporter.decoder.set_checked_clock(self.checked_clock);
        let records_before = exporter.decoder.counters().samples;
        let result = exporter.decoder.on_datagram(at, port, bytes, scratch, deliver);
        let records = exporter.decoder.counters().samples - records_before;
        exporter.charge(arrival, records);
        if exporter.decoder.is_partial() {
            harvest.news.push((router, LinkNews::Partial));
        }
        if exporter.decoder.has_no_backlog() {
            harvest.news.push((router, LinkNews::NoBacklog));
        }
        if exporter.decoder.has_grown() {
            harvest.stream.push(router, at, Event::Grown);
        }
        result != Err(Refused::Duplicate)
    }

    pub fn on_counted(&mut self, router: usize, delivery: &Delivery, counts: Option<&Counts>) {
        self.harvest.add(router, delivery.to, delivery, counts);
    }
}
