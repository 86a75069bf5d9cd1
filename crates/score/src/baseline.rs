//! A link's normal, and the limits that follow from it.

use std::time::Duration;

use floodwatch_model::link::{AXES, Axis};
use serde::{Deserialize, Serialize};
use wide::f32x8;

use crate::confirm::lanes;
use crate::peaks::Peaks;

/// Crowds, releases and failovers double a link's packets. They seldom triple most of a cell's.
const GROWTH: f32 = 3.0;
/// The part of all packets that a class may have on top of its growth. A fresh mix, as on a standby
/// that takes over, has no class this large. Games and calls are short UDP too, so that class has more.
pub(crate) const SHARES: f32x8 = f32x8::new([0.0, 0.2, 0.2, 0.2, 0.2, 0.2, 0.2, 0.25]);
/// Being quiet takes no link's part of its cell's floor below the least rise that names a victim.
pub(crate) const HOST_FLOOR_PPS: f32 = 20_000.0;

/// All that a link should keep across a restart, so that it does not learn a flood as normal.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Baseline {
    /// In the order of [`Axis`].
    pub(crate) pps: [f32; AXES],
    pub(crate) peaks: Peaks,
}

impl From<[f32; AXES]> for Baseline {
    fn from(pps: [f32; AXES]) -> Self {
        Self { pps, peaks: Peaks::default() }
    }
}

impl Baseline {
    /// The daily curve has moved on from a baseline that was saved longer ago: do not load it.
    pub const SHELF_LIFE: Duration = Duration::from_secs(2 * 3600);

    pub fn pps(&self, axis: Axis) -> f32 {
        self.pps[axis as usize]
    }

    pub(crate) fn is_sound(&self) -> bool {
        self.pps.iter().all(|pps| (0.0..1e15).contains(pps))
    }
}

/// A baseline, in the form that each delivery needs.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Limits {
    pub normal_pps: f32x8,
    /// The link's part of the cell's floor.
    pub floor_pps: f32,
}

impl Limits {
    /// The most that each axis may count in `seconds`, in which `packets` passed in all.
    #[inline]
    pub fn over(&self, seconds: f32, packets: f32) -> f32x8 {
        let normal = self.normal_pps * seconds;
        let packets = packets.max(all_of(normal));
        (normal * GROWTH + SHARES * packets).fast_max(normal + self.floor_pps * seconds)
    }

    /// How far each axis is on its way from normal to its limit. A crowd lifts every class, which is no rise of
    /// theirs: added up, those would make a flood of a crowd that has not tripled.
    pub fn rise(&self, seconds: f32, packets: f32x8) -> f32x8 {
        let normal = self.normal_pps * seconds;
        let crowd = (unclassed(packets) / unclassed(normal).max(1.0)).clamp(1.0, GROWTH);
        let usual = normal * lanes(Axis::Packets.bit(), 1.0, crowd);
        (packets - usual) / (self.over(seconds, all_of(packets)) - usual)
    }

    /// The change in each normal that moves its limit by this part of itself.
    pub fn step(&self, part: f32) -> f32x8 {
        self.over(1.0, 0.0) * (part / GROWTH)
    }
}

#[inline]
pub(crate) fn all_of(packets: f32x8) -> f32 {
    packets.as_array_ref()[Axis::Packets as usize]
}

/// The packets that are in no class.
pub(crate) fn unclassed(packets: f32x8) -> f32 {
    (2.0 * all_of(packets) - packets.reduce_add()).max(0.0)
}
