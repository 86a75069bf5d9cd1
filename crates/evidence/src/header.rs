//! One sampled packet of a flood, as it is sent and stored.

use std::net::{IpAddr, Ipv6Addr};

use floodwatch_model::flowspec::{Match, Ports, TcpFlags};
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Sample;
use floodwatch_model::time::UnixMs;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// What a [`Sample`]'s length has beyond the IP packet: an Ethernet header and a checksum.
const FRAMING_BYTES: u16 = 18;
const TCP_FLAGS: u8 = Sample::FIN | Sample::SYN | Sample::RST | Sample::PSH | Sample::ACK;

/// One sampled packet, or one record of a flow cache. Files hold it, so any change is a new format of the archive.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Header {
    pub at_ms: UnixMs,
    /// How many packets it stands for.
    pub weight: f32,
    pub vantage: VantageId,
    /// The interface that it came in by, or zero.
    pub ifindex: u32,
    pub source: IpAddr,
    /// The source's autonomous system, or zero.
    pub asn: u32,
    pub destination: IpAddr,
    pub protocol: u8,
    /// Both ports are zero where the packet has none.
    pub source_port: u16,
    pub destination_port: u16,
    /// The IP packet's length. A packet of under 46 bytes reads 46, since Ethernet pads it to that.
    pub length: u16,
    /// FIN, SYN, RST, PSH and ACK, in their usual bits. None unless it is TCP and the export gives them.
    pub tcp_flags: Option<u8>,
    pub fragment: Option<Fragment>,
    /// Whether the router dropped the packet. None if its export cannot say.
    pub is_discarded: Option<bool>,
    /// Whether it may be several packets together, with their mean length and all their flags.
    pub is_merged: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fragment {
    First,
    /// Any fragment without ports. So the first fragment of a protocol that has none is among these.
    Later,
}

impl Header {
    pub fn of(sample: &Sample, vantage: VantageId, at_ms: UnixMs) -> Self {
        let address = |bits| Ipv6Addr::from_bits(bits).to_canonical();
        let has = |flag: u8| sample.flags & flag != 0;
        let has_ports = sample.source_port | sample.destination_port != 0;
        let fragment =
            has(Sample::FRAGMENT).then_some(if has_ports { Fragment::First } else { Fragment::Later });
        let has_flags =
            sample.protocol == Sample::TCP && !has(Sample::GUESSED) && fragment != Some(Fragment::Later);
        Self {
            at_ms,
            weight: sample.weight as f32,
            vantage,
            ifindex: sample.input_interface,
            source: address(sample.source),
            asn: sample.source_as,
            destination: address(sample.destination),
            protocol: sample.protocol,
            source_port: sample.source_port,
            destination_port: sample.destination_port,
            length: sample.length.saturating_sub(FRAMING_BYTES),
            tcp_flags: has_flags.then_some(sample.flags & TCP_FLAGS),
            fragment,
            is_discarded: has(Sample::DISCARDED).then_some(true),
            is_merged: sample.has_merged_flags,
        }
    }

    pub fn has_ports(&self) -> bool {
        matches!(self.protocol, Sample::TCP | Sample::UDP) && self.fragment != Some(Fragment::Later)
    }

    /// Whether a Flowspec rule matches it. None if that depends on a field which no sample or this export has.
    pub fn is_matched_by(&self, destination: IpNet, rule: Match) -> Option<bool> {
        let has_port = |ports: Option<Ports>, port| {
            ports.is_none_or(|it| self.has_ports() && it.range().contains(&port))
        };
        let has_flags = |wanted: TcpFlags| match self.tcp_flags {
            Some(flags) => Some(wanted.tests().any(|it| flags & it.set == it.set && flags & it.unset == 0)),
            None => (!self.has_ports()).then_some(false),
        };
        let passes = destination.contains(&self.destination)
            && rule.source.is_none_or(|source| source.contains(&self.source))
            && rule.protocol.is_none_or(|own| own.number(self.destination) == self.protocol)
            && (!rule.fragment || self.fragment == Some(Fragment::Later))
            && (!rule.first_fragment || self.fragment == Some(Fragment::First))
            && has_port(rule.source_port, self.source_port)
            && has_port(rule.destination_port, self.destination_port)
            && rule.lengths().is_none_or(|lengths| lengths.contains(&self.length));
        match passes {
            true if rule.icmp_type.is_some() => None,
            true => rule.tcp_flags.map_or(Some(true), has_flags),
            false => Some(false),
        }
    }
}

/// The /24, or in IPv6 the /48.
pub fn network_of(address: IpAddr) -> IpNet {
    IpNet::new_assert(address, if address.is_ipv4() { 24 } else { 48 }).trunc()
}

pub fn packets<'a>(headers: impl IntoIterator<Item = &'a Header>) -> f64 {
    headers.into_iter().fold(0.0, |sum, header| sum + f64::from(header.weight))
}
