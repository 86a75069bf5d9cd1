//! Plays time that an owner has missed from its senders' rings, to a second instance of that owner.
//!
//! The live tracker cannot take it, since its watermarks never go back. The owner asks each sender for the next pages of
//! that time, and plays as far as all have answered. A sender keeps no state for that, and one that is silent or stops
//! answering is left out. It stops where the senders that were missed have no more, or nothing for long. What is left of
//! the gap goes back to the receiver, for a later turn.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_model::widenings::ListStamp;
use floodwatch_model::wire::DropReason::{self, Malformed};
use floodwatch_model::wire::MAX_BODY;
use floodwatch_stream::Stream;
use floodwatch_stream::time::{LONG_AGO, Ms, millis, mono};

use crate::recall::{Recall, Recalled};
use crate::{Gap, Receiver, SPOOL_AFTER_MS};

/// It starts the tracker's longest window before a gap.
const LEAD_IN_MS: Ms = 10_000;
/// It goes on through the time that was repeated to the live owner, and so hears the calm after a flood that ends with the gap.
const LEAD_OUT_MS: Ms = crate::GIVE_UP_AFTER_MS;
/// It plays this much at a time.
const STEP_MS: Ms = 1000;
const ASK_EVERY_MS: Ms = 20;
/// A sender is asked no more often than its budget lets it answer, but at least this often.
const SLOWEST_ASKING_MS: Ms = 100;
/// A sender is left out once it has held the others up for this long in all, beyond the time that it has answered for. So
/// no liar can make a replay slower than the traffic was.
const PATIENCE_MS: Ms = 1000;
/// A sender is not asked while so many of its pages wait, unless the next step needs more.
const MOST_WAITING: usize = 64;
/// A sender is left out if more wait than that twice, and its budget of so many seconds. No honest ring is as dense.
const MOST_WAITING_S: f64 = 4.0;

pub struct Replay {
    receiver: Receiver,
    fetches: Vec<Fetch>,
    gap: Gap,
    /// What is left to play.
    time: Range<Ms>,
    dates: Range<UnixMs>,
    /// The date at which the owner's monotonic clock read zero.
    origin_ms: Ms,
    /// What the pages so far hold beyond the last step.
    ahead: Stream,
    asked_at: Ms,
}

#[derive(Default)]
struct Fetch {
    cursor: u64,
    pages: VecDeque<(Ms, Box<[u8]>)>,
    /// The answers that have overtaken others, by their cursors. A server reads its sockets in turn, so most do.
    early: BTreeMap<u64, (u64, UnixMs, Box<[u8]>)>,
    /// The date of its newest page.
    reached: Option<Ms>,
    /// That of the last page that has been played.
    played: Option<Ms>,
    /// Whether any of its pages is from within the gap.
    has_news: bool,
    most_pages: usize,
    asked_at: Ms,
    ask_every_ms: Ms,
    is_done: bool,
    /// Whether it has said that it has no more.
    is_complete: bool,
    /// For how long it has been waited for, less the time that has been played.
    waited_ms: Ms,
}

impl Replay {
    /// `receiver` must be new, and have the sources of the `live` one. `now` is by a clock that agrees with theirs.
    pub fn new(now: Now, gap: Gap, live: &Receiver, receiver: Receiver) -> Self {
        let time = (gap.time.start - LEAD_IN_MS).max(0)..gap.time.end + LEAD_OUT_MS;
        let origin_ms = now.wall.0 as Ms - millis(now.mono);
        let fetch = |(is_heard, pages_per_s): (bool, f64)| {
            let most_pages = 2 * MOST_WAITING + (MOST_WAITING_S * pages_per_s) as usize;
            let ask_every_ms = ((1000.0 / pages_per_s) as Ms).min(SLOWEST_ASKING_MS);
            Fetch { is_done: !is_heard, most_pages, ask_every_ms, ..Fetch::default() }
        };
        Self {
            receiver,
            fetches: live.sources(now.mono).map(fetch).collect(),
            dates: UnixMs((origin_ms + time.start) as u64)..UnixMs((origin_ms + time.end) as u64),
            time,
            gap,
            origin_ms,
            ahead: Stream::default(),
            asked_at: LONG_AGO,
        }
    }

