//! One sender's part of one group's stream, on its way to that group's owners.
//!
//! All owners get the same pages, so each is sealed once, and the budget is what any one of them can be sent.

mod marks;
mod recurrence;
mod repeats;
mod thinning;

use std::ops::{ControlFlow, Range, RangeInclusive};
use std::time::Duration;

use floodwatch_model::ids::CellId;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::Mono;
use floodwatch_model::wire::{DropReason, MAX_BODY};
use floodwatch_stream::time::{LONG_AGO, Ms, millis, mono};
use floodwatch_stream::{Event, Playback, Stream, Summary, Survivor, Told};

use self::marks::Marks;
use self::recurrence::Recurrence;
use self::repeats::Repeats;
use self::thinning::Thinner;
use crate::bucket::Bucket;
use crate::log::Log;
use crate::page::{self, Ack, Head};
use crate::recall::Recall;
use crate::{QUIET_SUMMARY_MS, REPEAT_FOR_MS, Ring, SPOOL_AFTER_MS, record};

/// The part of the budget that new records may take. The rest drains a burst, and fills holes.
const NEW_SHARE: f64 = 0.75;
/// A page that is not full leaves at most this often, or sooner if a destination recurs in it.
const GATHER_MS: Ms = 20;
const HURRIED_GATHER_MS: Ms = 4;
/// With its part of a delivery's head and of the marks, in calm traffic (journal/the-relay.md).
const USUAL_SAMPLE_BYTES: f64 = 24.0;

/// About how many samples a budget carries without thinning.
pub fn samples_per_s(pages_per_s: f64) -> f64 {
    NEW_SHARE * pages_per_s * page::ROOM as f64 / USUAL_SAMPLE_BYTES
}

pub struct SenderSettings {
    /// Sorted. The stream names a router by its place in here.
    pub routers: Vec<VantageId>,
    pub owners: usize,
    /// The budget, for each owner.
    pub pages_per_s: f64,
    /// It must differ from that of each earlier sender with this key and cell.
    pub boot: u64,
    /// It must be secret.
    pub seed: u64,
}

/// Figures for the metrics.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    pub samples: u64,
    /// The samples that the budget had no room for.
    pub thinned: u64,
    pub record_bytes: u64,
    pub pages: u64,
    pub repeated_pages: u64,
    pub recalled_pages: u64,
}

impl std::ops::AddAssign for Statistics {
    fn add_assign(&mut self, more: Self) {
        self.samples += more.samples;
        self.thinned += more.thinned;
        self.record_bytes += more.record_bytes;
        self.pages += more.pages;
        self.repeated_pages += more.repeated_pages;
        self.recalled_pages += more.recalled_pages;
    }
}

/// A page, which must be stamped with the time of the poll.
pub struct Outgoing<'a> {
    /// The places of those that it is for.
    pub owners: &'a [usize],
    pub body: &'a [u8],
    /// A destination recurs in it, as in a flood.
    pub is_urgent: bool,
}

pub struct Sender {
    boot: u64,
    playback: Playback,
    writer: Writer,
    budget: Bucket,
    repeats: Repeats,
    /// Each owner's last question, until it is answered.
    recalls: Vec<Option<Recall>>,
    /// The first record that has never been sent, and the first that has not been spooled.
    unsent: u64,
    unspooled: u64,
    /// When it last sent all that it had.
    emptied_at: Ms,
    /// The owners of the page in hand.
    recipients: Vec<usize>,
}

/// Turns events into records.
struct Writer {
    routers: Vec<VantageId>,
    /// For each router, when its last delivery was written, and the packets of those that were left out since.
    untold: Vec<(Ms, f32)>,
    recurrence: Recurrence,
    thinner: Thinner,
    marks: Marks,
    log: Log,
    kept: Vec<Survivor>,
    statistics: Statistics,
}

impl Sender {
    pub fn new(
        now: Mono,
        SenderSettings { routers, owners, pages_per_s, boot, seed }: SenderSettings,
    ) -> Self {
        let bytes_per_s = pages_per_s * page::ROOM as f64;
        let writer = Writer {
            untold: vec![(LONG_AGO, 0.0); routers.len()],
            recurrence: Recurrence::new(seed),
            thinner: Thinner::new(NEW_SHARE * bytes_per_s, routers.len(), seed),
            marks: Marks::new(NEW_SHARE * bytes_per_s, routers.len()),
            log: Log::new(crate::log_bytes(pages_per_s)),
            kept: Vec::new(),
            statistics: Statistics::default(),
            routers,
        };
        Self {
            boot,
            playback: Playback::new(now),
            writer,
            budget: Bucket::of_datagrams(pages_per_s),
            repeats: Repeats::new(owners),
            recalls: vec![None; owners],
            unsent: 0,
            unspooled: 0,
            emptied_at: LONG_AGO,
            recipients: Vec::new(),
        }
    }

