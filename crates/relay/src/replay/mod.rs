//! Plays time that an owner has missed from its senders' rings, to a second instance of that owner.
//!
//! The live tracker cannot take it, since its watermarks never go back. The owner asks each sender for the next pages of
//! that time, and plays in order as far as all have answered. A sender that does not answer is left out, and its time
//! stays owed. Time of which a sender's ring has nothing is written off. Nobody claims to have watched that.

mod fetch;

use std::ops::Range;
use std::time::Duration;

use floodwatch_model::time::{LEASE, Mono, Now, UnixMs};
use floodwatch_model::widenings::ListStamp;
use floodwatch_model::wire::DropReason::{self, Malformed};
use floodwatch_model::wire::MAX_BODY;
use floodwatch_stream::Stream;
use floodwatch_stream::time::{LONG_AGO, Ms, millis, mono};

use self::fetch::{ASK_EVERY_MS, Fetch};
use crate::recall::{Recall, Recalled};
use crate::receiver::LONGEST_LAG_MS;
use crate::{GIVE_UP_AFTER_MS, Gap, LEAD_IN_MS, Receiver};

/// It plays this much at a time.
const STEP_MS: Ms = 1000;

pub struct Replay {
    receiver: Receiver,
    fetches: Vec<Fetch>,
    /// The places of the sources that could not be asked when it began, in order.
    absent: Vec<usize>,
    gap: Gap,
    /// As [`Receiver::lag_ms`].
    lag_ms: Ms,
    /// From how far it has played, to where any gap's floods have been decided.
    time: Range<Ms>,
    dates: Range<UnixMs>,
    /// The date at which the owner's monotonic clock read zero.
    origin_ms: Ms,
    /// The time of the last record that it has played of those which the live owner had missed.
    news_until: Ms,
    /// What the pages so far hold beyond the last step.
    ahead: Stream,
    asked_at: Ms,
}

impl Replay {
    /// `receiver` must be new, and have the sources of the `live` one. `now` is by a clock that agrees with theirs.
    pub fn new(now: Now, gap: Gap, live: &Receiver, receiver: Receiver) -> Self {
        let (lag_ms, origin_ms) = (live.lag_ms(), now.wall.0 as Ms - millis(now.mono));
        let time =
            (gap.time.start - lag_ms - LEAD_IN_MS).max(0)..gap.time.end + 2 * LONGEST_LAG_MS + 2 * LEAD_IN_MS;
        let fetch = |(can_answer, pages_per_s)| Fetch::new(time.start, can_answer, pages_per_s);
        let date = |at: Ms| UnixMs((origin_ms + at).max(0) as u64);
        Self {
            receiver,
            fetches: live.sources(now.mono).map(fetch).collect(),
            absent: live
                .sources(now.mono)
                .enumerate()
                .filter(|(_, it)| !it.0)
                .map(|(place, _)| place)
                .collect(),
            dates: date(time.start)..date(time.end),
            time,
            gap,
            lag_ms,
            origin_ms,
            news_until: LONG_AGO,
            ahead: Stream::default(),
            asked_at: LONG_AGO,
        }
    }

    /// How far it has played. The second instance starts with this as its clock.
    pub fn clock(&self) -> Mono {
        mono(self.time.start)
    }

    /// Debts are in the time of export, and are declared as beginning this much earlier.
    pub fn lag(&self) -> Duration {
        mono(self.lag_ms).0
    }

    /// What it has yet to play of its gap.
    pub fn rest(&self) -> Gap {
        let Range { start, end } = self.gap.time;
        Gap { time: self.time.start.clamp(start, end - 1)..end, senders: Vec::new(), ..self.gap }
    }

    /// Whether many of the routers that it began without have returned. Their time would need all of it played again.
    pub fn lacks_much(&self, now: Mono, live: &Receiver) -> bool {
        live.are_back(now, &self.absent)
    }

    /// Whether it has played anything that the live owner had missed.
    pub fn has_news(&self) -> bool {
        self.news_until > LONG_AGO
    }

    /// Whether it has played more of an outage than a tracker's window, and than the live owner has heard since.
    pub fn is_worth_learning(&self, now: Mono) -> bool {
        self.gap.is_urgent
            && self.news_until - self.gap.time.start > LEAD_IN_MS.max(millis(now) - self.news_until)
    }

    /// The traffic before this is only its lead-in, which the live owner has weighed.
    pub fn news_from(&self) -> Mono {
        mono(self.gap.time.start - self.lag_ms - lease_ms())
    }

    /// The live owner has seen any flood that went on after this.
    pub fn news_until(&self) -> Mono {
        mono(self.news_until + self.shadow_ms() + lease_ms())
    }

    /// Behind flow caches, the live owner can miss the floods of up to a timeout after a gap too.
    fn shadow_ms(&self) -> Ms {
        if self.lag_ms > GIVE_UP_AFTER_MS { self.lag_ms } else { 0 }
    }

