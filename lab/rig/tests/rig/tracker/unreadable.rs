//! A router that is heard, but has records that cannot be read, could be missing a flood.

use super::*;

const ALL: Fault = Fault::Unreadable(0..8);

fn ipfix(until_s: f64) -> [Scene; 3] {
    layouts(until_s).map(|scene| scene.exporting(0..8, Format::IpfixSections, 0.0))
}

fn restart(scene: Scene, at_s: f64, fault: fn(Machines) -> Fault) -> Scene {
    scene.fault(at_s..at_s + 0.01, fault(ALL_SENDERS))
}

#[test]
fn a_fault_that_hides_a_flood_does_not_end_its_attack() {
    for scene in ipfix(80.0) {
        let scene = scene.with_all([WARM..40.0, 60.0..70.0].map(|it| ntp(1e6, it))).fault(40.0..60.0, ALL);
        for scene in [scene.clone(), restart(scene, 40.0, Fault::Wipe)] {
            run(scene).assert_one(HOST, WARM..30.15, 72.0..73.0);
        }
    }
}

#[test]
fn a_fault_that_a_flood_was_seen_through_holds_nothing() {
    for scene in ipfix(50.0) {
        run(scene.with(ntp(1e6, WARM..40.0)).fault(1.0..50.0, ALL)).assert_one(HOST, WARM..30.15, 42.0..43.0);
    }
}

#[test]
fn nor_does_one_that_begins_shortly_before_a_floods_end() {
    for scene in ipfix(60.0) {
        run(scene.with(ntp(1e6, WARM..50.0)).fault(48.0..60.0, ALL)).assert_one(
            HOST,
            WARM..30.15,
            52.0..53.0,
        );
    }
}

#[test]
fn nor_one_that_stood_before_a_restart_in_which_the_flood_ended() {
    for scene in ipfix(50.0) {
        let scene = scene.with(ntp(1e6, WARM..40.0)).fault(1.0..50.0, ALL);
        run(restart(scene, 40.0, Fault::Kill)).assert_one(HOST, WARM..30.15, 42.0..44.0);
    }
}

/// Such a collector reads nothing at all until the templates come again.
#[test]
fn nor_one_that_is_older_than_the_collectors_state() {
    let [scene, ..] = ipfix(100.0);
    let scene = scene.with(ntp(1e6, WARM..40.0)).fault(1.0..100.0, ALL);
    run(restart(scene, 40.0, Fault::Wipe)).assert_one(HOST, WARM..30.15, 42.0..100.0);
}

#[test]
fn but_one_that_held_an_attack_before_a_restart_still_does() {
    let [scene, ..] = ipfix(90.0);
    let scene = scene.with(ntp(1e6, WARM..40.0)).fault(40.0..79.0, ALL);
    let scene = restart(restart(scene, 59.0, Fault::Kill), 61.0, Fault::Kill);
    run(scene).assert_one(HOST, WARM..30.15, 81.0..82.1);
}

#[test]
fn only_the_routers_that_show_a_flood_through_their_fault_vouch_for_its_end() {
    // Three routers' part of it stops with their fault, or well before.
    for (stopped_s, ended) in [(40.0, 61.0..62.1), (33.0, 47.0..48.0)] {
        for scene in ipfix(70.0) {
            let floods = [ntp(1e6, WARM..stopped_s).through(0..3), ntp(4e5, WARM..45.0).through(3..8)];
            let outcome = run(scene.with_all(floods).fault(40.0..59.0, Fault::Unreadable(0..3)));
            outcome.assert_one(HOST, WARM..30.15, ended.clone());
        }
    }
}

#[test]
fn an_attack_that_a_fault_holds_holds_no_later_one() {
    for scene in ipfix(70.0) {
        let floods = [ntp(1e6, WARM..40.0), flood(Vector::Ntp, OTHER, 1e6).during(50.0..53.0)];
        let outcome = run(scene.with_all(floods).fault(40.0..70.0, ALL));
        let ends: Vec<_> = outcome.attacks().iter().map(|attack| attack.shown.end).collect();
        assert!(matches!(ends[..], [f64::INFINITY, 55.0..56.0]), "{outcome}");
    }
}

#[test]
fn a_fault_that_stands_holds_no_attack_for_over_ten_minutes() {
    let scene = long_scene(660.0).exporting(0..4, Format::IpfixSections, 0.0).with(ntp(1e6, WARM..40.0));
    run(scene.fault(40.0..660.0, Fault::Unreadable(0..4))).assert_one(HOST, WARM..30.3, 635.0..650.0);
}

#[test]
fn a_witness_that_loses_nearly_all_its_exports_as_a_flood_ends_holds_its_attack() {
    let lost = Fault::Exports { routers: 0..8, loss: 0.98, delay_s: 0.0 };
    let floods = [ntp(1e6, WARM..40.0), ntp(1e6, 40.0..70.0)];
    run(scene(75.0).with_all(floods).fault(40.0..60.0, lost)).assert_one(HOST, WARM..30.15, 72.0..73.0);
}
