//! Exports that wait on their way.

use super::*;

const PROMPT: [Format; 2] = [Format::Sflow, Format::IpfixPackets];

#[test]
fn a_flood_whose_samples_are_all_seconds_late_is_named_as_they_come() {
    for format in PROMPT {
        println!("{format:?}");
        let late = Fault::Exports { routers: 0..3, loss: 0.0, delay_s: 2.6 };
        let scene = scene(55.0).exporting(0..8, format, 0.0).with(forged(6e5, 35.0..45.0).through(0..3));
        let outcome = scene.fault(28.0..55.0, late).run();
        assert_true_to(outcome.assert_one(HOST, 37.6..37.9, 49.0..52.0), 6e5, 35.0..45.0);
    }
}

#[test]
fn a_flood_in_lumps_five_seconds_apart_is_named_in_the_first() {
    for format in PROMPT {
        println!("{format:?}");
        let scene = scene(70.0).exporting(0..8, format, 0.0).with(forged(6e5, 36.0..52.0).through(0..3));
        let outcome = scene.fault(25.0..70.0, Fault::Held { routers: 0..3, period_s: 5.0 }).run();
        assert_true_to(outcome.assert_one(HOST, 39.9..40.2, 54.0..62.0), 6e5, 36.0..52.0);
    }
}

#[test]
fn a_backlog_makes_no_flood_of_a_service() {
    for format in PROMPT {
        println!("{format:?}");
        let hub = Blend::new(200.0, vec![(1.0, bare(packet::GRE, [600; 2]))]);
        let services = [service(Role::Tunnel, HOST, 2e5).packets(hub), service(Role::Game, "10.2.2.3", 3e5)];
        let scene = scene(60.0).exporting(0..8, format, 0.0).with_all(services);
        scene.fault(40.0..50.0, Fault::Held { routers: 0..8, period_s: 10.0 }).run().assert_calm();
    }
}

#[test]
fn a_stall_of_the_path_or_of_the_collector_adds_nothing_to_a_peak() {
    for format in [Format::Sflow, Format::IpfixPackets, Format::Ipfix, Format::Netflow9] {
        println!("{format:?}");
        for stall in [Fault::Held { routers: 0..8, period_s: 8.0 }, Fault::Pause(Collectors(0..1))] {
            println!("{stall:?}");
            let scene = scene(75.0).exporting(0..8, format, 5.0).with(long_flows(300, 5e5, WARM..60.0));
            let outcome = scene.fault(40.0..48.0, stall).run();
            assert_true_to(outcome.assert_one(HOST, WARM..36.5, 62.0..73.0), 5e5, WARM..60.0);
        }
    }
}

/// So many of twelve routers export every 2 s, and some links get so many times their usual traffic.
fn behind_lumpy_routers(lumpy: usize, times: f64, routers: Range<usize>) -> Outcome {
    let pps = (times - 1.0) * 1.03e5 * routers.len() as f64;
    let more = flood(Vector::Volume, "12.0.0.0/6", pps).through(routers).during(45.0..65.0);
    let scene = scene(65.0).routers(12).with(more);
    scene.fault(20.0..65.0, Fault::Held { routers: 0..lumpy, period_s: 2.0 }).run()
}

#[test]
fn behind_lumpy_routers_a_crowd_reads_clear_and_a_flood_of_the_usual_mix_does_not() {
    assert_eq!(behind_lumpy_routers(5, 2.0, 0..12).assert_calm().clear_s(40.0..65.0), 25.0);
    assert_eq!(behind_lumpy_routers(8, 3.3, 0..8).clear_s(49.0..65.0), 0.0);
}

#[test]
fn a_collector_that_restarts_behind_a_queue_dates_its_flood_and_adds_none_on_whole_links() {
    for (layout, down) in
        [(Layout::Single, 37.0..39.0), (Layout::Twins, 39.0..43.5), (Layout::Twins, 33.0..44.8)]
    {
        println!("{layout:?}, down during {down:?}");
        let scene = scene(55.0).layout(layout).with(forged(4e6, 35.0..40.0));
        let scene = scene.fault(34.0..55.0, Fault::Lagging(Collectors(0..1), 5.0));
        let outcome = scene.fault(down, Fault::Kill(Collectors(0..1))).run();
        assert_true_to(outcome.assert_one(HOST, 35.0..40.5, 42.0..54.0), 4e6, 35.0..40.0);
        assert_eq!(outcome.history.attacks.len(), 1, "{outcome}");
    }
}

#[test]
fn a_sudden_delay_is_no_correction_of_a_clock_that_was_ahead_by_as_much() {
    let scene =
        scene(45.0).exporting(0..8, Format::IpfixPackets, 0.0).with(forged(3e5, WARM..39.0).through(0..3));
    let outcome = scene.fault(36.0..45.0, Fault::Lagging(Collectors(0..1), 1.1)).run();
    assert_true_to(outcome.assert_one(HOST, WARM..31.0, 41.0..45.0), 3e5, WARM..39.0);
}

#[test]
fn a_flood_whose_only_collector_misses_its_end_is_not_also_recorded_on_whole_links() {
    let scene =
        scene(60.0).with(forged(4e6, WARM..40.0)).fault(32.0..60.0, Fault::Lagging(Collectors(0..1), 0.8));
    let outcome = scene.fault(38.0..40.1, Fault::Wipe(Collectors(0..1))).run();
    assert_eq!(outcome.history.attacks.len(), 1, "{outcome}");
}

#[test]
fn queued_samples_from_before_an_adoption_date_the_floods_end() {
    let scene =
        scene(55.0).with(forged(4e6, WARM..40.0)).fault(32.0..55.0, Fault::Lagging(Collectors(0..1), 3.0));
    let outcome = scene.fault(38.0..41.0, Fault::Kill(Collectors(0..1))).run();
    assert_true_to(outcome.attacks()[0], 4e6, WARM..40.0);
}

#[test]
fn witnesses_whose_records_become_late_or_are_nearly_all_lost_end_no_attack() {
    for format in [Format::Sflow, Format::IpfixPackets, Format::Netflow9] {
        for (loss, delay_s) in [(0.0, 2.5), (0.0, 8.0), (0.0, 25.0), (0.9, 0.0), (0.99, 0.0)] {
            let scene = scene(110.0).exporting(0..8, format, 5.0).with(forged(1e5, WARM..75.0).through(0..3));
            let outcome = scene.fault(45.0..110.0, Fault::Exports { routers: 0..3, loss, delay_s }).run();
            let attack = outcome.assert_victims([HOST]).attacks()[0];
            assert!(attack.shown.end > 75.0, "{format:?}, {loss}, {delay_s}: {outcome}");
        }
    }
}

#[test]
fn cached_flows_from_before_an_adoption_date_the_floods_end() {
    for (timeout_s, at_s) in [(5.0, 131.0), (15.0, 134.0), (15.0, 140.0), (60.0, 131.0)] {
        for flood in [forged(2e5, 100.0..130.0), long_flows(300, 2e5, 100.0..130.0)] {
            let scene = scene(210.0).checked_every(1999).exporting(0..8, Format::Ipfix, timeout_s);
            let outcome = scene.with(flood).fault(at_s..at_s + 1.0, Fault::Kill(Collectors(0..1))).run();
            let ended_s = outcome.assert_one(HOST, 100.0..117.0, 132.0..205.0).dated.end;
            assert!((129.0..131.0).contains(&ended_s), "{outcome}");
        }
    }
}
