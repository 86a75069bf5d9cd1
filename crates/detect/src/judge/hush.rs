//! Keeps repeats from feeding the loss that calls for them, as they do when reports fill a link.
//!
//! All vantages pause their repeats at the same moments. A flood's loss goes on through a pause, while
//! loss that repeats cause does not. So if single copies get through then, the judge hushes its cell.

use std::time::Duration;

use super::line::Beat;
use super::seat::Seat;
use crate::Bounds;

/// Four reports in a row. Where half get through, fewer than a tenth of the vantages are missed so long.
const MISSING_BEATS: u8 = 12;
/// Behind a longer queue than this, a gap may date from before the hush, or from another cell's repeats.
const LONG_QUEUE: Duration = Duration::from_millis(400);
/// There a hush therefore stands until the next pause has been heard. So does one that is still settling.
const STANDING_BEATS: usize = 50;
/// A hush ends after a minute, for the sake of the few whose loss has another cause.
const LONGEST_BEATS: usize = 1200;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Hush {
    /// So many beats after the last pause that spoke for it. None while there is no hush.
    beats: Option<usize>,
    /// Until this runs out, any that have yet to stop repeating keep the hush up, since their copies would
    /// pass for a flood. Only more vantages than may lie can start it.
    settling_beats: usize,
}

/// Of the vantages that are up.
#[derive(Default)]
struct Census {
    queued: usize,
    troubled: usize,
    heard_in_pause: usize,
    missing: usize,
    at_top: usize,
}

impl Census {
    fn of(seats: &[Seat]) -> Self {
        let mut census = Self::default();
        for seat in seats.iter().filter(|seat| seat.line.is_up()) {
            let is_queued = seat.arrived > seat.at + LONG_QUEUE;
            let is_troubled = is_queued || seat.report.repeating;
            census.queued += usize::from(is_queued);
            census.troubled += usize::from(is_troubled);
            census.heard_in_pause += usize::from(is_troubled && seat.line.pause_beats > 0);
            census.missing += usize::from(seat.line.silent_beats >= MISSING_BEATS);
            census.at_top += usize::from(seat.line.is_at_top());
        }
        census
    }
}

impl Hush {
    pub fn on_beat(&mut self, seats: &[Seat], bounds: &Bounds, is_dropping: bool) -> Beat {
        let Census { queued, troubled, heard_in_pause, missing, at_top } = Census::of(seats);
        // Liars can pretend to be in a pause at any time, so only what is beyond their number counts.
        let beyond_liars = |count: usize| count.saturating_sub(bounds.liars);
        let one_copy_does = 4 * beyond_liars(heard_in_pause) > beyond_liars(troubled);
        let can_spare = bounds.roster - bounds.liars - bounds.clear_quorum;
        self.settling_beats = if one_copy_does && beyond_liars(at_top) > can_spare {
            STANDING_BEATS
        } else {
            self.settling_beats.saturating_sub(1)
        };
        let is_settling = self.settling_beats > 0 && at_top > bounds.roster / 100;
        let (is_queued, hush_begins) = (queued > bounds.liars, one_copy_does && self.beats.is_none());
        let shortest = if is_queued { STANDING_BEATS } else { MISSING_BEATS.into() };
        let has_failed = |beats| beats >= shortest && !is_settling && missing > can_spare;
        let beats = if one_copy_does { Some(0) } else { self.beats.map(|beats| beats + 1) };
        self.beats = beats.filter(|&beats| beats <= LONGEST_BEATS && !has_failed(beats));
        Beat { is_dropping, hush_begins, is_hushed: self.beats.is_some(), is_queued }
    }
}
