//! Samples, added up by axis.

use floodwatch_model::link::{AXES, Axis};
use floodwatch_model::sample::Sample;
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
    /// Those of them that go to addresses which are exempt or unlisted.
    pub unprotected: [f32; AXES],
}

impl Counts {
    pub fn of(samples: &[Sample]) -> Self {
        let mut packets = [0u64; AXES];
        for sample in samples {
            packets[axis_of(sample) as usize] += u64::from(sample.weight);
        }
        packets[Axis::Packets as usize] = packets.iter().sum();
        Self { samples: samples.len() as f32, packets: packets.map(|count| count as f32), ..Self::default() }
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
