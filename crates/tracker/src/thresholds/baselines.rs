//! What is learned as normal, and when a baseline can be trusted.

use crate::routers::MEMORY_MS;
use crate::time::Ms;

/// A flood begins at this many times its baseline.
pub const RISE: f32 = 3.0;
/// A router's mean of less time than this is too noisy to be its baseline.
pub const LEAST_LEARNED_MS: Ms = 2000;
/// A mean of less time than this is too noisy to count as a peak.
pub const YOUNG_BASELINE_MS: Ms = 20_000;
/// A router that has fewer samples a second than this of a class can share the pool.
pub const SELDOM_PER_S: f32 = 0.3;
/// The most that one router can keep up in the pool, in samples a second.
pub const MOST_POOLED_PER_S: f32 = 3.0 * SELDOM_PER_S;
/// So many routers keep a row in each class however seldom they see it, since a row is trimmed and the pool is not.
pub const UNPOOLED_ROUTERS: usize = 4;
/// A row with under a quarter of a sample in a baseline's whole memory is dropped.
pub const NEGLIGIBLE_PER_S: f32 = 250.0 / MEMORY_MS as f32;
/// A router's surplus with under four samples in a baseline's whole memory is dropped.
pub const NEGLIGIBLE_SURPLUS_PER_S: f32 = 16.0 * NEGLIGIBLE_PER_S;
/// An area of a block is quiet if it has under this share of the areas' mean traffic.
pub const QUIET_SHARE: f32 = 0.25;
/// With so many samples a second, a class's share of its service is known. A thinner one is taken to have that many.
pub const KNOWN_SHARE_PER_S: f32 = 1.0;
/// A host is taken to have this share of its floor in each shape that is never learned.
pub const LEAST_BASELINE_SHARE: f32 = 1.0 / 8.0;
/// Usual traffic is slight if it has, or explains, no more than this share of the floor.
pub const SLIGHT_SHARE: f32 = 1.0 / 4.0;
/// Large DNS answers, fragments and handshakes can each be this share of a network's calm packets.
pub const AMONG_OTHERS_SHARE: f32 = 1.0 / 12.0;
/// A resolver has a few large answers, even if none has been sampled yet: this share of what its others explain.
pub const RARE_ANSWERS_SHARE: f32 = 1.0 / 32.0;
/// Samples count as finer than a baseline's from this factor on. A smaller one takes little from a rise's margin.
pub const REFINED_FACTOR: f32 = 1.25;
