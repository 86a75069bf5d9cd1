//! Decides which vantages get a note: those heard too little or too much, and now and then each.
//!
//! Time is counted in beats: ticks in which the judge ran and heard somebody. A judge that is paused
//! or deaf therefore misses nobody, and does not call down a storm of repeats when it comes back.

use std::time::Duration;

use floodwatch_model::note::{Hearing, Note, Relearn, is_in_pause};
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_model::verdict::Ruling;

use super::hush::Hush;
use super::seat::Seat;
use super::{Judge, next_tick};

/// A vantage that sends in turn is due every third tick. This is two such reports missed.
const GAPS_BEATS: u8 = 7;
/// From here the judge asks in every beat, since its notes may be lost too.
const NOTHING_BEATS: u8 = 9;
/// From here it asks in every fourth, and then stops, since the vantage is probably down.
const DOUBT_BEATS: u8 = 30;
const GIVE_UP_BEATS: u8 = 80;
/// Repetition is checked after this many reports. At about one a tick, a third as many would do.
const PLENTY_REPORTS: u8 = 16;
/// The reports of one pause arrive within this many beats, however long the queue that they stood in.
const PAUSE_BEATS: u8 = 6;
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
        self.post.hush = self.post.hush.next(&self.seats, &self.bounds);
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
            let urgent = seat.line.on_beat(seat.report.repeating, overloaded, self.post.hush);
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

/// How well one vantage is heard.
#[derive(Clone, Copy, Debug)]
pub(super) struct Line {
    pub silent_beats: u8,
    /// Counts down from the last report that was sent in a pause.
    pub pause_beats: u8,
    reports: u8,
    /// Since `reports` was last reset.
    beats: u8,
}

impl Default for Line {
    /// A vantage that was never heard has no address to write to.
    fn default() -> Self {
        Self { silent_beats: u8::MAX, pause_beats: 0, reports: 0, beats: 0 }
    }
}

impl Line {
    pub fn on_report(&mut self, stamp: UnixMs) {
        if is_in_pause(stamp) {
            self.pause_beats = PAUSE_BEATS;
        }
        self.silent_beats = 0;
        self.reports = self.reports.saturating_add(1);
    }

    pub fn is_up(&self) -> bool {
        self.silent_beats < GIVE_UP_BEATS
    }

    /// What the vantage needs to be told in this beat, if anything.
    fn on_beat(&mut self, repeating: bool, overloaded: bool, hush: Hush) -> Option<Hearing> {
        self.pause_beats = self.pause_beats.saturating_sub(1);
        // All are told at once, since any that went on repeating would starve the rest.
        if hush == Hush::Begins && self.is_up() {
            return Some(Hearing::Overloaded);
        }
        // Reports that the judge dropped itself are not missed.
        self.silent_beats = self.silent_beats.saturating_add((!overloaded).into());
        self.beats = self.beats.saturating_add(1);
        let overloaded = overloaded || hush != Hush::Off;
        if self.reports >= PLENTY_REPORTS || overloaded && self.reports >= PLENTY_REPORTS / 4 {
            let often = self.beats <= self.reports.saturating_add(2);
            (self.reports, self.beats) = (0, 0);
            let hearing = if overloaded { Hearing::Overloaded } else { Hearing::Plenty };
            return (repeating && (often || overloaded)).then_some(hearing);
        }
        match self.silent_beats {
            _ if overloaded => None,
            GAPS_BEATS => Some(Hearing::Gaps),
            NOTHING_BEATS..DOUBT_BEATS => Some(Hearing::Nothing),
            beats @ DOUBT_BEATS..GIVE_UP_BEATS if beats.is_multiple_of(4) => Some(Hearing::Nothing),
            _ => None,
        }
    }
}
