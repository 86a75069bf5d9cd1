//! What a vantage keeps of one packet, and how it is read from the packet's first bytes.
//!
//! Headers arrive cut off at any length, so each step takes what is there and leaves the rest unknown.
//! Tunnels are not opened: a flood loads the link towards the outer address.

use std::net::IpAddr;

use etherparse::{IpNumber, LaxIpSlice};
use floodwatch_model::target::Target;

/// UDP services that attackers use as amplifiers: QOTD, chargen, DNS, TFTP, portmap, NTP, NetBIOS, SNMP,
/// CLDAP, RIP, MS SQL, SSDP, Apple Remote Desktop, RDP, WS-Discovery, mDNS, CoAP, Ubiquiti and memcached.
const REFLECTOR_PORTS: [u16; 19] =
    [17, 19, 53, 69, 111, 123, 137, 161, 389, 520, 1434, 1900, 3283, 3389, 3702, 5353, 5683, 10001, 11211];

const TCP_FLAGS_AT: usize = 13;
const SYN: u8 = 0x02;
const ACK: u8 = 0x10;

/// The header with which a frame begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Link {
    Ethernet,
    /// Whatever follows an Ethernet header of this type.
    EtherType(u16),
    Mpls,
    /// IPv4 or IPv6.
    Ip,
    /// Counts for its size only.
    Unknown,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Protocol {
    Tcp,
    Udp,
    /// For IPv4 and for IPv6.
    Icmp,
    #[default]
    Other,
}

/// What the headers say. The default is a frame that is not IP.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Headers {
    pub protocol: Protocol,
    pub syn: bool,
    pub reflected: bool,
    /// The source address, folded into 64 bits, and the destination prefix.
    pub addresses: Option<(u64, Target)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Packet {
    /// How many packets this one stands for: the sampling rate.
    pub weight: u32,
    /// The length on the wire, however little was kept.
    pub length: u32,
    pub headers: Headers,
}

/// The fields that matter, as a header or an exporter's decoded record gives them.
pub struct Flow {
    pub source: IpAddr,
    pub destination: IpAddr,
    pub protocol: u8,
    pub source_port: Option<u16>,
    pub tcp_flags: Option<u8>,
    pub fragment: bool,
}

impl From<Flow> for Headers {
    #[inline]
    fn from(flow: Flow) -> Self {
        let protocol = match IpNumber(flow.protocol) {
            IpNumber::TCP => Protocol::Tcp,
            IpNumber::UDP => Protocol::Udp,
            IpNumber::ICMP | IpNumber::IPV6_ICMP => Protocol::Icmp,
            _ => Protocol::Other,
        };
        let source = match flow.source {
            IpAddr::V4(v4) => u64::from(v4.to_bits()),
            IpAddr::V6(v6) => ((v6.to_bits() >> 64) as u64).rotate_left(32) ^ v6.to_bits() as u64,
        };
        let from_reflector = || flow.source_port.is_some_and(|port| REFLECTOR_PORTS.contains(&port));
        Self {
            protocol,
            syn: protocol == Protocol::Tcp && flow.tcp_flags.is_some_and(|flags| flags & (SYN | ACK) == SYN),
            reflected: flow.fragment || protocol == Protocol::Udp && from_reflector(),
            addresses: Some((source, Target::of(flow.destination))),
        }
    }
}

impl Headers {
    /// `None` if the frame is not IP, or is cut off before its addresses.
    #[inline]
    pub fn read(link: Link, frame: &[u8]) -> Option<Self> {
        let ip = find_ip(link, frame)?;
        let payload = ip.payload();
        // Later fragments begin with data, which must not be taken for ports and flags.
        let transport = if payload.fragmented { &[] } else { payload.payload };
        let flow = Flow {
            source: ip.source_addr(),
            destination: ip.destination_addr(),
            protocol: payload.ip_number.0,
            source_port: u16_at(transport, 0),
            tcp_flags: transport.get(TCP_FLAGS_AT).copied(),
            fragment: payload.fragmented,
        };
        Some(flow.into())
    }
}

/// The IP packet behind any number of VLAN tags and MPLS labels.
#[inline(always)]
pub fn find_ip(mut link: Link, mut frame: &[u8]) -> Option<LaxIpSlice<'_>> {
    loop {
        let (next, skip) = match link {
            Link::Ip | Link::EtherType(0x0800 | 0x86dd) => {
                return Some(LaxIpSlice::from_slice(frame).ok()?.0);
            }
            Link::Ethernet => (Link::EtherType(u16_at(frame, 12)?), 14),
            // 802.1Q, 802.1ad, and the outer tag that came before that standard.
            Link::EtherType(0x8100 | 0x88a8 | 0x9100) => (Link::EtherType(u16_at(frame, 2)?), 4),
            // A PPPoE session that carries IPv4 or IPv6.
            Link::EtherType(0x8864) if matches!(u16_at(frame, 6)?, 0x21 | 0x57) => (Link::Ip, 8),
            Link::Mpls | Link::EtherType(0x8847 | 0x8848) => {
                let bottom_of_stack = frame.get(2)? & 1 == 1;
                (if bottom_of_stack { Link::Ip } else { Link::Mpls }, 4)
            }
            Link::EtherType(_) | Link::Unknown => return None,
        };
        (link, frame) = (next, frame.get(skip..)?);
    }
}

pub fn u16_at(bytes: &[u8], offset: usize) -> Option<u16> {
    Some(u16::from_be_bytes(*bytes.get(offset..)?.first_chunk()?))
}
