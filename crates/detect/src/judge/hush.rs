//! Keeps repeats from feeding the loss that calls for them, as they do when reports fill a link.
//!
//! All vantages pause their repeats at the same moments. A flood's loss goes on through a pause, while
//! loss that repeats cause does not. So if single copies get through then, the judge hushes its cell.

use std::time::Duration;

use super::seat::Seat;
use crate::Bounds;

/// Four reports in a row. Where half get through, fewer than a tenth of the vantages are missed so long.
const MISSING_BEATS: u8 = 12;
/// Behind a longer queue than this, a gap may date from before the hush, or from another cell's repeats.
const LONG_QUEUE: Duration = Duration::from_millis(400);
/// There a hush therefore stands until the next pause has been heard.
const LONG_QUEUE_BEATS: usize = 50;
/// A hush ends after a minute, for the sake of the few whose loss has another cause.
const LONGEST_BEATS: usize = 1200;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Hush {
    #[default]
    Off,
    Begins,
    /// So many beats after the last pause that spoke for it.
    Holds(usize),
}

impl Hush {
    /// The state in the next beat.
    pub fn next(self, seats: &[Seat], bounds: &Bounds) -> Self {
        let (mut queued, mut troubled, mut heard_in_pause, mut missing) = (0, 0, 0, 0);
        for seat in seats.iter().filter(|seat| seat.line.is_up()) {
            let is_queued = seat.arrived > seat.at + LONG_QUEUE;
            let is_troubled = is_queued || seat.report.repeating;
            queued += usize::from(is_queued);
            troubled += usize::from(is_troubled);
            heard_in_pause += usize::from(is_troubled && seat.line.pause_beats > 0);
            missing += usize::from(seat.line.silent_beats >= MISSING_BEATS);
        }
        // Liars can pretend to be in a pause at any time, so only what is beyond their number counts.
        let beyond_liars = |count: usize| count.saturating_sub(bounds.liars);
        let one_copy_does = 4 * beyond_liars(heard_in_pause) > beyond_liars(troubled);
        let beats = match self {
            Self::Off => return if one_copy_does { Self::Begins } else { Self::Off },
            Self::Holds(beats) if !one_copy_does => beats + 1,
            _ => 0,
        };
        let shortest = if queued > bounds.liars { LONG_QUEUE_BEATS } else { MISSING_BEATS.into() };
        let can_spare = bounds.roster - bounds.liars - bounds.clear_quorum;
        if beats >= shortest && missing > can_spare || beats > LONGEST_BEATS {
            Self::Off
        } else {
            Self::Holds(beats)
        }
    }
}
