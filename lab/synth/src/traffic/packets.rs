//! What normal packets look like, and where they go.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use floodwatch_model::link::Axis;
use floodwatch_model::sample::Sample;
use ipnet::IpNet;
use rand::Rng;
use rand::rngs::SmallRng;

/// Where normal traffic goes.
pub(crate) fn customers() -> [IpNet; 2] {
    [
        IpNet::new_assert(IpAddr::V4(Ipv4Addr::new(100, 64, 0, 0)), 10),
        IpNet::new_assert(IpAddr::V6(Ipv6Addr::new(0x3fff, 0, 0, 0, 0, 0, 0, 0)), 32),
    ]
}

/// A prefix, as samples hold addresses.
#[derive(Clone, Copy, Debug)]
pub(super) struct Block {
    first: u128,
    host_bits: u8,
}

impl From<IpNet> for Block {
    fn from(net: IpNet) -> Self {
        Self {
            first: Sample::destination_of(net.network()),
            host_bits: net.max_prefix_len() - net.prefix_len(),
        }
    }
}

impl Block {
    pub fn net(self) -> IpNet {
        let first = IpNet::from(Ipv6Addr::from_bits(self.first).to_canonical());
        IpNet::new_assert(first.addr(), first.max_prefix_len() - self.host_bits)
    }

    pub fn any(self, rng: &mut SmallRng) -> u128 {
        self.first | rng.random::<u128>().checked_shr(128 - u32::from(self.host_bits)).unwrap_or(0)
    }

    /// One of the blocks inside that have `host_bits`.
    pub fn narrowed(self, host_bits: u8, rng: &mut SmallRng) -> Self {
        Self { first: self.any(rng) >> host_bits << host_bits, host_bits }
    }

    /// A customer's 256 addresses.
    pub fn any_customer(rng: &mut SmallRng) -> Self {
        Self::from(customers()[usize::from(rng.random_ratio(1, 4))]).narrowed(8, rng)
    }
}

/// A normal packet of one class, or of none for `Axis::Packets`.
pub(super) fn normal(class: Axis, udp_share: f32, rng: &mut SmallRng) -> Sample {
    let (draw, high): (u32, u16) = (rng.random(), rng.random_range(32_768..61_000));
    let between = |least: u16, most: u16| least + (draw >> 16) as u16 % (most - least);
    let (protocol, flags, [source_port, destination_port], length) = match class {
        Axis::Packets if rng.random::<f32>() < udp_share => (Sample::UDP, 0, [443, high], between(900, 1350)),
        Axis::Packets => match draw % 4 {
            0 => (Sample::TCP, Sample::ACK, [high, 443], 66),
            1 => (Sample::TCP, Sample::ACK | Sample::PSH, [high, 443], between(100, 1400)),
            _ => (Sample::TCP, Sample::ACK, [443, high], 1514),
        },
        Axis::Syn => (Sample::TCP, Sample::SYN, [high, 443], 74),
        Axis::SynAck => (Sample::TCP, Sample::SYN | Sample::ACK, [443, high], 74),
        Axis::Rst => (Sample::TCP, Sample::RST, [high, 443], 60),
        Axis::Reflected => (Sample::UDP, 0, [53, high], between(1000, 1400)),
        Axis::Fragment => (Sample::UDP, Sample::FRAGMENT, [0, 0], between(100, 1500)),
        Axis::Icmp => (Sample::ICMP, 0, [0, 0], between(70, 200)),
        Axis::SmallUdp => (Sample::UDP, 0, [high, [53, 3478, 27015][draw as usize % 3]], between(70, 200)),
    };
    Sample {
        source: Sample::ipv4(rng.random()),
        length,
        source_port,
        destination_port,
        protocol,
        flags,
        ..Sample::default()
    }
}

/// ICMP has another number in IPv6.
pub fn addressed(packet: Sample, destination: u128) -> Sample {
    let is_icmpv6 = packet.protocol == Sample::ICMP && destination >> 64 != 0;
    Sample { destination, protocol: if is_icmpv6 { Sample::ICMPV6 } else { packet.protocol }, ..packet }
}
