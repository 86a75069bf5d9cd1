//! The last 1.7 seconds, for floods too weak for single slots, and for the distance test.
//!
//! The score is the mean of the middle blocks by rank. A mean of all would alarm on one burst, and a
//! plain median wastes samples and jumps when blocks hold only a few.

use floodwatch_model::report::Axes;
use wide::{CmpGt, f32x8};

use super::gauge::{LEAST_RISE, Reading};
use super::level::Level;
use super::traffic::{VOLUME, mask_of, reaching};

/// A vantage whose score reaches this on an axis is a witness on it.
pub const WITNESS_SCORE: f32 = 4.5;
/// For some blocks after that, this is enough, so that a flood at the threshold does not flap the alarm.
const HOLD_SCORE: f32 = 2.0;
const HOLD_BLOCKS: usize = 40;
pub(super) const BLOCK_SLOTS: f32 = 10.0;
const BLOCKS: usize = 17;
/// The ranks that are averaged, from the lowest.
const MIDDLE: std::ops::Range<usize> = 3..11;
/// No block scores further above the lowest of it and the two before. A burst touches at most two, so
/// this flattens bursts of volume that come as often as every third block. It is not applied to the
/// classes, which such bursts leave alone, since it costs sampled vantages power.
const ABOVE_NEIGHBOURS: f32x8 = f32x8::new([8.0, 8.0, 99.0, 99.0, 99.0, 99.0, 99.0, 8.0]);
/// The part of the fast view's least rise that makes a witness here: 2.2 times the volume, or SYNs up
/// from 3% to 8% of normal packets.
const FINER: f32 = 0.6;
/// The rise that makes a witness, in one block's sampling deviations. The score's own is about 0.3.
const SAMPLING_DEVIATIONS: f32 = 0.52;
/// No block scores more, either way, so that two loud ones among the middle ranks make no witness.
const CEILING: f32 = 16.0;
/// A whole region's volume can double for a second or two. So until a rise has lasted longer, it must be
/// larger by this, less some sampling deviations: sparse samples have no power to spare.
const SPIKE_RISE: f32 = 0.14;
const SPIKE_DEVIATIONS: f32 = 1.2;
const SPIKE_BLOCKS: f32 = 25.0;
/// Once it has lasted, it may dip this far under a crowd's and still count, or the score would flicker.
const LASTED_SLACK: f32 = 0.05;
const TREND_GAIN: f32 = 0.3;
const STIRRED_TREND: f32 = 2.0;
/// From this score on a vantage gathers evidence, since its cell's merged distance may raise an alarm.
pub(super) const STIRRED_SCORE: f32 = 1.0;
/// A flood that scored this much has ended when it falls by this factor. Precise counters need the
/// lower score, and sparse samples the higher.
const STRONG_SCORE: [f32; 2] = [12.0, 30.0];
const FALL: f32 = 6.0;

