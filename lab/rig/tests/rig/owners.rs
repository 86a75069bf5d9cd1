//! What the owners in the servers keep through restarts and revisions.

use floodwatch_rig::prelude::*;

const HOST: &str = "10.1.2.3";

fn syn(seconds: std::ops::Range<f64>) -> Traffic {
    flood(Vector::Syn, HOST, 1e6).during(seconds)
}

fn scene(until_s: f64, layout: Layout) -> Scene {
    Scene::new(until_s).layout(layout).servers(1).checked_every(199)
}

#[track_caller]
fn assert_recorded(outcome: &Outcome, flooded: std::ops::Range<f64>) {
    assert_dated(outcome, flooded);
    assert!((0.8e6..1.25e6).contains(&(outcome.attacks()[0].peak.pps as f64)), "{outcome}");
}

#[track_caller]
fn assert_dated(outcome: &Outcome, flooded: std::ops::Range<f64>) {
    let [attack] = outcome.attacks()[..] else { panic!("{outcome}") };
    let errors_s = [attack.dated.start - flooded.start, attack.dated.end - flooded.end];
    assert!(errors_s.iter().all(|it| it.abs() < 0.5), "{outcome}");
}

#[test]
fn the_rings_of_vantages_that_restart_one_by_one_meet() {
    let scene = scene(70.0, Layout::Lone).routers(4).with(syn(WARM..36.0));
    let restart =
        |scene: Scene, it| scene.fault(40.0..47.0 + 3.0 * it as f64, Fault::Kill(Collectors(it..it + 1)));
    let outcome = (0..4).fold(scene.fault(28.0..45.0, Fault::Kill(Servers(0..1))), restart).run();
    assert_dated(&outcome, WARM..36.0);
}

#[test]
fn a_gap_outlasts_a_return_that_is_too_short_for_its_replay() {
    let scene = scene(62.0, Layout::Split).with(syn(WARM..36.0));
    let cut = |scene: Scene, seconds| scene.fault(seconds, Fault::Isolate(Collectors(0..8)));
    assert_recorded(&[28.0..40.0, 40.05..50.0].into_iter().fold(scene, cut).run(), WARM..36.0);
}

#[test]
fn a_gap_outlasts_a_revision_of_its_group() {
    let scene = scene(55.0, Layout::Lone).routers(12).with(syn(WARM..36.0).through(0..4));
    let scene = scene.fault(28.0..45.0, Fault::Isolate(Collectors(0..4)));
    assert_recorded(&scene.change(40.0, Change::Recell { routers: 8..12, cell: "r0-c1" }).run(), WARM..36.0);
}

#[test]
fn a_revision_of_a_group_counts_no_sample_twice_and_costs_no_calm() {
    let scene = scene(50.0, Layout::Lone).routers(12).with(syn(WARM..40.0).through(0..8));
    let outcome = scene.change(35.0, Change::Recell { routers: 8..12, cell: "r0-c1" }).run();
    assert_recorded(&outcome, WARM..40.0);
    assert!(outcome.clear_s(43.0..50.0) == 7.0, "{outcome}");
}

/// The only owner that still hears the senders has lost its disk.
#[test]
fn a_cold_owner_neither_learns_an_open_attack_nor_ends_it_early() {
    for layout in [Layout::Split, Layout::Lone] {
        let scene = scene(130.0, layout).servers(3).with(flood(Vector::Gre, HOST, 4e5).during(WARM..120.0));
        let scene = scene
            .fault(35.0..36.0, Fault::Wipe(Servers(0..1)))
            .fault(35.0..130.0, Fault::Lossy(Servers(1..3), 1.0));
        scene.run().assert_one(HOST, WARM..31.0, 122.0..125.0);
    }
}

#[test]
fn a_restarted_owner_has_its_baselines() {
    let service = flood(Vector::Gre, HOST, 2e5).during(0.0..60.0);
    let scene =
        scene(60.0, Layout::Lone).with(service).with(flood(Vector::Gre, HOST, 2e6).during(41.0..50.0));
    scene.fault(39.0..40.0, Fault::Kill(Servers(0..1))).run().assert_one(HOST, 41.0..41.5, 52.0..53.0);
}

#[test]
fn a_flood_that_ends_with_a_gap_is_not_joined_to_the_next() {
    for seed in [7025, 7039] {
        assert_eq!(floodwatch_rig::pulses::play(seed, 1).2, [""; 0]);
    }
}

/// Their links raise an alarm with no victim meanwhile.
#[test]
fn owners_that_fall_seconds_behind_replay_that_time() {
    for seed in [7024, 7045, 7048] {
        let flaws = floodwatch_rig::pulses::play(seed, 1).2;
        assert!(flaws.iter().all(|&flaw| flaw == "nameless"), "seed {seed}: {flaws:?}");
    }
}

#[test]
fn a_flood_that_needs_one_returning_vantage_has_its_date() {
    let scene = scene(55.0, Layout::Lone).fault(28.0..40.0, Fault::Isolate(Collectors(0..1)));
    assert_recorded(&scene.with(syn(WARM..50.0).through(0..2)).run(), WARM..50.0);
}

#[test]
fn a_returning_vantage_delays_no_flood_that_the_others_confirm() {
    let scene = scene(50.0, Layout::Lone).fault(28.0..40.0, Fault::Isolate(Collectors(0..1)));
    scene.with(syn(40.0..45.0)).run().assert_one(HOST, 40.0..40.15, 47.0..48.0);
}
