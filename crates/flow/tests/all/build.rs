//! Makes frames and sFlow datagrams.

use std::net::IpAddr;

use etherparse::{IpHeaders, PacketBuilder, PacketBuilderStep};
use floodwatch_model::sample::Sample;

pub const VICTIM: &str = "203.0.113.9";

pub fn address(text: &str) -> u128 {
    Sample::destination_of(text.parse().unwrap())
}

fn ip(source: &str, destination: &str) -> PacketBuilderStep<IpHeaders> {
    match (source.parse().unwrap(), destination.parse().unwrap()) {
        (IpAddr::V4(from), IpAddr::V4(to)) => PacketBuilder::ipv4(from.octets(), to.octets(), 64),
        (IpAddr::V6(from), IpAddr::V6(to)) => PacketBuilder::ipv6(from.octets(), to.octets(), 64),
        _ => panic!("addresses of two families"),
    }
}

pub fn packet(source: &str, destination: &str, protocol: u8, payload: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    ip(source, destination).write(&mut bytes, protocol.into(), payload).unwrap();
    bytes
}

pub fn udp(source: &str, destination: &str, ports: [u16; 2], payload: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    ip(source, destination).udp(ports[0], ports[1]).write(&mut bytes, payload).unwrap();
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

/// The fields of a flow sample before its records.
#[derive(Clone, Copy)]
pub struct Head {
    pub sequence: u32,
    pub sampler: u32,
    pub rate: u32,
    pub pool: u32,
    pub drops: u32,
    pub input: u32,
    pub output: u32,
}

impl Head {
    pub const PLAIN: Self =
        Self { sequence: 1, sampler: 7, rate: 10, pool: 0, drops: 0, input: 7, output: 8 };

    pub fn sample(self, records: &[&[u8]]) -> Vec<u8> {
        let Self { sequence, sampler, rate, pool, drops, input, output } = self;
        let head = words(&[sequence, sampler, rate, pool, drops, input, output, records.len() as u32]);
        tagged(1, &[&head, &records.concat()])
    }
}

/// A port's generic counters, behind a record of another kind.
pub fn counter_sample(is_expanded: bool, port: u32, packets: u32) -> Vec<u8> {
    let generic = tagged(1, &[&words(&[port, 6, 0, 1, 1, 3, 0, 0, packets, u32::MAX, 5]), &[0; 44]]);
    let (format, head) = if is_expanded { (4, words(&[1, 0, port, 2])) } else { (2, words(&[1, port, 2])) };
    tagged(format, &[&head, &tagged(2, &[&[0; 52]]), &generic])
}

/// A port's counts of the packets that came in and left.
pub fn two_way_sample(port: u32, [came, left]: [u32; 2]) -> Vec<u8> {
    let counts = words(&[port, 6, 0, 1, 1, 3, 0, 0, came, 0, 0, 0, 0, 0, 0, 0, left, 0, 0, 0, 0, 0]);
    tagged(2, &[&words(&[1, port, 1]), &tagged(1, &[&counts])])
}

/// A port's counters, which say what LAG it is in.
pub fn lag_sample(port: u32, lag: u32) -> Vec<u8> {
    let generic = tagged(1, &[&words(&[port, 6, 0, 1, 1, 3, 0, 0, u32::MAX, 0, 0]), &[0; 44]]);
    tagged(2, &[&words(&[1, port, 2]), &generic, &tagged(7, &[&[0; 16], &words(&[lag]), &[0; 36]])])
}

pub fn datagram(sub_agent: u32, sequence: u32, uptime_ms: u32, samples: &[Vec<u8>]) -> Vec<u8> {
    [words(&[5, 1, 0xc000_0201, sub_agent, sequence, uptime_ms, samples.len() as u32]), samples.concat()]
        .concat()
}

/// Overwrites some bytes and cuts the end off, which reaches deeper than noise does.
pub fn damaged(valid: Vec<u8>) -> impl proptest::strategy::Strategy<Value = Vec<u8>> {
    use proptest::prelude::*;
    let byte = prop_oneof![any::<u8>(), Just(0), Just(0xff)];
    let edits = prop::collection::vec((0..valid.len(), byte), 0..8);
    (edits, 0..4 * valid.len()).prop_map(move |(edits, len)| {
        let mut bytes = valid.clone();
        edits.into_iter().for_each(|(at, byte)| bytes[at] = byte);
        bytes.truncate(len);
        bytes
    })
}
