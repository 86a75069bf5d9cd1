use std::io::Read;

use etherparse::PacketBuilder;
use floodwatch_flow::TunnelEnds;
use floodwatch_inspect::Contents::{self, Flows, Packets, Sflow};
use floodwatch_inspect::{Summary, inspect};
use proptest::prelude::*;

const RAW: u32 = 101;

fn fixture(name: &str) -> Vec<u8> {
    std::fs::read(format!("{}/tests/fixtures/{name}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

fn summary(file: &[u8], contents: Contents) -> Summary {
    inspect(file, contents, &TunnelEnds::default()).unwrap()
}

fn totals(file: &[u8], contents: Contents) -> [u64; 5] {
    let Summary { packets, bytes, tcp, udp, icmp, .. } = summary(file, contents);
    [packets, bytes, tcp, udp, icmp]
}

fn little(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_le_bytes()).collect()
}

fn big(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_be_bytes()).collect()
}

fn udp_between(source: u32, destination: u32, payload: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    PacketBuilder::ipv4(source.to_be_bytes(), destination.to_be_bytes(), 64)
        .udp(53, 6343)
        .write(&mut bytes, payload)
        .unwrap();
    bytes
}

fn udp(payload: &[u8]) -> Vec<u8> {
    udp_between(0xc000_0201, 0xcb00_7109, payload)
}

/// Keeps 128 bytes of each frame.
fn pcap(link: u32, frames: &[Vec<u8>]) -> Vec<u8> {
    let record = |frame: &Vec<u8>| {
        let kept = &frame[..frame.len().min(128)];
        [&little(&[0, 0, kept.len() as u32, frame.len() as u32]), kept].concat()
    };
    little(&[0xa1b2_c3d4, 0x4_0002, 0, 0, 128, link])
        .into_iter()
        .chain(frames.iter().flat_map(record))
        .collect()
}

/// Two interfaces with different link types, and the old and the new form of a packet.
fn pcapng() -> Vec<u8> {
    let block = |kind, body: &[u8]| {
        [&little(&[kind, 12 + body.len() as u32]), body, &little(&[12 + body.len() as u32])].concat()
    };
    let packet = |kind, interface, frame: &[u8]| {
        block(kind, &[&little(&[interface, 0, 0, 56, frame.len() as u32]), &frame[..56]].concat())
    };
    let ip = udp(&[0; 972]);
    let head = [
        block(0x0a0d_0d0a, &little(&[0x1a2b_3c4d, 1, u32::MAX, u32::MAX])),
        block(1, &little(&[RAW, 0])),
        block(1, &little(&[1, 0])),
    ];
    [head.concat(), packet(6, 0, &ip), packet(2, 1, &[&[2; 12][..], &[8, 0], &ip].concat())].concat()
}

/// IPFIX: a rate of 100, a template, and a flow of three packets, each in its own datagram.
fn ipfix() -> [Vec<u8>; 3] {
    let message =
        |sets: &[u32]| udp(&big(&[&[10 << 16 | (16 + 4 * sets.len() as u32), 0, 0, 0], sets].concat()));
    [
        message(&[3 << 16 | 20, 257 << 16 | 2, 1 << 16 | 149, 4 << 16 | 34, 4 << 16, 257 << 16 | 12, 0, 100]),
        message(&[2 << 16 | 24, 256 << 16 | 4, 12 << 16 | 4, 2 << 16 | 4, 1 << 16 | 4, 4 << 16 | 4]),
        message(&[256 << 16 | 20, 0xcb00_7109, 3, 1000, 6]),
    ]
}

#[test]
fn finds_the_victim_of_a_syn_in_each_disguise() {
    for name in [
        "cut-tcp-with-decoded-record",
        "mac-in-mac",
        "pseudowire-control-word",
        "pseudowire-mac-starts-with-4",
        "syn-in-first-fragment",
        "vn-tag",
    ] {
        let Summary { packets, tcp, syn, top, .. } = summary(&fixture(&format!("{name}.pcap")), Sflow);
        assert_eq!(
            (packets, tcp, syn, top[0].prefix.to_string()),
            (1000, 1000, 1000, "203.0.113.0/24".into()),
            "{name}"
        );
    }
}

#[test]
fn bears_the_slips_of_agents_and_capture_tools() {
    assert_eq!(totals(&fixture("frame-length-below-ip-length.pcap"), Sflow)[1], 1_518_000);
    let v6 = summary(&fixture("ipv6-labelled-as-ethernet.pcap"), Sflow);
    assert_eq!((v6.icmp, v6.top[0].prefix.to_string()), (1000, "2001:db8:9::/48".into()));
    let joined = summary(&fixture("datagram-in-ip-fragments.pcap"), Sflow);
    assert_eq!((joined.tcp, joined.malformed, joined.ignored), (14_000, 0, 0));
    assert_eq!(summary(&fixture("mirror-pcapng-odd-option.pcapng"), Packets).syn, 1);
}

/// Recorded from softflowd 1.1.0 and pmacct 1.7.7, sampling UDP at one in 10. The sums are tshark's, times 10.
#[test]
fn agrees_with_tshark_on_real_exporters() {
    for (name, [packets, bytes]) in [
        ("softflowd-netflow5", [2170, 1650790]),
        ("softflowd-netflow9", [2190, 1628150]),
        ("softflowd-ipfix", [1060, 800360]),
        ("pmacct-netflow5", [1750, 1092410]),
        ("pmacct-netflow9", [280, 215320]),
        ("pmacct-ipfix", [340, 315490]),
    ] {
        assert_eq!(
            totals(&fixture(&format!("{name}.pcap")), Flows),
            [packets, bytes, 0, packets, 0],
            "{name}"
        );
    }
}

#[test]
fn counts_the_length_on_the_wire_for_each_link_type() {
    let before = |zeros: usize, after: usize| [vec![0; zeros], vec![8, 0], vec![0; after]].concat();
    for (link, header) in
        [(1, before(12, 0)), (RAW, vec![]), (0, vec![2, 0, 0, 0]), (113, before(14, 0)), (276, before(0, 18))]
    {
        let frame = [header, udp(&[0; 972])].concat();
        let expected = [1, frame.len() as u64, 0, 1, 0];
        assert_eq!(totals(&pcap(link, &[frame]), Packets), expected, "link type {link}");
    }
    assert_eq!(totals(&pcapng(), Packets), [2, 2014, 0, 2, 0]);
}

#[test]
fn flows_count_in_whatever_order_their_template_and_rate_come() {
    let [rate, template, data] = ipfix();
    for order in [[&rate, &template, &data], [&template, &data, &rate], [&data, &rate, &template]] {
        assert_eq!(totals(&pcap(RAW, &order.map(Vec::clone)), Flows), [300, 100_000, 300, 0, 0]);
    }
    let unrated = summary(&pcap(RAW, &[template, data.clone()]), Flows);
    assert_eq!((unrated.packets, unrated.unrated), (3, 1));
    let lacking = summary(&pcap(RAW, &[data, udp(&[0, 10, 9, 9]), udp(b"other")]), Flows);
    assert_eq!((lacking.packets, lacking.no_template, lacking.malformed, lacking.ignored), (0, 1, 1, 1));
}

#[test]
fn records_are_read_by_the_template_that_was_in_force() {
    let [_, template, data] = ipfix();
    let [mut other_template, mut other_data] = [template.clone(), data.clone()];
    // The counts of packets and of bytes change places.
    for bytes in [&mut other_template, &mut other_data] {
        let at = bytes.len() - 12;
        bytes[at..at + 8].rotate_left(4);
    }
    for first in [[&template, &data], [&data, &template]] {
        let frames = [first[0], first[1], &other_template, &other_data].map(Vec::clone);
        assert_eq!(totals(&pcap(RAW, &frames), Flows), [6, 2000, 6, 0, 0]);
    }
}

#[test]
fn a_large_file_from_a_pipe_gives_its_busiest_prefix_and_its_sources() {
    struct Trickle<'a>(&'a [u8]);
    impl Read for Trickle<'_> {
        fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
            self.0.by_ref().take(13).read(buffer)
        }
    }
    let frames: Vec<_> =
        (0..100_000).map(|n| udp_between(n, if n % 10 == 0 { 0xcb00_7109 } else { n << 8 }, &[])).collect();
    let summary = inspect(Trickle(&pcap(RAW, &frames)), Packets, &TunnelEnds::default()).unwrap();
    assert_eq!((summary.packets, summary.reflected, summary.top[0].packets), (100_000, 100_000, 10_000));
    assert!((94_000..=100_000).contains(&summary.sources), "{}", summary.sources);
}

