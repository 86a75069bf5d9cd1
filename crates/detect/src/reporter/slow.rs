//! The last 1.7 seconds, for floods too weak for single slots, and for the distance test.
//!
//! The score is the mean of the middle blocks by rank. A mean of all would alarm on one burst, and a
//! plain median wastes samples and jumps when blocks hold only a few.

use wide::f32x8;

use super::gauge::{LEAST_RISE, Reading};
use super::traffic::reaching;

/// A vantage whose score reaches this on an axis is a witness on it.
pub const WITNESS_SCORE: f32 = 4.5;
pub(super) const BLOCK_SLOTS: f32 = 10.0;
const BLOCKS: usize = 17;
/// The ranks that are averaged, from the lowest.
const MIDDLE: std::ops::Range<usize> = 3..11;
/// No block scores further above the lowest of it and the two before. A burst touches at most two, so
/// this flattens bursts of volume that come as often as every quarter of a second.
/// It is not applied to the classes, which such bursts leave alone, since it costs sampled vantages power.
const ABOVE_NEIGHBOURS: f32x8 = f32x8::new([8.0, 8.0, 99.0, 99.0, 99.0, 99.0, 99.0, 8.0]);
/// The part of the fast view's least rise that makes a witness here: 2.2 times the volume, or SYNs up
/// from 3% to 8% of normal packets.
const FINER: f32 = 0.6;
/// The rise that makes a witness, in one block's sampling deviations. The score's own is about 0.3.
const SAMPLING_DEVIATIONS: f32 = 0.52;
/// No block scores more, so that a few loud ones among the middle ranks do not make a witness.
const CEILING: f32 = 16.0;
const TREND_GAIN: f32 = 0.3;
const STIRRED_TREND: f32 = 2.0;

#[derive(Clone, Debug, Default)]
#[repr(C)]
pub(super) struct SlowView {
    count: usize,
    scores: f32x8,
    /// A quick average of the blocks' scores, which rises well before the ranks do.
    trend: f32x8,
    /// The last two blocks as they were measured, newest first.
    before: [f32x8; 2],
    blocks: [f32x8; BLOCKS],
}

impl SlowView {
    /// A view of traffic that is known to have been normal.
    pub fn calm() -> Self {
        Self { count: BLOCKS, ..Self::default() }
    }

    pub fn push(&mut self, reading: &Reading, spread: f32x8) {
        let boundary =
            (reading.sampling * SAMPLING_DEVIATIONS + reading.lasting(spread)).fast_max(LEAST_RISE * FINER);
        let score = ((reading.rise - reading.excused) * WITNESS_SCORE / boundary).fast_min(CEILING.into());
        let [previous, earlier] = self.before;
        self.before = [score, previous];
        self.blocks[self.count % BLOCKS] = score.fast_min(previous.fast_min(earlier) + ABOVE_NEIGHBOURS);
        self.count += 1;
        self.trend += (score.fast_max((-CEILING).into()) - self.trend) * TREND_GAIN;
        // The score ends with the flood, instead of lingering for half a window.
        let latest = score.fast_max(previous);
        self.scores = middle_mean(self.blocks).fast_min(latest);
    }

    pub fn scores(&self) -> f32x8 {
        self.scores
    }

    /// Whether a weak flood may have begun.
    pub fn is_stirred(&self) -> bool {
        !reaching(self.trend, STIRRED_TREND).is_empty()
    }

    /// Until then a weak flood would be missed, so the vantage must not claim calm.
    pub fn is_full(&self) -> bool {
        self.count >= BLOCKS
    }
}

/// Sorts all axes at once, with no branch.
fn middle_mean(mut blocks: [f32x8; BLOCKS]) -> f32x8 {
    for round in 0..BLOCKS {
        for pair in blocks[round % 2..].chunks_exact_mut(2) {
            (pair[0], pair[1]) = (pair[0].fast_min(pair[1]), pair[0].fast_max(pair[1]));
        }
    }
    blocks[MIDDLE].iter().fold(f32x8::ZERO, |sum, &block| sum + block) / MIDDLE.len() as f32
}
