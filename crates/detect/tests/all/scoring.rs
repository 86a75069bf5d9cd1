use floodwatch_detect::Reporter;
use floodwatch_model::counters::{Counters, PICKS, Pick};
use floodwatch_model::names::VantageId;
use floodwatch_model::note::Relearn;
use floodwatch_model::report::Stance;
use floodwatch_model::time::UnixMs;
use proptest::prelude::*;

use crate::support::{Packet, START, Stream, Vantage, flood, normal, syn_flood, target};

#[test]
fn a_strong_flood_is_reported_in_its_seventh_slot_at_every_phase() {
    for phase in 0..5 {
        let mut vantage = Vantage::warm(1, phase);
        vantage.play(f64::from(phase) / 100.0, &normal(1.0));
        assert_eq!(vantage.play(0.2, &syn_flood(1.0)), Some(70));
    }
}

#[test]
fn no_burst_of_six_slots_is_confirmed_however_large() {
    for (sampling, size) in [(1, 2.0), (1, 1000.0), (1000, 5.0), (1000, 1000.0)] {
        let mut vantage = Vantage::warm(sampling, 1);
        for burst in [normal(1.0 + size), syn_flood(size)].iter().cycle().take(200) {
            assert_eq!(vantage.play(0.06, burst).or(vantage.play(0.57, &normal(1.0))), None);
        }
    }
}

#[test]
fn a_burst_of_normal_traffic_does_not_restart_a_floods_confirmation() {
    let mut vantage = Vantage::warm(1, 1);
    assert_eq!(vantage.play(0.06, &syn_flood(1.0)), None);
    assert_eq!(vantage.play(0.06, &[normal(99.0), syn_flood(1.0)].concat()), None);
    assert_eq!(vantage.play(0.2, &syn_flood(1.0)), Some(10));
}

#[test]
fn pulses_that_fill_a_third_of_the_time_are_a_flood() {
    let mut vantage = Vantage::warm(1, 1);
    assert!(
        (0..12).any(|_| vantage.play(0.05, &syn_flood(5.0)).or(vantage.play(0.1, &normal(1.0))).is_some())
    );
}

#[test]
fn weak_and_lookalike_floods_are_reported_within_two_seconds() {
    for sampling in [1, 1000] {
        for streams in [syn_flood(0.5), normal(3.0)] {
            assert!(Vantage::warm(sampling, 2).play(2.0, &streams).is_some());
        }
    }
}

#[test]
fn a_witness_is_calm_soon_after_a_strong_flood() {
    for (sampling, size) in [(1, 5.0), (1000, 5.0), (256, 2.0)] {
        let mut vantage = Vantage::warm(sampling, 3);
        vantage.play(3.0, &syn_flood(size));
        vantage.play(0.3, &normal(1.0));
        assert_eq!(vantage.play(3.0, &normal(1.0)), None);
    }
}

#[test]
fn a_crowd_a_lull_and_a_download_are_calm() {
    let udp_alone: Vec<_> = normal(1.0).into_iter().filter(|stream| stream.0 == Packet::Udp).collect();
    for streams in [normal(1.6), udp_alone, flood(Packet::Data, [target("100.99.0.0/24")], 0.6)] {
        assert_eq!(Vantage::warm(1, 4).play(20.0, &streams), None);
    }
}

#[test]
fn traffic_that_moves_to_udp_without_growing_is_calm() {
    let mut streams = normal(1.0);
    streams[0].0 = Packet::Udp;
    assert_eq!(Vantage::warm(1, 4).play(20.0, &streams), None);
}

#[test]
fn a_crowd_that_leans_to_udp_is_calm_but_a_flood_inside_it_is_not() {
    let mut crowd = normal(1.6);
    // UDP goes from 30% to 44% of the packets.
    crowd[2].2 -= 1.6 * 0.14;
    crowd.push((Packet::Quic, crowd[2].1, 1.6 * 0.14));
    let mut vantage = Vantage::warm(1, 4);
    assert_eq!(vantage.play(20.0, &crowd), None);
    let carpet = (0..256).map(|k| (Packet::Udp, target("198.18.0.0/16").nth(k), 0.5 / 256.0));
    assert!(vantage.play(2.0, &normal(1.6).into_iter().chain(carpet).collect::<Vec<_>>()).is_some());
}

#[test]
fn a_weak_carpet_of_udp_with_the_normal_packet_size_is_still_reported() {
    let carpet = (0..256).map(|k| target("198.18.0.0/16").nth(k));
    assert!(Vantage::warm(1, 4).play(2.0, &flood(Packet::Quic, carpet, 0.5)).is_some());
}

#[test]
fn a_class_that_triples_without_adding_traffic_is_calm() {
    let mut streams = normal(1.0);
    (streams[0].2, streams[4].2) = (0.23, 0.1);
    assert_eq!(Vantage::warm(1, 4).play(20.0, &streams), None);
}

