//! Notices a router that caps its samples and gives no sign of it.
//!
//! A flood then takes the samples' places from the other traffic, and the link seems to carry little more than usual.
//! But traffic to many destinations does not all stop just as a few others take over its volume.

use floodwatch_model::sample::Sample;
use serde::{Deserialize, Serialize};

use crate::timing::{MAX_GAP, MILLISECOND, Micros, seconds};

/// Destinations are hashed to so many groups. The quieter half of them is the background.
pub const GROUPS: usize = 16;
/// A window has at least this length, and so many samples.
const WINDOW: Micros = 300 * MILLISECOND;
const WINDOW_SAMPLES: u32 = 128;
/// The background is gone if it has under this share of its due, and so many samples were due that this is no chance.
const GONE: f32 = 1.0 / 4.0;
const ENOUGH_SAMPLES: f32 = 12.0;
/// The usual rates are those of about this many seconds. While the background is gone they follow only a lasting change.
const MEMORY_S: f32 = 60.0;
const LASTING_S: f32 = 3600.0;

#[derive(Default)]
pub struct Background {
    from: Micros,
    latest: Micros,
    samples: u32,
    packets: [f32; GROUPS],
    pub usual: Usual,
    pub is_crowded_out: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usual {
    /// Of the background, and in all.
    pps: [f32; 2],
    learned_s: f32,
}

impl Background {
    #[inline]
    pub fn on_samples(&mut self, now: Micros, samples: &[Sample]) {
        if now > std::mem::replace(&mut self.latest, now) + MAX_GAP {
            return (self.from, self.samples, self.packets) = (now, 0, [0.0; _]);
        }
        for sample in samples {
            self.packets[group(sample.destination)] += sample.weight as f32;
        }
        self.samples += samples.len() as u32;
        if self.samples >= WINDOW_SAMPLES && now >= self.from + WINDOW {
            self.end_window(now);
        }
    }

    #[inline(never)]
    fn end_window(&mut self, now: Micros) {
        let length = seconds(now - std::mem::replace(&mut self.from, now));
        let (mut packets, samples) = (std::mem::take(&mut self.packets), std::mem::take(&mut self.samples));
        // No sum is negative, so their bits sort as they do.
        packets.sort_unstable_by_key(|sum| sum.to_bits());
        let [background, all] = [&packets[..GROUPS / 2], &packets].map(|it| it.iter().sum::<f32>() / length);
        let [usual_background, usual] = self.usual.pps;
        // Once it is gone, sampling noise must not bring it back.
        let slack = if self.is_crowded_out { 0.6 } else { 1.0 };
        self.is_crowded_out = slack * background < GONE * usual_background
            && all >= slack * usual
            && samples as f32 * usual_background / all >= slack * ENOUGH_SAMPLES;
        self.usual.learned_s = (self.usual.learned_s + length).min(MEMORY_S.max(length));
        let gain = length / if self.is_crowded_out { LASTING_S.max(length) } else { self.usual.learned_s };
        self.usual.pps =
            [(usual_background, background), (usual, all)].map(|(usual, now)| usual + gain * (now - usual));
    }
}

/// By the /24 or the /48, so that a carpet falls into few.
#[inline(always)]
pub fn group(destination: u128) -> usize {
    group_of(if destination >> 64 == 0 { destination as u64 >> 8 } else { (destination >> 80) as u64 })
}

#[inline(always)]
pub fn group_of(value: u64) -> usize {
    (value.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - GROUPS.ilog2())) as usize
}
