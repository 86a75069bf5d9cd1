//! What a vantage takes as normal, and how slowly that may change.
//!
//! Learning has two stages. `seen` is a plain average of the last minute's calm seconds, so it has no
//! bias however few samples they hold. `normal` follows it at a bounded speed: fast enough for a daily
//! curve, too slow for a ramp. A young baseline may also move by a few of its own standard errors.

use std::time::Duration;

use floodwatch_model::names::VantageId;
use floodwatch_model::report::{AXES, Axis};
use floodwatch_model::time::UnixMs;
use serde::{Deserialize, Serialize};
use wide::f32x8;

use super::gauge::Gauge;
use super::shares::Shares;
use super::slow::BLOCK_SLOTS;
use super::traffic::{Traffic, VOLUME};

/// How long a vantage with no baseline abstains.
pub const WARM_UP: Duration = Duration::from_secs(3);
/// A lesson lasts one second.
pub(super) const LESSON_SLOTS: f32 = 100.0;
const MEMORY_LESSONS: u32 = 60;
const BUDGET_LESSONS: u32 = 86_400;
/// The daily curve has moved on from a baseline that has lain unused for longer.
const SHELF_LIFE: Duration = Duration::from_secs(2 * 3600);

/// Speeds are rises in a second. This one is 2.4% of the volume in a minute.
const VOLUME_SPEED: f32 = 2e-4;
/// This one takes SYNs from 3% to 12% in an hour.
const MIX_SPEED: f32 = 5e-5;
const SPREAD_SPEED: f32 = 2e-4;
/// Below this share of normal, traffic is taken to be an outage. Its volume is followed ten times
/// slower, and its mix not at all.
const OUTAGE: f32 = 0.5;
/// Below this share, the vantage may have lost sight of its link, as when a mirror session is removed.
const VANISHED: f32 = 0.01;
/// Only a link with this many packets in a second, and this many samples, cannot fall that far by chance.
const BUSY: (f32, f32) = (1000.0, 50.0);
/// Standard errors by which the baseline is taken to be too low.
const DOUBT: f32 = 1.5;
/// Over its whole life, a baseline may correct twice this many of its first standard errors.
const YOUTH: f32 = 1.2;
/// An idle link counts as 100 small packets a second, so that a handful is not a flood.
const LEAST: f32x8 = f32x8::new([1.0, 100.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0]);
/// In a slot. It only keeps divisions finite.
const FEWEST_SAMPLES: f32 = 1e-3;
/// A Gaussian's deviation over the mean of its positive part.
const DEVIATIONS_PER_RISE: f32 = 2.5;

/// One second of traffic, with the summed upward swings of its slots and of its blocks.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Lesson {
    pub traffic: Traffic,
    pub slot_rises: f32x8,
    pub block_rises: f32x8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Profile {
    /// In `seen`, a slot's counts. In `normal`, the classes are shares instead.
    levels: [f32; AXES],
    /// The deviation of a slot's rise.
    slot_spread: [f32; AXES],
    block_spread: [f32; AXES],
}

/// All that a vantage should keep across a restart, so that it does not learn a flood as normal.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Baseline {
    /// When the vantage last measured anything.
    measured: UnixMs,
    /// Whether the vantage replaced an earlier baseline with this one by itself.
    pub(super) is_own_doing: bool,
    lessons: u32,
    /// In a slot.
    samples: f32,
    seen: Profile,
    normal: Profile,
    pub(super) shares: Shares,
}

impl Baseline {
    pub(super) fn new(vantage: VantageId) -> Self {
        Self { shares: Shares::new(vantage.0.into()), ..Self::default() }
    }

    pub(super) fn as_of(&self, measured: UnixMs) -> Self {
        Self { measured, ..self.clone() }
    }

    pub(super) fn is_warm(&self) -> bool {
        u64::from(self.lessons) >= WARM_UP.as_secs()
    }

    pub(super) fn is_mature(&self) -> bool {
        self.lessons >= MEMORY_LESSONS
    }

    /// Whether it counts against its cell's relearning budget.
    pub(super) fn is_relearned(&self) -> bool {
        self.is_own_doing && self.lessons < BUDGET_LESSONS
    }

    /// Whether a saved baseline can be used at `now`.
    pub(super) fn is_usable(&self, now: UnixMs) -> bool {
        let profiles = [&self.seen, &self.normal].map(|p| [&p.levels, &p.slot_spread, &p.block_spread]);
        let mut numbers = profiles.into_iter().flatten().flatten().chain(self.shares.numbers());
        self.is_warm()
            && now.since(self.measured) < SHELF_LIFE
            && self.samples >= 0.0
            && numbers.all(|number| (0.0..1e30).contains(number))
    }

    fn slot_spread(&self) -> f32x8 {
        self.normal.slot_spread.into()
    }

