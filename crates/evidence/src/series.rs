//! A flood's offered and discarded traffic at one set of routers, step by step.
//!
//! Steps count from the whole second in which the attack began, so those of all senders line up.

use std::time::Duration;

use floodwatch_model::time::UnixMs;
use serde::{Deserialize, Serialize};

/// Over ten minutes of single seconds. A longer attack's steps are joined in pairs.
pub const MOST_STEPS: usize = 640;
/// Beyond any network. No sum of such rates overflows.
const MOST_BPS: f32 = 1e16;

pub fn origin_of(began: UnixMs) -> UnixMs {
    UnixMs(began.0 / 1000 * 1000)
}

/// How long the steps are once an attack is that old.
pub fn step_s_at(age: Duration) -> u32 {
    (age.as_secs() / MOST_STEPS as u64 + 1).next_power_of_two().try_into().unwrap_or(1 << 31)
}

/// Each rate is the upper half of an `f32` without its sign, which is right to 0.2%.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step([[u8; 2]; 2]);

impl Step {
    pub fn new(offered_bps: f32, discarded_bps: f32) -> Self {
        let upper_half =
            |bps: f32| (((bps.min(MOST_BPS).abs().to_bits() + (1 << 14)) >> 15) as u16).to_le_bytes();
        Self([offered_bps, discarded_bps].map(upper_half))
    }

    /// Offered and discarded. The second is never the larger, whatever a sender says.
    pub fn bps(self) -> [f32; 2] {
        let [offered, discarded] = self.0.map(|it| f32::from_bits(u32::from(u16::from_le_bytes(it)) << 15));
        let offered = offered.min(MOST_BPS);
        [offered, discarded.min(offered)]
    }

    /// Of those that are known.
    fn mean(steps: &[Option<Self>]) -> Option<Self> {
        let (known, count) = (steps.iter().flatten(), steps.iter().flatten().count() as f32);
        let mean = |figure: usize| known.clone().map(|step| step.bps()[figure]).sum::<f32>() / count;
        (count > 0.0).then(|| Self::new(mean(0), mean(1)))
    }
}

/// Files hold it, so any change is a new format of the archive.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Series {
    /// A power of two.
    pub step_s: u32,
    /// None where the sender was not sampling the flood.
    pub steps: Vec<Option<Step>>,
    /// Whether most of the flood came through routers whose exports can say that a packet was dropped.
    pub has_marks: bool,
}

impl Series {
    /// It never falls in a merge.
    pub fn known_s(&self) -> u64 {
        self.steps.iter().flatten().count() as u64 * u64::from(self.step_s)
    }

    /// Joins steps until they are that long at least.
    pub fn coarsen(&mut self, step_s: u32) {
        if step_s > self.step_s {
            self.steps = self.steps.chunks((step_s / self.step_s) as usize).map(Step::mean).collect();
            self.step_s = step_s;
        }
    }

    fn align(&mut self, other: &mut Self) {
        self.coarsen(other.step_s);
        other.coarsen(self.step_s);
        let length = self.steps.len().max(other.steps.len());
        self.steps.resize(length, None);
        other.steps.resize(length, None);
        let has_marks = self.has_marks || other.has_marks;
        (self.has_marks, other.has_marks) = (has_marks, has_marks);
    }

    /// Takes in another version. For the time that both know, the one that has seen more stands, since samples can be
    /// lost or late. That is not decided step by step, which would pick the luckier sampling each time.
    pub fn merge(&mut self, mut other: Self) {
        self.align(&mut other);
        let both = self.steps.iter().zip(&other.steps).filter_map(|(own, other)| own.zip(*other));
        if both.map(|(own, other)| f64::from(other.bps()[0] - own.bps()[0])).sum::<f64>() > 0.0 {
            std::mem::swap(self, &mut other);
        }
        self.steps.iter_mut().zip(other.steps).for_each(|(own, other)| *own = own.or(other));
    }

    /// Adds the traffic of further routers.
    pub fn add(&mut self, mut other: Self) {
        self.align(&mut other);
        for (own, other) in self.steps.iter_mut().zip(other.steps) {
            *own = own
                .zip(other)
                .map(|(own, other)| Step::new(own.bps()[0] + other.bps()[0], own.bps()[1] + other.bps()[1]));
        }
    }
}

/// A flood's steps, and the part of them that went to the attack's customer. Files hold it too.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FloodSeries {
    pub all: Series,
    /// None while that is all of it. A carpet may cover another customer's prefix, and a prefix may change hands.
    pub own: Option<Series>,
}

impl FloodSeries {
    pub fn merge(&mut self, other: Self) {
        self.combine(other, Series::merge);
    }

    pub fn add(&mut self, other: Self) {
        self.combine(other, Series::add);
    }

    fn combine(&mut self, other: Self, combine: fn(&mut Series, Series)) {
        if self.own.is_some() || other.own.is_some() {
            let own = self.own.get_or_insert_with(|| self.all.clone());
            combine(own, other.own.unwrap_or_else(|| other.all.clone()));
        }
        combine(&mut self.all, other.all);
    }

    /// Leaves only the customer's part. Where that is not known, as in a file of version 1, the whole stands for it only if
    /// the customer had the whole victim.
    pub(crate) fn narrow(&mut self, had_whole_victim: bool) {
        let Some(mut own) = self.own.take() else { return };
        if had_whole_victim {
            own.align(&mut self.all);
            own.steps.iter_mut().zip(&self.all.steps).for_each(|(own, all)| *own = own.or(*all));
        }
        self.all = own;
    }
}
