//! One sender's part of one group's stream, on its way to that group's owners.
//!
//! All owners get the same pages, so each is sealed once, and the budget is what any one of them can be sent.

mod marks;
mod recurrence;
mod repeats;
mod shedding;
mod spool;
mod thinning;
mod writer;

use std::ops::{ControlFlow, Range, RangeInclusive};
use std::time::Duration;

use floodwatch_model::ids::CellId;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::Mono;
use floodwatch_model::widenings::ListStamp;
use floodwatch_model::wire::{DropReason, MAX_BODY};
use floodwatch_stream::time::{LONG_AGO, Ms, millis};
use floodwatch_stream::{Playback, Stream};

use self::repeats::Repeats;
use self::writer::Writer;
use crate::bucket::Bucket;
use crate::log::Log;
use crate::page::{self, Ack, Head};
use crate::recall::{PATIENCE_MS, Recall};
use crate::{REPEAT_FOR_MS, Ring, record};

/// The part of the budget that new records may take. The rest drains a burst, and fills holes.
const NEW_SHARE: f64 = 0.75;
/// The same, while an owner replays the time of more routers than may lie.
const NEW_SHARE_IN_A_REPLAY: f64 = 0.5;
/// A page that is not full leaves at most this often, or sooner if a destination has begun to recur.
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
    /// A destination has begun to recur in it, as at a flood's onset.
    pub is_urgent: bool,
}

pub struct Sender {
    boot: u64,
    playback: Playback,
    writer: Writer,
    budget: Bucket,
    bytes_per_s: f64,
    repeats: Repeats,
    /// Each owner's last question, and when it came, until it is answered.
    recalls: Vec<Option<(Recall, Ms)>>,
    /// When it last had a turn for them, and last sent an answer.
    recalls_turn_at: Ms,
    answered_at: Ms,
    /// The first record that has never been sent.
    unsent: u64,
    /// When it last sent all that it had.
    emptied_at: Ms,
    /// The owners of the page in hand.
    recipients: Vec<usize>,
}

impl Sender {
    pub fn new(
        now: Mono,
        SenderSettings { routers, owners, pages_per_s, boot, seed }: SenderSettings,
    ) -> Self {
        let (bytes_per_s, log) = (pages_per_s * page::ROOM as f64, Log::new(crate::log_bytes(pages_per_s)));
        let writer = Writer::new(routers, NEW_SHARE * bytes_per_s, log, boot, seed);
        Self {
            boot,
            playback: Playback::new(now),
            writer,
            budget: Bucket::of_datagrams(pages_per_s),
            bytes_per_s,
            repeats: Repeats::new(owners),
            recalls: vec![None; owners],
            recalls_turn_at: LONG_AGO,
            answered_at: LONG_AGO,
            unsent: 0,
            emptied_at: LONG_AGO,
            recipients: Vec::new(),
        }
    }

    /// Its owners are others, or have other places. They are taken to lack whatever they do not acknowledge next.
    pub fn set_owners(&mut self, owners: usize) {
        self.repeats = Repeats::new(owners);
        self.recalls = vec![None; owners];
    }

    /// The judge with that place has sent a note. If it owns nothing of this stream, it is sent none of it.
    pub fn on_note(&mut self, owner: usize, is_owner: bool) {
        self.repeats.on_note(owner, is_owner);
    }

    /// Its samples are now kept by that prefix list.
    pub fn set_list(&mut self, list: ListStamp) {
        self.writer.marks.list = list;
    }

    /// So many other pages have gone to the owners within the same budget. Those go first, since they are few.
    pub fn charge(&mut self, now: Mono, pages: u32) {
        self.budget.spend_many(pages, now);
        self.budget.forgive_debt(now);
    }

    /// From now on it tells each delivery and watermark at once, and to the millisecond. Routers then seldom share a record.
    pub fn stop_rounding(&mut self) {
        self.writer.marks.stop_rounding();
        self.writer.quiet_ms = 0;
    }

    /// Empties `stream` into records. `spool` is given each page for the ring, with the time of its last record.
    pub fn take(&mut self, now: Mono, stream: &mut Stream, mut spool: impl FnMut(Mono, &[u8])) {
        self.playback.take(stream);
        loop {
            let (writer, before) = (&mut self.writer, millis(self.playback.clock()));
            writer.records.thinner.begin_turn(self.playback.clock());
            self.playback.turn(now, false, |clock, told, samples, _| {
                writer.write(millis(told.at.min(clock)).max(before), told, samples, &mut spool)
            });
            let clock = millis(self.playback.clock());
            writer.poll(clock, &mut spool);
            writer.records.log.forget_before(clock - REPEAT_FOR_MS);
            if !self.playback.is_behind() {
                return;
            }
        }
    }

    /// Tells the owners that the ring has pages of that age which none of them has weighed.
    pub fn tell_of_unweighed(&mut self, age: Duration) {
        let (at, age_ms) = (millis(self.playback.clock()), age.as_millis().try_into().unwrap_or(u32::MAX));
        record::write_unweighed(at, age_ms, |record| self.writer.records.log.push(at, record));
    }

    /// Spools the records that wait for their page to fill. Call it before the sender is dropped.
    pub fn flush(&mut self, mut spool: impl FnMut(Mono, &[u8])) {
        self.writer.records.spool.flush(&mut spool);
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
        if ack.shows_heavy_loss() {
            self.writer.shedding.on_heavy_loss();
        }
        self.repeats.on_ack(owner, ack);
        Ok(())
    }

