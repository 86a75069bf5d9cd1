//! Exports that are lost, and routers that sample less in a flood.

use super::*;

#[test]
fn a_size_is_right_while_a_collector_drops_most_datagrams() {
    for format in [Format::Sflow, Format::IpfixPackets, Format::Ipfix, Format::Netflow9, Format::Netflow5] {
        println!("{format:?}");
        for loss in [0.3, 0.7] {
            println!("{loss:?}");
            let scene = scene(80.0).exporting(0..8, format, 5.0).with(forged(2e6, 35.0..50.0));
            let outcome = scene.fault(34.0..58.0, Fault::Lossy(Collectors(0..1), loss)).run();
            assert_true_to(outcome.assert_one(HOST, 35.0..41.5, 52.0..70.0), 2e6, 35.0..50.0);
        }
    }
}

#[test]
fn an_attack_ends_in_time_behind_routers_that_have_backed_off_to_1_in_131_072() {
    for format in [Format::Sflow, Format::IpfixPackets] {
        println!("{format:?}");
        let scene = scene(90.0).exporting(0..8, format, 0.0).with(forged(2e7, WARM..45.0));
        let outcome = scene.backing_off(0..8, 32.0, 128).run();
        assert_true_to(outcome.assert_one(HOST, WARM..30.2, 47.0..62.0), 2e7, WARM..45.0);
    }
}

fn on_lossy_path(sources: u32, seed: u64) -> Scene {
    let flood = long_flows(sources, 2e6, 40.0..110.0).through(0..2);
    let scene = scene(155.0).seed(seed).exporting(0..8, Format::Ipfix, 10.0).with(flood);
    scene.fault(20.0..155.0, Fault::Exports { routers: 0..2, loss: 0.04, delay_s: 0.0 })
}

#[test]
fn on_a_path_that_always_loses_some_the_loss_of_all_long_flows_ends_no_attack() {
    for seed in 1..4 {
        // The flood's flows leave together, every 11 s.
        let outages = on_lossy_path(10, seed).fault(60.5..63.0, Fault::Silence(0..2));
        let outcome = outages.fault(82.5..85.0, Fault::Silence(0..2)).run();
        // It takes a timeout for the watermark, one for what may be lost, and the calm that ends a thin flood.
        outcome.assert_one(HOST, 50.0..74.0, 112.0..153.0);
    }
}

#[test]
fn a_flood_that_stops_just_after_a_first_loss_ends_though_losses_go_on() {
    let scene = scene(110.0).exporting(0..8, Format::Netflow9, 10.0).with(long_flows(300, 1e6, 40.0..70.0));
    let losses = Fault::Exports { routers: 0..8, loss: 0.03, delay_s: 0.0 };
    let outcome = scene.fault(65.0..110.0, losses).run();
    assert_true_to(outcome.assert_one(HOST, 50.0..52.0, 72.0..100.0), 1e6, 40.0..70.0);
}

#[test]
fn the_samples_that_make_up_for_a_hole_make_no_peak() {
    for format in [Format::Sflow, Format::IpfixPackets] {
        for onset_s in [33.0, 35.1, 35.4, 35.8] {
            println!("{format:?} from {onset_s} s");
            let scene =
                scene(44.0).exporting(0..8, format, 0.0).with(forged(1.5e6, onset_s..40.0).through(0..3));
            let outcome = scene.fault(35.0..35.9, Fault::Silence(0..8)).run();
            assert_true_to(outcome.assert_one(HOST, onset_s..36.2, 42.0..43.5), 1.5e6, onset_s..40.0);
        }
    }
}

#[test]
fn datagrams_that_overtake_each_other_are_no_loss() {
    for format in [Format::Ipfix, Format::Netflow9, Format::Netflow5] {
        println!("{format:?}");
        let scene = scene(70.0).exporting(0..8, format, 5.0).with(forged(2e6, 35.0..50.0));
        let outcome = scene.fault(34.0..70.0, Fault::Shuffled { routers: 0..8, within_s: 0.1 }).run();
        assert_true_to(outcome.assert_one(HOST, 35.0..41.5, 52.0..66.0), 2e6, 35.0..50.0);
    }
}

/// The routers' sFlow is late by so much until the path recovers at once, and new datagrams overtake the old.
fn overtaken(delay_s: f64) -> Scene {
    let delay = Fault::Exports { routers: 0..8, loss: 0.0, delay_s };
    scene(50.0).carrier(|routers| routers.flush_ms = 100.0).fault(34.0..40.0, delay)
}

#[test]
fn sflow_that_was_overtaken_counts_once() {
    for (delay_s, pps) in [(0.9, 1e5), (1.5, 1e6), (2.2, 1e6), (3.8, 1e5)] {
        let outcome = overtaken(delay_s).with(forged(pps, WARM..46.0)).run();
        let peak = outcome.assert_one(HOST, WARM..31.0, 48.0..50.0).peak;
        assert!((peak.pps as f64) < 1.18 * pps, "it counts twice behind {delay_s} s: {outcome}");
    }
}

#[test]
fn a_backlog_that_was_overtaken_makes_no_flood_of_a_service_in_any_format() {
    for format in [Format::Sflow, Format::IpfixPackets, Format::Ipfix, Format::Netflow9, Format::Netflow5] {
        println!("{format:?}");
        let hub = Blend::new(200.0, vec![(1.0, bare(packet::GRE, [600; 2]))]);
        let traffic = [service(Role::Tunnel, "10.3.2.3", 2e5).packets(hub), forged(1e6, WARM..52.0)];
        let scene = scene(70.0).exporting(0..8, format, 5.0).with_all(traffic);
        // What is sent from 36 s to 46 s arrives just before 48 s.
        let outcome = scene.fault(36.0..46.0, Fault::Held { routers: 0..8, period_s: 12.0 }).run();
        assert_true_to(outcome.assert_one(HOST, WARM..36.5, 54.0..70.0), 1e6, WARM..52.0);
    }
}

#[test]
fn a_flood_that_only_overtaken_datagrams_show_is_recorded() {
    let outcome = overtaken(3.8).with(forged(6e5, 37.0..39.5)).run();
    assert_true_to(outcome.assert_one(HOST, 40.8..41.5, 41.0..50.0), 6e5, 37.0..39.5);
}

#[test]
fn overtaken_datagrams_of_a_flood_that_is_over_raise_no_attack_on_whole_links() {
    let outcome = overtaken(3.8).with(forged(4e6, WARM..38.0)).run();
    assert_true_to(outcome.assert_one(HOST, WARM..30.2, 40.0..50.0), 4e6, WARM..38.0);
    assert_eq!(outcome.history.attacks.len(), 1, "{outcome}");
}

#[test]
#[should_panic(expected = "and not")]
fn limit_an_end_is_dated_early_if_its_last_exports_come_after_two_seconds_of_newer_calm() {
    let delay = Fault::Exports { routers: 0..8, loss: 0.0, delay_s: 6.0 };
    let outcome = scene(48.0).with(forged(2e6, WARM..38.0)).fault(36.0..38.5, delay).run();
    assert_true_to(outcome.attacks()[0], 2e6, WARM..38.0);
}
