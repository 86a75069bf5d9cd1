//! Floods and services, a packet at a time.

use floodwatch_model::attack::Vector;
use floodwatch_model::sample::Sample;
use rand::Rng;
use rand::rngs::SmallRng;

pub type Packet = fn(&mut SmallRng) -> Sample;

/// From anywhere.
fn packet(rng: &mut SmallRng, protocol: u8, flags: u8, destination_port: u16, length: u16) -> Sample {
    let (source, source_port) = (rng.random(), rng.random_range(20_000..60_000));
    Sample {
        source: Sample::ipv4(source),
        source_port,
        destination_port,
        protocol,
        flags,
        length,
        ..Sample::default()
    }
}

pub fn tcp(rng: &mut SmallRng, flags: u8, length: u16) -> Sample {
    packet(rng, Sample::TCP, flags, 443, length)
}

pub fn udp(rng: &mut SmallRng, port: u16, lengths: std::ops::RangeInclusive<u16>) -> Sample {
    let length = rng.random_range(lengths);
    packet(rng, Sample::UDP, 0, port, length)
}

pub fn portless(sample: Sample) -> Sample {
    Sample { source_port: 0, destination_port: 0, ..sample }
}

pub const SYN: Packet = |rng| tcp(rng, Sample::SYN, 64);
pub const ACK: Packet = |rng| tcp(rng, Sample::ACK, 64);
pub const NTP: Packet = |rng| Sample { source_port: 123, ..udp(rng, 80, 486..=486) };
pub const ICMP: Packet = |rng| portless(packet(rng, Sample::ICMP, 0, 0, 102));
pub const SPRAY: Packet = |rng| Sample { destination_port: rng.random(), ..udp(rng, 0, 1400..=1400) };
pub const DNS: Packet = |rng| {
    let head = Sample { source_port: 53, flags: Sample::FRAGMENT, ..udp(rng, 80, 1518..=1518) };
    if rng.random_ratio(1, 3) { head } else { portless(head) }
};

/// Each hostile shape, and its name.
pub const FLOODS: [(Packet, Vector); 14] = [
    (SYN, Vector::Syn),
    (|rng| Sample { source_port: 443, ..tcp(rng, Sample::SYN | Sample::ACK, 64) }, Vector::SynAck),
    (|rng| tcp(rng, Sample::RST, 64), Vector::Rst),
    (|rng| tcp(rng, Sample::FIN | Sample::PSH, 64), Vector::Tcp),
    (ACK, Vector::Ack),
    (|rng| tcp(rng, Sample::ACK | Sample::PSH, 1400), Vector::Ack),
    (NTP, Vector::Ntp),
    (DNS, Vector::Dns),
    (|rng| Sample { source_port: 427, ..udp(rng, 80, 300..=900) }, Vector::Reflection),
    (|rng| portless(Sample { flags: Sample::FRAGMENT, ..udp(rng, 0, 1518..=1518) }), Vector::Fragment),
    (SPRAY, Vector::Udp),
    (|rng| udp(rng, 443, 1250..=1250), Vector::Udp),
    (ICMP, Vector::Icmp),
    (|rng| portless(packet(rng, Sample::GRE, 0, 0, 600)), Vector::Gre),
];

pub const WEB: Packet = |rng| match rng.random_range(0..100) {
    0..8 => tcp(rng, Sample::SYN, 78),
    8..10 => tcp(rng, Sample::RST, 64),
    10..35 => Sample { length: rng.random_range(150..900), ..tcp(rng, Sample::ACK | Sample::PSH, 0) },
    35..50 => tcp(rng, Sample::ACK, 64),
    _ => tcp(rng, Sample::ACK, 70),
};
pub const GAME: Packet = |rng| udp(rng, 27_015, 80..=200);
pub const VPN: Packet =
    |rng| if rng.random_ratio(7, 10) { udp(rng, 1194, 1450..=1450) } else { udp(rng, 1194, 100..=1400) };
pub const DOWNLOADS: Packet = |rng| match rng.random_range(0..100) {
    0..3 => Sample { source_port: 443, ..tcp(rng, Sample::SYN | Sample::ACK, 78) },
    3..40 => Sample { source_port: 443, ..udp(rng, 50_000, 1296..=1296) },
    _ => Sample { source_port: 443, ..tcp(rng, Sample::ACK, 1518) },
};
/// A few peers, so that it is a standing service of a hostile shape.
pub const GRE_HUB: Packet =
    |rng| Sample { source: Sample::ipv4(rng.random_range(0..200)), ..FLOODS[13].0(rng) };
pub const SCAN: Packet = |rng| Sample { source: Sample::ipv4(rng.random_range(0..3)), ..SYN(rng) };

/// Each of them is harmless below the ceiling.
pub const SERVICES: [Packet; 9] = [
    WEB,
    GAME,
    VPN,
    DOWNLOADS,
    SCAN,
    // A resolver, a voice gateway, a test of bandwidth, and a test of a web server with 100 connections a router.
    |rng| {
        let lengths = if rng.random_ratio(1, 20) { 1200..=1400 } else { 90..=600 };
        Sample { source_port: 53, ..udp(rng, 50_000, lengths) }
    },
    |rng| Sample { destination_port: rng.random(), ..udp(rng, 0, 218..=218) },
    |rng| Sample { source: Sample::ipv4(1), source_port: 40_000, ..udp(rng, 5201, 1490..=1490) },
    |rng| Sample {
        source: Sample::ipv4(rng.random_range(0..100)),
        source_port: 40_000,
        ..tcp(rng, Sample::ACK | Sample::PSH, 130)
    },
];
