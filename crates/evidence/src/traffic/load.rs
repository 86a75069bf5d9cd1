//! Rates that can be added up over any routers.

use std::ops::{AddAssign, Mul};

use floodwatch_model::attack::Rate;
use serde::{Deserialize, Serialize};

use super::STEP_MS;
use crate::profile::Side;

/// A figure is sent and stored as this many times its logarithm. So 16 bits reach 6e15, to within 0.03%.
const LOG_SCALE: f64 = 1800.0;

/// Packets and bits a second, for each [`Side`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "[u8; 8]", into = "[u8; 8]")]
pub struct Load([[f32; 2]; 2]);

impl Load {
    pub fn new(side: Side, pps: f32, bps: f32) -> Self {
        let mut load = Self::default();
        load.0[side as usize] = [pps, bps];
        load
    }

    /// Of so many packets and bytes in one of the finest steps.
    pub(super) fn in_step(side: Side, [packets, bytes]: [f64; 2]) -> Self {
        let seconds = STEP_MS as f64 / 1000.0;
        Self::new(side, (packets / seconds) as f32, (8.0 * bytes / seconds) as f32)
    }

    /// The packets and bits of the larger side.
    pub(super) fn figures(self) -> [f32; 2] {
        [0, 1].map(|measure| self.0[0][measure].max(self.0[1][measure]))
    }

    pub fn rate(self) -> Rate {
        let [pps, bps] = self.figures().map(|figure| figure.round() as u64);
        Rate { pps, bps }
    }

    /// The same rate, in a form that can be added to that of other destinations.
    pub(super) fn settled(self) -> Self {
        Self([self.figures(), [0.0; 2]])
    }
}

impl AddAssign for Load {
    fn add_assign(&mut self, other: Self) {
        self.0.as_flattened_mut().iter_mut().zip(other.0.as_flattened()).for_each(|(own, more)| *own += more);
    }
}

impl Mul<f32> for Load {
    type Output = Self;

    fn mul(self, factor: f32) -> Self {
        Self(self.0.map(|side| side.map(|figure| figure * factor)))
    }
}

impl From<Load> for [u8; 8] {
    fn from(load: Load) -> Self {
        let coded = |figure: f32| ((f64::from(figure).ln_1p() * LOG_SCALE).round() as u16).to_le_bytes();
        *load.0.map(|side| side.map(coded)).as_flattened().as_flattened().as_array().expect("four figures")
    }
}

impl From<[u8; 8]> for Load {
    fn from(bytes: [u8; 8]) -> Self {
        let figure = |at: usize| {
            (f64::from(u16::from_le_bytes([bytes[at], bytes[at + 1]])) / LOG_SCALE).exp_m1() as f32
        };
        Self([[figure(0), figure(2)], [figure(4), figure(6)]])
    }
}
