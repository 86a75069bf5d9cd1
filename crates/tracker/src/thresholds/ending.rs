//! When a flood is over, and which routers' word counts for that.

use floodwatch_model::time::CALM_BEFORE_CLEAR;

use crate::time::Ms;

/// Floods that are less than this apart are one.
pub const LEAST_CALM_MS: Ms = CALM_BEFORE_CLEAR.as_millis() as Ms;
/// This much heard calm ends even the thinnest flood.
pub const MOST_CALM_MS: Ms = 15_000;
/// A flood that goes on at half its rate passes for calm once in e^END_NATS stretches: nine million.
pub const END_NATS: f32 = 16.0;
/// Just after another flood on its victim has stopped, a flood that goes on may pass for calm once in 400 stretches.
pub const JOINT_END_NATS: f32 = 6.0;
/// Floods that stop together are last seen up to this far apart, since routers hold their samples for a second.
pub const JOINT_END_MS: Ms = 1000;
/// The bulk of a flood is this many times the rest.
pub const BULK_FACTOR: f32 = 8.0;
/// Calm passes for the flood once in e^SIGHT_NATS stretches: 8,000. That only delays an end.
pub const SIGHT_NATS: f32 = 9.0;
/// Samples that lie this close to a flood's edge are its own last ones, and no sign of a thin one.
pub const EDGE_MS: Ms = 250;
/// The estimate of a flood's rate follows a change in about this long.
pub const FOLLOW_S: f32 = 1.0;
/// So many of a flood's samples show its mix of sampling rates: a router with a tenth of them is missing once in 600 tries.
pub const MIXED_SAMPLES: f32 = 64.0;
/// A flood goes on while it has this share of a limit that keeps services out, so that one at the limit does not flap.
pub const LASTING_SHARE: f32 = 0.75;
/// A flood goes on while it has this share of the default floor, which only marks what is too small to matter.
pub const LASTING_SHARE_OF_FLOOR: f32 = 0.5;
/// Usual traffic with this share of a ceiling is within the error of a size from it.
pub const AT_CEILING_SHARE: f32 = 15.0 / 16.0;
/// Less of a router's time than this is too little to divide by.
pub const LEAST_HEARD_MS: Ms = 100;
/// A flood's edge lies where it falls under this share of its rate.
pub const EDGE_SHARE: f32 = 0.25;
/// With so many times its limit, a ramp has been named.
pub const SURELY_BEGUN_LIMITS: f32 = 1.5;
/// A router carries a flood if it has this many times its baseline.
pub const CARRIES_BASELINES: f32 = 1.5;
/// For how long silent witnesses hold a flood open.
pub const SILENCE_HOLDS_MS: Ms = floodwatch_model::attack::SILENCE_HOLDS.as_millis() as Ms;
/// A router that has been heard for this long without showing the flood is no longer a witness.
pub const LISTED_MS: Ms = 4000;
/// The f slowest witnesses are waited for if they are at most this far behind the rest. Otherwise they would always
/// be missing from the newest stretch, and the liars would take their places among the routers that are left out.
pub const GRACE_MS: Ms = 1000;
/// The edges of a fault are known to within this.
pub const FAULT_EDGE_MS: Ms = 500;
/// A new owner does not know a cache's timeout, and may have missed the last records of a flood's long flows.
pub const LONGEST_TIMEOUT_MS: Ms = 62_000;
