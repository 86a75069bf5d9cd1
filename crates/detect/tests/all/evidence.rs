//! What a vantage names in its first report of a flood, and a second later.

use std::collections::BTreeSet;

use floodwatch_model::target::Target;
use floodwatch_model::verdict::FloodKind;

use crate::support::{NORMAL_PACKETS, Packet, Stream, Vantage, flood, normal, syn_flood, target};

const KINDS: [(Packet, FloodKind); 3] = [
    (Packet::Syn, FloodKind::Syn),
    (Packet::Udp, FloodKind::Udp),
    (Packet::Reflected, FloodKind::Amplification),
];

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
    for (packet, kind) in KINDS {
        // The last is the link's busiest prefix anyway.
        for victim in ["203.0.113.0/24", "2001:db8:7::/48", "100.64.0.0/24"].map(target) {
            assert_names(&flood(packet, [victim], 2.0), Some(kind), &[victim]);
        }
    }
}

/// All that two vantages name during the first seconds of a flood of 5x. A collision in the sketch of
/// usual shares may hide a target from one.
fn ever_named(sampling: u64, seconds: u32, packet: Packet, victims: &[Target]) -> BTreeSet<Target> {
    let (streams, mut named) = (flood(packet, victims.to_vec(), 4.0), BTreeSet::new());
    for mut vantage in [0, 1].map(|seed| Vantage::warm(sampling, seed)) {
        for _ in 0..20 * seconds {
            vantage.play(0.05, &streams);
            named.extend(vantage.report.targets.iter().flatten());
        }
    }
    named
}

#[test]
fn names_a_carpet_by_its_own_prefix_and_none_wider() {
    for wide in ["198.18.0.0/20", "198.18.64.0/18", "198.18.0.0/16", "172.16.0.0/12", "2001:db8:700::/41"] {
        let wide = target(wide);
        let victims: Vec<_> = (0..1 << wide.width()).map(|k| wide.nth(k)).collect();
        for sampling in [1, 1000] {
            let named = ever_named(sampling, 1, Packet::Udp, &victims);
            assert!(named.contains(&wide) && named.iter().all(|&it| wide.contains(it)), "{named:x?}");
        }
    }
}

#[test]
fn scattered_victims_are_all_named_and_their_neighbours_never() {
    for (wide, count) in [2, 6, 8, 14, 32].map(|count| ("198.18.0.0/16", count)).into_iter().chain([
        ("198.18.0.0/20", 6),
        ("2001:db8:700::/40", 14),
        ("2001:db8::/32", 14),
    ]) {
        let wide = target(wide);
        let victims: Vec<_> = (0..count).map(|k| wide.nth((k << wide.width()) / count)).collect();
        for sampling in [1, 100, 1000] {
            let named = ever_named(sampling, 5, Packet::Syn, &victims);
            assert_eq!(named, victims.iter().copied().collect(), "{count} at 1 in {sampling}");
        }
    }
}

#[test]
fn a_flood_on_a_quarter_of_a_prefix_does_not_name_it() {
    let victims: Vec<_> = (0..64).map(|k| target("198.18.0.0/16").nth(4 * k)).collect();
    for sampling in [1, 100, 1000] {
        assert!(ever_named(sampling, 5, Packet::Udp, &victims).iter().all(|named| victims.contains(named)));
    }
}

#[test]
fn a_burst_of_normal_traffic_during_a_flood_is_no_target_but_a_second_flood_is() {
    let (victim, other) = (target("203.0.113.0/24"), target("198.18.16.0/24"));
    let both = |size| [syn_flood(4.0), vec![(Packet::Data, other, size)]].concat();
    let mut vantage = Vantage::warm(1, 0);
    for _ in 0..3 {
        for (seconds, size) in [(0.02, 100.0)].into_iter().chain([(0.05, 0.0); 20]) {
            vantage.play(seconds, &both(size));
            assert!(!vantage.report.targets.contains(&Some(other)));
        }
    }
    vantage.play(1.5, &both(2.0));
    assert!([victim, other].iter().all(|&hit| vantage.report.targets.contains(&Some(hit))));
}

