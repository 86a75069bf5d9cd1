//! Makes frames, sFlow datagrams and capture files.

use std::net::IpAddr;
use std::time::Duration;

use etherparse::{IpHeaders, PacketBuilder, PacketBuilderStep};
use pcap_file::DataLink;
use pcap_file::pcap::{PcapHeader, PcapPacket, PcapWriter};

fn ip(source: &str, destination: &str) -> PacketBuilderStep<IpHeaders> {
    match (source.parse().unwrap(), destination.parse().unwrap()) {
        (IpAddr::V4(from), IpAddr::V4(to)) => PacketBuilder::ipv4(from.octets(), to.octets(), 64),
        (IpAddr::V6(from), IpAddr::V6(to)) => PacketBuilder::ipv6(from.octets(), to.octets(), 64),
        _ => panic!("addresses of two families"),
    }
}

pub fn udp(source: &str, destination: &str, source_port: u16, payload: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    ip(source, destination).udp(source_port, 6343).write(&mut bytes, payload).unwrap();
    bytes
}

pub fn syn(source: &str, destination: &str) -> Vec<u8> {
    let mut bytes = Vec::new();
    ip(source, destination).tcp(40_000, 443, 1, 1024).syn().write(&mut bytes, &[]).unwrap();
    bytes
}

/// `rest` begins with the type.
pub fn ethernet(rest: &[&[u8]]) -> Vec<u8> {
    [&[2; 12], &rest.concat()[..]].concat()
}

pub fn words(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_be_bytes()).collect()
}

pub fn tagged(format: u32, parts: &[&[u8]]) -> Vec<u8> {
    let mut data = parts.concat();
    data.resize(data.len().next_multiple_of(4), 0);
    [words(&[format, data.len() as u32]), data].concat()
}

pub fn raw_header(protocol: u32, frame_length: u32, header: &[u8]) -> Vec<u8> {
    tagged(1, &[&words(&[protocol, frame_length, 4, header.len() as u32]), header])
}

pub fn flow_sample(rate: u32, records: &[Vec<u8>]) -> Vec<u8> {
    tagged(1, &[&words(&[1, 7, rate, 0, 0, 7, 8, records.len() as u32]), &records.concat()])
}

pub fn expanded_flow_sample(rate: u32, records: &[Vec<u8>]) -> Vec<u8> {
    tagged(3, &[&words(&[1, 0, 7, rate, 0, 0, 0, 7, 0, 8, records.len() as u32]), &records.concat()])
}

/// A sample of a UDP packet of 100 bytes.
pub fn plain_sample(rate: u32) -> Vec<u8> {
    flow_sample(rate, &[raw_header(11, 100, &udp("192.0.2.1", "203.0.113.9", 40_000, &[]))])
}

/// A port's generic counters, behind a record of another kind.
pub fn counter_sample(expanded: bool, port: u32, packets: u32) -> Vec<u8> {
    let generic = tagged(1, &[&words(&[port, 6, 0, 1, 1, 3, 0, 0, packets, u32::MAX, 5]), &[0; 44]]);
    let (format, head) = if expanded { (4, words(&[1, 0, port, 2])) } else { (2, words(&[1, port, 2])) };
    tagged(format, &[&head, &tagged(2, &[&[0; 52]]), &generic])
}

pub fn datagram(sub_agent: u32, sequence: u32, samples: &[Vec<u8>]) -> Vec<u8> {
    [words(&[5, 1, 0xc000_0201, sub_agent, sequence, 1000, samples.len() as u32]), samples.concat()].concat()
}

/// Keeps 128 bytes of each frame unless it is `whole`.
pub fn pcap(datalink: DataLink, frames: &[Vec<u8>], whole: bool) -> Vec<u8> {
    let mut writer =
        PcapWriter::with_header(Vec::new(), PcapHeader { datalink, ..Default::default() }).unwrap();
    for frame in frames {
        let kept = if whole { frame } else { &frame[..frame.len().min(128)] };
        writer.write_packet(&PcapPacket::new(Duration::ZERO, frame.len() as u32, kept).unwrap()).unwrap();
    }
    writer.into_inner()
}

/// Overwrites some bytes and cuts the end off, which reaches deeper than noise does.
pub fn damaged(valid: Vec<u8>) -> impl proptest::strategy::Strategy<Value = Vec<u8>> {
    use proptest::prelude::*;
    let byte = prop_oneof![any::<u8>(), Just(0), Just(0xff)];
    let edits = prop::collection::vec((0..valid.len(), byte), 0..8);
    (edits, 0..2 * valid.len()).prop_map(move |(edits, len)| {
        let mut bytes = valid.clone();
        edits.into_iter().for_each(|(at, byte)| bytes[at] = byte);
        bytes.truncate(len);
        bytes
    })
}