    pub(super) fn block_spread(&self) -> f32x8 {
        self.normal.block_spread.into()
    }

    /// The packets that a sample stands for.
    fn weight(&self) -> f32 {
        (self.seen.levels[Axis::Packets as usize] / self.samples.max(FEWEST_SAMPLES)).max(1.0)
    }

    /// Whether next to nothing is left of a busy link's traffic.
    pub(super) fn has_vanished(&self, lesson: &Lesson) -> bool {
        let usual = self.normal.levels[Axis::Packets as usize] * LESSON_SLOTS;
        let (packets, samples) = BUSY;
        lesson.traffic.on(Axis::Packets) < VANISHED * usual && usual >= packets.max(samples * self.weight())
    }

    /// How far the packets that are not UDP lie below their count of the last minute, as a rise.
    pub(super) fn shortfall(&self, traffic: &Traffic) -> f32 {
        let others = |counts: [f32; AXES]| {
            (counts[Axis::Packets as usize] - counts[Axis::Udp as usize]).max(0.0).sqrt()
        };
        let packets = self.seen.levels[Axis::Packets as usize].max(FEWEST_SAMPLES);
        (others(self.seen.levels) - others((traffic.counts / traffic.slots).into())) / packets.sqrt()
    }

    pub(super) fn gauge(&self) -> Gauge {
        Gauge::new(
            f32x8::new(self.normal.levels).max(LEAST),
            self.weight(),
            self.standard_error() * DOUBT,
            self.slot_spread(),
        )
    }

    pub(super) fn learn(&mut self, lesson: &Lesson) {
        let was_warm = self.is_warm();
        self.lessons = self.lessons.saturating_add(1);
        self.average(lesson);
        let seen = f32x8::new(self.seen.levels);
        let packets = self.seen.levels[Axis::Packets as usize].max(FEWEST_SAMPLES);
        let levels = (seen / (VOLUME + (f32x8::ONE - VOLUME) * packets)).max(LEAST);
        if was_warm {
            self.follow(levels);
        } else {
            self.normal = Profile { levels: levels.into(), ..self.seen };
        }
    }

    fn average(&mut self, lesson: &Lesson) {
        let blend = |mean: &mut [f32; AXES], new: f32x8, gain: f32| {
            *mean = (f32x8::new(*mean) * (1.0 - gain) + new * gain).into();
        };
        let gain = |lessons: u32| (lessons.clamp(1, MEMORY_LESSONS) as f32).recip();
        let slot = lesson.traffic.scaled(lesson.traffic.slots.recip());
        blend(&mut self.seen.levels, slot.counts, gain(self.lessons));
        self.samples += (slot.samples - self.samples) * gain(self.lessons);
        self.shares.fade(1.0 - gain(MEMORY_LESSONS));
        // The first lesson had no level to rise above.
        if self.lessons > 1 {
            let scale = DEVIATIONS_PER_RISE / lesson.traffic.slots;
            blend(&mut self.seen.slot_spread, lesson.slot_rises * scale, gain(self.lessons - 1));
            blend(
                &mut self.seen.block_spread,
                lesson.block_rises * scale * BLOCK_SLOTS,
                gain(self.lessons - 1),
            );
        }
    }

    fn follow(&mut self, levels: f32x8) {
        let root = f32x8::new(self.normal.levels).sqrt();
        let packets = Axis::Packets as usize;
        let youth = self.standard_error() * YOUTH / self.lessons as f32;
        let speeds = match self.seen.levels[packets] < OUTAGE * self.normal.levels[packets] {
            true => [VOLUME_SPEED / 10.0, 0.0, 0.0].map(f32x8::splat),
            false => [VOLUME_SPEED, MIX_SPEED, SPREAD_SPEED].map(|speed| youth + speed),
        };
        let [volume, mix, spread] = speeds;
        let root = towards(root, levels.sqrt(), VOLUME * root * volume + (f32x8::ONE - VOLUME) * mix);
        self.normal = Profile {
            levels: (root * root).into(),
            slot_spread: towards(self.slot_spread(), self.seen.slot_spread.into(), spread).into(),
            block_spread: towards(self.block_spread(), self.seen.block_spread.into(), spread).into(),
        };
    }

    /// Of the levels, as a rise.
    fn standard_error(&self) -> f32x8 {
        let slots = self.lessons.clamp(1, MEMORY_LESSONS) as f32 * LESSON_SLOTS;
        let sampling = 0.5 / (self.samples * slots + 1.0).sqrt();
        (self.block_spread() * (BLOCK_SLOTS / slots).sqrt()).max(sampling.into())
    }
}

fn towards(from: f32x8, to: f32x8, most: f32x8) -> f32x8 {
    to.min(from + most).max(from - most)
}