    /// How far it has played. The second instance starts with this as its clock.
    pub fn clock(&self) -> Mono {
        mono(self.time.start)
    }

    pub fn is_done(&self) -> bool {
        self.time.is_empty()
    }

    pub fn is_urgent(&self) -> bool {
        self.gap.is_urgent
    }

    /// The sources that were missed, each with the start of the gap.
    pub fn missed(&self) -> impl Iterator<Item = (usize, Mono)> {
        self.gap.senders.iter().map(|&source| (source, mono(self.gap.time.start)))
    }

    /// Whether the rings have had anything that the live owner had missed.
    pub fn has_news(&self) -> bool {
        self.gap.senders.iter().any(|&source| self.fetches[source].has_news)
    }

    /// Whether the source has shown that its ring has nothing of the gap.
    fn was_down(&self, source: usize) -> bool {
        let Fetch { has_news, is_complete, reached, .. } = self.fetches[source];
        !has_news && (is_complete || reached >= Some(self.gap.time.end))
    }

    /// What it has not played of the gap, for each source that was missed.
    pub(crate) fn rest(&self) -> impl Iterator<Item = (usize, Range<Ms>)> {
        self.gap.senders.iter().filter(|&&source| !self.was_down(source)).filter_map(|&source| {
            let (Fetch { played, pages, is_complete, .. }, gap) = (&self.fetches[source], &self.gap.time);
            let from = match pages.front() {
                _ if *played > Some(self.time.start) => self.time.start,
                Some((next, _)) => next - SPOOL_AFTER_MS,
                None if *is_complete => return None,
                None => played.unwrap_or(gap.start),
            };
            Some((source, from.max(gap.start)..gap.end))
                .filter(|(_, it)| it.end - it.start > SPOOL_AFTER_MS / 2)
        })
    }

    /// Whether the sources that were missed have nothing to play for longer than a new replay would lead in.
    fn is_in_lull(&self) -> bool {
        self.gap.senders.iter().map(|&source| &self.fetches[source]).all(|fetch| {
            let last = fetch.played.unwrap_or(LONG_AGO).max(self.gap.time.start);
            let is_far = |(next, _): &(Ms, _)| *next > self.time.start + 2 * LEAD_IN_MS;
            self.time.start >= last + LEAD_OUT_MS && fetch.pages.front().map_or(fetch.is_done, is_far)
        })
    }

    /// Takes a source's answer.
    pub fn on_recalled(&mut self, source: usize, body: &[u8]) -> Result<(), DropReason> {
        let (Recalled { tag, cursor, step, date }, page) =
            postcard::take_from_bytes(body).map_err(|_| Malformed)?;
        let fetch = &mut self.fetches[source];
        let has_room = cursor == fetch.cursor || cursor > fetch.cursor && fetch.early.len() < MOST_WAITING;
        if tag != self.dates.end.0 as u16 || !has_room || fetch.is_done {
            return Err(DropReason::Duplicate);
        }
        fetch.early.insert(cursor, (step, date, page.into()));
        while !fetch.is_done
            && let Some((step, date, page)) = fetch.early.remove(&fetch.cursor)
        {
            // The last page can be from much later, if its sender was down. Its time is not played.
            let at = date.0.clamp(self.dates.start.0, self.dates.end.0 + 60_000) as Ms - self.origin_ms;
            (fetch.cursor, fetch.reached) = (fetch.cursor.saturating_add(step), fetch.reached.max(Some(at)));
            fetch.has_news |= !page.is_empty() && (self.gap.time.start + 1..self.gap.time.end).contains(&at);
            fetch.is_complete = page.is_empty();
            fetch.is_done = page.is_empty() || fetch.pages.len() >= fetch.most_pages;
            fetch.pages.extend((!page.is_empty()).then_some((at, page)));
        }
        if self.gap.senders.iter().all(|&source| self.was_down(source)) {
            self.time.end = self.time.start;
        }
        Ok(())
    }

