//! Exports that are known to be read wrongly. Each test asks for the right reading, and is expected to fail.

use etherparse::PacketBuilder;
use floodwatch_model::header::Header;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::UnixMs;

use crate::agent::Agent;
use crate::build::{Head, datagram, raw_header};
use crate::exporter::{flow, number};
use crate::missing::each_10_ms;
use crate::timing::delayed;
use crate::trace::play;

/// VRF 0 is the default table. A VPN in VRF 9 uses the same address, and gets nine times as much.
#[test]
#[should_panic = "10.00 times the truth"]
fn limit_a_flood_inside_a_vpn_is_booked_to_the_same_public_address() {
    let record = |ms: u64| {
        let vrf = if ms.is_multiple_of(100) { 0 } else { 9 };
        flow(9, 1, &[number(34, 4, 100), number(234, 4, vrf), number(235, 4, vrf)])
    };
    let times = play(each_10_ms(&[], 9000, record)).victim_pps(2000..8000) / 1e3;
    assert!(times < 1.15, "{times:.2} times the truth");
}

#[test]
#[should_panic = "150 s late"]
fn known_bug_copies_that_are_over_two_minutes_late_count_again() {
    let originals = Agent { flood: (10_000..20_000, 1e6), ..Agent::default() }.run(0..200_000);
    let to_victim = |arrivals| play(arrivals).given.iter().map(|it| it.to_victim).sum::<f64>();
    let once = to_victim(originals.clone());
    for late_s in [100, 150] {
        let copies = originals.iter().filter(|(micros, _)| *micros < 30_000_000).cloned().collect();
        let times = to_victim([originals.clone(), delayed(copies, |_| 1000 * late_s)].concat()) / once;
        assert!(times < 1.1, "with copies that are {late_s} s late, the flood counts {times:.2} times");
    }
}

/// An attack's pcap is written from these headers.
#[test]
#[should_panic = "left: (46, Some(9))"]
fn known_bug_a_header_lacks_the_flag_urg_and_the_length_of_a_padded_packet() {
    let mut packet = Vec::new();
    let tcp = PacketBuilder::ipv4([192, 0, 2, 1], [203, 0, 113, 9], 64).tcp(40_000, 443, 1, 1024);
    tcp.fin().psh().urg(1).write(&mut packet, &[]).unwrap();
    let send = |count: u32| {
        let sample = Head { sequence: count, ..Head::PLAIN }.sample(&[&raw_header(11, 40, &packet)]);
        (10_000 * u64::from(count), datagram(0, count, 10 * count, &[sample]))
    };
    let trace = play((1..100).map(send).collect());
    let sample = trace.given.iter().flat_map(|it| &it.samples).next().unwrap();
    let header = Header::of(sample, VantageId(1), UnixMs(0));
    assert_eq!((header.length, header.tcp_flags), (40, Some(0x29)));
}
