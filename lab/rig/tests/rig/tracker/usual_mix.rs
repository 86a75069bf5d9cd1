//! Floods that have the packets of ordinary traffic, and fill whole links.

use super::*;

/// Each router has 1 Mpps of ordinary traffic.
fn busy_cell(until_s: f64) -> Scene {
    scene(until_s).sampling(0..8, 4096).checked_every(199).carrier(|routers| routers.median_gbps = 6.8)
}

fn usual(pps: f64, seconds: Range<f64>) -> Traffic {
    flood(Vector::Volume, HOST, pps).during(seconds)
}

#[test]
fn it_names_only_a_host_that_fills_most_links() {
    for (routers, pps, is_named) in [(1..8, 2.8e7, true), (0..8, 1.52e7, false), (0..4, 2e7, false)] {
        let floods = [usual(pps, WARM..33.0).through(routers), usual(1e7, WARM..33.0).through(0..1)];
        let outcome = run(busy_cell(38.0).with_all(floods));
        if is_named {
            assert_eq!(outcome.assert_one(HOST, WARM..32.0, 33.0..36.0).vectors, [Vector::Volume]);
        } else {
            outcome.assert_victims([]);
        }
    }
}

#[test]
fn it_is_not_ended_when_it_sinks_below_the_share_that_named_it() {
    let scene = busy_cell(45.0).carrier(|routers| routers.median_gbps = 3.4);
    run(scene.with_all([usual(1.6e7, WARM..33.0), usual(2e6, 33.0..39.0)])).assert_one(
        HOST,
        WARM..32.0,
        41.0..43.0,
    );
}

#[test]
fn a_host_with_three_quarters_of_most_links_is_named_within_half_a_second() {
    let outcome = run(busy_cell(30.5).with(usual(2.1e7, WARM..33.0).through(1..8)));
    assert!(outcome.victims() == [net(HOST)], "the host is named late");
}

#[test]
fn neither_the_onset_of_a_crowd_nor_a_burst_names_a_host() {
    for (pps, seconds) in [(1.5e7, 1.0), (8e7, 0.05), (1.6e8, 0.05)] {
        let crowd = usual(pps, WARM..60.0).through(0..8).pulsed(seconds, 3.0);
        run(busy_cell(60.0).with(crowd)).assert_victims([]);
    }
}

#[test]
fn a_server_that_starts_in_a_flood_records_its_victim_and_no_flood_on_whole_links() {
    // With some seeds the handover reaches the new judge before the first excerpt.
    let splits = (2..=5).map(|seed| scene(50.0).layout(Layout::Split).seed(seed).checked_every(199));
    for scene in layouts(50.0).into_iter().chain(splits) {
        let restarts = [33.0, 36.0, 39.0, 42.0].map(|at_s| at_s..at_s + 0.1);
        let scene = scene.with(syn(3.2e6, WARM..45.0));
        let outcome =
            run(restarts.into_iter().fold(scene, |it, span| it.fault(span, Fault::Kill(Servers(0..1)))));
        outcome.assert_one(HOST, WARM..30.15, 47.0..48.0);
        assert_eq!(outcome.history.attacks.len(), 1, "{outcome}");
    }
}

/// Three of eight are more than f + e, and their links report just what they would of a flood with no victim.
#[test]
fn traffic_that_is_no_attack_raises_none_on_whole_links_through_a_few_routers() {
    let exempt = limited("10.1.0.0/16", Limits { is_exempt: true, ..Limits::default() });
    let the_rest = limited("0.0.0.0/0", exempt.limits);
    for listings in [[listing("10.0.0.0/8"), exempt], [listing("10.0.0.0/16"), the_rest]] {
        let scene = scene(40.0).checked_every(199).listing(listings);
        scene.with(syn(9e5, WARM..38.0).through(0..3)).run().assert_calm();
    }
}
