//! How many samples make a flood's size, and how much of their noise is taken off.

use crate::time::Ms;

/// So many samples make a size good to 6%.
pub const GOOD_SAMPLES: f32 = 256.0;
/// A thin flood's size is taken over at most this long, so that it still follows a change.
pub const LONGEST_SIZED_MS: Ms = 20_000;
/// A router's figure is faint if it is under this share of an honest one, and within the noise of nothing.
pub const FAINT_SHARE: f32 = 0.25;
/// A flood's first samples may be those of this much more time than they took to come. A backlog of that length raises any
/// of its sizes by a third at most.
pub const HELD_UP_MS: Ms = 250;
/// An open stretch is looked at again and again, so its size is lowered by so many deviations before it can be a peak.
pub const OPEN_DEVIATIONS: f32 = 2.0;
/// A peak is the highest of many closed stretches, so each one's size is lowered by so many deviations.
pub const CLOSED_DEVIATIONS: f32 = 1.0;
/// An open stretch is the size now once it has this many samples.
pub const SHOWN_SAMPLES: f32 = 48.0;
/// A peak is reported when it has grown by this many per cent, and exactly when the run closes.
pub const REPORTED_GROWTH_PERCENT: u64 = 5;
