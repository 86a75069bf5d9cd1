//! Carpets across changes of the prefix list, and across cold starts.

use super::*;

fn listed(prefixes: &[&str]) -> Vec<Listing> {
    prefixes.iter().map(|prefix| listing(prefix)).collect()
}

/// Every sender restarts at 35 s with no baselines, and the server has lost those that were left with it.
fn cold_start(scene: Scene) -> Scene {
    scene.fault(35.0..35.1, Fault::Wipe(Collectors(0..8))).fault(0.0..200.0, Fault::NoDeposits)
}

#[test]
fn a_carpet_ends_after_longer_prefixes_have_covered_it() {
    let halves = Change::Relist(listed(&["10.1.2.0/23", "10.1.2.0/24", "10.1.3.0/24"]));
    let scene = scene(55.0).listing(listed(&["10.1.2.0/23"])).change(33.0, halves);
    let outcome =
        run(&scene, [syn("10.1.2.0/23", 4e5).during(WARM..33.0), syn("10.1.2.3", 4e5).during(45.0..47.0)]);
    assert_eq!(still_open(outcome.assert_victims(["10.1.2.0/23", "10.1.2.3"])), []);
}

#[test]
fn a_carpet_whose_prefix_is_listed_in_parts_stays_an_attack() {
    let halves = ["10.1.5.0/25", "10.1.5.128/25"];
    for scene in layouts(80.0) {
        let scene = scene.listing(listed(&["10.1.0.0/16"]));
        let scene = scene.change(35.0, Change::Relist(listed(&["10.1.0.0/16", halves[0], halves[1]])));
        let outcome = run(&scene, [spray("10.1.5.0/24", 8e5).during(WARM..80.0)]);
        assert_eq!(still_open(&outcome), halves.map(net), "{outcome}");
        assert_covered(&outcome, "10.1.5.0/24", 31..80);
    }
}

fn assert_listed_parts_end(within_s: f64) {
    let cases = [
        ("10.1.4.0/24", "10.1.4.0/24", 8e5, "10.1.4.0/25"),
        ("10.1.4.0/27", "10.1.4.0/24", 1.6e6, "10.1.4.0/27"),
        ("10.1.4.0/24", "10.1.4.0/24", 1.2e6, "10.1.4.0/27"),
        ("10.1.4.0/24", "10.1.0.0/20", 8e6, "10.1.4.0/25"),
        ("10.1.4.0/22", "10.1.0.0/20", 4e6, "10.1.4.0/22"),
    ];
    // The last has its service spread so thinly that its routers share one baseline.
    for scene in layouts(80.0).chain([scene(80.0).routers(64).sampling(0..64, 8192)]) {
        for (served, flooded, pps, part) in cases {
            let scene = scene.clone().listing(listed(&["10.1.0.0/16"]));
            let scene = scene.change(35.0, Change::Relist(listed(&["10.1.0.0/16", part])));
            let outcome = run(&scene, [sprayed(served, 8e4), spray(flooded, pps).during(WARM..55.0)]);
            assert_eq!(covered(&outcome, net(part), 54.0), 1.0, "{part} of {flooded}: {outcome}");
            assert!(
                outcome.attacks().iter().all(|it| it.shown.end < 55.0 + within_s),
                "{part} of {flooded}: {outcome}"
            );
        }
    }
}

#[test]
fn a_part_that_is_listed_in_a_carpet_is_an_attack_for_just_as_long() {
    assert_listed_parts_end(18.0);
}

#[test]
#[should_panic = "10.1.4.0/27 of 10.1.4.0/24"]
fn known_bug_a_listed_part_with_a_busy_service_is_named_as_its_hosts_which_end_late() {
    assert_listed_parts_end(17.0);
}

#[test]
fn a_service_that_is_larger_than_the_flood_on_its_new_row_does_not_stay_an_attack() {
    let scene = scene(90.0).listing(listed(&["10.1.0.0/16"]));
    let scene = scene.change(35.0, Change::Relist(listed(&["10.1.0.0/16", "10.1.4.0/28"])));
    let outcome = run(&scene, [sprayed("10.1.4.0/28", 8e4), spray("10.1.4.0/24", 3.2e5).during(WARM..45.0)]);
    assert_eq!(still_open(&outcome), [], "{outcome}");
}

#[test]
fn a_cold_start_in_a_carpet_does_not_name_the_service_of_a_prefix_inside_it() {
    let scene = cold_start(scene(95.0)).listing(listed(&["10.1.0.0/16", "10.1.4.0/24"]));
    let parts = [("10.1.0.0/22", 4e5), ("10.1.5.0/24", 1e5), ("10.1.6.0/23", 2e5), ("10.1.8.0/21", 8e5)];
    let outcome = run(
        &scene.with(sprayed("10.1.4.0/24", 6e4)),
        parts.map(|(to, pps)| spray(to, pps).during(WARM..45.0)),
    );
    assert_eq!(still_open(outcome.assert_victims(["10.1.0.0/20"])), []);
}

#[test]
fn nor_a_service_that_it_covered_or_one_beside_it() {
    for scene in layouts(105.0) {
        for served in ["10.1.5.0/24", "10.1.5.9", "10.1.200.7"] {
            let traffic = [sprayed(served, 8e4), ntp("10.1.0.0/20", 4e6).during(WARM..65.0)];
            let outcome = run(&cold_start(scene.clone()).sampling(0..8, 4096), traffic);
            outcome.assert_one("10.1.0.0/20", WARM..31.0, 66.0..69.0);
        }
    }
}

#[test]
fn a_cold_start_in_a_carpet_names_the_host_to_which_it_narrows() {
    for scene in layouts(90.0) {
        let traffic =
            [spray("10.1.2.0/24", 8e5).during(WARM..65.0), spray("10.1.2.3", 1.6e5).during(65.0..90.0)];
        let outcome = run(&cold_start(scene), traffic);
        assert_eq!(still_open(&outcome), [net("10.1.2.3")], "{outcome}");
    }
}

#[test]
fn a_carpet_that_begins_in_a_cold_start_leaves_no_attack_on_a_service_inside_it() {
    for scene in layouts(95.0) {
        let traffic = [service(Role::Web, "10.1.2.0/28", 1e6), syn("10.1.2.0/24", 9e5).during(36.5..70.0)];
        run(&cold_start(scene).sampling(0..8, 2048), traffic).assert_one(
            "10.1.2.0/24",
            36.5..38.0,
            72.0..87.0,
        );
    }
}
