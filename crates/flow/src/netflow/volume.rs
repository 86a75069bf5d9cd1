//! Whether a process that has gone quiet about its rate still samples.
//!
//! One that stops sampling 1 in N counts N times as many packets. One that only announces less often does not.

use crate::timing::{Micros, seconds};

/// The level is that of about this many seconds.
const MEMORY_S: f32 = 20.0;
/// The usual level falls at once, but takes this long to double, so that a flood is not usual.
const DOUBLING_S: f32 = 600.0;
/// The traffic may fall by this factor just as the sampling stops.
const MOST_FALL: f32 = 16.0;

#[derive(Clone, Default)]
pub struct Volume {
    /// The latest round of templates, and the packets since.
    round: Option<Micros>,
    fresh: u64,
    /// Sums that fade.
    packets: f32,
    seconds: f32,
    /// Packets a second while it announced its rates, and when it last did.
    usual: Option<(f32, Micros)>,
}

impl Volume {
    #[inline]
    pub fn add(&mut self, packets: u64) {
        self.fresh = self.fresh.saturating_add(packets);
    }

    pub fn on_round(&mut self, now: Micros) {
        let fresh = std::mem::take(&mut self.fresh) as f32;
        let Some(before) = self.round.replace(now) else { return };
        let length = seconds(now - before);
        let kept = MEMORY_S / (MEMORY_S + length);
        (self.packets, self.seconds) = (self.packets * kept + fresh, self.seconds * kept + length);
    }

    pub fn on_announced(&mut self, now: Micros) {
        if self.packets > 0.0 {
            let most =
                self.usual.map_or(f32::MAX, |(usual, at)| usual * (seconds(now - at) / DOUBLING_S).exp2());
            self.usual = Some((most.min(self.packets / self.seconds), now));
        }
    }

    pub fn is_still_sampled(&self, rate: u32) -> bool {
        let rise = (rate as f32 / MOST_FALL).max((rate as f32).sqrt());
        self.usual.is_some_and(|(usual, _)| self.packets < rise * usual * self.seconds)
    }
}
