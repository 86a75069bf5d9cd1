//! One sender's ring on its way into a replay.
//!
//! A busy sender's ring comes more slowly than it was written, so patience is measured against how far its answers reach.
//! A liar then slows a replay by a fixed factor at most.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use floodwatch_model::wire::DropReason;
use floodwatch_stream::time::{LONG_AGO, Ms};

use crate::page::Head;
use crate::recall::PATIENCE_MS;
use crate::{SPOOL_AFTER_MS, record};

pub const ASK_EVERY_MS: Ms = 20;
/// A ring may come so many times more slowly than it was written. A full one needs three, in the quarter of the budget
/// that new records always leave.
const SLOWEST: Ms = 8;
/// A sender is not asked while so many of its pages wait, unless the next step needs more.
const MOST_WAITING: usize = 64;
/// A sender is left out if more wait than that twice, and its budget of so many seconds. No honest ring is as dense.
const MOST_WAITING_S: f64 = 4.0;

pub struct Fetch {
    /// How far the replay had played when it gave the sender up.
    pub left_out_at: Option<Ms>,
    pages_per_s: f64,
    cursor: u64,
    /// Each with the times of its first and last record.
    pages: VecDeque<(Range<Ms>, Box<[u8]>)>,
    /// The answers that have overtaken others, by their cursors. A server reads its sockets in turn, so most do.
    early: BTreeMap<u64, (u64, Ms, Box<[u8]>)>,
    /// All its records up to this time have come.
    reached: Ms,
    /// Whether its ring had no more than that.
    is_drained: bool,
    /// How many pages the last question has yet to bring.
    expected: u32,
    /// When it was last asked, or answered in order. None if it has answered since the last poll.
    stirred_at: Option<Ms>,
    /// For how long it has held the replay up, less what it has earned.
    waited_ms: Ms,
    /// It is asked again after so long without an answer. That grows while answers come twice, to about a round trip.
    retry_ms: Ms,
}

impl Fetch {
    pub fn new(from: Ms, can_answer: bool, pages_per_s: f64) -> Self {
        Self {
            left_out_at: (!can_answer).then_some(from),
            pages_per_s,
            cursor: 0,
            pages: VecDeque::new(),
            early: BTreeMap::new(),
            reached: from,
            is_drained: false,
            expected: 0,
            stirred_at: Some(LONG_AGO),
            waited_ms: 0,
            retry_ms: ASK_EVERY_MS,
        }
    }

    /// Whether a replay must wait for it, to play until then.
    pub fn lacks(&self, until: Ms) -> bool {
        self.left_out_at.is_none() && self.reached < until
    }

    /// Its ring has nothing left to play before this.
    pub fn next_at(&self) -> Ms {
        self.pages.front().map_or(self.reached, |(time, _)| time.start)
    }

    /// A page is dated `at` its last record. An empty one says that the ring has no more until then.
    pub fn on_answer(
        &mut self,
        cursor: u64,
        step: u64,
        at: Ms,
        page: &[u8],
        clock: Ms,
    ) -> Result<(), DropReason> {
        // A question that was repeated within a round trip brings pages twice. Asking again would only bring more of those.
        self.stirred_at.take_if(|_| cursor <= self.cursor);
        if cursor < self.cursor {
            self.retry_ms = (self.retry_ms + ASK_EVERY_MS).min(PATIENCE_MS / 4);
        }
        let has_room = cursor == self.cursor || cursor > self.cursor && self.early.len() < MOST_WAITING;
        if !has_room || self.left_out_at.is_some() {
            return Err(DropReason::Duplicate);
        }
        self.early.insert(cursor, (step, at, page.into()));
        while let Some((step, at, page)) = self.early.remove(&self.cursor) {
            let time = (at - length_ms(&page)).max(self.reached).min(at)..at;
            self.waited_ms = (self.waited_ms - SLOWEST * (at - self.reached).max(0)).max(0);
            (self.cursor, self.reached) = (self.cursor.saturating_add(step), self.reached.max(at));
            self.is_drained = page.is_empty();
            if !self.is_drained {
                self.pages.push_back((time, page));
                self.expected = self.expected.saturating_sub(1);
            }
        }
        self.early.retain(|&cursor, _| cursor > self.cursor);
        if self.pages.len() as f64 > 2.0 * MOST_WAITING as f64 + MOST_WAITING_S * self.pages_per_s {
            self.left_out_at = Some(clock);
        }
        Ok(())
    }

