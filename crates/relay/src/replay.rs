//! Plays time that an owner has missed from its senders' rings, to a second instance of that owner.
//!
//! The live tracker cannot take it, since its watermarks never go back. The owner asks each sender for the next pages of
//! that time, and plays as far as all have answered. A sender keeps no state for that, and one that is silent or stops answering is left
//! out. Its return makes a new gap.

use std::collections::VecDeque;
use std::ops::Range;

use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_model::wire::DropReason::{self, Malformed};
use floodwatch_model::wire::MAX_BODY;
use floodwatch_stream::Stream;
use floodwatch_stream::time::{LONG_AGO, Ms, millis, mono};

use crate::recall::{Recall, Recalled};
use crate::{Receiver, SPOOL_AFTER_MS};

/// It starts the tracker's longest window before a gap, and goes on into the time that the live owner has heard.
const LEAD_IN_MS: Ms = 10_000;
const LEAD_OUT_MS: Ms = 1500;
/// It plays this much at a time.
const STEP_MS: Ms = 1000;
const ASK_EVERY_MS: Ms = 20;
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
    /// The date of its newest page.
    reached: Option<Ms>,
    most_pages: usize,
    is_done: bool,
    /// For how long it has been waited for, less the time that has been played.
    waited_ms: Ms,
}

impl Replay {
    /// `receiver` must be new, and have the sources of the `live` one. `now` is by a clock that agrees with theirs.
    pub fn new(now: Now, gap: Range<Mono>, live: &Receiver, receiver: Receiver) -> Self {
        let time = (millis(gap.start) - LEAD_IN_MS).max(0)..millis(gap.end) + LEAD_OUT_MS;
        let origin_ms = now.wall.0 as Ms - millis(now.mono);
        let fetch = |(is_heard, pages_per_s): (bool, f64)| {
            let most_pages = 2 * MOST_WAITING + (MOST_WAITING_S * pages_per_s) as usize;
            Fetch { is_done: !is_heard, most_pages, ..Fetch::default() }
        };
        Self {
            receiver,
            fetches: live.sources(now.mono).map(fetch).collect(),
            dates: UnixMs((origin_ms + time.start) as u64)..UnixMs((origin_ms + time.end) as u64),
            time,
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

    /// Takes a source's answer.
    pub fn on_recalled(&mut self, source: usize, body: &[u8]) -> Result<(), DropReason> {
        let (Recalled { tag, cursor, step, date }, page) =
            postcard::take_from_bytes(body).map_err(|_| Malformed)?;
        let fetch = &mut self.fetches[source];
        if (tag, cursor) != (self.dates.end.0 as u16, fetch.cursor) || fetch.is_done {
            return Err(DropReason::Duplicate);
        }
        // The last page can be from much later, if its sender was down. Its time is not played.
        let at = date.0.clamp(self.dates.start.0, self.dates.end.0 + 60_000) as Ms - self.origin_ms;
        (fetch.cursor, fetch.reached) = (cursor.saturating_add(step), fetch.reached.max(Some(at)));
        fetch.is_done = page.is_empty() || fetch.pages.len() >= fetch.most_pages;
        fetch.pages.extend((!page.is_empty()).then(|| (at, page.into())));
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
            if is_awaited || fetch.pages.len() < MOST_WAITING {
                let recall = Recall { time: self.dates.clone(), cursor: fetch.cursor };
                ask(source, postcard::to_slice(&recall, body).expect("it is short"));
            }
        }
        self.asked_at = millis(now);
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
            }
            fetch.waited_ms = (fetch.waited_ms - STEP_MS).max(0);
        }
        self.ahead.append(self.receiver.take_spooled(mono(self.time.start)));
        self.ahead.move_until(mono(self.time.start), stream);
        true
    }

    /// A page is dated by its last record, so it can begin this much earlier.
    fn needed_until(&self) -> Ms {
        self.time.start + STEP_MS + SPOOL_AFTER_MS
    }
}
