//! The sequential test that ends a track.
//!
//! It looks at all complete time since the flood was last seen, without the loudest routers. That stretch either
//! shows the flood again, and the test starts afresh from there; or it is too calm to be chance, and the track ends;
//! or it is too short to tell. Only time in which the witnesses were heard counts, so silence is no evidence, and a
//! loss slows an end in proportion.
//!
//! Liars cannot hold a track open, since they are among the loudest. Nor can they end one that the other routers show
//! without their own f loudest.

use std::ops::Range;

use super::stretch::Trimmed;
use crate::thresholds::{
    BULK_FACTOR, EDGE_MS, END_NATS, FOLLOW_S, JOINT_END_MS, JOINT_END_NATS, LEAST_CALM_MS, MIXED_SAMPLES,
    MOST_CALM_MS, SIGHT_NATS, SURE_DEVIATIONS, THINNEST_PER_S,
};
use crate::time::{Ms, seconds};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    Seen,
    Calm,
    Undecided,
}

/// How often a flood is sampled, without the loudest routers.
#[derive(Clone, Copy, Debug)]
pub struct EndTest {
    pps: f32,
    /// What each of its samples stands for.
    weight: f32,
    /// The mean weight of its last [`MIXED_SAMPLES`] or so, and how many those are. A coarse router can carry most of a
    /// flood, and yet have no sample in a step.
    mean_weight: f32,
    mixed_samples: f32,
    /// When another flood on its victim stopped, unless this one has been seen to outlast that.
    sibling_stopped_at: Option<Ms>,
}

/// The time since a flood was last seen.
#[derive(Clone, Copy, Debug)]
pub struct Lull {
    pub samples: Trimmed,
    /// Without any silence.
    pub length_ms: Ms,
    /// For how much of it the witnesses were heard.
    pub heard_ms: Ms,
    /// How far into it its last sample lies.
    pub reach_ms: Ms,
    /// How many times more coarsely the witnesses sample than when they showed the flood.
    pub back_off: f32,
    /// The most that a witness's sample stood for in the lull, if overload thinned it. A test that is behind cannot go by the present.
    pub thinned_weight: f32,
}

/// A flood's limits, in packets a second above its baseline.
#[derive(Clone, Copy, Debug)]
pub struct Thresholds {
    pub begins_pps: f32,
    /// It goes on while it has this. That is less, so that a flood at the limit does not flap.
    pub lasts_pps: f32,
    /// So much of that is there to keep services out. The rest only marks what is too small to matter.
    pub harmless_pps: f32,
}

impl Thresholds {
    /// A few lucky samples can name a flood that is far under the floor. It must not end until it has fallen, so its
    /// limits are no higher than the rate that it has surely had, which is `sure_share` of what begins it.
    pub fn for_flood_of(self, sure_share: f32) -> Self {
        let share = f32::max(sure_share, self.harmless_pps / self.lasts_pps).min(1.0);
        Self { begins_pps: share * self.begins_pps, lasts_pps: share * self.lasts_pps, ..self }
    }
}

/// A lower bound on a rate that was picked for its luck.
pub fn sure_pps(pps: f32, samples: f32) -> f32 {
    pps * (-SURE_DEVIATIONS / samples.max(1.0).sqrt()).exp()
}

impl EndTest {
    pub fn new(pps: f32, weight: f32) -> Self {
        Self { pps, weight, mean_weight: weight, mixed_samples: 0.0, sibling_stopped_at: None }
    }

    /// A run begins on so many samples. The mix of an earlier run that went unheard still holds.
    pub fn on_begun(&mut self, pps: f32, weight: f32, samples: f32) {
        (self.pps, self.sibling_stopped_at) = (pps, None);
        self.mix_in(weight, samples);
    }

    fn mix_in(&mut self, weight: f32, samples: f32) {
        self.mixed_samples = (self.mixed_samples + samples).min(MIXED_SAMPLES);
        self.mean_weight += (weight - self.mean_weight) * (samples / self.mixed_samples.max(1.0)).min(1.0);
        self.weight = weight.max(self.mean_weight);
    }

    /// For a flood of which it is known only how much calm its former owner would have needed.
    pub fn needing(calm_ms: Ms, weight: f32) -> Self {
        Self::new(weight * 2.0 * END_NATS / seconds(calm_ms.clamp(LEAST_CALM_MS, MOST_CALM_MS)), weight)
    }

    /// The parts of an attack mostly stop together, so it then takes less to believe that this one has.
    pub fn on_sibling_stopped(&mut self, at: Ms) {
        self.sibling_stopped_at = Some(at);
    }

