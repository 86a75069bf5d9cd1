//! An edit of the prefix list forgets nothing of the addresses that were watched.

use super::*;

fn edited(scene: Scene, before: &[&str], after: &[&str]) -> Scene {
    let row = |text: &&str| match text.strip_prefix("exempt ") {
        Some(prefix) => limited(prefix, Limits { is_exempt: true, ..Limits::default() }),
        None => listing(text),
    };
    scene.listing(before.iter().map(row)).change(40.0, Change::Relist(after.iter().map(row).collect()))
}

/// Each has a victim that is watched all the time, and the rows before and after.
const EDITS: [(&str, &[&str], &[&str]); 5] = [
    ("10.1.0.0/23", &["10.1.0.0/23"], &["10.1.0.0/22"]),
    ("10.1.4.0/22", &["10.1.0.0/16", "10.1.4.0/22"], &["10.1.0.0/16"]),
    ("10.1.2.0/25", &["10.1.2.0/25", "10.1.2.128/25"], &["10.1.2.0/24"]),
    ("10.1.2.0/24", &["10.1.2.0/24", "exempt 10.1.2.53/32"], &["10.1.2.0/24"]),
    (HOST, &["10.1.2.0/24"], &["10.1.0.0/16", "10.1.2.0/24"]),
];

#[test]
fn an_open_flood_stays_one_attack() {
    for scene in layouts(80.0) {
        for (victim, before, after) in EDITS {
            let scene = edited(scene.clone(), before, after).with(spray(victim, 2.4e5, WARM..70.0));
            run(scene).assert_one(victim, WARM..35.0, 70.0..75.0);
        }
    }
}

#[test]
fn a_flood_just_afterwards_is_named() {
    for scene in layouts(70.0) {
        for (victim, before, after) in EDITS {
            let scene = edited(scene.clone(), before, after).with(spray(victim, 2.4e5, 42.0..60.0));
            run(scene).assert_one(victim, 42.0..47.0, 60.0..65.0);
        }
    }
}

#[test]
fn no_standing_service_is_named() {
    for scene in layouts(80.0) {
        for (served, before, after) in EDITS {
            let services = [served, "10.1.2.128/25", "10.1.2.53"].map(|to| spray(to, 1e5, 0.0..80.0));
            run(edited(scene.clone(), before, after).with_all(services)).assert_victims([]);
        }
    }
}

#[test]
fn a_changed_guard_ends_no_attack() {
    let guarded = |routers| Listing { guards: vec![guard(routers)], ..listing("10.1.2.0/24") };
    for scene in layouts(70.0) {
        for after in [guarded(0..3), listing("10.1.2.0/24")] {
            let scene = scene.clone().listing([guarded(0..2)]).change(40.0, Change::Relist(vec![after]));
            run(scene.with(scatter(HOST, 6e4, WARM..60.0).through(0..2))).assert_one(
                HOST,
                WARM..37.0,
                60.0..64.0,
            );
        }
    }
}

#[test]
fn a_host_that_was_listed_in_a_flood_is_not_blind_to_the_next() {
    for scene in layouts(110.0) {
        let floods = [syn(8e4, 38.0..80.0), spray(HOST, 1.2e5, 84.0..100.0)];
        run(edited(scene, &["10.2.0.0/16"], &["10.1.0.0/16"]).with_all(floods)).assert_victims([HOST; 2]);
    }
}

#[test]
fn a_service_that_fails_over_to_its_other_guard_is_no_attack() {
    let guards = [Listing { guards: vec![guard(0..2), guard(4..6)], ..listing("10.1.2.0/24") }];
    let hub = |routers, seconds| gre_hub(HOST, 4e4).through(routers).during(seconds);
    let scene = scene(80.0).listing(guards).with(hub(4..6, 45.0..80.0));
    run(scene.clone().with(hub(0..2, 0.0..45.0))).assert_victims([]);
    run(scene.with(hub(0..2, 0.0..80.0))).assert_victims([HOST]);
}

fn down_for_the_edit(until_s: f64) -> [Scene; 3] {
    layouts(until_s).map(|scene| scene.fault(39.0..41.0, Fault::Kill(ALL_SENDERS)))
}

#[test]
fn an_edit_while_the_collectors_are_down_hides_no_flood() {
    for scene in down_for_the_edit(70.0) {
        for (victim, before, after) in EDITS {
            let scene = edited(scene.clone(), before, after).with(spray(victim, 2.4e5, 43.0..60.0));
            run(scene).assert_one(victim, 43.0..48.0, 60.0..65.0);
        }
    }
}

#[test]
fn nor_does_it_name_a_standing_service() {
    for scene in down_for_the_edit(80.0) {
        for (served, before, after) in EDITS {
            let services = [served, "10.1.2.128/25", "10.1.2.53"].map(|to| spray(to, 1e5, 0.0..80.0));
            run(edited(scene.clone(), before, after).with_all(services)).assert_victims([]);
        }
    }
}

#[test]
fn a_row_that_is_removed_and_soon_added_again_has_its_baselines() {
    let rows = |row| vec![listing("10.2.0.0/16"), listing(row)];
    for scene in layouts(110.0) {
        for (added_s, row) in [(41.0, "10.1.0.0/20"), (50.0, "10.1.0.0/16"), (80.0, "10.1.0.0/22")] {
            let scene = scene.clone().listing(rows("10.1.0.0/20")).with(gre_hub("10.1.3.3", 1e5));
            let scene = scene
                .change(40.0, Change::Relist(rows("10.3.0.0/16")))
                .change(added_s, Change::Relist(rows(row)));
            let outcome = run(scene.with(gre_hub(HOST, 1e5).during(WARM..100.0)));
            assert!(outcome.victims().iter().all(|&it| it == net(HOST)), "{outcome}");
            let dated = outcome.attacks().last().unwrap().dated.clone();
            assert!(dated.start < added_s + 1.5 && (99.0..101.0).contains(&dated.end), "{outcome}");
        }
    }
}

#[test]
fn a_row_that_was_listed_too_briefly_to_be_learned_is_cold_again() {
    let list = |row| Change::Relist(vec![listing(row)]);
    let scene = scene(110.0).checked_every(199).listing([listing("10.2.0.0/16")]).with(gre_hub(HOST, 1e5));
    let scene = scene.change(40.0, list("10.1.0.0/16")).change(42.0, list("10.2.0.0/16"));
    run(scene.change(80.0, list("10.1.0.0/16"))).assert_victims([]);
}
