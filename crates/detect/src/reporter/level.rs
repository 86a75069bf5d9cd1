//! The mean of a rise since it began, and whether it has ended.
//!
//! The slow view's window is too short to hold a flood near its threshold: noise takes the score under it
//! every few seconds. It is also too long to let go of one, since its ranks linger. So a rise that has lasted
//! keeps its score until a sequential test (Page's CUSUM) finds the blocks likelier with no rise than with it.
//! That takes as long as the noise demands: two or three blocks for a plain flood, and a second for a faint one.

use wide::{CmpGt, CmpLt, f32x8};

/// A mean score below this is no rise.
const LEAST_SCORE: f32 = 0.5;
/// A rise has lasted after this many blocks, which no spike of a region's shared noise does.
const LASTING_BLOCKS: f32 = 30.0;
const MEMORY_BLOCKS: f32 = 50.0;
/// The log of the likelihood ratio that ends a rise.
const ENDED: f32 = 5.0;
/// Blocks are taken to be at least this noisy, as a score. Shared noise hardly shows in the spread of
/// blocks, but it lowers many of them in a row.
const LEAST_NOISE: f32 = 3.0;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Level {
    mean: f32x8,
    blocks: f32x8,
    /// The evidence that the rise has ended.
    fall: f32x8,
}

impl Level {
    /// Takes a block's scores and their deviations, and gives a mask of the axes whose rise ends with it.
    pub fn push(&mut self, score: f32x8, noise: f32x8) -> f32x8 {
        let noise = noise.fast_max(LEAST_NOISE.into());
        // No higher than the noise, or a flood would end by growing weaker.
        let midway = (self.mean * 0.5).fast_min(noise);
        self.fall = (self.fall + 2.0 * midway * (midway - score) / (noise * noise)).fast_max(f32x8::ZERO);
        self.blocks = (self.blocks + 1.0).fast_min(MEMORY_BLOCKS.into());
        self.mean += (score - self.mean) / self.blocks;
        let ended = self.fall.cmp_gt(f32x8::splat(ENDED));
        self.forget(ended | self.mean.cmp_lt(f32x8::splat(LEAST_SCORE)));
        ended
    }

    pub fn forget(&mut self, mask: f32x8) {
        for kept in [&mut self.mean, &mut self.blocks, &mut self.fall] {
            *kept = mask.blend(f32x8::ZERO, *kept);
        }
    }

    /// The mean score of each rise that has lasted, and otherwise zero.
    pub fn lasting(&self) -> f32x8 {
        self.blocks.cmp_gt(f32x8::splat(LASTING_BLOCKS)) & self.mean
    }
}
