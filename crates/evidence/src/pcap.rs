//! Writes headers as a pcap file.
//!
//! Collectors keep no packet's bytes, and most exports have none. So each frame is built anew from its header's fields, and
//! is cut off where the payload would begin. What no header holds, such as the TTL, has a fixed value.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::time::Duration;

use anyhow::Result;
use etherparse::{
    EtherType, Ethernet2Header, IpFragOffset, IpNumber, Ipv4Header, Ipv6FragmentHeader, Ipv6Header,
    TcpHeader, UdpHeader,
};
use floodwatch_model::sample::Sample;
use pcap_file::pcap::{PcapPacket, PcapWriter};

use crate::header::{Fragment, Header};

const TTL: u8 = 64;
/// In units of 8 bytes: where the second fragment begins, with an MTU of 1,500.
const LATER_OFFSET: u16 = 185;

pub fn write<'a>(headers: impl IntoIterator<Item = &'a Header>) -> Result<Vec<u8>> {
    let mut file = PcapWriter::new(Vec::new())?;
    for (header, number) in headers.into_iter().zip(1..) {
        let (frame, ip_length) = frame(header, number)?;
        let (at, length) =
            (Duration::from_millis(header.at_ms.0), Ethernet2Header::LEN as u32 + u32::from(ip_length));
        file.write_packet(&PcapPacket::new(at, length, &frame)?)?;
    }
    Ok(file.into_inner())
}

/// With the IP packet's length, which is raised if the headers alone are longer.
fn frame(header: &Header, number: u16) -> Result<(Vec<u8>, u16)> {
    let (ether_type, ip_bytes) = match (header.destination, header.fragment) {
        (IpAddr::V4(_), _) => (EtherType::IPV4, Ipv4Header::MIN_LEN as u16),
        (IpAddr::V6(_), None) => (EtherType::IPV6, Ipv6Header::LEN as u16),
        (IpAddr::V6(_), Some(_)) => (EtherType::IPV6, (Ipv6Header::LEN + Ipv6FragmentHeader::LEN) as u16),
    };
    let transport = transport(header, header.length.saturating_sub(ip_bytes));
    let length = header.length.max(ip_bytes + transport.len() as u16);
    let ip = match header.destination {
        IpAddr::V4(destination) => ipv4(header, destination, length, number)?,
        IpAddr::V6(destination) => ipv6(header, destination, length, number)?,
    };
    let link = Ethernet2Header { source: [2, 0, 0, 0, 0, 1], destination: [2, 0, 0, 0, 0, 2], ether_type };
    Ok(([&link.to_bytes()[..], &ip, &transport].concat(), length))
}

fn offset(header: &Header) -> Result<IpFragOffset> {
    Ok(IpFragOffset::try_new(if header.fragment == Some(Fragment::Later) { LATER_OFFSET } else { 0 })?)
}

fn ipv4(header: &Header, destination: Ipv4Addr, length: u16, number: u16) -> Result<Vec<u8>> {
    let mut ip = Ipv4Header {
        total_len: length,
        identification: number,
        dont_fragment: false,
        more_fragments: header.fragment == Some(Fragment::First),
        fragment_offset: offset(header)?,
        time_to_live: TTL,
        protocol: IpNumber(header.protocol),
        source: (Sample::destination_of(header.source) as u32).to_be_bytes(),
        destination: destination.octets(),
        ..Ipv4Header::default()
    };
    ip.header_checksum = ip.calc_header_checksum();
    Ok(ip.to_bytes().to_vec())
}

fn ipv6(header: &Header, destination: Ipv6Addr, length: u16, number: u16) -> Result<Vec<u8>> {
    let (protocol, offset) = (IpNumber(header.protocol), offset(header)?);
    let fragment = header
        .fragment
        .map(|it| Ipv6FragmentHeader::new(protocol, offset, it == Fragment::First, number.into()));
    let ip = Ipv6Header {
        payload_length: length - Ipv6Header::LEN as u16,
        next_header: if fragment.is_some() { IpNumber::IPV6_FRAGMENTATION_HEADER } else { protocol },
        hop_limit: TTL,
        source: Sample::destination_of(header.source).to_be_bytes(),
        destination: destination.octets(),
        ..Ipv6Header::default()
    };
    Ok(ip.to_bytes().into_iter().chain(fragment.into_iter().flat_map(|it| it.to_bytes())).collect())
}

fn transport(header: &Header, length: u16) -> Vec<u8> {
    let &Header { source_port, destination_port, .. } = header;
    match header.protocol {
        _ if header.fragment == Some(Fragment::Later) => Vec::new(),
        Sample::UDP => {
            let length = length.max(UdpHeader::LEN_U16);
            UdpHeader { source_port, destination_port, length, checksum: 0 }.to_bytes().to_vec()
        }
        Sample::TCP => {
            let [fin, syn, rst, psh, ack] = [Sample::FIN, Sample::SYN, Sample::RST, Sample::PSH, Sample::ACK]
                .map(|flag| header.tcp_flags.unwrap_or(0) & flag != 0);
            let plain = TcpHeader::new(source_port, destination_port, 0, u16::MAX);
            TcpHeader { fin, syn, rst, psh, ack, ..plain }.to_bytes().to_vec()
        }
        _ => Vec::new(),
    }
}
