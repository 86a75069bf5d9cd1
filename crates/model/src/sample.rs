//! What detection knows about traffic: sampled packets, and the time in which they passed.

use std::net::{IpAddr, Ipv6Addr};
use std::time::Duration;

use crate::time::Mono;

/// One packet that a router picked, or one flow record. The default is a frame that is not IP.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sample {
    /// An IPv6 address, or an IPv4 address mapped into one. Zero if the headers could not be read.
    pub destination: u128,
    /// The source address, written like `destination`. An attacker can forge it.
    pub source: u128,
    /// The autonomous system that the router puts the source in, or zero if its export does not say.
    pub source_as: u32,
    /// The ifIndex of the interface that the packet came in by, or zero if that is not known.
    pub input_interface: u32,
    /// The ifIndex of the interface that it left by, or zero unless that is a single, known one.
    pub output_interface: u32,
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
    /// Whether the TCP flags may be those of several packets together, as in a flow record.
    pub has_merged_flags: bool,
    /// What the export does not show, as a bit set of the `UNSURE_` constants. Detection goes by the guess. No rule may.
    pub guesses: u8,
    /// Whether its export says what became of the packet. If not, it may have been dropped without the flag `DISCARDED`.
    pub has_status: bool,
}

impl Sample {
    pub const FIN: u8 = 0x01;
    pub const SYN: u8 = 0x02;
    pub const RST: u8 = 0x04;
    pub const PSH: u8 = 0x08;
    pub const ACK: u8 = 0x10;
    /// A UDP header was read, and both its ports are zero. UDP has no use for TCP's bits.
    pub const NULL_PORTS: u8 = Self::FIN;
    /// It is the first fragment, of a protocol that has no ports to show that.
    pub const FIRST_FRAGMENT: u8 = Self::PSH;
    /// Any fragment. The first has ports and TCP flags too.
    pub const FRAGMENT: u8 = 0x20;
    /// The router says that it discarded the packet, as it does under a blackhole or a filter.
    pub const DISCARDED: u8 = 0x40;
    /// The export gives no TCP flags, so `ACK` is a guess.
    pub const GUESSED: u8 = 0x80;

    /// A port that reads zero may be any, and with no port a fragment may be the first.
    pub const UNSURE_PORTS: u8 = 0x01;
    /// The TCP flags were cut off.
    pub const UNSURE_FLAGS: u8 = 0x02;
    /// The length is a mean of several packets, or takes in a link's header.
    pub const UNSURE_LENGTH: u8 = 0x04;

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

    /// An IPv6 destination. No router delivers a packet for `::ffff:a.b.c.d` to that IPv4 host, so it has none.
    #[inline(always)]
    pub fn ipv6_destination(address: u128) -> u128 {
        if address >> 32 == 0xffff { 0 } else { address }
    }

    /// An IPv4 address as `destination` and `source` hold it.
    #[inline(always)]
    pub const fn ipv4(address: u32) -> u128 {
        0xffff << 32 | address as u128
    }

    /// 32 bits that tell sources apart: an IPv4 address as it is, and a mix of all bits of an IPv6 address.
    #[inline(always)]
    pub fn source_digest(&self) -> u32 {
        const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
        let (network, middle) = ((self.source >> 64) as u64, u64::from((self.source >> 32) as u32 ^ 0xffff));
        let mixed = (network.wrapping_mul(ODD).rotate_left(32) ^ middle).wrapping_mul(ODD);
        self.source as u32 ^ (mixed >> 32) as u32
    }

    pub fn address(&self) -> Option<IpAddr> {
        (self.destination != 0).then(|| Ipv6Addr::from_bits(self.destination).to_canonical())
    }
}

/// What the prefix list says of a sample's destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protection {
    Protected,
    /// It is never a victim, but its traffic can flood links.
    Unlisted,
    /// Its traffic is no attack of any kind.
    Exempt,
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

/// A stretch of one router's time for which no more samples are expected.
///
/// A router's stretches follow each other with no gap, and the end of the latest is its *watermark*. A flood may be
/// begun on samples from after the watermark. Ends, peaks and baselines may use only the time before it.
///
/// The watermark also passes time in which the router was silent, with a share of zero. So a backlog can still
/// deliver samples from before it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Coverage {
    pub from: Mono,
    pub complete_until: Mono,
    /// The share of the router's traffic in this stretch that the weights of its samples account for, from 0 to 1.
    /// A rate is the sum of the weights over `share` times the length, so lost exports are no evidence of calm.
    pub share: f32,
    /// For how long a steady flood can be missing altogether around this stretch, however high `share` is. One lost
    /// datagram of a flow cache may have held all of its records for a timeout. So that much calm proves nothing.
    pub longest_hole: Duration,
    /// How long a flow cache keeps a flow after its last packet. That long after a flood has stopped, all of it has
    /// been exported, however far behind the watermark is. It is zero for a router with no cache.
    pub inactive_timeout: Duration,
    /// Whether records have come since the last stretch that lack a template or a rate. However few they are, they may
    /// be all of one flood.
    pub has_unread: bool,
}
