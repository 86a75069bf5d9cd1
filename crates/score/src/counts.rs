//! Samples, added up by axis.

use floodwatch_model::link::{AXES, Axis};
use floodwatch_model::sample::{Protection, Sample};
use floodwatch_model::shape::Class;

/// UDP below this length carries no video, and amplifies nothing.
const SMALL_BYTES: u16 = 200;
/// Small packets to this port are the acknowledgements of downloads.
const QUIC: u16 = 443;

/// The traffic of one span of time.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Counts {
    /// The packets that were looked at. It sets the sampling noise.
    pub samples: f32,
    /// The packets that they stand for, in the order of [`Axis`].
    pub packets: [f32; AXES],
    /// Those of them that go to exempt addresses.
    pub exempt: [f32; AXES],
    /// Of the others. `Packets` has those that are in no class.
    pub aims: [Aim; AXES],
}

/// How often a sample goes to the same protected block as the one before it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Aim {
    pub(crate) samples: u16,
    pub(crate) repeats: u16,
    pub(crate) last: Block,
}

/// A digest of the /16, or in IPv6 the /32, that a sample goes to. Those are the widest in which a carpet is found.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Block(u16);

impl Block {
    const UNPROTECTED: Self = Self(0);

    #[inline]
    fn of(address: u128, protection: Protection) -> Self {
        match address >> 32 {
            _ if protection != Protection::Protected => Self::UNPROTECTED,
            0xffff => Self((address >> 16) as u16),
            _ => Self((((address >> 96) as u32).wrapping_mul(0x9e37_79b1) >> 16) as u16),
        }
    }

    #[inline]
    pub fn repeats(self, before: Self) -> bool {
        self == before && self != Self::UNPROTECTED
    }
}

impl Counts {
    pub fn of(samples: &[Sample]) -> Self {
        Self::of_listed(samples.iter().map(|sample| (sample, Protection::Protected)))
    }

    #[inline]
    pub fn of_listed<'a>(samples: impl ExactSizeIterator<Item = (&'a Sample, Protection)>) -> Self {
        let (count, mut packets, mut exempt) = (samples.len(), [0u64; AXES], [0u64; AXES]);
        let mut aims = [Aim::default(); AXES];
        for (sample, protection) in samples {
            let axis = axis_of(sample);
            packets[axis as usize] += u64::from(sample.weight);
            let aim = &mut aims[axis as usize];
            if protection == Protection::Exempt {
                exempt[axis as usize] += u64::from(sample.weight);
            } else if let Some(samples) = aim.samples.checked_add(1) {
                let last = Block::of(sample.destination, protection);
                *aim = Aim { samples, repeats: aim.repeats + u16::from(last.repeats(aim.last)), last };
            }
        }
        let [packets, exempt] = [packets, exempt].map(|mut packets| {
            packets[Axis::Packets as usize] = packets.iter().sum();
            packets.map(|count| count as f32)
        });
        Self { samples: count as f32, packets, exempt, aims }
    }

    pub fn on(&self, axis: Axis) -> f32 {
        self.packets[axis as usize]
    }
}

/// Each axis gathers some of the classes that victims are judged by. `Packets` is for the rest.
#[inline]
fn axis_of(sample: &Sample) -> Axis {
    match Class::of(sample) {
        _ if sample.flags & Sample::FRAGMENT != 0 => Axis::Fragment,
        Class::Syn => Axis::Syn,
        Class::SynAck => Axis::SynAck,
        Class::Rst => Axis::Rst,
        Class::OddFlags if sample.flags & Sample::RST != 0 => Axis::Rst,
        Class::OddFlags if sample.flags & Sample::SYN != 0 => Axis::Syn,
        Class::Icmp => Axis::Icmp,
        Class::Amplified if sample.length >= SMALL_BYTES => Axis::Reflected,
        Class::Amplified => Axis::SmallUdp,
        Class::Service | Class::Udp if sample.length < SMALL_BYTES && sample.destination_port != QUIC => {
            Axis::SmallUdp
        }
        _ => Axis::Packets,
    }
}
