//! The last second and a half, for floods too weak for single slots, and for the distance test.
//!
//! The score is the mean of the middle blocks by rank. A mean of all would alarm on one burst, and a
//! plain median wastes samples and jumps when blocks hold only a few.

use wide::f32x8;

use super::gauge::Reading;

/// A vantage whose score reaches this on an axis is a witness on it.
pub const WITNESS_SCORE: f32 = 4.5;
pub(super) const BLOCK_SLOTS: f32 = 10.0;
const BLOCKS: usize = 15;
/// The ranks that are averaged, from the lowest. Six blocks may hold bursts with no effect.
const MIDDLE: std::ops::Range<usize> = 3..9;
/// The least rise that makes a witness: 1.95 times the volume, or SYNs up from 3% to 9% of normal packets.
const LEAST_RISE: f32 = 0.13;
/// The rise that makes a witness, in one block's sampling deviations. The score's own is about 0.3.
const SAMPLING_DEVIATIONS: f32 = 1.1;
/// No block scores more, so that a few loud ones among the middle ranks do not make a witness.
const CEILING: f32 = 8.0;

#[derive(Clone, Debug, Default)]
pub(super) struct SlowView {
    blocks: [f32x8; BLOCKS],
    count: usize,
    scores: f32x8,
}

impl SlowView {
    /// A view of traffic that is known to have been normal.
    pub fn calm() -> Self {
        Self { count: BLOCKS, ..Self::default() }
    }

    pub fn push(&mut self, reading: &Reading, spread: f32x8) {
        let boundary =
            (reading.sampling * SAMPLING_DEVIATIONS + reading.lasting(spread)).fast_max(LEAST_RISE.into());
        let score = ((reading.rise - reading.excused) * WITNESS_SCORE / boundary).fast_min(CEILING.into());
        let previous = self.blocks[(self.count + BLOCKS - 1) % BLOCKS];
        self.blocks[self.count % BLOCKS] = score;
        self.count += 1;
        // The score ends with the flood, instead of lingering for half a window.
        self.scores = middle_mean(self.blocks).fast_min(score.fast_max(previous));
    }

    pub fn scores(&self) -> f32x8 {
        self.scores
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
