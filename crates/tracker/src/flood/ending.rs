//! The sequential test that ends a track.
//!
//! It looks at all complete time since the flood was last seen, without the loudest routers. That stretch either
//! shows the flood again, and the test starts afresh from there; or it is too calm to be chance, and the track ends;
//! or it is too short to tell. Only time in which the witnesses were heard counts, so silence is no evidence, and a
//! loss slows an end in proportion.
//!
//! Liars cannot hold a track open, since they are among the loudest. Nor can they end one that the other routers show
//! without their own f loudest.

use floodwatch_model::time::CALM_BEFORE_CLEAR;

use super::stretch::Trimmed;
use crate::time::{Ms, seconds};

/// Floods that are less than this apart are one.
pub const LEAST_CALM_MS: Ms = CALM_BEFORE_CLEAR.as_millis() as Ms;
/// This much heard calm ends even the thinnest flood.
const MOST_CALM_MS: Ms = 15_000;
/// A flood that goes on at half its rate passes for calm once in e^END_NATS stretches: nine million.
const END_NATS: f32 = 16.0;
/// Calm passes for the flood once in e^SIGHT_NATS stretches: 400. That only delays an end.
const SIGHT_NATS: f32 = 6.0;
/// The estimate of a flood's rate follows a change in about this long.
const FOLLOW_S: f32 = 1.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    Seen,
    Calm,
    Undecided,
}

/// How often a flood is sampled, without the loudest routers.
#[derive(Clone, Copy, Debug)]
pub struct EndTest {
    samples_per_s: f32,
    /// What each of those samples stands for.
    weight: f32,
}

/// A flood's limits, in packets a second above its baseline.
#[derive(Clone, Copy, Debug)]
pub struct Thresholds {
    pub begins_pps: f32,
    /// It goes on while it has this. That is less, so that a flood at the limit does not flap.
    pub lasts_pps: f32,
}

impl EndTest {
    pub fn new(pps: f32, weight: f32) -> Self {
        Self { samples_per_s: pps / weight, weight }
    }

    /// For a flood of which it is known only how much calm its former owner would have needed.
    pub fn needing(calm_ms: Ms, weight: f32) -> Self {
        Self { samples_per_s: 2.0 * END_NATS / seconds(calm_ms.clamp(LEAST_CALM_MS, MOST_CALM_MS)), weight }
    }

    /// The rate of samples that calm must rule out: half of the flood's, or enough to begin it again.
    fn ruled_out_per_s(&self, thresholds: Thresholds) -> f32 {
        f32::max(self.samples_per_s / 2.0, thresholds.begins_pps / self.weight)
    }

    /// How much heard time ends the flood if it has no samples at all.
    pub fn calm_needed_ms(&self, thresholds: Thresholds) -> Ms {
        ((1e3 * END_NATS / self.ruled_out_per_s(thresholds)) as Ms).clamp(LEAST_CALM_MS, MOST_CALM_MS)
    }

    /// The stretch is `length_ms` long, and the witnesses were heard for `heard_ms` of it.
    pub fn decide(&self, stretch: Trimmed, length_ms: Ms, heard_ms: Ms, thresholds: Thresholds) -> Decision {
        let samples = (stretch.expected + stretch.excess_samples).max(0.0);
        let is_strong = stretch.excess_pps >= thresholds.lasts_pps && stretch.excess_samples > 0.0;
        if is_strong && deviance(samples, stretch.expected) >= SIGHT_NATS {
            return Decision::Seen;
        }
        let if_flooded = stretch.expected + self.ruled_out_per_s(thresholds) * seconds(heard_ms);
        let is_ruled_out = !is_strong && samples < if_flooded && deviance(samples, if_flooded) >= END_NATS;
        if length_ms >= LEAST_CALM_MS && is_ruled_out || heard_ms >= MOST_CALM_MS {
            return Decision::Calm;
        }
        Decision::Undecided
    }

    /// The mean is geometric, so that it follows a flood that weakens a hundredfold before that can pass for calm.
    pub fn on_seen(&mut self, stretch: Trimmed, heard_ms: Ms) {
        let heard_s = seconds(heard_ms);
        if heard_s > 0.0 {
            let (samples_per_s, gain) = (stretch.excess_samples / heard_s, -(-heard_s / FOLLOW_S).exp_m1());
            self.samples_per_s *= (samples_per_s / self.samples_per_s).powf(gain);
            self.weight = stretch.excess_pps / samples_per_s;
        }
    }
}

/// The log-likelihood ratio of a Poisson count's own mean against the one that was `expected`. The chance of a count
/// so far off is at most e to the minus this.
fn deviance(samples: f32, expected: f32) -> f32 {
    let expected = expected.clamp(f32::MIN_POSITIVE, f32::MAX);
    let ratio = if samples > 0.0 { samples * (samples.ln() - expected.ln()) } else { 0.0 };
    ratio - samples + expected
}