#[derive(Clone, Debug, Default)]
pub(super) struct SlowView {
    count: usize,
    anomalous: Axes,
    /// The axes that have been anomalous lately, and the count of blocks at which that lapses.
    held: Axes,
    held_until: usize,
    scores: f32x8,
    /// A quick average of the blocks' scores, which rises well before the ranks do.
    trend: f32x8,
    /// The highest score that three blocks in a row have reached.
    height: f32x8,
    /// For how many blocks each axis has been high. A low block halves it.
    lasted: f32x8,
    /// The last two blocks as they were measured, newest first.
    before: [f32x8; 2],
    level: Level,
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
        let unit = f32x8::splat(WITNESS_SCORE) / boundary;
        let score = self.beyond_spike(reading) * unit;
        let [previous, earlier] = self.before;
        self.before = [score, previous];
        let floor = previous.fast_min(earlier);
        self.forget_ended_flood(score, score.fast_min(floor), reading.sampling * unit);
        let bounded = score.fast_min(CEILING.into()).fast_max((-CEILING).into());
        let ended = self.level.push(bounded, reading.sampling.fast_max(spread) * unit);
        if ended.any() {
            // The axis stays held, so that a flood which only dipped is soon a flood again.
            self.forget(ended & mask_of(self.held));
        }
        self.blocks[self.count % BLOCKS] = bounded.fast_min(floor + ABOVE_NEIGHBOURS);
        self.count += 1;
        self.trend += (bounded - self.trend) * TREND_GAIN;
        // The score ends with the flood, as far as two blocks can tell.
        let window = middle_mean(&self.blocks).fast_min(score.fast_max(previous) + reading.sampling * unit);
        // A level is a plain mean, which bursts can lift. So it may keep a score up, but never raises one.
        self.scores = window.fast_max(self.scores.fast_min(self.level.lasting()));
        let held = self.held.0 & reaching(self.scores, HOLD_SCORE).0;
        self.anomalous = Axes(held | reaching(self.scores, WITNESS_SCORE).0);
        if !self.anomalous.is_empty() {
            (self.held, self.held_until) = (Axes(self.held.0 | self.anomalous.0), self.count + HOLD_BLOCKS);
        } else if self.count >= self.held_until {
            self.held = Axes::NONE;
        }
    }

    fn beyond_spike(&mut self, reading: &Reading) -> f32x8 {
        let rise = reading.rise - reading.excused;
        let low = self.lasted.cmp_gt(f32x8::splat(SPIKE_BLOCKS)) & f32x8::splat(-LASTED_SLACK);
        self.lasted = rise.cmp_gt(low).blend(self.lasted + 1.0, self.lasted * 0.5);
        let spike = (SPIKE_RISE - reading.sampling * SPIKE_DEVIATIONS).fast_max(f32x8::ZERO) * VOLUME;
        rise - self.lasted.cmp_gt(f32x8::splat(SPIKE_BLOCKS)).blend(f32x8::ZERO, spike)
    }

    /// The end of a strong flood is plain at once, however sparse the samples, and so also on the axes
    /// that it moved less.
    fn forget_ended_flood(&mut self, score: f32x8, sustained: f32x8, noise: f32x8) {
        self.height = self.height.fast_max(sustained);
        let ended = self.height.cmp_gt(score * FALL);
        let [least, most] = STRONG_SCORE.map(f32x8::splat);
        if (ended & self.height.cmp_gt((noise * FALL).fast_max(least).fast_min(most))).any() {
            // It lifted other axes too, since added volume lets a shift in the mix count in full.
            (self.held, self.level) = Default::default();
            self.forget(ended);
        }
    }

    fn forget(&mut self, ended: f32x8) {
        self.level.forget(ended);
        for kept in self.blocks.iter_mut().chain([&mut self.height, &mut self.trend]) {
            *kept = ended.blend(f32x8::ZERO, *kept);
        }
    }

    pub fn scores(&self) -> f32x8 {
        self.scores
    }

    pub fn anomalous(&self) -> Axes {
        self.anomalous
    }

    /// Whether a weak flood may have begun.
    pub fn is_stirred(&self) -> bool {
        !reaching(self.trend, STIRRED_TREND).is_empty() || self.reaches(STIRRED_SCORE)
    }

    pub fn reaches(&self, score: f32) -> bool {
        !reaching(self.scores, score).is_empty()
    }

    /// Until then a weak flood would be missed, so the vantage must not claim calm.
    pub fn is_full(&self) -> bool {
        self.count >= BLOCKS
    }
}

/// Sorts all axes at once, with no branch.
fn middle_mean(blocks: &[f32x8; BLOCKS]) -> f32x8 {
    // A score below zero is reported as zero, so a calm window need not be sorted.
    let positive =
        blocks.iter().fold(f32x8::ZERO, |count, &block| count + (block.cmp_gt(f32x8::ZERO) & f32x8::ONE));
    if reaching(positive, (BLOCKS + 1 - MIDDLE.end) as f32).is_empty() {
        return f32x8::ZERO;
    }
    let mut blocks = *blocks;
    for round in 0..BLOCKS {
        for pair in blocks[round % 2..].chunks_exact_mut(2) {
            (pair[0], pair[1]) = (pair[0].fast_min(pair[1]), pair[0].fast_max(pair[1]));
        }
    }
    blocks[MIDDLE].iter().fold(f32x8::ZERO, |sum, &block| sum + block) / MIDDLE.len() as f32
}