#[test]
fn a_little_over_twice_the_volume_is_a_flood_only_if_it_lasts() {
    let mut vantage = Vantage::warm(1, 4);
    assert_eq!(vantage.play(2.0, &normal(2.4)).or(vantage.play(3.0, &normal(1.0))), None);
    assert!(vantage.play(4.5, &normal(2.4)).is_some());
}

/// Up for a second and down for a second, as a spike of a region's shared noise goes.
fn is_spike_reported(vantage: &mut Vantage, traffic: impl Fn(f64) -> Vec<Stream>) -> bool {
    let heights = (-100..100).map(|slot| 1.0 - f64::from(slot).abs() / 100.0).chain([0.0; 100]);
    heights.into_iter().any(|height| vantage.play(0.01, &traffic(height)).is_some())
}

#[test]
fn volume_that_triples_at_once_is_a_flood_but_a_passing_swell_is_not() {
    assert!(!is_spike_reported(&mut Vantage::warm(1, 4), |height| normal(1.0 + 2.0 * height)));
    assert_eq!(Vantage::warm(1, 4).play(0.2, &normal(3.0)), Some(70));
}

#[test]
fn sparse_samples_seldom_take_a_passing_move_to_udp_for_a_flood() {
    let moved = |height: f64| {
        let mut streams = normal(1.0);
        streams[..3].iter_mut().for_each(|stream| stream.2 *= 1.0 - 0.6 * height);
        streams.push((Packet::Quic, streams[0].1, 0.67 * 0.6 * height));
        streams
    };
    let reported = (0..100).filter(|&seed| is_spike_reported(&mut Vantage::warm(500, seed), moved)).count();
    assert!(reported <= 4, "{reported} of 100, where the margin is 7");
}

#[test]
fn a_witness_of_a_lasting_faint_flood_stays_one_through_a_dip() {
    let mut vantage = Vantage::warm(1, 4);
    assert!(vantage.play(10.0, &syn_flood(0.07)).is_some());
    for _ in 0..10 {
        vantage.play(0.1, &syn_flood(0.02));
        assert!(!vantage.report.anomalous.is_empty());
    }
    vantage.play(1.0, &normal(1.0));
    assert_eq!(vantage.play(3.0, &normal(1.0)), None);
}

#[test]
fn most_witnesses_with_few_samples_are_calm_half_a_second_after_a_weak_flood() {
    let lingers = |&seed: &u32| {
        let mut vantage = Vantage::warm(1000, seed);
        assert!(vantage.play(5.0, &syn_flood(0.25)).is_some());
        vantage.play(0.5, &normal(1.0));
        !vantage.report.anomalous.is_empty()
    };
    let lingering = (0..100).filter(lingers).count();
    assert!(lingering <= 15, "{lingering} of 100");
}

#[test]
fn habitual_spikes_are_muted_only_while_the_cell_is_quiet() {
    // In the last case the cell was quiet before the pulses, and no note has come since.
    for (relearn, notes, expected) in
        [(Relearn::IfLasting, 10, 2), (Relearn::No, 10, 10), (Relearn::IfLasting, 1, 10)]
    {
        let mut vantage = Vantage::warm(1, 5);
        let reported = (0..10).filter(|&pulse| {
            vantage.play(1.9, &normal(1.0));
            if pulse < notes {
                vantage.tell(relearn);
            }
            vantage.play(0.12, &normal(8.0)).is_some()
        });
        assert_eq!(reported.count(), expected);
        vantage.play(1.0, &normal(1.0));
        assert_eq!(vantage.play(0.2, &syn_flood(1.0)), Some(70));
    }
}

#[test]
fn a_dead_source_abstains_even_in_mid_flood() {
    let mut vantage = Vantage::warm(1, 6);
    vantage.play(1.0, &syn_flood(5.0));
    let sent: Vec<_> = (0..50).filter_map(|_| vantage.slot(None)).collect();
    assert_eq!(sent.len(), 10);
    assert!(sent.iter().all(|outgoing| outgoing.report.stance == Stance::Abstaining));
    assert_eq!(vantage.play(0.2, &syn_flood(5.0)), Some(70));
}

proptest! {
    #[test]
    fn senseless_counters_leave_a_baseline_that_can_be_restored(
        numbers in prop::collection::vec(prop::array::uniform8(prop_oneof![Just(0), 0..9u64, any::<u64>()]), 1..4),
    ) {
        let mut reporter = Reporter::new(VantageId(0), 3, Default::default(), None);
        for (slot, &[samples, packets, bytes, udp, icmp, syn, sources, top]) in (0..600).zip(numbers.iter().cycle()) {
            let top = [Some((target("192.0.2.0/24"), top)); 4];
            let picks = [Some(Pick { target: target("192.0.2.0/24"), kind: None }); PICKS];
            let counters = Counters { samples, packets, bytes, udp, icmp, syn, sources, top, picks, ..Counters::default() };
            reporter.on_slot(UnixMs(START.0 + 10 * slot), Some(&counters));
        }
        let mut restored = Vantage::new(1, 0, reporter.baseline());
        restored.slot(Some(&[]));
        prop_assert!(restored.reporter.baseline().is_some());
    }
}
