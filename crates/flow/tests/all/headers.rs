use etherparse::{NetSlice, SlicedPacket, TransportSlice};
use floodwatch_flow::TunnelEnds;
use floodwatch_flow::headers::{self, Link, Reading};
use floodwatch_model::sample::Sample;
use floodwatch_model::shape::Class;
use proptest::prelude::*;

use crate::build::{VICTIM, address, damaged, ethernet, packet, syn, udp};

const VICTIM_6: &str = "2001:db8:7::9";
const LABEL: &[u8] = &[0, 1, 0, 64];
const LAST_LABEL: &[u8] = &[0, 2, 1, 64];

fn read(link: Link, frame: &[u8]) -> Reading {
    headers::read(link, frame, frame.len() as u32, 0, &TunnelEnds::default())
}

fn type_of(ip: &[u8]) -> &'static [u8] {
    if ip[0] >> 4 == 4 { &[0x08, 0x00] } else { &[0x86, 0xdd] }
}

fn encapsulations(ip: &[u8]) -> Vec<(Link, Vec<u8>)> {
    let (kind, ppp) = (type_of(ip), if ip[0] >> 4 == 4 { 0x21 } else { 0x57 });
    let frame = ethernet(&[kind, ip]);
    let with_mac = |first: u8| [&[first, 0, 0, 60], &frame[4..]].concat();
    let on_ethernet = [
        frame.clone(),
        ip.to_vec(),
        ethernet(&[&[0x81, 0, 0, 5], kind, ip]),
        ethernet(&[&[0x88, 0xa8, 0, 5], &[0x81, 0, 0, 6], kind, ip]),
        ethernet(&[&[0x81, 0, 0, 5], &[0x88, 0x47], LABEL, LABEL, LAST_LABEL, ip]),
        ethernet(&[&[0x88, 0x64, 0x11, 0, 0, 1, 0, 0, 0, ppp], ip]),
        ethernet(&[&[0x89, 0x26, 0, 0, 0, 0], kind, ip]),
        ethernet(&[&[0x88, 0xa8, 0, 7], &[0x88, 0xe7, 0, 0, 0, 9], &frame]),
        ethernet(&[&[0, 90, 0xaa, 0xaa, 3, 0, 0, 0], kind, ip]),
        ethernet(&[&[0x88, 0x47], LAST_LABEL, &[0; 4], &frame]),
    ];
    let pseudowires = [0x00, 0x02, 0x45, 0x48, 0x60].map(|first| [LAST_LABEL, &with_mac(first)].concat());
    let others = [
        (Link::Ip, ip.to_vec()),
        (Link::Mpls, [LAST_LABEL, ip].concat()),
        (Link::Ppp, [&[0xff, 3, 0, ppp], ip].concat()),
    ];
    let on_ethernet = on_ethernet.into_iter().map(|frame| (Link::Ethernet, frame));
    on_ethernet.chain(pseudowires.map(|frame| (Link::Mpls, frame))).chain(others).collect()
}

#[test]
fn finds_a_syn_behind_tags_labels_and_pseudowires() {
    for (source, victim) in [("192.0.2.1", VICTIM), ("2001:db8::1", VICTIM_6)] {
        for (link, frame) in encapsulations(&syn(source, victim)) {
            let Sample { destination, protocol, flags, destination_port, .. } = read(link, &frame).sample;
            assert_eq!(
                (destination, protocol, flags, destination_port),
                (address(victim), 6, Sample::SYN, 443),
                "{frame:02x?}"
            );
        }
    }
}

#[test]
fn one_packet_has_one_length_however_it_is_carried() {
    for (payload, length) in [(0, 64), (1000, 1046)] {
        let ip = udp("192.0.2.1", VICTIM, [53, 53], &vec![7; payload]);
        let tunnelled = own_tunnels(&ip).into_iter().map(|packet| (Link::Ip, packet));
        for ((link, frame), checksum) in
            encapsulations(&ip).into_iter().chain(tunnelled).zip([0, 4].into_iter().cycle())
        {
            let reading = headers::read(link, &frame, frame.len() as u32 + checksum, checksum, &own_ends());
            assert_eq!(reading.sample.length, length, "{frame:02x?}");
        }
    }
}

