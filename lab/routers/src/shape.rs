//! The kinds of packet that traffic is made of, and where they go.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ipnet::IpNet;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore};

use crate::draw::hash;
use crate::packet::{Fragment, Packet, TCP, UDP, frame_length};
use crate::traffic::{Changes, Scatter};

#[derive(Clone, Copy, Debug)]
pub enum Port {
    Is(u16),
    /// Each source keeps one from this range.
    Kept(u16, u16),
    /// New for each packet.
    Any,
}

pub const EPHEMERAL: Port = Port::Kept(1024, 65535);

impl Port {
    fn of(self, source_bits: u16, packet_bits: u16) -> u16 {
        match self {
            Self::Is(port) => port,
            Self::Kept(least, most) => scale(source_bits, least, most),
            Self::Any => scale(packet_bits, 1024, 65535),
        }
    }
}

fn scale(bits: u16, least: u16, most: u16) -> u16 {
    least + ((u32::from(bits) * (u32::from(most - least) + 1)) >> 16) as u16
}

/// One kind of packet.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub protocol: u8,
    pub tcp_flags: u8,
    pub source_port: Port,
    pub destination_port: Port,
    pub fragment: Fragment,
    /// The least and the most IP length.
    pub bytes: [u16; 2],
}

pub fn bare(protocol: u8, bytes: [u16; 2]) -> Shape {
    let (source_port, destination_port) = (Port::Is(0), Port::Is(0));
    Shape { protocol, tcp_flags: 0, source_port, destination_port, fragment: Fragment::Whole, bytes }
}

pub fn udp(source_port: Port, destination_port: Port, bytes: [u16; 2]) -> Shape {
    Shape { source_port, destination_port, ..bare(UDP, bytes) }
}

pub fn tcp(tcp_flags: u8, source_port: Port, destination_port: Port, bytes: [u16; 2]) -> Shape {
    Shape { tcp_flags, source_port, destination_port, ..bare(TCP, bytes) }
}

/// Shapes with their shares of the packets, and who sends them.
#[derive(Clone, Debug)]
pub struct Blend {
    /// The shares add up to 1.
    pub shapes: Vec<(f64, Shape)>,
    /// How many addresses send it. A few send far more than the rest.
    pub sources: u32,
}

impl Blend {
    pub fn new(sources: f64, mut shapes: Vec<(f64, Shape)>) -> Self {
        let total: f64 = shapes.iter().map(|(weight, _)| weight).sum();
        shapes.iter_mut().for_each(|(weight, _)| *weight /= total);
        Self { shapes, sources: (sources as u32).max(1) }
    }

    pub(crate) fn with(mut self, changes: Changes) -> Self {
        for (_, shape) in &mut self.shapes {
            let least = if shape.protocol == TCP { 40 } else { 28 };
            shape.bytes = changes.bytes.map_or(shape.bytes, |bytes| bytes.map(|b| b.max(least)));
            shape.destination_port = changes.port.map_or(shape.destination_port, Port::Is);
            shape.source_port = changes.source_port.map_or(shape.source_port, Port::Is);
        }
        Self { sources: changes.sources.unwrap_or(self.sources), ..self }
    }

    pub fn mean_frame_bits(&self, is_v6: bool) -> f64 {
        let mean = |[least, most]: [u16; 2]| frame_length(least, is_v6) + frame_length(most, is_v6);
        self.shapes.iter().map(|(share, shape)| share * mean(shape.bytes) as f64 * 4.0).sum()
    }

