//! Exports that are known to be read wrongly. Each test asks for the right reading, and is expected to fail.

use etherparse::PacketBuilder;
use floodwatch_model::header::Header;
use floodwatch_model::link::Abstention::NoSamples;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::UnixMs;

use crate::agent::Agent;
use crate::build::{Head, datagram, raw_header};
use crate::exporter::{flow, number};
use crate::missing::each_10_ms;
use crate::timing::delayed;
use crate::trace::play;

const PPS: f64 = 100_000.0;

/// VRF 0 is the default table. A VPN in VRF 9 uses the same address, and gets nine times as much.
#[test]
#[should_panic = "10.00 times the truth"]
fn known_bug_a_flood_inside_a_vpn_is_booked_to_the_same_public_address() {
    let record = |ms: u64| {
        let vrf = if ms.is_multiple_of(100) { 0 } else { 9 };
        flow(9, 1, &[number(34, 4, 100), number(234, 4, vrf), number(235, 4, vrf)])
    };
    let times = play(each_10_ms(&[], 9000, record)).victim_pps(2000..8000) / 1e3;
    assert!(times < 1.15, "{times:.2} times the truth");
}

/// The queue grows to 1.3 s, and then stands for 100 minutes.
#[test]
#[should_panic = "at 5980000 ms"]
fn known_bug_a_standing_queue_supports_clear_in_the_end() {
    let arrivals = Agent { calm_pps: PPS, ..Agent::default() }.run(0..6_000_000);
    let trace = play(delayed(arrivals, |ms| (ms.saturating_sub(30_000) / 12).min(1300)));
    trace.assert_status(50_000..2_000_000, Err(NoSamples));
    trace.assert_status(5_980_000..6_000_000, Err(NoSamples));
}

#[test]
#[should_panic = "150 s late"]
fn known_bug_copies_that_are_over_two_minutes_late_count_again() {
    let originals = Agent { flood: (10_000..20_000, 10.0 * PPS), ..Agent::default() }.run(0..200_000);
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