    /// Its owners are others, or have other places. They are taken to lack whatever they do not acknowledge next.
    pub fn set_owners(&mut self, owners: usize) {
        self.repeats = Repeats::new(owners);
        self.recalls = vec![None; owners];
    }

    /// A judge that says that it owns nothing of this stream is sent none of it.
    pub fn set_is_owner(&mut self, owner: usize, is_owner: bool) {
        self.repeats.set_is_wanted(owner, is_owner);
    }

    /// So many other pages have gone to the owners within the same budget. Those go first, since they are few.
    pub fn charge(&mut self, now: Mono, pages: u32) {
        self.budget.spend_many(pages, now);
        self.budget.forgive_debt(now);
    }

    /// From now on it tells each watermark at once, and to the millisecond. Routers then seldom share a record.
    pub fn stop_rounding(&mut self) {
        self.writer.marks.stop_rounding();
    }

    /// Empties `stream` into records. `spool` is given each page for the ring, with the time of its last record.
    pub fn take(&mut self, now: Mono, stream: &mut Stream, mut spool: impl FnMut(Mono, &[u8])) {
        self.playback.take(stream);
        loop {
            let (writer, before) = (&mut self.writer, millis(self.playback.clock()));
            writer.thinner.begin_turn(self.playback.clock());
            self.playback.turn(now, false, |clock, told, samples, _| {
                writer.write(millis(told.at.min(clock)).max(before), told, samples)
            });
            let clock = millis(self.playback.clock());
            let Writer { marks, routers, log, thinner, statistics, .. } = writer;
            marks.poll(clock, routers, |record| keep(clock, record, log, thinner, statistics));
            self.spool(clock, &mut spool);
            self.writer.log.forget_before(clock - REPEAT_FOR_MS);
            if !self.playback.is_behind() {
                return;
            }
        }
    }

    fn spool(&mut self, clock: Ms, spool: &mut impl FnMut(Mono, &[u8])) {
        let log = &self.writer.log;
        self.unspooled = self.unspooled.max(log.numbers().start);
        while let Some(oldest) = log.time_of(self.unspooled) {
            let mut numbers = self.unspooled..log.end_within(self.unspooled, page::ROOM);
            if numbers.end == log.numbers().end && clock < oldest + SPOOL_AFTER_MS {
                return;
            }
            // A replay relies on a page holding no more time than that, and the clock may have jumped.
            let times =
                numbers.clone().map_while(|it| log.time_of(it).filter(|&at| at <= oldest + SPOOL_AFTER_MS));
            let (count, newest) = times.fold((0, oldest), |(count, newest), at| (count + 1, newest.max(at)));
            numbers.end = numbers.start + count;
            let head = Head { boot: self.boot, sent_at: newest as u64, first: numbers.start, held_before: 0 };
            let (body, end) = (&mut [0; MAX_BODY], numbers.end);
            let len = head.write(log.bytes(numbers), body);
            spool(mono(newest), &body[..len]);
            self.unspooled = end;
        }
    }

    /// Tells the owners that the ring has pages of that age which none of them has weighed.
    pub fn tell_of_unweighed(&mut self, age: Duration) {
        let (at, Writer { log, thinner, statistics, .. }) = (millis(self.playback.clock()), &mut self.writer);
        let age_ms = age.as_millis().try_into().unwrap_or(u32::MAX);
        record::write_unweighed(at, age_ms, |record| keep(at, record, log, thinner, statistics));
    }

    /// Spools the records that wait for their page to fill. Call it before the sender is dropped.
    pub fn flush(&mut self, mut spool: impl FnMut(Mono, &[u8])) {
        self.spool(Ms::MAX, &mut spool);
    }

    /// Takes the body of an ack from the owner with that place. `on_flooded` is given the places of the cold links that
    /// carry much to victims.
    pub fn on_ack(
        &mut self,
        owner: usize,
        body: &[u8],
        on_flooded: impl FnMut(usize),
    ) -> Result<(), DropReason> {
        let ack = Ack::read(body)?;
        if ack.boot != self.boot {
            return Err(DropReason::Replayed);
        }
        let place = |vantage| self.writer.routers.partition_point(|&it| it < vantage);
        let places = |run: &RangeInclusive<VantageId>| {
            place(*run.start())..self.writer.routers.partition_point(|it| it <= run.end())
        };
        ack.flooded.iter().flat_map(places).for_each(on_flooded);
        self.repeats.on_ack(owner, ack);
        Ok(())
    }

    /// Takes the body of a recall from the owner with that place, for [`Self::answer_recalls`].
    pub fn on_recall(&mut self, owner: usize, body: &[u8]) -> Result<(), DropReason> {
        self.recalls[owner] = Some(postcard::from_bytes(body).map_err(|_| DropReason::Malformed)?);
        Ok(())
    }

    pub fn is_recalled(&self) -> bool {
        self.recalls.iter().any(Option::is_some)
    }