#[test]
fn sampling_gives_a_lookalike_flood_no_other_kind() {
    for seed in 0..100 {
        let mut vantage = Vantage::warm(4000, seed);
        for _ in 0..40 {
            vantage.play(0.05, &normal(5.0));
            assert!(matches!(vantage.report.kind, None | Some(FloodKind::Volume)), "seed {seed}");
        }
        assert_eq!(vantage.report.kind, Some(FloodKind::Volume), "seed {seed}");
    }
}

#[test]
fn more_of_everything_is_volume_and_names_no_prefix() {
    assert_names(&normal(4.0), Some(FloodKind::Volume), &[]);
}

/// As a judge counts it.
fn vote(vantage: &Vantage) -> Option<FloodKind> {
    vantage.report.kind.map(|kind| if kind == FloodKind::Carpet { FloodKind::Udp } else { kind })
}

#[test]
fn a_burst_changes_no_kind_wherever_it_falls() {
    let victim = [target("203.0.113.0/24")];
    for (packet, kind) in KINDS {
        let alone = flood(packet, victim, 1.1);
        let both = [normal(99.0), alone.clone()].concat();
        for lead_s in [0.0, 0.01, 0.03, 0.5] {
            let mut vantage = Vantage::warm(1, 0);
            vantage.play(lead_s, &alone);
            for slot in 0..30 {
                vantage.slot(Some(if slot < 6 { &both } else { &alone }));
                assert!(vote(&vantage).is_none_or(|named| named == kind), "{kind:?} after {lead_s} s");
            }
            assert_eq!(vote(&vantage), Some(kind));
        }
    }
}

#[test]
fn a_lookalike_flood_that_leans_to_udp_is_still_volume() {
    let leaning = [normal(3.5), vec![(Packet::Quic, target("100.67.0.0/24"), 0.8)]].concat();
    let mut vantage = Vantage::warm(1, 0);
    assert!(vantage.play(0.5, &leaning).is_some());
    assert_eq!(vantage.report.kind, Some(FloodKind::Volume));
}

#[test]
fn udp_of_the_usual_size_is_named_by_its_first_witness_report() {
    let victim = target("203.0.113.0/24");
    assert_names(&flood(Packet::Quic, [victim], 2.0), Some(FloodKind::Udp), &[victim]);
}

#[test]
fn the_kind_follows_a_flood_that_changes() {
    let mut vantage = Vantage::warm(1, 0);
    vantage.play(3.0, &syn_flood(20.0));
    vantage.play(1.0, &flood(Packet::Udp, [target("192.0.2.0/24")], 2.0));
    assert_eq!(vote(&vantage), Some(FloodKind::Udp));
}

#[test]
fn a_far_larger_flood_that_has_ended_is_forgotten_in_half_a_second() {
    let small = flood(Packet::Udp, [target("192.0.2.0/24")], 2.0);
    let [mut alone, mut after] = [(); 2].map(|()| Vantage::warm(1, 0));
    after.play(3.0, &syn_flood(60.0));
    for vantage in [&mut alone, &mut after] {
        vantage.play(0.5, &small);
    }
    assert_eq!((vote(&after), after.report.targets), (vote(&alone), alone.report.targets));
    assert!(after.report.excess_pps.abs_diff(alone.report.excess_pps) < alone.report.excess_pps / 10);
}

#[test]
fn a_prefix_that_holds_every_customer_is_named_for_a_carpet_but_not_for_a_burst() {
    let spread =
        |packet, size: f64| (0..16).map(move |k| (packet, Target::of([100, 64, k, 0].into()), size / 16.0));
    let usual: Vec<_> = spread(Packet::Data, 1.0).collect();
    for (packet, expected) in [(Packet::Data, None), (Packet::Udp, Some(target("100.64.0.0/20")))] {
        let mut vantage = Vantage::new(1, 0, None);
        vantage.play(4.0, &usual);
        vantage.play(0.1, &spread(packet, 20.0).chain(usual.clone()).collect::<Vec<_>>());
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
