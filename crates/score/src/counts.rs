//! Samples, added up by axis.

use std::hint::select_unpredictable;

use floodwatch_model::link::{AXES, Axis};
use floodwatch_model::sample::{Protection, Sample};
use floodwatch_model::shape::{CLASSES, Class};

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
        let of_ipv6 = (((address >> 96) as u32).wrapping_mul(0x9e37_79b1) >> 16) as u16;
        let digest = select_unpredictable(address >> 32 == 0xffff, (address >> 16) as u16, of_ipv6);
        select_unpredictable(protection == Protection::Protected, Self(digest), Self::UNPROTECTED)
    }

    #[inline]
    pub fn repeats(self, before: Self) -> bool {
        (self == before) & (self != Self::UNPROTECTED)
    }
}

impl Counts {
    pub fn of(samples: &[Sample]) -> Self {
        Self::of_listed(samples.iter().map(|sample| (sample, (Class::of(sample), Protection::Protected))))
    }

    #[inline(always)]
    pub fn of_listed<'a>(samples: impl ExactSizeIterator<Item = (&'a Sample, (Class, Protection))>) -> Self {
        // Signed sums become floats in one instruction.
        let (count, mut packets, mut exempt) = (samples.len(), [0_i64; AXES], None);
        let mut aims = [Aim::default(); AXES];
        for (sample, (class, protection)) in samples {
            let axis = axis_of(sample, class) as usize;
            packets[axis] += i64::from(sample.weight);
            let aim = &mut aims[axis];
            if protection == Protection::Exempt {
                exempt.get_or_insert([0_i64; AXES])[axis] += i64::from(sample.weight);
            } else if let Some(samples) = aim.samples.checked_add(1) {
                let last = Block::of(sample.destination, protection);
                *aim = Aim { samples, repeats: aim.repeats + u16::from(last.repeats(aim.last)), last };
            }
        }
        Self {
            samples: count as f32,
            packets: with_total(packets),
            exempt: exempt.map_or([0.0; _], with_total),
            aims,
        }
    }

    pub fn on(&self, axis: Axis) -> f32 {
        self.packets[axis as usize]
    }
}

#[inline(always)]
fn with_total(packets: [i64; AXES]) -> [f32; AXES] {
    let mut floats = [packets.iter().sum::<i64>() as f32; AXES];
    (1..AXES).for_each(|axis| floats[axis] = packets[axis] as f32);
    floats
}

/// It reads a table, since a link's mix of packets defeats branch prediction.
#[inline(always)]
fn axis_of(sample: &Sample, class: Class) -> Axis {
    let flags = sample.flags & (Sample::SYN | Sample::RST | Sample::FRAGMENT);
    let traits = flags
        | (IS_SMALL * u8::from(sample.length < SMALL_BYTES))
        | (TO_QUIC * u8::from(sample.destination_port == QUIC));
    AXIS_OF[class as usize][usize::from(traits)]
}

// In the places of flags that decide no axis.
const IS_SMALL: u8 = Sample::FIN;
const TO_QUIC: u8 = Sample::PSH;
const TRAITS: usize = 2 * Sample::FRAGMENT as usize;

/// Each axis gathers some of the classes that victims are judged by. `Packets` is for the rest.
static AXIS_OF: [[Axis; TRAITS]; CLASSES] = {
    let (mut axes, mut place) = ([[Axis::Packets; _]; _], 0);
    while place < CLASSES * TRAITS {
        let traits = (place % TRAITS) as u8;
        axes[place / TRAITS][place % TRAITS] = match Class::ALL[place / TRAITS] {
            _ if traits & Sample::FRAGMENT != 0 => Axis::Fragment,
            Class::Syn => Axis::Syn,
            Class::SynAck => Axis::SynAck,
            Class::Rst => Axis::Rst,
            Class::OddFlags if traits & Sample::RST != 0 => Axis::Rst,
            Class::OddFlags if traits & Sample::SYN != 0 => Axis::Syn,
            Class::Icmp => Axis::Icmp,
            Class::Amplified if traits & IS_SMALL == 0 => Axis::Reflected,
            Class::Amplified => Axis::SmallUdp,
            Class::Service | Class::Udp if traits & (IS_SMALL | TO_QUIC) == IS_SMALL => Axis::SmallUdp,
            _ => Axis::Packets,
        };
        place += 1;
    }
    axes
};