    /// Asks the sources for what is due. `ask` is given a source's place, and a body.
    pub fn poll(&mut self, now: Mono, mut ask: impl FnMut(usize, &[u8])) {
        if millis(now) < self.asked_at + ASK_EVERY_MS {
            return;
        }
        let (needed, body) = (self.needed_until(), &mut [0; MAX_BODY]);
        for (source, fetch) in self.fetches.iter_mut().enumerate().filter(|(_, fetch)| !fetch.is_done) {
            let is_awaited = fetch.reached < Some(needed);
            fetch.waited_ms += if is_awaited { ASK_EVERY_MS } else { 0 };
            fetch.is_done = fetch.waited_ms > PATIENCE_MS + STEP_MS;
            let is_wanted = is_awaited || fetch.pages.len() < MOST_WAITING;
            if is_wanted && millis(now) >= fetch.asked_at + fetch.ask_every_ms {
                fetch.asked_at = millis(now);
                let recall = Recall { time: self.dates.clone(), cursor: fetch.cursor };
                ask(source, postcard::to_slice(&recall, body).expect("it is short"));
            }
        }
        self.asked_at = millis(now);
    }

    /// As [`Receiver::check_lists`], before each step. `is_stale` is given the date that is being played too.
    pub fn check_lists(&mut self, is_stale: impl Fn(ListStamp, UnixMs) -> bool) -> Vec<usize> {
        let date = UnixMs((self.origin_ms + self.time.start) as u64);
        self.receiver.check_lists(|list| is_stale(list, date))
    }

    /// Moves its clock on, and adds the events up to there to `stream`. False while a source is waited for.
    pub fn step(&mut self, stream: &mut Stream) -> bool {
        let needed = self.needed_until();
        if self.is_done() || self.fetches.iter().any(|fetch| !fetch.is_done && fetch.reached < Some(needed)) {
            return false;
        }
        self.time.start = self.time.end.min(self.time.start + STEP_MS);
        for (source, fetch) in self.fetches.iter_mut().enumerate() {
            while let Some((at, page)) = fetch.pages.pop_front_if(|(at, _)| *at <= needed) {
                // What is malformed is a hole.
                _ = self.receiver.on_spooled(source, mono(at), &page);
                fetch.played = fetch.played.max(Some(at));
            }
            fetch.waited_ms = (fetch.waited_ms - STEP_MS).max(0);
        }
        self.ahead.append(self.receiver.take_spooled(mono(self.time.start)));
        self.ahead.move_until(mono(self.time.start), stream);
        if self.is_in_lull() {
            self.time.end = self.time.start;
        }
        true
    }

    /// A page is dated by its last record, so it can begin this much earlier.
    fn needed_until(&self) -> Ms {
        self.time.start + STEP_MS + SPOOL_AFTER_MS
    }
}

#[test]
fn answers_count_in_any_order() {
    let (routers, now) =
        ([floodwatch_model::names::VantageId(1)], Now { wall: UnixMs(60_000), mono: mono(60_000) });
    let receiver =
        || Receiver::new(&routers, 0, &[crate::Source { routers: routers.into(), pages_per_s: 100.0 }], 1);
    let gap = Gap { time: 20_000..30_000, senders: vec![0], is_urgent: true };
    let mut replay = Replay::new(now, gap, &receiver(), receiver());
    replay.fetches[0].is_done = false;
    for cursor in [2, 1, 3, 0] {
        let head =
            Recalled { tag: replay.dates.end.0 as u16, cursor, step: 1, date: UnixMs(21_000 + cursor) };
        replay.on_recalled(0, &postcard::to_stdvec(&(head, 7_u8)).unwrap()).unwrap();
    }
    assert!(replay.fetches[0].pages.iter().map(|(at, _)| *at).eq(21_000..21_004));
}
