//! Opens the tunnels between a network's own routers, whose outer destination is nobody's victim.
//!
//! Both ends must be the network's own. Otherwise whoever floods a router with GRE could write any victim inside.

use floodwatch_model::sample::Sample;
use ipnet::IpNet;

use super::ip::{Packet, u16_at};
use super::link::{Found, Link, find_ip};

const MAX_DEPTH: usize = 3;

/// The addresses at which the network's own tunnels begin and end: loopbacks, VTEPs and SRv6 locators.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TunnelEnds {
    /// First and last addresses, sorted and disjoint.
    ranges: Vec<(u128, u128)>,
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
        Self { ranges }
    }

    #[inline]
    pub(super) fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    fn contains(&self, address: u128) -> bool {
        let after = self.ranges.partition_point(|range| range.0 <= address);
        self.ranges[..after].last().is_some_and(|range| address <= range.1)
    }

    /// The innermost packet that own tunnels carry. One whose inside was cut off has no destination.
    #[inline(always)]
    pub(super) fn open<'a>(&self, packet: Packet<'a>, cut: usize) -> Packet<'a> {
        if inside(&packet).is_some() { self.open_all(packet, cut) } else { packet }
    }

    #[inline(never)]
    fn open_all<'a>(&self, mut packet: Packet<'a>, cut: usize) -> Packet<'a> {
        for _ in 0..MAX_DEPTH {
            let is_own = |_: &_| self.contains(packet.destination) && self.contains(packet.source);
            let Some((link, skip)) = inside(&packet).filter(is_own) else { break };
            let bytes = packet.payload.and_then(|payload| payload.get(skip..)).unwrap_or_default();
            match find_ip(link, bytes, cut) {
                Found::Ip(inner) => packet = inner,
                Found::Control | Found::Nothing => return Packet { destination: 0, ..packet },
            }
        }
        packet
    }
}

/// If the packet is a tunnel's, what it carries and how far into the payload that begins.
#[inline(always)]
fn inside(packet: &Packet) -> Option<(Link, usize)> {
    let payload = packet.payload.unwrap_or_default();
    Some(match packet.protocol {
        4 | 41 => (Link::Ip, 0),
        137 => (Link::Mpls, 0),
        143 => (Link::Ethernet, 0),
        Sample::GRE => {
            // A checksum, a key and a sequence number take a word each.
            let options = payload.first().map_or(0, |flags| (flags & 0xb0).count_ones() as usize);
            (u16_at(payload, 2).map_or(Link::Unknown, Link::EtherType), 4 + 4 * options)
        }
        Sample::UDP => match u16_at(payload, 2)? {
            // VXLAN, and Linux's port for it.
            4789 | 8472 => (Link::Ethernet, 16),
            // Geneve.
            6081 => (Link::EtherType(u16_at(payload, 10)?), 16 + 4 * usize::from(payload[8] & 0x3f)),
            6635 => (Link::Mpls, 8),
            _ => return None,
        },
        _ => return None,
    })
}
