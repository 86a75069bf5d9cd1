//! The traffic that a link has lost. A failover takes from some links what it adds to others, and a flood does not.

/// The average fades over this many seconds, so it rests on the samples of twice that time.
const MEMORY_S: f32 = 0.3;
/// A link has fallen below this part of its normal, which no calm link swings to, and by so many deviations of sampling.
const FALLEN: f32 = 0.5;
const DEVIATIONS: f32 = 3.0;

#[derive(Clone, Debug, Default)]
pub(crate) struct Fall {
    /// Under the normal. It is negative above it.
    lacking_pps: f32,
}

impl Fall {
    pub fn add(&mut self, seconds: f32, packets: f32, normal_pps: f32) {
        let lacking_pps = (normal_pps - packets / seconds).max(-normal_pps);
        self.lacking_pps += (lacking_pps - self.lacking_pps) * seconds / (seconds + MEMORY_S);
    }

    /// For a link whose samples each stand for `weight` packets.
    pub fn pps(&self, normal_pps: f32, weight: f32) -> Option<f32> {
        let by_chance = DEVIATIONS * (normal_pps * weight / (2.0 * MEMORY_S)).sqrt();
        Some(self.lacking_pps).filter(|&pps| pps > by_chance.max(FALLEN * normal_pps))
    }
}
