//! How large the traffic over a limit is, and whether it is aimed. The judge needs both where few links are witnesses.

use floodwatch_model::link::{AXES, Axis, Rise};
use wide::f32x8;

use crate::confirm::lanes;
use crate::counts::{Aim, Block};
use crate::exempt::apart;

/// The figures rest on at least so many samples and seconds, if the excess has lasted that long.
const SAMPLES: f32 = 256.0;
const SECONDS: f32 = 0.5;
/// An excess is two thirds of its axis or more. So 4 samples in 9 repeat if it has one block, and 1 in 9 if only the
/// usual traffic has.
const AIMED: f32 = 1.0 / 6.0;
const HOSTILE: u8 = !(Axis::Packets.bit() | Axis::SmallUdp.bit());

/// Each axis's traffic since it was last under its limit.
#[derive(Clone, Debug, Default)]
pub(crate) struct Excess {
    packets: f32x8,
    samples: f32x8,
    seconds: f32x8,
    /// Samples that followed another, and those of them that repeated its block.
    pairs: f32x8,
    repeats: f32x8,
    last: [Option<Block>; AXES],
}

impl Excess {
    /// `kept` has the axes that were over their limits before this span. `packets` are those that score, in samples of
    /// `weight`.
    pub fn add(&mut self, kept: u8, seconds: f32, packets: f32x8, weight: f32, aims: &[Aim; AXES]) {
        let (mut pairs, mut repeats) = ([0.0; AXES], [0.0; AXES]);
        for (axis, (aim, last)) in aims.iter().zip(&mut self.last).enumerate() {
            last.take_if(|_| kept >> axis & 1 == 0);
            if aim.samples > 0 {
                let before = last.replace(aim.last);
                pairs[axis] = f32::from(aim.samples) - f32::from(before.is_none());
                repeats[axis] =
                    f32::from(aim.repeats) + f32::from(before.is_some_and(|it| aim.last.repeats(it)));
            }
        }
        let part = |most: f32, sum: f32x8| most / sum.fast_max(most.into());
        let keep = part(SAMPLES, self.samples).fast_max(part(SECONDS, self.seconds)) * lanes(kept, 1.0, 0.0);
        self.packets = self.packets * keep + packets;
        self.samples = self.samples * keep + packets / weight;
        self.seconds = self.seconds * keep + seconds;
        self.pairs = self.pairs * keep + f32x8::new(pairs);
        self.repeats = self.repeats * keep + f32x8::new(repeats);
    }

    /// For a witness on these `axes`, in the order of [`Axis::rise_in`]. Each is a deviation of sampling under what was seen.
    pub fn rises(&self, axes: u8, normal_pps: f32x8) -> [Rise; 2] {
        let sure = 1.0 - 1.0 / self.samples.fast_max(f32x8::ONE).sqrt();
        let seen_pps = self.packets / self.seconds.fast_max(f32::EPSILON.into()) * sure;
        let above = apart((seen_pps - normal_pps).fast_max(f32x8::ZERO) * lanes(axes, 1.0, 0.0));
        let repeating = self.repeats / self.pairs.fast_max(f32x8::ONE);
        [above, above * lanes(HOSTILE, 1.0, 0.0)]
            .map(|pps| Rise::new(pps.reduce_add(), (pps * repeating).reduce_add() > AIMED * pps.reduce_add()))
    }
}
