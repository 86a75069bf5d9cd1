//! What detection knows about traffic: sampled packets, and the time in which they passed.

use std::net::{IpAddr, Ipv6Addr};

use crate::time::Mono;

/// One packet that a router picked, or one flow record. The default is a frame that is not IP.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sample {
    /// An IPv6 address, or an IPv4 address mapped into one. Zero if the headers could not be read.
    pub destination: u128,
    /// The source address, folded into 32 bits. It only tells sources apart.
    pub source: u32,
    /// How many packets this one stands for, those that the router dropped included.
    pub weight: u32,
    /// The IP packet's length in a plain Ethernet frame, so the same at every router. Else that on the wire.
    pub length: u16,
    /// Zero where the packet has no ports, or they were cut off.
    pub source_port: u16,
    pub destination_port: u16,
    /// The IP protocol number.
    pub protocol: u8,
    /// A bit set of the constants below.
    pub flags: u8,
}

impl Sample {
    pub const FIN: u8 = 0x01;
    pub const SYN: u8 = 0x02;
    pub const RST: u8 = 0x04;
    pub const PSH: u8 = 0x08;
    pub const ACK: u8 = 0x10;
    /// Any fragment. The first has ports and TCP flags too.
    pub const FRAGMENT: u8 = 0x20;
    /// The router says that it discarded the packet, as it does under a blackhole or a filter.
    pub const DISCARDED: u8 = 0x40;
    /// The export gives no TCP flags, so `ACK` is a guess.
    pub const GUESSED: u8 = 0x80;

    pub const ICMP: u8 = 1;
    pub const TCP: u8 = 6;
    pub const UDP: u8 = 17;
    pub const GRE: u8 = 47;
    pub const ICMPV6: u8 = 58;

    pub fn destination_of(address: IpAddr) -> u128 {
        match address {
            IpAddr::V4(v4) => v4.to_ipv6_mapped().to_bits(),
            IpAddr::V6(v6) => v6.to_bits(),
        }
    }

    pub fn address(&self) -> Option<IpAddr> {
        (self.destination != 0).then(|| Ipv6Addr::from_bits(self.destination).to_canonical())
    }
}

/// Samples of one router that passed between `from` and `to`, in order and evenly spread.
///
/// A router's line cards deliver apart, so its spans can overlap, and an older one can follow a newer.
#[derive(Clone, Copy, Debug)]
pub struct Delivery<'a> {
    pub from: Mono,
    pub to: Mono,
    pub samples: &'a [Sample],
    /// Whether they come from a flow cache. Those can begin and end an attack, but never support clear.
    pub is_slow: bool,
}