    /// Whether the senders that were missed have no more of the gap, or none for longer than a new replay would lead in,
    /// and the watermarks have passed what they had. If floods of that time `are_undecided`, it goes on for their calm.
    pub fn is_done(&self, are_undecided: bool) -> bool {
        let near = self.gap.time.end.min(self.time.start + self.lag_ms + 2 * LEAD_IN_MS);
        let is_spent = |fetch: &Fetch| fetch.left_out_at.is_some() || fetch.next_at() >= near;
        let tail_ms =
            self.shadow_ms() + self.lag_ms + if are_undecided { 2 * LEAD_IN_MS } else { lease_ms() };
        self.time.is_empty()
            || self.time.start >= self.news_until + tail_ms
                && self.gap.senders.iter().all(|&source| is_spent(&self.fetches[source]))
    }

    /// The runs of the time before `until` have been given out. The end of the gap stays owed until the replay is done.
    pub fn pay(&self, live: &mut Receiver, until: Mono) {
        let until = millis(until).min(self.gap.time.end - lease_ms());
        for (source, fetch) in self.fetches.iter().enumerate().filter(|_| self.has_news()) {
            live.pay(
                source,
                self.gap.time.start - lease_ms()..fetch.left_out_at.map_or(until, |at| at.min(until)),
            );
        }
    }

    /// All its runs have been given out. Unless it `is_done`, a later replay goes on from here.
    pub fn finish(self, live: &mut Receiver, is_done: bool) {
        let Range { start, end } = self.gap.time;
        self.pay(live, mono(self.time.start - self.lag_ms - lease_ms()));
        for (source, fetch) in self.fetches.iter().enumerate() {
            match fetch.left_out_at {
                Some(at) => {
                    let was_asked = self.absent.binary_search(&source).is_err();
                    live.on_left_out(source, at.max(start)..self.news_until.min(end), was_asked);
                }
                // A sender that was heard a moment after the others needs no replay of its own for that.
                None if is_done && self.has_news() => {
                    let until = fetch.next_at().max(self.time.start).min(end + lease_ms() / 2);
                    live.pay(source, start - lease_ms()..until);
                }
                None if is_done && self.gap.senders.contains(&source) => {
                    live.pay(source, start..fetch.next_at().max(self.time.start).min(end));
                }
                None => {}
            }
        }
    }

    /// Takes a source's answer.
    pub fn on_recalled(&mut self, source: usize, body: &[u8]) -> Result<(), DropReason> {
        let (Recalled { tag, cursor, step, date }, page) =
            postcard::take_from_bytes(body).map_err(|_| Malformed)?;
        if tag != self.dates.end.0 as u16 {
            return Err(DropReason::Duplicate);
        }
        // The last page can be from much later, if its sender was down. Its time is not played.
        let at = date.0.clamp(self.dates.start.0, self.dates.end.0 + 60_000) as Ms - self.origin_ms;
        self.fetches[source].on_answer(cursor, step, at, page, self.time.start)
    }

    /// Asks the sources for what is due. `ask` is given a source's place, and a body.
    pub fn poll(&mut self, now: Mono, live: &Receiver, mut ask: impl FnMut(usize, &[u8])) {
        if millis(now) < self.asked_at + ASK_EVERY_MS {
            return;
        }
        // Just after a start, the live owner has not had the marks of all routers.
        (self.asked_at, self.lag_ms) = (millis(now), self.lag_ms.max(live.lag_ms()));
        let (needed, body) = (self.time.start..self.time.start + STEP_MS, &mut [0; MAX_BODY]);
        for (source, fetch) in self.fetches.iter_mut().enumerate() {
            if let Some((cursor, pages)) = fetch.poll(millis(now), &needed) {
                let recall =
                    Recall { time: self.dates.clone(), cursor, pages, is_urgent: self.gap.is_urgent };
                ask(source, postcard::to_slice(&recall, body).expect("it is short"));
            }
        }
    }

    /// As [`Receiver::check_lists`], before each step. `is_stale` is given the date that is being played too.
    pub fn check_lists(&mut self, is_stale: impl Fn(ListStamp, UnixMs) -> bool) -> Vec<usize> {
        let date = UnixMs((self.origin_ms + self.time.start) as u64);
        self.receiver.check_lists(|list| is_stale(list, date))
    }

    /// Moves its clock on, and adds the events up to there to `stream`. False while a source is waited for.
    pub fn step(&mut self, stream: &mut Stream) -> bool {
        let until = self.time.end.min(self.time.start + STEP_MS);
        // No ring has the future, whatever a liar says.
        if self.time.is_empty() || until > self.asked_at || self.fetches.iter().any(|it| it.lacks(until)) {
            return false;
        }
        self.time.start = until;
        for (source, fetch) in self.fetches.iter_mut().enumerate() {
            let (was_missed, gap) = (self.gap.senders.binary_search(&source).is_ok(), &self.gap.time);
            while let Some((time, page)) = fetch.take_page(until) {
                // What is malformed is a hole.
                _ = self.receiver.on_spooled(source, mono(time.end), &page);
                if was_missed && time.start < gap.end && gap.start < time.end {
                    self.news_until = self.news_until.max(time.end.min(gap.end));
                }
            }
        }
        self.ahead.append(self.receiver.take_spooled(mono(until)));
        self.ahead.move_until(mono(until), stream);
        true
    }
}

fn lease_ms() -> Ms {
    millis(Mono(LEASE))
}
