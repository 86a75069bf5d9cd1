//! How traffic came to where it is.
//!
//! A whole region's traffic can swell, or move from TCP to QUIC, within a second or so. Taken alone, a slot
//! at the top of that looks like a flood's. The blocks before it do not.

use floodwatch_model::report::Axis;
use wide::{CmpGt, f32x8};

use super::gauge::Reading;
use super::traffic::VOLUME;

/// It leaves 0.42 of one block's noise, so a whole block's deviation is seldom passed by chance.
const SHORTFALL_GAIN: f32 = 0.3;
/// A slot has three times a block's sampling noise, and so that much more doubt to take back.
const RECEDED_PER_SHORTFALL: f32 = 4.0;

#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
pub(super) struct History {
    /// The volume beyond a crowd's that was there already. The fast view looks for a step on top of it,
    /// and leaves what crept up to the slow view.
    pub swell: f32x8,
    /// How far the packets other than UDP have given way, beyond chance. A flood only adds.
    pub receded: f32,
    shortfall: f32,
    /// From when the fast view sees a step until the volume is back, the swell stays as it was before.
    in_step: bool,
    /// The last block's rise beyond a crowd.
    previous: f32x8,
}

impl History {
    /// Takes a block, and whether the fast view was stirred at its end.
    pub fn push(&mut self, reading: &Reading, spread: f32x8, shortfall: f32, is_stirred: bool) {
        let noise = reading.sampling.fast_max(spread).to_array()[Axis::Packets as usize];
        self.shortfall += (shortfall - self.shortfall) * SHORTFALL_GAIN;
        self.receded = (self.shortfall - noise).max(0.0) * RECEDED_PER_SHORTFALL;
        let rise = (reading.rise - reading.excused).fast_max(f32x8::ZERO) * VOLUME;
        let previous = std::mem::replace(&mut self.previous, rise);
        self.in_step = is_stirred || self.in_step && rise.cmp_gt(f32x8::ZERO).any();
        if !self.in_step {
            // One loud block may be a burst, or the start of a step.
            self.swell = rise.fast_min(previous);
        }
    }
}
