//! Samples, added up by axis.

use floodwatch_model::attack::REFLECTORS;
use floodwatch_model::link::{AXES, Axis};
use floodwatch_model::sample::Sample;

/// UDP below this length carries no video, and amplifies nothing.
const SMALL_BYTES: u16 = 200;
/// Ordinary DNS answers are seldom as long.
const LONG_DNS_BYTES: u16 = 1000;
const DNS: u16 = 53;
const QUIC: u16 = 443;

/// The traffic of one span of time.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Counts {
    /// The packets that were looked at. It sets the sampling noise.
    pub samples: f32,
    /// The packets that they stand for, in the order of [`Axis`].
    pub packets: [f32; AXES],
}

impl Counts {
    pub fn of(samples: &[Sample]) -> Self {
        let mut packets = [0u64; AXES];
        for sample in samples {
            packets[class_of(sample) as usize] += u64::from(sample.weight);
        }
        packets[Axis::Packets as usize] = packets.iter().sum();
        Self { samples: samples.len() as f32, packets: packets.map(|count| count as f32) }
    }

    pub fn on(&self, axis: Axis) -> f32 {
        self.packets[axis as usize]
    }
}

/// `Packets` for one that is in no class.
#[inline]
fn class_of(sample: &Sample) -> Axis {
    let Sample { protocol, flags, length, source_port, destination_port, .. } = *sample;
    match protocol {
        _ if flags & Sample::FRAGMENT != 0 => Axis::Fragment,
        Sample::TCP if flags & Sample::RST != 0 => Axis::Rst,
        Sample::TCP if flags & Sample::SYN == 0 => Axis::Packets,
        Sample::TCP if flags & Sample::ACK == 0 => Axis::Syn,
        Sample::TCP => Axis::SynAck,
        Sample::ICMP | Sample::ICMPV6 => Axis::Icmp,
        Sample::UDP if source_port == QUIC || destination_port == QUIC => Axis::Packets,
        Sample::UDP if length < SMALL_BYTES => Axis::SmallUdp,
        Sample::UDP if source_port == DNS && length < LONG_DNS_BYTES => Axis::Packets,
        Sample::UDP if source_port != destination_port && is_reflector(source_port) => Axis::Reflected,
        _ => Axis::Packets,
    }
}

fn is_reflector(port: u16) -> bool {
    REFLECTORS.iter().any(|&(reflector, _)| reflector == port)
}