#[test]
fn an_empty_capture_counts_nothing() {
    assert_eq!(totals(&pcap(1, &[]), Sflow), [0; 5]);
}

#[test]
fn bad_files_get_clear_errors() {
    let two = pcap(RAW, &[udp(&[9; 50]), udp(&[9; 50])]);
    let too_long = [&two[..], &little(&[0, 0, 1 << 21, 1 << 21]), &[0; 1 << 21]].concat();
    let cases: [(&[u8], _, _); 9] = [
        (b"", Packets, "not a pcap or pcapng file"),
        (&[b'x'; 100], Packets, "not a pcap or pcapng file"),
        (&two[..two.len() - 1], Packets, "after frame 1: the file is damaged or cut short"),
        (&too_long, Packets, "after frame 2: the file is damaged or cut short"),
        (&two, Sflow, "none of its 2 frames holds sFlow version 5: leave out --sflow"),
        (&pcap(RAW, &ipfix()), Sflow, "use --flows"),
        (&fixture("vn-tag.pcap"), Flows, "use --sflow"),
        (&fixture("sflow-version-4.pcap"), Sflow, "it holds sFlow version 4"),
        (&pcap(3, &[udp(&[])]), Packets, "link type 3 is not supported"),
    ];
    for (file, contents, expected) in cases {
        let error = format!("{:#}", inspect(file, contents, &TunnelEnds::default()).unwrap_err());
        assert!(error.contains(expected), "{error}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    #[test]
    fn damaged_files_give_an_error_or_consistent_counts(
        (mut file, contents) in prop::sample::select(vec![
            (pcapng(), Packets),
            (pcap(RAW, &ipfix()), Flows),
            (fixture("datagram-in-ip-fragments.pcap"), Sflow),
        ]),
        edits in prop::collection::vec((any::<prop::sample::Index>(), prop_oneof![any::<u8>(), Just(0), Just(0xff)]), 0..8),
    ) {
        edits.into_iter().for_each(|(place, byte)| *place.get_mut(&mut file) = byte);
        if let Ok(summary) = inspect(&file[..], contents, &TunnelEnds::default()) {
            prop_assert!(summary.tcp.max(summary.udp).max(summary.icmp) <= summary.packets);
        }
    }
}
