use floodwatch_model::target::Target;
use floodwatch_vantage::packet::{Headers, Link, Protocol};
use proptest::prelude::*;

use crate::build::{damaged, ethernet, syn, udp};

fn target_of(headers: Headers) -> Target {
    headers.addresses.unwrap().1
}

fn encapsulations(ether_type: [u8; 2], ppp: u8, ip: &[u8]) -> Vec<(Link, Vec<u8>)> {
    let (label, last_label) = (&[0, 1, 0, 64], &[0, 2, 1, 64]);
    vec![
        (Link::Ip, ip.to_vec()),
        (Link::Mpls, [last_label, ip].concat()),
        (Link::Ethernet, ethernet(&[&ether_type, ip])),
        (Link::Ethernet, ethernet(&[&[0x81, 0, 0, 5], &ether_type, ip])),
        (Link::Ethernet, ethernet(&[&[0x88, 0xa8, 0, 5], &[0x81, 0, 0, 6], &ether_type, ip])),
        (Link::Ethernet, ethernet(&[&[0x81, 0, 0, 5], &[0x88, 0x47], label, label, last_label, ip])),
        (Link::Ethernet, ethernet(&[&[0x88, 0x64, 0x11, 0, 0, 1, 0, 0, 0, ppp], ip])),
    ]
}

#[test]
fn finds_a_syn_behind_tags_and_labels() {
    let families = [
        ([0x08, 0x00], 0x21, "192.0.2.1", "203.0.113.9"),
        ([0x86, 0xdd], 0x57, "2001:db8::1", "2001:db8:7::9"),
    ];
    for (ether_type, ppp, source, destination) in families {
        for (link, frame) in encapsulations(ether_type, ppp, &syn(source, destination)) {
            let headers = Headers::read(link, &frame).unwrap();
            assert_eq!((headers.protocol, headers.syn, headers.reflected), (Protocol::Tcp, true, false));
            assert_eq!(target_of(headers), Target::of(destination.parse().unwrap()));
        }
    }
}

#[test]
fn a_cut_off_header_gives_what_is_there() {
    let packet = syn("192.0.2.1", "203.0.113.9");
    for len in 0..=packet.len() {
        let read = Headers::read(Link::Ip, &packet[..len]).map(|headers| (headers.protocol, headers.syn));
        assert_eq!(read, (len >= 20).then_some((Protocol::Tcp, len >= 34)), "cut at {len}");
    }
}

#[test]
fn an_answer_to_a_syn_is_no_syn() {
    let mut packet = syn("192.0.2.1", "203.0.113.9");
    packet[33] |= 0x10;
    assert!(!Headers::read(Link::Ip, &packet).unwrap().syn);
}

#[test]
fn reflector_ports_count_as_reflected() {
    let reflected =
        |port| Headers::read(Link::Ip, &udp("192.0.2.1", "203.0.113.9", port, &[])).unwrap().reflected;
    assert_eq!([53, 123, 11211, 443, 40_000].map(reflected), [true, true, true, false, false]);
}

#[test]
fn a_fragments_data_is_not_read_as_flags() {
    let mut v4 = syn("192.0.2.1", "203.0.113.9");
    v4[6..8].copy_from_slice(&[0, 185]);
    let mut v6 = syn("2001:db8::1", "2001:db8:7::9");
    (v6[5], v6[6]) = (28, 44);
    v6.splice(40..40, [6, 0, 0x05, 0xc8, 0, 0, 0, 1]);
    for packet in [v4, v6] {
        let headers = Headers::read(Link::Ip, &packet).unwrap();
        assert_eq!((headers.protocol, headers.syn, headers.reflected), (Protocol::Tcp, false, true));
    }
}

#[test]
fn arp_is_not_ip() {
    assert_eq!(Headers::read(Link::Ethernet, &ethernet(&[&[0x08, 0x06], &[0x45; 28]])), None);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn damaged_frames_give_consistent_headers(
        frame in prop::sample::select(encapsulations([0x86, 0xdd], 0x57, &syn("2001:db8::1", "2001:db8:7::9")))
            .prop_flat_map(|(link, frame)| (Just(link), damaged(frame)))
    ) {
        if let Some(headers) = Headers::read(frame.0, &frame.1) {
            prop_assert!(!headers.syn || headers.protocol == Protocol::Tcp && !headers.reflected);
            prop_assert!(Target::from_bits(target_of(headers).to_bits()).is_some());
        }
    }
}
