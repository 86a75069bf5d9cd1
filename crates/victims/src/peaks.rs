//! The long memory of a key's baselines.
//!
//! A mean over five minutes forgets a service that pauses, which would then return as a flood. So a shape is also held
//! against half of the highest mean of the last week or two. Sizes, and what explains a shape, go by the mean alone.

use floodwatch_model::claim::{CLASSES, Class, Shape};
use floodwatch_rule::tiers::Demand;
use serde::{Deserialize, Serialize};

use crate::lengths::{self, Lengths};
use crate::routers::MEMORY_MS;

const WEEK_MS: u64 = 7 * 24 * 3_600_000;
/// A flood must be three times its baseline, so a service may return at one and a half times its peak.
const COUNTED_SHARE: f32 = 0.5;

/// The highest value of one mean.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Peak {
    this_week: f32,
    last_week: f32,
}

impl Peak {
    /// `mean` covers `covered_ms`. If that is less than a whole mean's time, the rest counts as idle, so that neither
    /// the noise of a young mean nor a short flood at a cold start is remembered.
    pub fn raise(&mut self, mean: f32, covered_ms: u64) {
        self.this_week = self.this_week.max(mean * (covered_ms as f32 / MEMORY_MS as f32).min(1.0));
    }

    pub fn begin_week(&mut self) {
        self.last_week = std::mem::take(&mut self.this_week);
    }

    pub fn highest(self) -> f32 {
        self.this_week.max(self.last_week)
    }

    /// The least baseline that it stands for.
    pub fn baseline(self) -> f32 {
        COUNTED_SHARE * self.highest()
    }

    pub fn is_sane(self) -> bool {
        [self.this_week, self.last_week].iter().all(|peak| (0.0..1e15).contains(peak))
    }
}

/// Whether a class's baseline has a peak. A shape that no service has gets no such excuse. Downloads need none, and
/// would keep every subscriber's key.
pub fn is_remembered(class: Class) -> bool {
    class != Class::Download && !Demand::of(Shape::Only(class)).is_certain
}

/// The peaks of what all routers share of one key, in samples a second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SharedPeaks {
    pub pools: [Peak; CLASSES],
    /// Of each class's whole baseline, but for the largest routers'.
    pub totals: [Peak; CLASSES],
    lengths: [Peak; lengths::COUNTERS],
    /// How much of this week has been learned.
    week_ms: u64,
}

impl SharedPeaks {
    /// Whether a new week has begun.
    pub fn pass(&mut self, elapsed_ms: u64) -> bool {
        self.week_ms = self.week_ms.saturating_add(elapsed_ms);
        let is_new_week = self.week_ms >= WEEK_MS;
        if is_new_week {
            self.week_ms = 0;
            self.pools.iter_mut().chain(&mut self.totals).chain(&mut self.lengths).for_each(Peak::begin_week);
        }
        is_new_week
    }

    pub fn raise_lengths(&mut self, lengths: &Lengths, covered_ms: u64) {
        for (peak, rate) in self.lengths.iter_mut().zip(lengths.learned()) {
            peak.raise(rate, covered_ms);
        }
    }

    /// The most that one length can be of a class's peak. `doubt` is what chance may have left out of it.
    pub fn share_of_length(&self, class: Class, length: u16, doubt: f32) -> f32 {
        let total = self.totals[class as usize].highest().max(f32::MIN_POSITIVE);
        ((self.lengths[lengths::place(class, length)].highest() + doubt) / total).min(1.0)
    }

    pub fn is_sane(&self) -> bool {
        self.pools.iter().chain(&self.totals).chain(&self.lengths).all(|peak| peak.is_sane())
    }
}

#[test]
fn a_peak_lasts_one_week_at_least_and_two_at_most() {
    for (first_day, days_remembered) in [(0, 13), (6, 7)] {
        let mut peaks = SharedPeaks::default();
        peaks.pass(first_day * WEEK_MS / 7);
        peaks.pools[0].raise(100.0, MEMORY_MS);
        let is_remembered_a_day_later = |_: &u32| {
            peaks.pass(WEEK_MS / 7);
            peaks.pools[0].baseline() == 50.0
        };
        assert_eq!((0..30).take_while(is_remembered_a_day_later).count(), days_remembered);
    }
}
