//! Running sums of a thin flood's open stretch, which tell when that is worth measuring again.
//!
//! A flood of 17 samples a second needs 15 s for one good size, and each measurement reads all of the stretch. One more
//! second seldom moves its mean by as much as the noise of sampling, and then the last figure is as good as a new one.
//! The sums are those of the steps, without each step's loudest routers, so liars can only cause more measurements.

use super::stretch::{Stretch, Trimmed};
use crate::thresholds::GOOD_SAMPLES;

#[derive(Clone, Copy, Default)]
struct Sums {
    seconds: f32,
    samples: f32,
    packets: f32,
    bits: f32,
}

#[derive(Clone, Copy, Default)]
pub struct Drift {
    now: Sums,
    /// None if the stretch has not been measured, or has had samples since that are in no step.
    measured: Option<Sums>,
    /// With the loudest routers and the baseline.
    all_samples: f32,
}

impl Drift {
    /// Adds a step that has lengthened the flood by `seconds`. Its rate is that of `heard_s`.
    pub fn add(&mut self, step: &Stretch, trimmed: Trimmed, heard_s: f32, seconds: f32) {
        let packets = trimmed.excess_pps * heard_s;
        self.now.seconds += seconds;
        self.now.samples += trimmed.excess_samples;
        self.now.packets += packets;
        self.now.bits += packets * trimmed.packet_bits;
        self.all_samples += step.total(0, |it| it.samples);
    }

    /// Whether the last measurement still stands, and the stretch cannot have the samples to be closed.
    pub fn is_slight(&self) -> bool {
        let (now, noise) = (self.now, self.now.samples.max(1.0).sqrt().recip());
        let is_alike = |then: Sums| {
            let growth = [now.packets / then.packets, now.bits / then.bits];
            growth.iter().all(|it| (it * then.seconds / now.seconds - 1.0).abs() < noise)
        };
        self.all_samples < GOOD_SAMPLES && self.measured.is_some_and(is_alike)
    }

    /// For a stretch that stays open. It has so many samples in all, also from before the first step.
    pub fn on_measured(&mut self, all_samples: f32) {
        (self.measured, self.all_samples) = (Some(self.now), all_samples);
    }

    pub fn on_late_samples(&mut self) {
        self.measured = None;
    }
}
