//! How large the traffic over a limit is, and whether it is aimed. The judge needs both where few links are witnesses.

use floodwatch_model::link::{AXES, Axis, Rise};
use wide::{CmpLe, f32x8};

use crate::confirm::lanes;
use crate::counts::{Blocks, Counts};
use crate::exempt::apart;

/// The figures rest on at least so many samples and seconds, if the excess has lasted that long.
const SAMPLES: f32 = 256.0;
const SECONDS: f32 = 0.5;
/// An excess is two thirds of its axis or more. So 4 samples in 9 repeat if it has one block, and 1 in 9 if only the
/// usual traffic has.
const AIMED: f32 = 1.0 / 6.0;
/// All of an excess repeats if it has one block, and half if it has two. Only the first passes for a service.
const ONE_BLOCK: f32 = 0.7;
/// A game repeats so much less than it should about once in 700 times.
const DEVIATIONS: f32 = 3.0;

/// Each axis's traffic since it was last under its limit.
#[derive(Clone, Debug, Default)]
pub(crate) struct Excess {
    packets: f32x8,
    samples: f32x8,
    seconds: f32x8,
    /// Samples that followed another, and those of them that repeated its block.
    pairs: f32x8,
    repeats: f32x8,
    last: [Option<Blocks>; AXES],
}

impl Excess {
    /// `kept` has the axes that were over their limits before this span, and `packets` those of `counts` that score.
    pub fn add(&mut self, kept: u8, seconds: f32, packets: f32x8, weight: f32, counts: &Counts) {
        let (mut pairs, mut repeats) = ([0.0; AXES], [0.0; AXES]);
        for (axis, (aim, last)) in counts.aims.iter().zip(&mut self.last).enumerate() {
            last.take_if(|_| kept >> axis & 1 == 0);
            if aim.samples > 0 {
                let before = last.replace(aim.last);
                pairs[axis] = f32::from(aim.samples) - f32::from(before.is_none());
                repeats[axis] =
                    f32::from(aim.repeats) + f32::from(before.is_some_and(|it| it.repeats(aim.last)));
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

    /// For a witness on these `axes`. Each is a deviation of sampling under what was seen.
    pub fn rises(&self, axes: u8, normal_pps: f32x8) -> [Rise; 2] {
        let sure = 1.0 - 1.0 / self.samples.fast_max(f32x8::ONE).sqrt();
        let seen_pps = self.packets / self.seconds.fast_max(f32::EPSILON.into());
        let above = |pps: f32x8| apart((pps - normal_pps).fast_max(f32x8::ZERO) * lanes(axes, 1.0, 0.0));
        let (pps, repeating) = (above(seen_pps * sure), self.repeats / self.pairs.fast_max(f32x8::ONE));
        let share = above(seen_pps) / (above(seen_pps) + apart(normal_pps)).fast_max(f32x8::ONE);
        let packets = pps & repeating.cmp_le(share * share * ONE_BLOCK);

        // A game lends no size to a hostile class beside it.
        let (small_udp, ordinary) = (Axis::SmallUdp, Axis::Packets.bit() | Axis::SmallUdp.bit());
        let [repeats, if_one, pairs] =
            [repeating, share * share, self.pairs].map(|it| it.as_array_ref()[small_udp as usize]);
        let by_chance = DEVIATIONS * (if_one * (1.0 - if_one) / pairs.max(1.0)).sqrt();
        let is_game = repeats > (if_one * ONE_BLOCK).min(if_one - by_chance).max(AIMED);
        let is_hostile = axes & !ordinary != 0;
        let classes =
            pps * lanes(if is_hostile && is_game { ordinary } else { Axis::Packets.bit() }, 0.0, 1.0);
        let is_aimed = if is_hostile {
            (classes * repeating).reduce_add() > AIMED * classes.reduce_add()
        } else {
            is_game
        };
        [Rise::new(packets.reduce_add(), false), Rise::new(classes.reduce_add(), is_aimed)]
    }
}