    pub fn pps(&self) -> f32 {
        self.pps
    }

    pub fn samples_per_s(&self) -> f32 {
        self.pps / self.weight
    }

    /// Whether it cannot be chance or the dating of datagrams if the flood is missing for that long.
    pub fn would_show_in(&self, length_ms: Ms) -> bool {
        length_ms > EDGE_MS && self.samples_per_s() * seconds(length_ms) >= END_NATS
    }

    /// Whether the routers that are left out had nearly all of the flood, and have stopped. Both rates include them.
    ///
    /// That counts like the end of a sibling. Liars can stage it, but then only hasten a test that still needs calm.
    pub fn has_lost_its_bulk(&self, before_pps: f32, pps: f32) -> bool {
        BULK_FACTOR * self.pps.max(pps) < before_pps
    }

    /// The rate that calm must rule out: half of the flood's, or enough to begin it again.
    fn ruled_out_pps(&self, thresholds: Thresholds) -> f32 {
        f32::max(self.pps / 2.0, thresholds.begins_pps)
    }

    /// How much heard time ends the flood if it has no samples at all.
    pub fn calm_needed_ms(&self, thresholds: Thresholds) -> Ms {
        self.calm_needed_at_ms(self.weight, thresholds)
    }

    /// The same for samples of that weight.
    pub fn calm_needed_at_ms(&self, weight: f32, thresholds: Thresholds) -> Ms {
        calm_needed_ms(self.ruled_out_pps(thresholds), weight)
    }

    pub fn decide(&self, lull: Lull, thresholds: Thresholds) -> Decision {
        let (Trimmed { expected, excess_samples, excess_pps, .. }, heard_s) =
            (lull.samples, seconds(lull.heard_ms));
        let samples = (expected + excess_samples).max(0.0);
        let is_strong = excess_pps >= thresholds.lasts_pps && excess_samples > 0.0;
        if is_strong && deviance(samples, expected) >= SIGHT_NATS {
            return Decision::Seen;
        }
        // A router backs off under load, and samples more finely again afterwards.
        let weight = (self.weight * lull.back_off).max(lull.thinned_weight);
        let haste = if self.sibling_stopped_at.is_some() { END_NATS / JOINT_END_NATS } else { 1.0 };
        let if_flooded = expected + self.ruled_out_pps(thresholds) / weight * heard_s;
        let may_be_thin = is_strong && lull.reach_ms > EDGE_MS && excess_samples > THINNEST_PER_S * heard_s;
        let is_ruled_out =
            !may_be_thin && samples < if_flooded && haste * deviance(samples, if_flooded) >= END_NATS;
        let calm_ms = lull.length_ms - if lull.reach_ms <= EDGE_MS { lull.reach_ms } else { 0 };
        if calm_ms >= LEAST_CALM_MS && is_ruled_out || haste * heard_s >= seconds(MOST_CALM_MS) {
            return Decision::Calm;
        }
        Decision::Undecided
    }

    /// The flood was there in `seen`, which is the first part of the lull. Its samples are from `covered_ms` of that.
    ///
    /// The mean is geometric, so that it follows a flood that weakens a hundredfold before that can pass for calm.
    pub fn on_seen(&mut self, lull: Lull, seen: Range<Ms>, covered_ms: Ms) {
        let Trimmed { excess_samples, weight, .. } = lull.samples;
        let seen_s = seconds(covered_ms.min(seen.end - seen.start));
        if seen_s > 0.0 {
            self.mix_in(weight, excess_samples);
            let (pps, gain) = (weight * excess_samples / seen_s, -(-seen_s / FOLLOW_S).exp_m1());
            self.pps *= (pps / self.pps).powf(gain);
        }
        self.sibling_stopped_at.take_if(|at| seen.end > *at + JOINT_END_MS);
    }
}

/// How much heard time with no samples rules out so many packets a second.
pub fn calm_needed_ms(pps: f32, weight: f32) -> Ms {
    ((1e3 * END_NATS * weight / pps) as Ms).clamp(LEAST_CALM_MS, MOST_CALM_MS)
}

/// The log-likelihood ratio of a Poisson count's own mean against the one that was `expected`. The chance of a count
/// so far off is at most e to the minus this.
fn deviance(samples: f32, expected: f32) -> f32 {
    let expected = expected.clamp(f32::MIN_POSITIVE, f32::MAX);
    let ratio = if samples > 0.0 { samples * (samples.ln() - expected.ln()) } else { 0.0 };
    ratio - samples + expected
}