#[test]
fn a_sender_cannot_pass_its_packet_off_as_a_pseudowire() {
    // Read as Ethernet, this source address is the type of IPv4 and the start of its header.
    let decoy = udp("8.0.69.0", VICTIM, [53, 53], &[0x11; 60]);
    assert_eq!(read(Link::Mpls, &[LAST_LABEL, &decoy].concat()).sample.destination, address(VICTIM));
}

#[test]
fn labels_over_something_unknown_invent_no_victim() {
    let reading = read(Link::Mpls, &[LAST_LABEL, &[0x47; 100]].concat());
    assert_eq!((reading.sample.destination, reading.is_readable), (0, false));
}

#[test]
fn a_cut_off_header_gives_what_is_there() {
    let packet = syn("192.0.2.1", VICTIM);
    for len in 0..=packet.len() {
        let Reading { sample, is_whole, .. } =
            headers::read(Link::Ip, &packet[..len], 40, 0, &TunnelEnds::default());
        let found = [sample.destination != 0, sample.destination_port != 0, sample.flags != 0, is_whole];
        assert_eq!(found, [len >= 20, len >= 24, len >= 34, len >= 34], "cut at {len}");
    }
}

#[test]
fn only_a_first_fragment_has_ports_and_flags() {
    for (offset, flags, port) in [(0, Sample::FRAGMENT | Sample::SYN, 443), (185, Sample::FRAGMENT, 0)] {
        let mut v4 = syn("192.0.2.1", VICTIM);
        v4[6..8].copy_from_slice(&[0x20, offset]);
        let mut v6 = syn("2001:db8::1", VICTIM_6);
        (v6[5], v6[6]) = (36, 60);
        v6.splice(40..40, [44, 0, 0, 0, 0, 0, 0, 0, 6, 0, offset, 1, 0, 0, 0, 1]);
        for packet in [v4, v6] {
            let sample = read(Link::Ip, &packet).sample;
            assert_eq!((sample.protocol, sample.flags, sample.destination_port), (6, flags, port));
        }
    }
}

#[test]
fn a_frame_is_as_long_as_its_ip_packet_unless_no_frame_could_be() {
    let length = |ip_length: u16| {
        let mut frame = ethernet(&[&[8, 0], &udp("192.0.2.1", VICTIM, [1, 2], &[0; 86])]);
        frame[16..18].copy_from_slice(&ip_length.to_be_bytes());
        headers::read(Link::Ethernet, &frame, 132, 4, &TunnelEnds::default()).length
    };
    assert_eq!([114, 1500, 65_535].map(length), [132, 1518, 132]);
}

fn tunnels(v4: [&str; 2], v6: [&str; 2], inner: &[u8]) -> Vec<Vec<u8>> {
    let (kind, frame) = (type_of(inner), ethernet(&[type_of(inner), inner]));
    let next_header = if inner[0] >> 4 == 4 { 4 } else { 41 };
    let mut srv6 = packet(
        v6[0],
        v6[1],
        next_header,
        &[&[next_header, 2, 4, 0, 0, 0, 0, 0], &[0; 16][..], inner].concat(),
    );
    srv6[6] = 43;
    let gre = packet(v4[0], v4[1], 47, &[&[0, 0], kind, inner].concat());
    vec![
        srv6,
        packet(v6[0], v6[1], 143, &frame),
        packet(v4[0], v4[1], next_header, inner),
        packet(v4[0], v4[1], 47, &[&[0x30, 0], kind, &[0; 8], inner].concat()),
        packet(v6[0], v6[1], 4, &gre),
        gre,
        udp(v4[0], v4[1], [50_000, 4789], &[&[8, 0, 0, 0, 0, 0, 1, 0], &frame[..]].concat()),
        udp(
            v4[0],
            v4[1],
            [50_000, 6081],
            &[&[1, 0, 0x65, 0x58, 0, 0, 1, 0, 0, 0, 0, 0], &frame[..]].concat(),
        ),
        udp(v6[0], v6[1], [50_000, 6635], &[LAST_LABEL, inner].concat()),
    ]
}

fn own_ends() -> TunnelEnds {
    TunnelEnds::new(["10.0.0.0/24", "10.0.0.1/32", "fd00::/32"].map(|net| net.parse().unwrap()))
}

fn own_tunnels(inner: &[u8]) -> Vec<Vec<u8>> {
    tunnels(["10.0.0.1", "10.0.0.200"], ["fd00::1", "fd00:0:2::e000"], inner)
}

