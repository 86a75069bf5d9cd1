//! Opens the tunnels between a network's own routers, whose outer destination is nobody's victim.
//!
//! Both ends must be the network's own. Otherwise whoever floods a router with GRE could write any victim inside.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use floodwatch_model::sample::Sample;
use ipnet::IpNet;

use super::ip::{Packet, u16_at};
use super::link::{Link, find_ip};

const MAX_DEPTH: usize = 3;

// IP protocols. SRv6 uses them too, behind its routing header.
const IPV4: u8 = 4;
const IPV6: u8 = 41;
const MPLS: u8 = 137;
const ETHERNET: u8 = 143;

const IS_TUNNEL: [bool; 256] = {
    let (mut table, mut protocol) = ([false; 256], 0);
    while protocol < table.len() {
        table[protocol] = matches!(protocol as u8, IPV4 | IPV6 | Sample::GRE | MPLS | ETHERNET);
        protocol += 1;
    }
    table
};

// UDP ports.
const VXLAN: u16 = 4789;
const LINUX_VXLAN: u16 = 8472;
const GENEVE: u16 = 6081;
const MPLS_IN_UDP: u16 = 6635;
/// Each with UDP's number, at the place of its lowest bits. So one comparison that seldom holds finds it, where a search
/// would branch on whether a packet is UDP and whether its port is high, which no processor can predict.
static UDP_TUNNELS: [u32; 8] = {
    let (ports, mut table, mut place) = ([VXLAN, LINUX_VXLAN, GENEVE, MPLS_IN_UDP], [u32::MAX; _], 0);
    while place < ports.len() {
        assert!(table[ports[place] as usize % table.len()] == u32::MAX);
        table[ports[place] as usize % table.len()] = service(Sample::UDP, ports[place]);
        place += 1;
    }
    table
};

#[inline(always)]
const fn service(protocol: u8, port: u16) -> u32 {
    (protocol as u32) << 16 | port as u32
}

/// The addresses at which the network's own tunnels begin and end: loopbacks, VTEPs and SRv6 locators.
#[derive(Clone, Debug, Default)]
pub struct TunnelEnds {
    ranges: Ranges,
    /// For a while after a change, at one router.
    former: Option<Arc<Former>>,
}

/// First and last addresses, sorted and disjoint.
type Ranges = Arc<[(u128, u128)]>;

#[derive(Debug)]
struct Former {
    ranges: Ranges,
    /// Whether they would have given some packet another victim.
    has_differed: AtomicBool,
}

impl TunnelEnds {
    pub fn new(prefixes: impl IntoIterator<Item = IpNet>) -> Self {
        let range =
            |net: IpNet| (Sample::destination_of(net.network()), Sample::destination_of(net.broadcast()));
        let mut ranges: Vec<_> = prefixes.into_iter().map(range).collect();
        ranges.sort_unstable();
        ranges.dedup_by(|next, kept| {
            let overlaps = next.0 <= kept.1;
            if overlaps {
                kept.1 = kept.1.max(next.1);
            }
            overlaps
        });
        Self { ranges: ranges.into(), former: None }
    }

    /// `next`, which notes whether it reads any packet differently from these, or from those that these have just replaced.
    pub(crate) fn followed_by(&self, next: &Self) -> Self {
        let ranges = self.former.as_ref().map_or(&self.ranges, |former| &former.ranges).clone();
        let former = (ranges != next.ranges).then(|| Former { ranges, has_differed: false.into() }.into());
        Self { ranges: next.ranges.clone(), former }
    }

    /// None unless they have just replaced others.
    #[inline]
    pub(crate) fn has_differed(&self) -> Option<bool> {
        Some(self.former.as_ref()?.has_differed.load(Relaxed))
    }

    pub(crate) fn settled(&self) -> Self {
        Self { ranges: self.ranges.clone(), former: None }
    }

    /// Whether a flow that we know only by these fields is one of the network's own tunnels.
    #[inline(always)]
    pub(crate) fn joins(&self, source: u128, destination: u128, protocol: u8, destination_port: u16) -> bool {
        is_tunnel(protocol, destination_port) && self.has_both(source, destination)
    }

