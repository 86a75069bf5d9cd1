//! Decides which vantages get a note: those heard too little or too much, and now and then each.
//!
//! Time is counted in beats: ticks in which the judge ran and heard somebody. A judge that is paused
//! or deaf therefore misses nobody, and does not call down a storm of repeats when it comes back.

use std::time::Duration;

use floodwatch_model::note::{Hearing, Note, Relearn};
use floodwatch_model::time::{Mono, Now};
use floodwatch_model::verdict::Ruling;

use super::hush::Hush;
use super::seat::Seat;
use super::{Judge, next_tick};

/// A vantage that is heard well gets a note this often. A send costs as much as five receives.
const ROUTINE_BEATS: usize = 240;
/// A cell is quiet when this judge has found it clear for this long without a break. That is longer
/// than the gap between routine notes, so every vantage learns of each alarm.
const QUIET_AFTER: Duration = Duration::from_secs(15);
/// How long and how often an operator's command is passed on, so that lost notes do not matter.
const RELEARN_FOR: Duration = Duration::from_secs(2);
const RELEARN_BEATS: usize = 4;

#[derive(Clone, Debug, Default)]
pub(super) struct Post {
    /// Since the last beat.
    pub has_heard: bool,
    next_beat: Mono,
    beats: usize,
    hush: Hush,
    relearn_until: Mono,
}

impl Judge {
    /// Hands out the notes that are due, each with its seat. It works at most once a tick, so call it
    /// at least that often. `overloaded` says that this server has lately dropped datagrams itself.
    pub fn notes(&mut self, now: Now, overloaded: bool, mut send: impl FnMut(usize, Note)) {
        if now.mono < self.post.next_beat || !std::mem::take(&mut self.post.has_heard) {
            return;
        }
        self.post.next_beat = next_tick(self.post.next_beat, now.mono);
        self.post.beats += 1;
        let beat = self.post.hush.on_beat(&self.seats, &self.bounds, overloaded);
        let cell_is_quiet = self
            .run
            .is_some_and(|run| run.ruling == Ruling::Clear && now.wall.since(run.since) > QUIET_AFTER);
        let (relearn, period) = if now.mono < self.post.relearn_until {
            (Relearn::Now, RELEARN_BEATS)
        } else if cell_is_quiet && self.count.anomalous + self.count.excused <= self.bounds.relearn_budget {
            (Relearn::IfLasting, ROUTINE_BEATS)
        } else {
            (Relearn::No, ROUTINE_BEATS)
        };
        for (index, seat) in self.seats.iter_mut().enumerate() {
            let is_routine = (index + self.post.beats).is_multiple_of(period) && seat.line.is_up();
            let urgent = seat.line.on_beat(seat.report.repeating, beat);
            if let Some(hearing) = urgent.or(is_routine.then_some(Hearing::Enough)) {
                let Seat { vantage, generation, .. } = *seat;
                send(
                    index,
                    Note { vantage, generation, newest: seat.report.end, hearing, relearn, cell_is_quiet },
                );
            }
        }
    }

    /// The operator's command: every vantage that is above normal now takes its traffic as normal.
    pub fn relearn(&mut self, now: Now) {
        self.post.relearn_until = now.mono + RELEARN_FOR;
    }
}
