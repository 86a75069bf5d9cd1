//! What a vantage names in its first report of a flood, and a second later.

use std::collections::BTreeSet;

use floodwatch_model::target::Target;
use floodwatch_model::verdict::FloodKind;

use crate::support::{NORMAL_PACKETS, Packet, Stream, Vantage, flood, normal, target};

fn assert_names(streams: &[Stream], kind: Option<FloodKind>, targets: &[Target]) {
    let mut vantage = Vantage::warm(1, 0);
    for seconds in [0.07, 1.0] {
        assert!(vantage.play(seconds, streams).is_some());
        assert_eq!(vantage.report.kind, kind);
        let named: BTreeSet<_> = vantage.report.targets.iter().flatten().collect();
        assert_eq!(named, targets.iter().collect());
    }
}

#[test]
fn names_the_kind_and_the_prefix_in_both_families() {
    for (packet, kind) in [
        (Packet::Syn, FloodKind::Syn),
        (Packet::Udp, FloodKind::Udp),
        (Packet::Reflected, FloodKind::Amplification),
    ] {
        // The last is the link's busiest prefix anyway.
        for victim in ["203.0.113.0/24", "2001:db8:7::/48", "100.64.0.0/24"].map(target) {
            assert_names(&flood(packet, [victim], 2.0), Some(kind), &[victim]);
        }
    }
}

#[test]
fn names_a_carpet_by_its_wide_prefix() {
    let v4 = |count: u32| (0..count).map(|k| Target::of([198, 18, k as u8, 0].into())).collect::<Vec<_>>();
    let v6 = (0..256).map(|k| Target::of([0x2001, 0xdb8, 0x700 + k, 0, 0, 0, 0, 0].into())).collect();
    for (victims, wide) in [(v4(16), "198.18.0.0/20"), (v4(256), "198.18.0.0/16"), (v6, "2001:db8:700::/40")]
    {
        let mut vantage = Vantage::warm(1, 0);
        vantage.play(0.07, &flood(Packet::Udp, victims, 4.0));
        assert_eq!(vantage.report.targets[0], Some(target(wide)));
    }
}

#[test]
fn scattered_victims_do_not_widen_to_their_neighbours() {
    for count in 2..=6 {
        let victims: Vec<_> = (0..count).map(|k| Target::of([198, 18, 40 * k, 0].into())).collect();
        for sampling in [1, 100, 1000] {
            let mut vantage = Vantage::warm(sampling, count.into());
            for _ in 0..40 {
                vantage.play(0.05, &flood(Packet::Udp, victims.clone(), 6.0));
                assert!(vantage.report.targets.iter().flatten().all(|named| victims.contains(named)));
            }
            assert_eq!(vantage.report.targets.iter().flatten().count(), victims.len());
        }
    }
}

#[test]
fn more_of_everything_names_nothing() {
    assert_names(&normal(4.0), None, &[]);
}

#[test]
fn a_prefix_that_holds_every_customer_is_named_for_a_carpet_but_not_for_a_burst() {
    let spread =
        |packet, size: f64| (0..16).map(move |k| (packet, Target::of([100, 64, k, 0].into()), size / 16.0));
    let usual: Vec<_> = spread(Packet::Data, 1.0).collect();
    for (packet, expected) in [(Packet::Data, None), (Packet::Udp, Some(target("100.64.0.0/20")))] {
        let mut vantage = Vantage::new(1, 0, None);
        vantage.play(4.0, &usual);
        vantage.play(0.05, &spread(packet, 20.0).chain(usual.clone()).collect::<Vec<_>>());
        assert_eq!(vantage.report.targets[0], expected);
    }
}

#[test]
fn reports_the_excess_rate() {
    let mut vantage = Vantage::warm(1, 0);
    vantage.play(0.07, &flood(Packet::Reflected, [target("203.0.113.0/24")], 5.0));
    let pps = 5.0 * NORMAL_PACKETS * 100.0;
    assert!((f64::from(vantage.report.excess_pps) / pps - 1.0).abs() < 0.02);
    assert!((f64::from(vantage.report.excess_kbps) / (pps * 9.6) - 1.0).abs() < 0.02);
}