    /// `key` tells one stream's sources from another's.
    pub(crate) fn draw(&self, key: u64, destination: IpAddr, rng: &mut SmallRng) -> Packet {
        let (bits, more) = (rng.next_u64(), rng.next_u64());
        let unit = |bits: u32| f64::from(bits) / (1u64 << 32) as f64;
        let mut left = unit(bits as u32);
        let chosen = self.shapes.iter().find(|(share, _)| {
            left -= share;
            left < 0.0
        });
        let shape = chosen.unwrap_or(&self.shapes[0]).1;
        let source = hash(key, (unit((bits >> 32) as u32).powi(2) * f64::from(self.sources)) as u64);
        Packet {
            source: public_address(source as u32),
            destination,
            protocol: shape.protocol,
            source_port: shape.source_port.of((source >> 32) as u16, more as u16),
            destination_port: shape.destination_port.of((source >> 48) as u16, (more >> 16) as u16),
            tcp_flags: shape.tcp_flags,
            fragment: shape.fragment,
            bytes: scale((more >> 32) as u16, shape.bytes[0], shape.bytes[1]),
            is_discarded: false,
        }
    }
}

/// From 11.0.0.0 to 126.255.255.255.
fn public_address(bits: u32) -> u32 {
    (11 << 24) + ((u64::from(bits) * (116 << 24)) >> 32) as u32
}

/// Where a stream's packets go.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Target {
    /// Evenly to every address.
    Prefix(IpNet),
    /// Evenly to this many of its addresses.
    Hosts(IpNet, u32),
    /// Evenly to the victims of a campaign.
    Scattered(IpNet, Scatter),
    /// To a customer's hosts, as popular as Zipf's law makes them, and a fifth of it by IPv6.
    Customer([IpNet; 2]),
    /// To other networks.
    Transit,
}

impl Target {
    pub fn is_v6(self) -> bool {
        matches!(
            self,
            Self::Prefix(IpNet::V6(_)) | Self::Hosts(IpNet::V6(_), _) | Self::Scattered(IpNet::V6(_), _)
        )
    }

    pub fn draw(self, key: u64, rng: &mut SmallRng) -> IpAddr {
        match self {
            Self::Prefix(net) if net.prefix_len() == net.max_prefix_len() => net.addr(),
            Self::Prefix(net) => address_in(net, rng.next_u64()),
            Self::Hosts(net, count) => address_in(net, hash(key, rng.random_range(0..count).into())),
            Self::Scattered(net, scatter) => {
                address_in(scattered(net, scatter, key, rng.random_range(0..scatter.count)), rng.next_u64())
            }
            Self::Customer(prefixes) => {
                // Each octave of ranks gets as much as the next. The busiest host gets about 0.2%.
                let bits = rng.next_u64();
                let octave = 6 + (bits >> 32) % 10;
                let rank = (1 << octave) | (bits & ((1 << octave) - 1));
                address_in(prefixes[usize::from(rank.is_multiple_of(5))], hash(key, rank))
            }
            Self::Transit => Ipv4Addr::from_bits(public_address(rng.next_u32())).into(),
        }
    }
}

/// The victim with this `number`, of a campaign on `net`.
pub(crate) fn scattered(net: IpNet, Scatter { count, prefix_len }: Scatter, key: u64, number: u32) -> IpNet {
    let slice = (1u128 << (prefix_len - net.prefix_len())) / u128::from(count);
    assert!(slice > 0, "{net} has no room for {count} prefixes of length {prefix_len}");
    let place = u128::from(number) * slice + u128::from(hash(key, number.into())) % slice;
    let offset = place << (net.max_prefix_len() - prefix_len);
    let address = match net.network() {
        IpAddr::V4(first) => IpAddr::V4((first.to_bits() + offset as u32).into()),
        IpAddr::V6(first) => IpAddr::V6((first.to_bits() + offset).into()),
    };
    IpNet::new_assert(address, prefix_len)
}

pub(crate) fn address_in(net: IpNet, bits: u64) -> IpAddr {
    match net {
        IpNet::V4(net) => {
            Ipv4Addr::from_bits(net.addr().to_bits() | bits as u32 & net.hostmask().to_bits()).into()
        }
        IpNet::V6(net) => {
            let bits = u128::from(hash(bits, 0)) << 64 | u128::from(bits);
            Ipv6Addr::from_bits(net.addr().to_bits() | bits & net.hostmask().to_bits()).into()
        }
    }
}
