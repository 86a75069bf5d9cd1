//! How large the traffic over a limit is, and whether it is aimed. The judge needs both where few links are witnesses.

use floodwatch_model::link::{AXES, Axis, Rise};
use wide::{CmpLe, f32x8};

use crate::confirm::{bits, lanes};
use crate::counts::{Blocks, Counts};
use crate::exempt::apart;
use crate::visits::Visits;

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
/// The axes that a service can raise.
const ORDINARY: [Axis; 2] = [Axis::Packets, Axis::SmallUdp];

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
    /// Where each of [`ORDINARY`] went while it had one block at a time.
    visits: [Visits; 2],
}

impl Excess {
    /// `kept` has the axes that were over their limits before this span, and `confirmed` those on which the link is a
    /// witness. `packets` are those of `counts` that score.
    pub fn add(
        &mut self,
        [kept, confirmed]: [u8; 2],
        seconds: f32,
        packets: f32x8,
        weight: f32,
        counts: &Counts,
        normal_pps: f32x8,
    ) {
        let (mut pairs, mut repeats, mut repeated) = ([0.0; AXES], [0.0; AXES], [Blocks::default(); AXES]);
        for (axis, (aim, last)) in counts.aims.iter().zip(&mut self.last).enumerate() {
            last.take_if(|_| kept >> axis & 1 == 0);
            if aim.samples > 0 {
                let before = last.replace(aim.last);
                let shared = before.and_then(|it| it.shared(aim.last));
                pairs[axis] = f32::from(aim.samples) - f32::from(before.is_none());
                repeats[axis] = f32::from(aim.repeats) + f32::from(shared.is_some());
                repeated[axis] = shared.unwrap_or(aim.repeated);
            }
        }
        let part = |most: f32, sum: f32x8| most / sum.fast_max(most.into());
        let keep = part(SAMPLES, self.samples).fast_max(part(SECONDS, self.seconds)) * lanes(kept, 1.0, 0.0);
        self.packets = self.packets * keep + packets;
        self.samples = self.samples * keep + packets / weight;
        self.seconds = self.seconds * keep + seconds;
        self.pairs = self.pairs * keep + f32x8::new(pairs);
        self.repeats = self.repeats * keep + f32x8::new(repeats);

        for (place, axis) in ORDINARY.into_iter().enumerate() {
            // Any other axis may have its rate from a single sample.
            let shares = self.shares(confirmed | axis.bit(), normal_pps);
            // A class alone can hold all packets over their limit, and the blocks of the usual traffic are no walk.
            if kept & axis.bit() == 0 || shares.as_array_ref()[axis as usize] < 0.5 {
                self.visits[place] = Visits::default();
                continue;
            }
            self.visits[place].fade(seconds);
            if self.with_one_block(shares) & axis.bit() != 0 {
                self.visits[place].add(repeated[axis as usize], repeats[axis as usize]);
            }
        }
    }

    /// For a witness on these `axes`. Each is a deviation of sampling under what was seen.
    pub fn rises(&self, axes: u8, normal_pps: f32x8) -> [Rise; 2] {
        let sure = 1.0 - 1.0 / self.samples.fast_max(f32x8::ONE).sqrt();
        let (pps, shares) = (above(self.seen_pps() * sure, normal_pps, axes), self.shares(axes, normal_pps));
        let walks = ORDINARY.iter().zip(&self.visits).filter(|(_, visits)| visits.is_walk(DEVIATIONS));
        let walking = walks.fold(0, |bits, (axis, _)| bits | axis.bit());
        let packets = pps * lanes(self.with_one_block(shares) & !walking, 0.0, 1.0);

        // A game lends no size to a hostile class beside it.
        let (small_udp, ordinary) = (Axis::SmallUdp, Axis::Packets.bit() | Axis::SmallUdp.bit());
        let is_game = self.may_be_game(shares) && walking & small_udp.bit() == 0;
        let is_hostile = axes & !ordinary != 0;
        let classes =
            pps * lanes(if is_hostile && is_game { ordinary } else { Axis::Packets.bit() }, 0.0, 1.0);
        let is_aimed = if is_hostile {
            (classes * self.repeating()).reduce_add() > AIMED * classes.reduce_add()
        } else {
            is_game
        };
        [Rise::new(packets.reduce_add(), false), Rise::new(classes.reduce_add(), is_aimed)]
    }

    fn seen_pps(&self) -> f32x8 {
        self.packets / self.seconds.fast_max(f32::EPSILON.into())
    }

    fn repeating(&self) -> f32x8 {
        self.repeats / self.pairs.fast_max(f32x8::ONE)
    }

    /// How much of the traffic on each of these `axes` is above its normal.
    fn shares(&self, axes: u8, normal_pps: f32x8) -> f32x8 {
        let above = above(self.seen_pps(), normal_pps, axes);
        above / (above + apart(normal_pps)).fast_max(f32x8::ONE)
    }

    /// The axes on which the excess has one block at a time.
    fn with_one_block(&self, shares: f32x8) -> u8 {
        !bits(self.repeating().cmp_le(shares * shares * ONE_BLOCK))
    }

    /// The same for short UDP, which has the benefit of any doubt.
    fn may_be_game(&self, shares: f32x8) -> bool {
        let [repeats, if_one, pairs] = [self.repeating(), shares * shares, self.pairs]
            .map(|it| it.as_array_ref()[Axis::SmallUdp as usize]);
        let by_chance = DEVIATIONS * (if_one * (1.0 - if_one) / pairs.max(1.0)).sqrt();
        repeats > (if_one * ONE_BLOCK).min(if_one - by_chance).max(AIMED)
    }
}

fn above(pps: f32x8, normal_pps: f32x8, axes: u8) -> f32x8 {
    apart((pps - normal_pps).fast_max(f32x8::ZERO) * lanes(axes, 1.0, 0.0))
}
