//! What each kind of flood sends, and where.

use floodwatch_model::target::Target;
use ipnet::IpNet;
use rand::Rng;
use rand::rngs::SmallRng;

use super::tally::{Mix, Tally};
use crate::draw::Draw;
use crate::scenario::Kind;

/// Up to this many of a carpet's prefixes are counted in each slot. The others are no busier.
const CARPET_PREFIXES: usize = 16;

/// Spreads samples evenly over a prefix.
fn cover(block: Target, mut samples: u64, tally: &mut Tally, rng: &mut SmallRng) {
    if !block.is_wide() {
        return tally.add_prefix(block, samples);
    }
    let (first, prefixes) = (u64::from(rng.random::<u32>()), 1u64 << block.width());
    let counted = prefixes.min(CARPET_PREFIXES as u64) as usize;
    let mut counts = [0; CARPET_PREFIXES];
    counts[0] = rng.binomial(samples, counted as f32 / prefixes as f32);
    // Halving again and again, so that few draws wait for another.
    for parts in (0..counted.ilog2()).map(|halvings| 1 << halvings) {
        for k in 0..parts {
            counts[parts + k] = rng.heads(counts[k]);
            counts[k] -= counts[parts + k];
        }
    }
    // Where most prefixes go uncounted, those counted stand for the ones that got a packet.
    let least = u64::from(prefixes > counted as u64);
    for (number, &count) in (first..).zip(&counts[..counted]) {
        let count = count.max(least).min(samples);
        tally.add_prefix(block.nth(number), count);
        samples -= count;
    }
}

/// One `[[flood]]` table's packets.
#[derive(Clone, Debug)]
pub(crate) struct Attack {
    kind: Kind,
    /// They get equal shares. With none, the packets go where normal traffic goes.
    blocks: Vec<Target>,
}

impl Attack {
    /// Any kind but a carpet picks one victim inside each target.
    pub fn new(kind: Kind, targets: &[IpNet], rng: &mut SmallRng) -> Self {
        let narrowed = |&target| match kind {
            Kind::Carpet => Target::around(target),
            _ => Target::around(target).nth(rng.random()),
        };
        Self { kind, blocks: targets.iter().map(narrowed).collect() }
    }

    pub(super) fn is_aimed(&self) -> bool {
        !self.blocks.is_empty()
    }

    /// `packets` is how many it sends in the slot, before sampling.
    pub(super) fn mix(&self, packets: f32, normal: Mix) -> Mix {
        let udp = |mean_bytes, bytes_deviation, senders| Mix {
            mean_bytes,
            bytes_deviation,
            senders,
            ..Mix::default()
        };
        match self.kind {
            Kind::Udp | Kind::Carpet => udp(100.0, 25.0, packets / 8.0),
            Kind::Syn => Mix { tcp: 1.0, syn: 1.0, ..udp(64.0, 4.0, f32::INFINITY) },
            Kind::Amplification => Mix { reflected: 1.0, ..udp(1250.0, 350.0, packets / 20.0) },
            Kind::Mimic => normal,
        }
    }

    /// `mean` is how many samples it gives on average.
    pub(super) fn send(&self, mean: f32, mix: &Mix, tally: &mut Tally, rng: &mut SmallRng) {
        let counted = tally.count(mean, mix, rng);
        tally.pick(counted, rng, |_, draw| {
            self.blocks[((draw >> 40) as usize * self.blocks.len()) >> 24].nth(draw)
        });
        let mut samples = counted.samples;
        for (k, &block) in self.blocks.iter().enumerate() {
            let share = rng.binomial(samples, 1.0 / (self.blocks.len() - k) as f32);
            cover(block, share, tally, rng);
            samples -= share;
        }
    }
}
