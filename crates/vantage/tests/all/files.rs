use std::time::Duration;

use floodwatch_vantage::inspect::{Summary, inspect};
use pcap_file::DataLink;
use pcap_file::pcapng::PcapNgWriter;
use pcap_file::pcapng::blocks::enhanced_packet::EnhancedPacketBlock;
use pcap_file::pcapng::blocks::interface_description::InterfaceDescriptionBlock;
use proptest::prelude::*;

use crate::build::*;

fn totals(file: &[u8], sflow: bool) -> [u64; 5] {
    let Summary { packets, bytes, tcp, udp, icmp, .. } = inspect(file, sflow).unwrap();
    [packets, bytes, tcp, udp, icmp]
}

fn big_udp() -> Vec<u8> {
    udp("192.0.2.1", "203.0.113.9", 53, &[0; 972])
}

/// Two interfaces with different link types.
fn pcapng() -> Vec<u8> {
    let mut writer = PcapNgWriter::new(Vec::new()).unwrap();
    let frames = [
        (DataLink::RAW, big_udp()),
        (DataLink::ETHERNET, ethernet(&[&[8, 0], &syn("192.0.2.1", "192.0.2.2")])),
    ];
    for (interface_id, (link, frame)) in (0..).zip(frames) {
        writer.write_pcapng_block(InterfaceDescriptionBlock::new(link, 0)).unwrap();
        let (original_len, data) = (frame.len() as u32, frame[..54].into());
        let packet = EnhancedPacketBlock {
            interface_id,
            timestamp: Duration::ZERO,
            original_len,
            data,
            options: vec![],
        };
        writer.write_pcapng_block(packet).unwrap();
    }
    writer.into_inner()
}

#[test]
fn counts_the_length_on_the_wire_for_each_link_type() {
    let links = [
        (DataLink::ETHERNET, ethernet(&[&[8, 0]])),
        (DataLink::RAW, vec![]),
        (DataLink::NULL, vec![2, 0, 0, 0]),
        (DataLink::LINUX_SLL, [&[0; 14][..], &[8, 0]].concat()),
        (DataLink::LINUX_SLL2, [&[8, 0][..], &[0; 18]].concat()),
    ];
    for (link, header) in links {
        let frame = [header, big_udp()].concat();
        let expected = [1, frame.len() as u64, 0, 1, 0];
        assert_eq!(totals(&pcap(link, &[frame], false), false), expected, "{link:?}");
    }
}

#[test]
fn reads_pcapng_with_several_interfaces() {
    assert_eq!(totals(&pcapng(), false), [2, 1054, 1, 1, 0]);
}

#[test]
fn scales_sflow_and_counts_what_is_not() {
    let carry = |payload: &[u8]| udp("192.0.2.1", "192.0.2.2", 40_000, payload);
    let good = datagram(0, 1, &[plain_sample(1000), plain_sample(24)]);
    let file = pcap(DataLink::RAW, &[carry(&good), big_udp(), carry(&good[..40])], true);
    assert_eq!(totals(&file, true), [1024, 102_400, 0, 1024, 0]);
    let summary = inspect(&file[..], true).unwrap();
    assert_eq!((summary.ignored, summary.malformed), (1, 1));
}

#[test]
fn an_empty_capture_counts_nothing() {
    assert_eq!(totals(&pcap(DataLink::ETHERNET, &[], true), true), [0; 5]);
}

#[test]
fn bad_files_get_clear_errors() {
    let two = pcap(DataLink::RAW, &[big_udp(), big_udp()], true);
    let cases: [(&[u8], _, _); 5] = [
        (b"", false, "not a pcap or pcapng file"),
        (&[b'x'; 100], false, "not a pcap or pcapng file"),
        (&two[..two.len() - 1], false, "after frame 1: the file is damaged or cut short"),
        (&two, true, "none of its 2 frames holds sFlow"),
        (&pcap(DataLink::AX25, &[big_udp()], true), false, "link type AX25 is not supported"),
    ];
    for (file, sflow, expected) in cases {
        let error = format!("{:#}", inspect(file, sflow).unwrap_err());
        assert!(error.starts_with(expected), "{error}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    #[test]
    fn damaged_files_give_an_error_or_consistent_counts(
        file in prop_oneof![damaged(pcapng()), damaged(pcap(DataLink::RAW, &[big_udp(), big_udp()], false))]
    ) {
        if let Ok(summary) = inspect(&file[..], false) {
            prop_assert!(summary.tcp + summary.udp + summary.icmp <= summary.packets);
        }
    }
}
