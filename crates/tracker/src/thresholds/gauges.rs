//! Which keys are worth weighing. A gauge may pass too much, but never a flood too little.

use crate::time::Ms;

/// A gauge drains at this many times the baseline, so it fills before any window shows three times that.
pub const DRAIN_BASELINES: f32 = 2.0;
/// Late samples come in lumps. Their gauge may drain below zero for this long, so that a usual lump does not fill it.
pub const LUMP_S: f32 = 2.0;
/// On a busy key no rise is beyond chance with fewer samples than this.
pub const BUSY_MARK_SAMPLES: f32 = 10.0;
/// With no baseline, every busy block's handshakes are a rise. They are weighed only with this share of its samples.
pub const COLD_BLOCK_SHARE: f32 = 0.2;
/// Under so many times the floor, the rate of a thin rise in a short window is seldom sure.
pub const SURE_FLOORS: f32 = 1.5;
/// A sample that is worth weighing is weighed within this long.
pub const POLL_LAG_MS: Ms = 75;
/// A key whose recent count is this many times its usual one has only just become busy.
pub const SUDDEN_FACTOR: f32 = 3.0;
/// A key is given up only if its recent samples are under this share of the count that picks one, so that it does not
/// flap.
pub const IDLE_RECENT_SHARE: f32 = 0.75;
/// A key is given up only if its baseline is under this share of the count that picks one.
pub const IDLE_USUAL_SHARE: f32 = 0.5;

/// Fewer samples of a class tell too little of its rate, and of what explains it.
pub const FEWEST_EXCUSED_SAMPLES: f32 = 8.0;

/// A class that could grow by less than this share before it is a flood has no excuse.
pub const LEAST_SPARE_SHARE: f32 = 0.25;
