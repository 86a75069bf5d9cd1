//! What each kind of flood sends, and where.

use floodwatch_model::link::{AXES, Axis};
use floodwatch_model::sample::Sample;
use ipnet::IpNet;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use wide::f32x8;

use super::packets::{Block, addressed};
use crate::draw::{Purpose, stream};
use crate::scenario::Kind;

/// The hosts of a botnet, or the reflectors that one attack uses.
const SENDERS: u32 = 20_000;

/// One `[[flood]]` table's packets.
#[derive(Clone, Debug)]
pub(crate) struct Attack {
    kind: Kind,
    /// They get equal shares. With none, the packets go where normal traffic goes.
    blocks: Vec<Block>,
    length: u16,
}

impl Attack {
    /// Any kind but a carpet picks one host inside each target.
    pub fn new(kind: Kind, targets: &[IpNet], rng: &mut SmallRng) -> Self {
        let narrowed = |&target| match kind {
            Kind::Carpet => Block::from(target),
            _ => Block::from(target).narrowed(0, rng),
        };
        Self { kind, blocks: targets.iter().map(narrowed).collect(), length: rng.random_range(64..136) }
    }

    /// The attack of the `[[flood]]` table at this place.
    pub fn of_table(seed: u64, table: usize, kind: Kind, targets: &[IpNet]) -> Self {
        Self::new(kind, targets, &mut stream(seed, Purpose::Targets, [table, 1]))
    }

    pub fn victims(&self) -> Vec<IpNet> {
        self.blocks.iter().map(|block| block.net()).collect()
    }

    /// Its packets' classes. None for a mimic, which has the link's own.
    pub(super) fn mix(&self) -> Option<f32x8> {
        let of = |shares: &[(Axis, f32)]| {
            let mut mix = [0.0; AXES];
            shares.iter().for_each(|&(class, share)| mix[class as usize] = share);
            Some(mix.into())
        };
        match self.kind {
            Kind::Udp | Kind::Carpet => of(&[(Axis::SmallUdp, 1.0)]),
            Kind::Syn => of(&[(Axis::Syn, 1.0)]),
            Kind::Amplification => of(&[(Axis::Reflected, 0.5), (Axis::Fragment, 0.5)]),
            Kind::Mimic => None,
        }
    }

    /// One of its packets. `normal` gives one of the link's own.
    pub(super) fn packet(&self, rng: &mut SmallRng, normal: impl FnOnce(&mut SmallRng) -> Sample) -> Sample {
        let [high, other] = std::array::from_fn(|_| rng.random_range(1024..=u16::MAX));
        let sender = rng.random_range(0..SENDERS).wrapping_mul(0x9e37_79b9);
        let udp = |source_port, destination_port, flags, length| Sample {
            source: Sample::ipv4(sender),
            protocol: Sample::UDP,
            source_port,
            destination_port,
            flags,
            length,
            ..Sample::default()
        };
        let packet = match self.kind {
            Kind::Udp | Kind::Carpet => udp(high, other, 0, self.length),
            Kind::Syn => Sample {
                source: Sample::ipv4(rng.random()),
                protocol: Sample::TCP,
                ..udp(high, 443, Sample::SYN, 64)
            },
            Kind::Amplification => match other % 4 {
                0 => udp(53, high, Sample::FRAGMENT, 1514),
                1 => udp(0, 0, Sample::FRAGMENT, 900),
                _ => udp(53, high, 0, 1300),
            },
            Kind::Mimic => normal(rng),
        };
        addressed(packet, self.blocks.choose(rng).map_or(packet.destination, |it| it.any(rng)))
    }
}
