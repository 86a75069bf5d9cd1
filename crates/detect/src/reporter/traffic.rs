//! Counters as one number for each axis, so that all axes are scored at once.

use std::ops::AddAssign;

use floodwatch_model::counters::Counters;
use floodwatch_model::report::{Axes, Axis};
use wide::{CmpGe, f32x8};

/// 1 on the volume axes, 0 on the axes that count a class of packets.
pub(super) const VOLUME: f32x8 = f32x8::new([1.0, 1.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0]);

/// The axes on which `values` reach `limit`.
pub(super) fn reaching(values: f32x8, limit: f32) -> Axes {
    Axes(values.cmp_ge(f32x8::splat(limit)).move_mask() as u8)
}

/// A mask that is set in the lanes of `axes`.
pub(super) fn mask_of(axes: Axes) -> f32x8 {
    f32x8::new(std::array::from_fn(|axis| f32::from_bits(if axes.has(axis) { u32::MAX } else { 0 })))
}

pub(super) fn on(values: f32x8, axis: Axis) -> f32 {
    values.as_array_ref()[axis as usize]
}

/// The sum of some slots.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Traffic {
    /// Bytes on the bits axis, packets on all others.
    pub counts: f32x8,
    pub samples: f32,
    pub slots: f32,
}

impl Traffic {
    pub fn of(counters: &Counters) -> Self {
        let (packets, samples) = (counters.packets as f32, counters.samples as f32);
        let weight = packets / samples.max(1.0);
        // Some prefix is the busiest even if none gets two samples, so the first sample tells nothing.
        let busiest = counters.top[0].map_or(0.0, |(_, packets)| (packets as f32 - weight).max(0.0));
        let counts = f32x8::new([
            packets,
            counters.bytes as f32,
            counters.syn as f32,
            counters.reflected as f32,
            counters.udp as f32,
            counters.icmp as f32,
            (counters.sources as f32 * weight).min(packets),
            busiest,
        ]);
        Self { counts, samples, slots: 1.0 }
    }

    pub fn on(&self, axis: Axis) -> f32 {
        on(self.counts, axis)
    }

    /// The packets that one sample stands for.
    pub fn weight(&self) -> f32 {
        self.on(Axis::Packets) / self.samples.max(1.0)
    }

    pub fn scaled(self, factor: f32) -> Self {
        Self { counts: self.counts * factor, samples: self.samples * factor, slots: self.slots * factor }
    }
}

impl AddAssign for Traffic {
    fn add_assign(&mut self, other: Self) {
        self.counts += other.counts;
        self.samples += other.samples;
        self.slots += other.slots;
    }
}
