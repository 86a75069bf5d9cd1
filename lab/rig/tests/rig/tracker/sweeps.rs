//! Faults that fall between two records of a flow cache.

use super::*;

/// Thirty flows, each exported once in a timeout.
fn long_flows(until_s: f64, timeout_s: f64, seconds: Range<f64>) -> Scene {
    let scene = scene(until_s).exporting(0..8, Format::Ipfix, timeout_s).checked_every(199);
    scene.with(ntp(2e5, seconds).sources(30))
}

#[test]
fn a_restart_whose_server_returns_late_ends_no_attack() {
    let scene = long_flows(260.0, 50.0, 60.0..160.0).fault(113.0..113.1, Fault::Kill(ALL_SENDERS));
    run(scene.fault(113.0..136.0, Fault::Kill(Servers(0..1)))).assert_one(HOST, 110.0..112.0, 162.0..227.0);
}

#[test]
fn nor_does_a_move_of_the_caches_to_another_collector_or_cell() {
    let moves = [
        Change::Move { routers: 0..8, collectors: vec![1] },
        Change::Recell { routers: 0..8, cell: "other" },
    ];
    for change in moves {
        run(long_flows(190.0, 30.0, 70.0..130.0).change(103.0, change)).assert_one(
            HOST,
            100.0..102.0,
            132.0..177.0,
        );
    }
}

#[test]
fn caches_that_fall_silent_keep_their_attack_open() {
    for (timeout_s, sources) in [(1.0, u32::MAX), (5.0, u32::MAX), (10.0, 30)] {
        let scene = scene(200.0).exporting(0..8, Format::Ipfix, timeout_s).checked_every(199);
        let flood = ntp(3e5, 60.0..159.0).through(1..4).sources(sources);
        run(scene.with(flood).fault(90.0..140.0, Fault::Silence(1..4))).assert_one(
            HOST,
            60.0..72.0,
            159.0..185.0,
        );
    }
}

#[test]
fn a_pause_adds_nothing_to_the_peak_of_cached_flows() {
    for (sources, pause_s) in [20, 3000].into_iter().flat_map(|it| [0.5, 3.0, 8.0, 20.0].map(|s| (it, s))) {
        let scene = scene(105.0).exporting(0..8, Format::Ipfix, 5.0).inactive_timeout(0..8, 1.0);
        let scene = scene.checked_every(199).with(ntp(1e6, 40.0..90.0).sources(sources));
        let outcome = run(scene.fault(56.0..56.0 + pause_s, Fault::Pause(ALL_SENDERS)));
        let peak = outcome.assert_one(HOST, 40.0..47.0, 90.0..105.0).peak.pps;
        assert!((850_000..1_250_000).contains(&peak), "{sources} flows, {pause_s} s: {outcome}");
    }
}

#[test]
fn a_cache_that_first_shows_itself_in_a_flood_gives_that_its_size_at_once() {
    for until_s in [45.0, 70.0] {
        let scene = scene(until_s).exporting(0..8, Format::Ipfix, 2.0).inactive_timeout(0..8, 0.25);
        let outcome = run(scene.checked_every(199).with(ntp(2e6, 40.0..60.0).sources(40)));
        assert_peak(outcome.assert_victims([HOST]).attacks()[0], 2e6, 0.1);
    }
}

#[test]
fn a_flow_that_floods_again_or_harder_is_named_as_its_record_arrives() {
    for (first_pps, again_s) in [(4e5, 132.0), (4e5, 147.0), (300.0, 101.0), (300.0, 132.0)] {
        let flows = |pps, seconds| ntp(pps, seconds).sources(60);
        let scene = scene(again_s + 6.0).exporting(0..8, Format::Ipfix, 30.0).inactive_timeout(0..8, 1.0);
        let floods = [flows(first_pps, 70.0..100.0), flows(4e5, again_s..again_s + 3.0)];
        let outcome = run(scene.checked_every(199).with_all(floods));
        let is_named = |it: &&Attack| it.shown.start < again_s + 5.5 && it.dated.end > again_s + 2.0;
        assert!(outcome.attacks().iter().any(is_named), "from {again_s} s: {outcome}");
    }
}

#[test]
fn one_lost_datagram_of_long_flows_ends_no_attack_and_losses_do_not_keep_it_open() {
    let scene = long_flows(180.0, 10.0, 70.0..150.0);
    let sweep_lost =
        |scene: Scene| scene.fault(118.0..124.0, Fault::Exports { routers: 0..8, loss: 0.3, delay_s: 0.0 });
    let always_lossy =
        scene.clone().fault(0.0..180.0, Fault::Exports { routers: 0..8, loss: 0.035, delay_s: 0.0 });
    for scene in [sweep_lost(scene), always_lossy.clone(), sweep_lost(always_lossy)] {
        run(scene).assert_one(HOST, 80.0..92.0, 150.0..175.0);
    }
}

#[test]
fn cached_flows_that_waited_out_a_pause_are_no_flood_now() {
    let outcome = run(long_flows(80.0, 1.0, 52.0..55.0).fault(50.0..70.0, Fault::Pause(ALL_SENDERS)));
    let attack = outcome.assert_one(HOST, 70.0..71.5, 70.0..71.5);
    assert_dated(attack, 52.0..55.0, 1.0);
    assert!(attack.shown.is_empty(), "it was shown as open: {attack}");
}
