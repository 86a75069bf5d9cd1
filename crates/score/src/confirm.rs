//! Whether an excess is more than chance, and more than a burst.
//!
//! Each axis has a bucket that fills with the samples above its limit and drains with those missing
//! below it. That is Page's CUSUM (1954) for Poisson counts, which needs no slots: spans of any length
//! add up alike. It departs from Page in one way. A full bucket only arms the axis, and a second
//! bucket must fill from traffic that passed a whole burst later. A burst can fill one of the two,
//! whatever its size and phase, so only chance is left to fill the other.

use std::time::Duration;

use floodwatch_model::link::AXES;
use floodwatch_model::time::{Mono, TICK};
use wide::{CmpGe, CmpLe, f32x8};

/// The longest burst that is never a flood.
const BURST: Duration = TICK;
/// Normal traffic fills a bucket of this many samples with a chance of under e^-11.
const DEPTH: f32 = 6.0;
/// No bucket drains slower than this many samples a second, so that a quiet link lets a flood go too.
const LEAST_DRAIN: f32 = 4.0;
/// The time in which any bucket drains.
pub(crate) const LONGEST_HOLD: Duration = Duration::from_millis((1000.0 * DEPTH / LEAST_DRAIN) as u64);

#[derive(Clone, Debug, Default)]
#[repr(C)]
pub(crate) struct Confirmation {
    first: f32x8,
    /// Axes whose first bucket has filled, and has not run dry since.
    pub armed: u8,
    /// Those whose second has filled too.
    pub confirmed: u8,
    second: f32x8,
    /// For each armed axis, when the burst that may have armed it is surely over.
    burst_ends: [Mono; AXES],
}

/// One delivery, in samples.
#[derive(Clone, Copy)]
pub(crate) struct Evidence {
    pub from: Mono,
    pub to: Mono,
    /// The part of the span that no earlier delivery covered.
    pub seconds: f32,
    pub seen: f32x8,
    pub limit: f32x8,
}

impl Confirmation {
    /// The rest serves only an armed axis.
    pub const BUSY_BYTES: usize = std::mem::offset_of!(Self, second);

    /// An axis stays confirmed down to `hold` times its limit.
    #[inline]
    pub fn add(&mut self, evidence: &Evidence, hold: f32) {
        let Evidence { from, to, seconds, seen, limit } = *evidence;
        let limit = if self.confirmed == 0 { limit } else { limit * lanes(self.confirmed, hold, 1.0) };
        let excess = seen - limit.fast_max((LEAST_DRAIN * seconds).into());
        self.first = fill(self.first, excess);
        let full = bits(self.first.cmp_ge(f32x8::splat(DEPTH)));
        if full | self.armed == 0 {
            return;
        }
        self.armed &= !bits(self.first.cmp_le(f32x8::ZERO));
        let mut is_past_burst = 0;
        for (axis, end) in self.burst_ends.iter_mut().enumerate() {
            if (full & !self.armed) >> axis & 1 != 0 {
                *end = to + BURST;
            }
            is_past_burst |= u8::from(from >= *end) << axis;
        }
        self.second =
            fill(self.second, excess * lanes(is_past_burst, 1.0, 0.0)) * lanes(self.armed, 1.0, 0.0);
        self.armed |= full;
        self.confirmed = (self.confirmed | bits(self.second.cmp_ge(f32x8::splat(DEPTH)))) & self.armed;
    }

    /// The axes whose first buckets hold anything.
    #[inline]
    pub fn rising(&self) -> u8 {
        !bits(self.first.cmp_le(f32x8::ZERO))
    }
}

#[inline]
fn fill(bucket: f32x8, excess: f32x8) -> f32x8 {
    (bucket + excess).fast_max(f32x8::ZERO).fast_min(DEPTH.into())
}

#[inline]
pub(crate) fn bits(mask: f32x8) -> u8 {
    mask.move_mask() as u8
}

#[inline]
pub(crate) fn lanes(axes: u8, set: f32, unset: f32) -> f32x8 {
    f32x8::new(std::array::from_fn(|axis| if axes >> axis & 1 != 0 { set } else { unset }))
}
