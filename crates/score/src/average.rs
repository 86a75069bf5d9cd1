//! The scores: how near each axis has been to its limit, over about the last second.
//!
//! One link's witness is a coin toss when its traffic lies near the limit. The median of many links'
//! averages is not, so that is what tells a cell that has tripled from one that has doubled.

use floodwatch_model::link::{FULL_SCORE, SCORE_AT_LIMIT, pack_scores};
use wide::{CmpGt, f32x8};

/// A block's weight in the average.
const GAIN: f32 = 0.2;
/// No block counts for more than this above the lowest of it and the two before. A burst touches at
/// most two, so bursts alone lift no score further, however large and frequent.
const ABOVE_NEIGHBOURS: f32 = 8.0;
const FULL: f32 = FULL_SCORE as f32;

#[derive(Clone, Debug, Default)]
pub(crate) struct Average {
    mean: f32x8,
    /// The last two blocks, newest first.
    before: [f32x8; 2],
}

impl Average {
    /// Takes a block's rise above normal, in which its limit is 1. Gives the packed scores.
    pub fn add(&mut self, rise: f32x8) -> u32 {
        let (block, [last, earlier]) = (rise * f32::from(SCORE_AT_LIMIT), self.before);
        self.before = [block, last];
        let counted = block.fast_min(last.fast_min(earlier) + ABOVE_NEIGHBOURS);
        self.mean = (self.mean + (counted - self.mean) * GAIN).fast_min(FULL.into());
        pack_scores(self.mean.to_array().map(|score| (score + 0.5) as u8))
    }

    /// Whether the last block was far beyond the scale on some axis.
    pub fn is_off_scale(&self) -> bool {
        self.before[0].cmp_gt(f32x8::splat(1.5 * FULL)).any()
    }
}
