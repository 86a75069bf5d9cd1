//! Whether a process that has gone quiet about its rate still samples.
//!
//! One that stops sampling 1 in N counts N times as many packets. One that only announces less often does not.
//! A flood raises the total too, but not the packets to most other destinations.

use crate::background::{GROUPS, group};
use crate::timing::{Micros, seconds};

/// The level is that of about this many seconds.
const MEMORY_S: f32 = 20.0;
/// The usual level falls at once, but takes this long to double, so that a flood is not usual.
const DOUBLING_S: f32 = 600.0;
/// The traffic may fall by this factor just as the sampling stops.
const MOST_FALL: f32 = 16.0;

#[derive(Clone, Default)]
pub struct Volume {
    /// The latest round of templates, and the packets since, by groups of destinations.
    round: Option<Micros>,
    fresh: [u64; GROUPS],
    /// A sum that fades.
    seconds: f32,
    /// Of all packets, and of the median group's.
    levels: [Level; 2],
}

#[derive(Clone, Default)]
struct Level {
    /// A sum that fades.
    packets: f32,
    /// Packets a second while it announced its rates, and when it last did.
    usual: Option<(f32, Micros)>,
}

impl Volume {
    #[inline]
    pub fn add(&mut self, destination: u128, packets: u64) {
        let fresh = &mut self.fresh[group(destination)];
        *fresh = fresh.saturating_add(packets);
    }

    pub fn on_round(&mut self, now: Micros) {
        let mut fresh = std::mem::take(&mut self.fresh).map(|packets| packets as f32);
        let Some(before) = self.round.replace(now) else { return };
        let length = seconds(now - before);
        let kept = MEMORY_S / (MEMORY_S + length);
        fresh.sort_unstable_by(f32::total_cmp);
        for (level, fresh) in self.levels.iter_mut().zip([fresh.iter().sum(), fresh[GROUPS / 2]]) {
            level.packets = level.packets * kept + fresh;
        }
        self.seconds = self.seconds * kept + length;
    }

    pub fn on_announced(&mut self, now: Micros) {
        for Level { packets, usual } in self.levels.iter_mut().filter(|level| level.packets > 0.0) {
            let most = usual.map_or(f32::MAX, |(usual, at)| usual * (seconds(now - at) / DOUBLING_S).exp2());
            *usual = Some((most.min(*packets / self.seconds), now));
        }
    }

    pub fn is_still_sampled(&self, rate: u32) -> bool {
        let rise = (rate as f32 / MOST_FALL).max((rate as f32).sqrt());
        let is_low = |it: &Level| it.usual.is_some_and(|(usual, _)| it.packets < rise * usual * self.seconds);
        let [all, median] = &self.levels;
        // Destinations that have gone quiet say nothing.
        is_low(all) || (is_low(median) && median.packets >= self.seconds)
    }
}