    /// Takes the body of a recall from the owner with that place, for [`Self::answer_recalls`].
    pub fn on_recall(&mut self, owner: usize, body: &[u8]) -> Result<(), DropReason> {
        let recall = postcard::from_bytes(body).map_err(|_| DropReason::Malformed)?;
        self.recalls[owner] = Some((recall, millis(self.playback.clock())));
        Ok(())
    }

    /// Whether an owner has lately shown that it takes the pages.
    pub fn is_acknowledged(&self, now: Mono) -> bool {
        self.repeats.is_acknowledged(millis(now))
    }

    /// Whether an ack of that owner may have been lost, which would have told of flooded links.
    pub fn awaits_ack(&self, now: Mono, owner: usize) -> bool {
        self.repeats.awaits_ack(millis(now), owner)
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
        let is_urgent = self.recalls.iter().flatten().any(|(recall, _)| recall.is_urgent);
        let room = self.room_for_recalls(now, is_urgent);
        let elapsed_ms = millis(now) - std::mem::replace(&mut self.recalls_turn_at, millis(now));
        if is_urgent {
            let bytes = (NEW_SHARE - NEW_SHARE_IN_A_REPLAY)
                * self.bytes_per_s
                * 1e-3
                * elapsed_ms.min(GATHER_MS) as f64;
            self.writer.records.thinner.on_written(bytes as usize);
        }
        // The budget is for each owner, so what one of them is sent costs the others nothing.
        let mut most_sent = 0;
        for (owner, asked) in self.recalls.iter_mut().enumerate() {
            asked.take_if(|(recall, at)| recall.pages == 0 || *at + PATIENCE_MS < millis(now));
            let (Some((recall, _)), mut sent) = (asked.as_mut().filter(|_| room > 0), 0) else { continue };
            let flush = |ring: &mut Ring| {
                self.writer.records.spool.flush(&mut |at, page: &[u8]| ring.push(cell, at, page))
            };
            recall.answer(now, (ring, cell), flush, |answer| {
                send(owner, answer);
                sent += 1;
                if sent < room { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            });
            most_sent = most_sent.max(sent);
        }
        self.answered_at = if most_sent > 0 { millis(now) } else { self.answered_at };
        self.budget.spend_many(most_sent, now);
        self.writer.records.statistics.recalled_pages += u64::from(most_sent);
    }

    /// A page that is not full needs the same tokens. It gets one if it may hold an onset, or has waited for four.
    /// An urgent recall waits no longer either, however much else there is to send.
    fn room_for_recalls(&self, now: Mono, is_urgent: bool) -> u32 {
        let longest_wait_ms = GATHER_MS.max((4e3 * page::ROOM as f64 / self.bytes_per_s) as Ms);
        let has_waited = |at| self.writer.recurrence.is_found() || millis(now) >= at + longest_wait_ms;
        let kept = u32::from(self.writer.records.log.time_of(self.unsent).is_some_and(has_waited));
        let spare = self.budget.tokens(now).saturating_sub(self.budget.size() / 2 + kept);
        let least = u32::from(is_urgent && millis(now) >= self.answered_at + longest_wait_ms);
        if self.repeats.goes_first(millis(now)) { least } else { spare.max(least) }
    }

    /// Sends what is due, as far as the budget allows. Call it after each [`Self::take`].
    pub fn poll(&mut self, now: Mono, mut send: impl FnMut(Outgoing)) {
        self.writer.records.log.forget_before(millis(now) - REPEAT_FOR_MS);
        self.unsent = self.unsent.max(self.writer.records.log.numbers().start);
        while let Some(numbers) = self.next_new(now) {
            self.recipients.extend(self.repeats.wanted());
            self.unsent = numbers.end;
            if self.unsent == self.writer.records.log.numbers().end {
                self.emptied_at = millis(now);
            }
            let is_urgent = self.writer.recurrence.take();
            self.transmit(now, numbers, is_urgent, &mut send);
        }
        self.repeats.begin_turn(millis(now), &self.writer.records.log, self.unsent);
        let Writer { shedding, records, .. } = &mut self.writer;
        shedding.poll(millis(now), || {
            let room_bytes = self.bytes_per_s as f32 * 1e-3 * REPEAT_FOR_MS as f32;
            let held_bytes = records.log.bytes(records.log.numbers()).len();
            (self.repeats.best_share(millis(now), &records.log), room_bytes / held_bytes as f32)
        });
        // What repeats leave is more than new pages wait for, so they delay none.
        while self.budget.has_more_than(self.budget.size() * 5 / 8, now)
            && let Some(numbers) = self.repeats.next(&self.writer.records.log, &mut self.recipients)
        {
            self.writer.records.statistics.repeated_pages += 1;
            self.transmit(now, numbers, false, &mut send);
        }
    }

    /// Half of the burst is kept for full pages.
    fn next_new(&self, now: Mono) -> Option<Range<u64>> {
        let log = &self.writer.records.log;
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
        let (log, first, body) = (&self.writer.records.log, numbers.start, &mut [0; MAX_BODY]);
        let held_before = (first - log.numbers().start) as u32;
        let head = Head { boot: self.boot, sent_at: millis(now) as u64, first, held_before };
        let len = head.write(log.bytes(numbers), body);
        send(Outgoing { owners: &self.recipients, body: &body[..len], is_urgent });
        self.recipients.clear();
        self.budget.spend(now);
        self.writer.records.statistics.pages += 1;
    }

    pub fn statistics(&self) -> Statistics {
        self.writer.records.statistics
    }
}
