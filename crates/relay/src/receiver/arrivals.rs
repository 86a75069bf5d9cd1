//! Which of one sender's records have come.

use std::collections::VecDeque;
use std::ops::Range;

use floodwatch_stream::time::{LONG_AGO, Ms};

use super::losses::Losses;
use crate::page::{Ack, MOST_RANGES};

/// Beyond so many holes the oldest is given up. The largest budget leaves fewer at any loss.
const MOST_HOLES: usize = 8192;
/// A server reads urgent pages at once, and the others within its next step. So one page can overtake another by this much.
const OVERTAKEN_MS: Ms = 15;

pub struct Arrivals {
    /// All records before this one have come, or have been given up.
    below: u64,
    /// The time of the last of those.
    below_at: Ms,
    /// In order, with a hole before each.
    runs: VecDeque<Run>,
    pub losses: Losses,
}

struct Run {
    numbers: Range<u64>,
    /// The times of its first and its last record.
    times: Range<Ms>,
}

impl Default for Arrivals {
    fn default() -> Self {
        Self { below: 0, below_at: LONG_AGO, runs: VecDeque::new(), losses: Losses::default() }
    }
}

impl Arrivals {
    /// The sender has started again, and counts from 0.
    pub fn restart(&mut self) {
        self.below = 0;
    }

    pub fn below(&self) -> u64 {
        self.below
    }

    pub fn below_at(&self) -> Ms {
        self.below_at
    }

    pub fn has_holes(&self) -> bool {
        !self.runs.is_empty()
    }

    /// Whether some hole is too old for its records to have been overtaken.
    pub fn has_lost(&self) -> bool {
        self.runs.front().is_some_and(|run| self.follows_a_loss(run))
    }

    fn follows_a_loss(&self, run: &Run) -> bool {
        self.runs.back().is_some_and(|last| run.times.start + OVERTAKEN_MS <= last.times.end)
    }

    /// The number after that of the newest record.
    pub fn end(&self) -> u64 {
        self.runs.back().map_or(self.below, |last| last.numbers.end)
    }

    /// False for a record that has come before, or has been given up.
    #[inline]
    pub fn add(&mut self, number: u64, at: Ms) -> bool {
        if number == self.below && self.runs.is_empty() {
            (self.below, self.below_at) = (number + 1, at);
            return true;
        }
        let place = self.runs.partition_point(|run| run.numbers.end <= number);
        if number < self.below || self.runs.get(place).is_some_and(|run| run.numbers.start <= number) {
            return false;
        }
        let mut run = Run { numbers: number..number + 1, times: at..at };
        if self.runs.get(place).is_some_and(|next| next.numbers.start == run.numbers.end) {
            let next = self.runs.remove(place).expect("it was there");
            (run.numbers.end, run.times.end) = (next.numbers.end, next.times.end);
        }
        match place.checked_sub(1).map(|it| &mut self.runs[it]) {
            Some(last) if last.numbers.end == number => {
                (last.numbers.end, last.times.end) = (run.numbers.end, run.times.end)
            }
            _ if number == self.below => (self.below, self.below_at) = (run.numbers.end, run.times.end),
            _ => self.runs.insert(place, run),
        }
        true
    }

    /// Gives up each hole that ends by the record `floor`, or before that time. `on_lone_hole` is given the time of each
    /// that has no other near it, as an outage leaves.
    pub fn give_up(&mut self, floor: u64, before: Ms, mut on_lone_hole: impl FnMut(Range<Ms>)) {
        loop {
            let is_full = self.runs.len() > MOST_HOLES;
            let is_lost = |run: &mut Run| is_full || run.numbers.start <= floor || run.times.start < before;
            let Some(Run { numbers, times }) = self.runs.pop_front_if(is_lost) else { return };
            // With no record before it, a hole reaches as far back as any mark.
            let from = self.below_at.max(times.start - 2 * super::losses::REMEMBERED_MS);
            let count = if from > self.below_at { u32::MAX.into() } else { numbers.start - self.below };
            if self.runs.is_empty() && self.losses.share(from - crate::LEAD_IN_MS..from) == 1.0 {
                on_lone_hole(self.below_at..times.start);
            }
            self.losses.add(from..times.start, count);
            (self.below, self.below_at) = (numbers.end, times.end);
        }
    }

    /// It ends before the holes that may yet fill by themselves.
    pub fn ack(&self, boot: u64) -> Ack {
        let told = self.runs.partition_point(|run| self.follows_a_loss(run));
        let newest = self.runs.range(told.saturating_sub(MOST_RANGES)..told);
        Ack {
            boot,
            below: self.below,
            ranges: newest.map(|run| run.numbers.clone()).collect(),
            ..Ack::default()
        }
    }
}
