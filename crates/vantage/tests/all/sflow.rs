use floodwatch_vantage::packet::{Headers, Link, Packet, Protocol};
use floodwatch_vantage::sflow::{Datagram, Malformed};
use proptest::prelude::*;

use crate::build::*;

fn decode(bytes: &[u8]) -> (Vec<Packet>, Result<(), Malformed>) {
    let mut packets = Vec::new();
    let result = Datagram::open(bytes).and_then(|datagram| datagram.packets(|packet| packets.push(packet)));
    (packets, result)
}

fn packet_of(records: &[Vec<u8>]) -> Packet {
    let (packets, result) = decode(&datagram(0, 1, &[flow_sample(10, records)]));
    assert_eq!((packets.len(), result), (1, Ok(())));
    packets[0]
}

fn decoded_syn() -> Vec<u8> {
    tagged(3, &[&words(&[40, 6, 0xc000_0201, 0xcb00_7109, 40_000, 443, 0x02, 0])])
}

fn raw_syn() -> Vec<u8> {
    raw_header(1, 64, &ethernet(&[&[8, 0], &syn("192.0.2.1", "203.0.113.9")]))
}

/// Every kind of sample: plain, counters, expanded, and a vendor's with the number of a plain one.
fn mixed() -> Vec<u8> {
    let expanded = expanded_flow_sample(4096, &[tagged(1001, &[&[0; 16]]), raw_syn(), decoded_syn()]);
    datagram(
        0,
        1,
        &[plain_sample(100), tagged(2, &[&[0; 12]]), expanded, tagged(4413 << 12 | 1, &[&[9; 40]])],
    )
}

#[test]
fn each_sample_has_its_own_rate() {
    let (packets, result) = decode(&mixed());
    let read: Vec<_> =
        packets.iter().map(|packet| (packet.weight, packet.length, packet.headers.protocol)).collect();
    assert_eq!((read, result), (vec![(100, 100, Protocol::Udp), (4096, 64, Protocol::Tcp)], Ok(())));
}

#[test]
fn a_decoded_record_beside_the_raw_header_counts_once() {
    let raw = packet_of(&[raw_syn()]);
    assert_eq!(packet_of(&[raw_syn(), decoded_syn()]), raw);
    assert_eq!(packet_of(&[decoded_syn(), raw_syn()]), raw);
}

#[test]
fn a_decoded_record_fills_in_for_a_missing_or_short_header() {
    let raw = packet_of(&[raw_syn()]);
    assert_eq!(packet_of(&[decoded_syn()]), Packet { length: 40, ..raw });
    assert_eq!(packet_of(&[raw_header(1, 64, &[0; 14]), decoded_syn()]), raw);

    let ip = udp("2001:db8::1", "2001:db8:7::9", 123, &[]);
    let decoded = tagged(4, &[&words(&[48, 17]), &ip[8..40], &words(&[123, 6343, 0, 0])]);
    assert_eq!(Some(packet_of(&[decoded]).headers), Headers::read(Link::Ip, &ip));
}

#[test]
fn an_agent_may_have_an_ipv6_address() {
    let bytes = [words(&[5, 2, 1, 2, 3, 4, 0, 1, 1000, 1]), plain_sample(7)].concat();
    assert_eq!(decode(&bytes).0[0].weight, 7);
}

#[test]
fn a_bad_sample_spoils_no_other() {
    let (packets, result) = decode(&datagram(0, 1, &[plain_sample(1), plain_sample(0), plain_sample(3)]));
    assert_eq!((packets.len(), result), (2, Err(Malformed::ZeroRate)));
}

#[test]
fn claimed_sizes_are_not_believed() {
    assert_eq!(decode(&words(&[5, 1, 0, 0, 1, 0, u32::MAX])).1, Err(Malformed::Truncated));
    assert_eq!(decode(&words(&[5, 1, 0, 0, 1, 0, 1, 1, u32::MAX])).1, Err(Malformed::Truncated));
    assert_eq!(decode(&words(&[9, 1, 0, 0, 1, 0, 0])).1, Err(Malformed::Version));
}

#[test]
fn a_cut_datagram_is_an_error_and_keeps_its_whole_samples() {
    let (bytes, (whole, _)) = (mixed(), decode(&mixed()));
    for len in 0..bytes.len() {
        let (packets, result) = decode(&bytes[..len]);
        assert!(result.is_err() && whole.starts_with(&packets), "cut at {len}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn damaged_datagrams_give_no_more_packets_than_fit(bytes in damaged(mixed())) {
        let (packets, _) = decode(&bytes);
        prop_assert!(packets.len() <= bytes.len() / 40 && packets.iter().all(|packet| packet.weight > 0));
    }
}
