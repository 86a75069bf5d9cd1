//! What each kind of flood sends, and where.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use floodwatch_model::target::Target;
use ipnet::IpNet;
use rand::Rng;
use rand::rngs::SmallRng;

use super::tally::{Mix, Tally, lineage};
use crate::draw::Draw;
use crate::scenario::Kind;

/// Up to this many of a carpet's prefixes are counted in each slot. The others are no busier.
const CARPET_PREFIXES: u64 = 16;

/// The prefixes, of the length that counters use, inside a wider one.
#[derive(Clone, Copy, Debug)]
pub(super) struct Block {
    first: IpAddr,
    len: u64,
}

impl Block {
    pub fn of(prefix: IpNet) -> Self {
        let full = if prefix.addr().is_ipv4() { Target::V4_LEN } else { Target::V6_LEN };
        Self { first: prefix.addr(), len: 1 << full.saturating_sub(prefix.prefix_len()) }
    }

    /// Wraps around.
    pub fn nth(self, number: u64) -> Target {
        let number = number & (self.len - 1);
        Target::of(match self.first {
            IpAddr::V4(first) => Ipv4Addr::from_bits(first.to_bits() | (number as u32) << 8).into(),
            IpAddr::V6(first) => Ipv6Addr::from_bits(first.to_bits() | u128::from(number) << 80).into(),
        })
    }

    /// Spreads samples evenly over the block, at each width that is counted.
    fn cover(self, samples: u64, tally: &mut Tally, rng: &mut SmallRng) {
        let first = u64::from(rng.random::<u32>());
        let widths = lineage(self.nth(0)).map(Target::prefix_len);
        for (level, width) in widths.into_iter().enumerate() {
            let stride = 1 << (widths[0] - width);
            let prefixes = self.len.div_ceil(stride);
            let counted = prefixes.min(CARPET_PREFIXES);
            // Where most prefixes go uncounted, those counted stand for the ones that got a packet.
            let least = u64::from(prefixes > counted);
            let mut left = samples;
            for k in 0..counted {
                let count = rng.binomial(left, 1.0 / (prefixes - k) as f32).max(least).min(left);
                tally.add_prefix(level, lineage(self.nth(first + k * stride))[level], count);
                left -= count;
            }
        }
    }
}

/// One `[[flood]]` table's packets.
#[derive(Clone, Debug)]
pub(crate) struct Attack {
    kind: Kind,
    /// They get equal shares. With none, the packets go where normal traffic goes.
    blocks: Vec<Block>,
}

impl Attack {
    /// Any kind but a carpet picks one victim inside each target.
    pub fn new(kind: Kind, targets: &[IpNet], rng: &mut SmallRng) -> Self {
        let narrowed = |&target| match kind {
            Kind::Carpet => Block::of(target),
            _ => Block::of(Block::of(target).nth(rng.random()).into()),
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

    pub(super) fn aim(&self, mut samples: u64, tally: &mut Tally, rng: &mut SmallRng) {
        for (k, block) in self.blocks.iter().enumerate() {
            let share = rng.binomial(samples, 1.0 / (self.blocks.len() - k) as f32);
            block.cover(share, tally, rng);
            samples -= share;
        }
    }
}