    /// Call it every [`ASK_EVERY_MS`], with the time of the next step. Gives a question's cursor and number of pages.
    pub fn poll(&mut self, now: Ms, needed: &Range<Ms>) -> Option<(u64, u32)> {
        let is_awaited = self.lacks(needed.end) && needed.end <= now;
        self.waited_ms += if is_awaited { ASK_EVERY_MS } else { 0 };
        let page_ms = (1000.0 / self.pages_per_s) as Ms;
        if self.waited_ms > PATIENCE_MS + SLOWEST * page_ms {
            self.left_out_at.get_or_insert(needed.start);
        }
        let is_wanted = is_awaited || !self.is_drained && self.pages.len() < MOST_WAITING;
        let quiet_ms = now - *self.stirred_at.get_or_insert(now);
        // An answer that has overtaken another for a whole poll shows a loss.
        let retry_ms = if self.early.is_empty() { self.retry_ms } else { ASK_EVERY_MS };
        let has_stopped = quiet_ms > retry_ms.max(SLOWEST / 2 * page_ms);
        (self.left_out_at.is_none() && is_wanted && (self.expected == 0 || has_stopped)).then(|| {
            // That takes about a second, so a round trip between two questions costs little.
            self.expected = (self.pages_per_s / 2.0).ceil() as u32;
            self.stirred_at = Some(now);
            (self.cursor, self.expected)
        })
    }

    /// The next page that begins by then.
    pub fn take_page(&mut self, until: Ms) -> Option<(Range<Ms>, Box<[u8]>)> {
        self.pages.pop_front_if(|(time, _)| time.start <= until)
    }
}

/// From a page's first record to its last.
fn length_ms(page: &[u8]) -> Ms {
    let first_age = |(head, mut records): (Head, _)| {
        Some(record::age_ms(record::split_off(&mut records)?, head.sent_at()))
    };
    Head::read(page).ok().and_then(first_age).map_or(0, |age| age.min(SPOOL_AFTER_MS))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn answers_count_in_any_order() {
        let mut fetch = Fetch::new(10_000, true, 100.0);
        for cursor in [2, 1, 3, 0] {
            fetch.on_answer(cursor, 1, 21_000 + cursor as Ms, &[7], 10_000).unwrap();
        }
        assert!(fetch.pages.iter().map(|(time, _)| time.end).eq(21_000..21_004));
    }

    /// Plays a minute of a ring with so many pages a second, of which one comes every so often. Gives when it has been
    /// played or given up, and which.
    fn play(density: Ms, every_ms: Ms) -> (Ms, bool) {
        let (mut fetch, mut clock) = (Fetch::new(0, true, 16.0), 0);
        for now in (0..).step_by(ASK_EVERY_MS as usize) {
            if now % every_ms == 0 {
                _ = fetch.on_answer(fetch.cursor, 1, fetch.cursor as Ms * 1000 / density, &[7], clock);
            }
            fetch.poll(100_000 + now, &(clock..clock + 1000));
            if fetch.left_out_at.is_some() || clock >= 60_000 {
                return (now / 1000, fetch.left_out_at.is_none());
            }
            if !fetch.lacks(clock + 1000) {
                clock += 1000;
                while fetch.take_page(clock).is_some() {}
            }
        }
        unreachable!()
    }

    #[test]
    fn a_full_ring_at_a_quarter_of_the_budget_is_waited_for_and_no_liar_takes_over_eight_times_as_long() {
        assert_eq!(play(12, 260), (187, true));
        for density in [1, 8, 16, 20, 64, 1000] {
            for every_ms in [100, 400, 480, 520, 600, 2000] {
                assert!(play(density, every_ms).0 <= 8 * 60 + 3, "{density} {every_ms}");
            }
        }
    }
}
