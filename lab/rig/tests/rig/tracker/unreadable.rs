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

#[test]
fn a_witness_that_loses_nearly_all_its_exports_as_a_flood_ends_holds_its_attack() {
    let lost = Fault::Exports { routers: 0..8, loss: 0.98, delay_s: 0.0 };
    let floods = [ntp(1e6, WARM..40.0), ntp(1e6, 40.0..70.0)];
    run(scene(75.0).with_all(floods).fault(40.0..60.0, lost)).assert_one(HOST, WARM..30.15, 72.0..73.0);
}
