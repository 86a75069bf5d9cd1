//! Whether a process that has gone quiet about its rate still samples.
//!
//! One that stops sampling 1 in N counts N times as many packets. One that only announces less often does not.
//! A flood raises the total too, but the end of sampling raises every part of it. So the packets are split in three
//! ways: by network, by host and by kind. A flood leaves most groups of some split as they were.

use floodwatch_model::sample::Sample;

use crate::background::{GROUPS, group, group_of};
use crate::timing::{Micros, seconds};

const SPLITS: usize = 3;
/// Packets of one kind have lengths within so many bytes.
const LENGTH_STEP: u16 = 256;
/// The level is that of about this many seconds.
const MEMORY_S: f32 = 20.0;
/// The usual level falls at once, but takes this long to double, so that a flood is not usual.
const DOUBLING_S: f32 = 600.0;
/// The traffic may fall by this factor just as the sampling stops.
const MOST_FALL: f32 = 16.0;

#[derive(Clone, Default)]
pub struct Volume {
    /// The latest round of templates, and each group's packets since.
    round: Option<Micros>,
    fresh: [[u64; GROUPS]; SPLITS],
    /// A sum that fades.
    seconds: f32,
    /// When it last announced its rates.
    announced: Micros,
    all: Level,
    groups: Box<[[Level; GROUPS]; SPLITS]>,
}

#[derive(Clone, Default)]
struct Level {
    /// A sum that fades.
    packets: f32,
    /// Whether it had any in the latest round.
    is_live: bool,
    /// While it announced its rates.
    usual_pps: Option<f32>,
}

impl Volume {
    #[inline]
    pub fn add(&mut self, sample: &Sample, packets: u64) {
        let host = sample.destination as u64 ^ (sample.destination >> 64) as u64;
        let kind = u64::from(sample.protocol) << 16 | u64::from(sample.length / LENGTH_STEP);
        for (split, group) in
            self.fresh.iter_mut().zip([group(sample.destination), group_of(host), group_of(kind)])
        {
            split[group] = split[group].saturating_add(packets);
        }
    }

    pub fn on_round(&mut self, now: Micros) {
        let fresh = std::mem::take(&mut self.fresh).map(|split| split.map(|packets| packets as f32));
        let Some(before) = self.round.replace(now) else { return };
        let length = seconds(now - before);
        let kept = MEMORY_S / (MEMORY_S + length);
        for (level, fresh) in self.levels().zip(fresh.into_iter().flatten().chain([fresh[0].iter().sum()])) {
            (level.packets, level.is_live) = (level.packets * kept + fresh, fresh > 0.0);
        }
        self.seconds = self.seconds * kept + length;
    }

    pub fn on_announced(&mut self, now: Micros) {
        let growth = (seconds(now - std::mem::replace(&mut self.announced, now)) / DOUBLING_S).exp2();
        let seconds = self.seconds;
        for Level { packets, usual_pps, .. } in self.levels().filter(|level| level.packets > 0.0) {
            *usual_pps = Some(usual_pps.map_or(f32::MAX, |usual| usual * growth).min(*packets / seconds));
        }
    }

    fn levels(&mut self) -> impl Iterator<Item = &mut Level> {
        self.groups.iter_mut().flatten().chain([&mut self.all])
    }

    pub fn is_still_sampled(&self, rate: u32) -> bool {
        let rise = (rate as f32 / MOST_FALL).max((rate as f32).sqrt());
        let is_low = |it: &Level| it.usual_pps.is_some_and(|usual| it.packets < rise * usual * self.seconds);
        let is_mostly_low = |split: &[Level; GROUPS]| {
            let known = || split.iter().filter(|it| it.usual_pps >= Some(1.0));
            // Groups that have gone quiet show nothing.
            2 * known().filter(|it| it.is_live && is_low(it)).count() > known().count()
        };
        is_low(&self.all) || self.groups.iter().any(is_mostly_low)
    }
}