#[test]
fn the_victim_of_the_networks_own_tunnel_is_inside_it() {
    for (source, victim) in [("192.0.2.1", VICTIM), ("2001:db8::1", VICTIM_6)] {
        for packet in own_tunnels(&syn(source, victim)) {
            let length = packet.len() as u32;
            let whole = headers::read(Link::Ip, &packet, length, 0, &own_ends());
            assert_eq!(
                (whole.sample.destination, whole.sample.flags, whole.length),
                (address(victim), Sample::SYN, length)
            );
            let cut = headers::read(Link::Ip, &packet[..packet.len() - 22], length, 0, &own_ends());
            assert_eq!((cut.sample.destination, cut.is_readable), (0, false));
        }
    }
}

#[test]
fn a_tunnel_from_or_to_a_stranger_is_not_opened() {
    let inner = syn("192.0.2.1", VICTIM);
    let from_stranger = tunnels(["192.0.2.66", "10.0.0.2"], ["2001:db8::66", "fd00::2"], &inner);
    let to_stranger = tunnels(["10.0.0.2", "10.0.1.0"], ["fd00::2", "fd00:1::"], &inner);
    for packet in [from_stranger, to_stranger].concat() {
        assert_eq!(
            headers::read(Link::Ip, &packet, packet.len() as u32, 0, &own_ends()),
            read(Link::Ip, &packet)
        );
    }
}

fn any_frame() -> impl Strategy<Value = (Link, Vec<u8>)> {
    let packets = [syn("192.0.2.1", VICTIM), syn("2001:db8::1", VICTIM_6)];
    let tunnelled = packets.iter().flat_map(|packet| own_tunnels(packet)).map(|packet| (Link::Ip, packet));
    let frames: Vec<_> = packets.iter().flat_map(|packet| encapsulations(packet)).chain(tunnelled).collect();
    prop::sample::select(frames).prop_flat_map(|(link, frame)| (Just(link), damaged(frame)))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(30_000))]

    #[test]
    fn damaged_frames_give_consistent_samples((link, frame) in any_frame(), length: u32, stripped: u32) {
        let Reading { sample, is_readable, .. } = headers::read(link, &frame, length, stripped, &own_ends());
        let has_no_port = sample.protocol == Sample::UDP && sample.source_port | sample.destination_port == 0;
        let is_portless_fragment = sample.flags & Sample::FRAGMENT != 0 && sample.protocol != Sample::UDP;
        let allowed = Sample::FRAGMENT
            | (Sample::NULL_PORTS * u8::from(has_no_port))
            | (Sample::FIRST_FRAGMENT * u8::from(is_portless_fragment));
        prop_assert!(sample.flags & !allowed == 0 || sample.protocol == Sample::TCP);
        prop_assert!(sample.destination == 0 || is_readable);
    }

    #[test]
    fn agrees_with_etherparse_wherever_that_reads_a_packet((_, bytes) in any_frame()) {
        let Ok(SlicedPacket { net: Some(net), transport, .. }) = SlicedPacket::from_ip(&bytes) else { return Ok(()) };
        let destination = match &net {
            NetSlice::Ipv4(ip) => ip.header().destination_addr().into(),
            NetSlice::Ipv6(ip) => ip.header().destination_addr().into(),
            NetSlice::Arp(_) => return Ok(()),
        };
        let sample = read(Link::Ip, &bytes).sample;
        prop_assert_eq!(sample.destination, Sample::destination_of(destination));
        let found = (sample.source_port, sample.destination_port, sample.flags & Sample::SYN != 0);
        match transport {
            Some(TransportSlice::Tcp(tcp)) => prop_assert_eq!(found, (tcp.source_port(), tcp.destination_port(), tcp.syn())),
            Some(TransportSlice::Udp(udp)) => prop_assert_eq!(found, (udp.source_port(), udp.destination_port(), false)),
            _ => {}
        }
    }
}

#[test]
fn udp_between_ports_zero_is_no_service_unless_its_ports_were_only_cut_off() {
    let datagram = udp("192.0.2.1", VICTIM, [0, 0], &[0; 40]);
    assert_eq!(Class::of(&read(Link::Ip, &datagram).sample), Class::Udp);
    assert_eq!(Class::of(&read(Link::Ip, &datagram[..22]).sample), Class::Service);
}
