//! Confirmation in slots: an anomaly that no single burst explains.
//!
//! Each slot gives evidence for or against a flood, as in a CUSUM. An axis is confirmed when some run
//! of the latest slots still holds enough evidence after the best six adjacent slots are taken out.
//! A burst of 50 ms touches at most six, so whatever its size and phase, only ordinary noise is left
//! to confirm it. A strong flood is confirmed by its seventh slot, and a sparsely sampled one as soon
//! as its samples allow. The vantage's clock is not involved, so skew cannot stretch a burst.

use floodwatch_model::report::{Axes, Axis};
use wide::{CmpGe, f32x8};

use super::gauge::{LEAST_RISE, Reading};
use super::traffic::{on, reaching};

/// The most slots that a burst of one tick touches.
pub(super) const BURST_SLOTS: usize = 6;
/// Evidence older than the deadline is left to the slow view.
const WINDOW: usize = 16;
/// Sampling deviations that a slot must rise by to be evidence.
pub const REFERENCE: f32 = 0.5;
/// Deviations of evidence that confirm. No slot counts for more, either way.
pub const ENOUGH: f32 = 3.0;

#[derive(Clone, Debug, Default)]
#[repr(C)]
pub(super) struct FastView {
    newest: usize,
    /// For how many stirred slots the evidence has not changed, and what it confirmed last.
    steady_slots: u8,
    confirmed: Axes,
    /// A plain CUSUM. While it is low, as it nearly always is, the window need not be searched.
    run: f32x8,
    evidence: [f32x8; WINDOW],
}

impl FastView {
    /// Takes one slot, and gives the confirmed axes. Only a rise above `swell` is evidence.
    pub fn push(&mut self, reading: &Reading, spread: f32x8, swell: f32x8) -> Axes {
        let boundary = (reading.sampling * REFERENCE + reading.lasting(spread)).fast_max(LEAST_RISE) + swell;
        let deviations = (reading.rise - reading.excused - boundary) / reading.sampling.fast_max(spread);
        let evidence = deviations.fast_min(ENOUGH.into()).fast_max((-ENOUGH).into());
        let previous = self.evidence[self.newest];
        let evidence = if self.is_stirred() { self.through_burst(evidence) } else { evidence };
        self.newest = (self.newest + 1) % WINDOW;
        self.evidence[self.newest] = evidence;
        self.run = (self.run + evidence).fast_max(f32x8::ZERO).fast_min((ENOUGH * WINDOW as f32).into());
        if !self.is_stirred() {
            self.steady_slots = 0;
            return Axes::NONE;
        }
        // A plain flood fills the window with one value, and searching it again is most of a slot's cost.
        self.steady_slots = if evidence == previous { self.steady_slots.saturating_add(1) } else { 0 };
        if usize::from(self.steady_slots) <= WINDOW {
            self.confirmed = self.search();
        }
        self.confirmed
    }

    /// A burst of normal traffic dilutes a flood's class, which is no sign that the flood has ended.
    fn through_burst(&self, evidence: f32x8) -> f32x8 {
        let is_loud = |evidence| on(evidence, Axis::Packets) > 0.0;
        let outlasts_burst =
            (0..BURST_SLOTS).all(|age| is_loud(self.evidence[(self.newest + WINDOW - age) % WINDOW]));
        if !is_loud(evidence) || outlasts_burst {
            return evidence;
        }
        self.run.cmp_ge(f32x8::splat(ENOUGH)).blend(evidence.fast_max(f32x8::ZERO), evidence)
    }

    /// Whether a flood or a burst may have begun.
    pub fn is_stirred(&self) -> bool {
        !reaching(self.run, ENOUGH).is_empty()
    }

    fn search(&mut self) -> Axes {
        // `sums[age]` is the evidence of the `age` newest slots.
        let mut sums = [f32x8::ZERO; WINDOW + 1];
        let (mut burst, mut beyond_burst, mut run) = (f32x8::ZERO, f32x8::ZERO, f32x8::ZERO);
        for age in 1..=WINDOW {
            sums[age] = sums[age - 1] + self.evidence[(self.newest + WINDOW + 1 - age) % WINDOW];
            for &newer in &sums[age.saturating_sub(BURST_SLOTS)..age] {
                burst = burst.fast_max(sums[age] - newer);
            }
            beyond_burst = beyond_burst.fast_max(sums[age] - burst);
            run = run.fast_max(sums[age]);
        }
        self.run = run;
        // Seven full slots must confirm in spite of rounding.
        reaching(beyond_burst, ENOUGH * 0.999)
    }
}