    pub(crate) fn has_both(&self, source: u128, destination: u128) -> bool {
        let are_in = |ranges: &Ranges| contains(ranges, destination) && contains(ranges, source);
        let is_own = are_in(&self.ranges);
        if let Some(former) = self.former.as_ref().filter(|former| are_in(&former.ranges) != is_own) {
            former.has_differed.store(true, Relaxed);
        }
        is_own
    }

    /// The innermost packet that own tunnels carry. One whose inside was cut off has no destination.
    #[inline(always)]
    pub(super) fn open<'a>(&self, packet: Packet<'a>, cut: usize) -> Packet<'a> {
        if !self.carries(&packet) {
            return packet;
        }
        self.innermost(packet.bytes, cut)
            .and_then(Packet::read)
            .unwrap_or(Packet { destination: 0, ..packet })
    }

    #[inline(always)]
    fn carries(&self, packet: &Packet) -> bool {
        self.joins(packet.source, packet.destination, packet.protocol, port_of(packet))
    }

    #[inline(never)]
    fn innermost<'a>(&self, mut bytes: &'a [u8], cut: usize) -> Option<&'a [u8]> {
        for _ in 0..=MAX_DEPTH {
            let packet = Packet::read(bytes)?;
            if !self.carries(&packet) {
                return Some(bytes);
            }
            bytes = inside(&packet).and_then(|(link, bytes)| find_ip(link, bytes, cut))?;
        }
        None
    }
}

fn contains(ranges: &Ranges, address: u128) -> bool {
    let after = ranges.partition_point(|range| range.0 <= address);
    ranges[..after].last().is_some_and(|range| address <= range.1)
}

/// Whether it is a tunnel's, between any two ends.
#[inline(always)]
pub(super) fn is_of_a_tunnel(packet: &Packet) -> bool {
    is_tunnel(packet.protocol, port_of(packet))
}

#[inline(always)]
fn port_of(packet: &Packet) -> u16 {
    packet.payload.and_then(|payload| u16_at(payload, 2)).unwrap_or(0)
}

#[inline(always)]
fn is_tunnel(protocol: u8, port: u16) -> bool {
    UDP_TUNNELS[usize::from(port) % UDP_TUNNELS.len()] == service(protocol, port)
        || IS_TUNNEL[usize::from(protocol)]
}

/// The bytes that a tunnel adds at least, without options and segment lists. `None` if the protocol and port are no tunnel's.
pub fn tunnel_overhead(is_ipv6: bool, protocol: u8, port: u16) -> Option<u16> {
    let own = match (protocol, port) {
        _ if !is_tunnel(protocol, port) => return None,
        (IPV4 | IPV6, _) => 0,
        (MPLS | Sample::GRE, _) => 4,
        (ETHERNET, _) => 14,
        (_, MPLS_IN_UDP) => 12,
        _ => 30,
    };
    Some(own + if is_ipv6 { 40 } else { 20 })
}

/// What a tunnel's packet carries.
fn inside<'a>(packet: &Packet<'a>) -> Option<(Link, &'a [u8])> {
    let payload = packet.payload?;
    let (link, skip) = match (packet.protocol, port_of(packet)) {
        (IPV4 | IPV6, _) => (Link::Ip, 0),
        (MPLS, _) => (Link::Mpls, 0),
        (ETHERNET, _) => (Link::Ethernet, 0),
        // A checksum, a key and a sequence number take a word each.
        (Sample::GRE, kind) => {
            (Link::EtherType(kind), 4 + 4 * (payload.first()? & 0xb0).count_ones() as usize)
        }
        (_, GENEVE) => (Link::EtherType(u16_at(payload, 10)?), 16 + 4 * usize::from(payload[8] & 0x3f)),
        (_, MPLS_IN_UDP) => (Link::Mpls, 8),
        _ => (Link::Ethernet, 16),
    };
    Some((link, payload.get(skip..)?))
}