    /// Answers from the cell's part of the ring, with the budget that new pages leave. Call it before [`Self::poll`].
    pub fn answer_recalls(
        &mut self,
        now: Mono,
        ring: &mut Ring,
        cell: CellId,
        mut send: impl FnMut(usize, &[u8]),
    ) {
        // The budget is for each owner, so what one of them is sent costs the others nothing.
        let room = self.budget.tokens(now).saturating_sub(self.budget.size() / 2);
        let mut most_sent = 0;
        for (owner, recall) in self.recalls.iter_mut().enumerate().filter(|_| room > 0) {
            let (Some(recall), mut sent) = (recall.take(), 0) else { continue };
            _ = recall.answer(now, ring, cell, |answer| {
                send(owner, answer);
                sent += 1;
                if sent < room { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            });
            most_sent = most_sent.max(sent);
        }
        self.budget.spend_many(most_sent, now);
        self.writer.statistics.recalled_pages += u64::from(most_sent);
    }

    /// Sends what is due, as far as the budget allows. Call it after each [`Self::take`].
    pub fn poll(&mut self, now: Mono, mut send: impl FnMut(Outgoing)) {
        self.writer.log.forget_before(millis(now) - REPEAT_FOR_MS);
        self.unsent = self.unsent.max(self.writer.log.numbers().start);
        while let Some(numbers) = self.next_new(now) {
            self.recipients.extend(self.repeats.wanted());
            self.unsent = numbers.end;
            if self.unsent == self.writer.log.numbers().end {
                self.emptied_at = millis(now);
            }
            let is_urgent = self.writer.recurrence.take();
            self.transmit(now, numbers, is_urgent, &mut send);
        }
        self.repeats.begin_turn(millis(now), &self.writer.log, self.unsent);
        // What repeats leave is more than new pages wait for, so they delay none.
        while self.budget.has_more_than(self.budget.size() * 5 / 8, now)
            && let Some(numbers) = self.repeats.next(&self.writer.log, &mut self.recipients)
        {
            self.writer.statistics.repeated_pages += 1;
            self.transmit(now, numbers, false, &mut send);
        }
    }

    /// Half of the burst is kept for full pages.
    fn next_new(&self, now: Mono) -> Option<Range<u64>> {
        let log = &self.writer.log;
        let end = log.end_within(self.unsent, page::ROOM);
        let is_due = match end < log.numbers().end {
            true => self.budget.has_more_than(0, now),
            false => {
                let gather_ms = if self.writer.recurrence.is_found() { HURRIED_GATHER_MS } else { GATHER_MS };
                millis(now) >= self.emptied_at + gather_ms
                    && self.budget.has_more_than(self.budget.size() / 2, now)
            }
        };
        let start =
            if self.repeats.is_blind(millis(now)) { log.start_within(end, page::ROOM) } else { self.unsent };
        (is_due && self.unsent < end).then_some(start..end)
    }

    fn transmit(&mut self, now: Mono, numbers: Range<u64>, is_urgent: bool, send: &mut impl FnMut(Outgoing)) {
        let (log, first, body) = (&self.writer.log, numbers.start, &mut [0; MAX_BODY]);
        let held_before = (first - log.numbers().start) as u32;
        let head = Head { boot: self.boot, sent_at: millis(now) as u64, first, held_before };
        let len = head.write(log.bytes(numbers), body);
        send(Outgoing { owners: &self.recipients, body: &body[..len], is_urgent });
        self.recipients.clear();
        self.budget.spend(now);
        self.writer.statistics.pages += 1;
    }

    pub fn statistics(&self) -> Statistics {
        self.writer.statistics
    }
}

impl Writer {
    #[inline]
    fn write(&mut self, at: Ms, Told { router, event, .. }: Told, samples: &[Survivor]) {
        let Self { log, thinner, statistics, kept, recurrence, .. } = self;
        match event {
            Event::Delivery { summary, is_link_cold } => {
                kept.clear();
                kept.extend_from_slice(samples);
                let (offered, factor) = (kept.len(), thinner.thin(router, kept));
                recurrence.note(kept);
                statistics.samples += kept.len() as u64;
                statistics.thinned += (offered - kept.len()) as u64;
                let (told_at, untold_packets) = &mut self.untold[router];
                *untold_packets += summary.packets;
                if !kept.is_empty() || at >= *told_at + QUIET_SUMMARY_MS {
                    let summary =
                        Summary { packets: std::mem::take(untold_packets), ..summary.coarser(factor) };
                    *told_at = at;
                    let emit = |record: &[u8]| keep(at, record, log, thinner, statistics);
                    record::write_delivery(at, self.routers[router], summary, is_link_cold, kept, emit);
                }
            }
            Event::Coverage(coverage) => self.marks.on_coverage(router, coverage),
            Event::Grown => {
                record::write_grown(at, self.routers[router], |it| keep(at, it, log, thinner, statistics))
            }
        }
    }
}

#[inline]
fn keep(at: Ms, record: &[u8], log: &mut Log, thinner: &mut Thinner, statistics: &mut Statistics) {
    log.push(at, record);
    thinner.on_written(record.len());
    statistics.record_bytes += record.len() as u64;
}
