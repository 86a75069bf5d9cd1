//! A service with a hostile shape moves to routers that another sender hears.

use super::*;

/// It moves from the first three routers to three others after a minute.
fn failover(scene: Scene, service: Traffic) -> Scene {
    let legs = [(0..3, 0.0..60.0), (3..6, 60.0..1000.0)];
    scene.with_all(legs.map(|(routers, seconds)| service.clone().through(routers).during(seconds)))
}

fn lone(until_s: f64) -> Scene {
    scene(until_s).layout(Layout::Lone).checked_every(199)
}

#[test]
fn it_is_no_attack() {
    let services = [
        gre_hub(HOST, 3e5),
        game(HOST, 9e5),
        game(HOST, 8e4).bytes(1382..=1382),
        gre_hub("10.1.2.0/26", 3e5),
        gre_hub("2001:db8:100:4::/62", 3e5),
    ];
    for scene in layouts(90.0) {
        services.iter().for_each(|it| _ = run(failover(scene.clone(), it.clone())).assert_victims([]));
    }
}

#[test]
fn nor_does_it_become_one_while_its_baselines_move() {
    run(failover(lone(1000.0).sampling(0..8, 8192), gre_hub(HOST, 3e5))).assert_victims([]);
}

#[test]
fn nor_if_its_old_routers_are_gone_or_no_judge_hears_it() {
    let faults = [
        (60.0..100.0, Fault::Kill(Collectors(0..3))),
        (60.0..100.0, Fault::Maintenance(0..3)),
        (55.0..75.0, Fault::Isolate(Servers(0..1))),
    ];
    for (seconds, fault) in faults {
        run(failover(lone(100.0), gre_hub(HOST, 3e5)).fault(seconds, fault)).assert_victims([]);
    }
}

#[test]
fn nor_within_a_guard() {
    let listing = Listing { guards: vec![guard(0..6)], ..listing("10.1.2.0/24") };
    run(failover(lone(90.0).listing([listing]), gre_hub(HOST, 3e5))).assert_victims([]);
}

fn with_a_new_judge() -> Outcome {
    run(failover(lone(110.0), gre_hub(HOST, 3e5)).fault(70.0..71.0, Fault::Kill(Servers(0..1))))
}

#[test]
fn a_judge_that_has_just_started_holds_no_attack_on_it_open() {
    let outcome = with_a_new_judge();
    assert!(outcome.attacks().iter().all(|attack| attack.shown.end < 100.0), "{outcome}");
}

#[test]
fn a_judge_that_has_just_started_names_no_service_that_has_just_failed_over() {
    with_a_new_judge().assert_victims([]);
}

#[test]
fn a_flood_beside_it_is_named_as_by_one_collector_and_lasts() {
    for scene in layouts(100.0) {
        let flood = |pps, routers| flood(Vector::Gre, HOST, pps).through(routers);
        let floods = [flood(2.8e5, 3..6).during(50.0..80.0), flood(3e5, 0..3).during(60.0..62.0)];
        let scene = scene.with(gre_hub(HOST, 1e5).through(0..3)).with_all(floods);
        run(scene).assert_one(HOST, 50.0..55.0, 80.0..90.0);
    }
}

#[test]
fn a_liars_service_hides_no_flood() {
    let traffic =
        [gre_hub(HOST, 3e6).through(0..1), flood(Vector::Gre, HOST, 1e5).through(3..6).during(50.0..60.0)];
    run(lone(70.0).with_all(traffic)).assert_one(HOST, 50.0..51.0, 62.0..66.0);
}

#[test]
fn routers_that_had_a_part_of_it_can_take_all() {
    for remaining in [2, 3, 4, 6] {
        let legs = [(0..16, 0.0..60.0), (0..remaining, 60.0..90.0)];
        let legs = legs.map(|(routers, seconds)| gre_hub(HOST, 3e5).through(routers).during(seconds));
        run(lone(90.0).routers(16).with_all(legs)).assert_victims([]);
    }
}

#[test]
fn it_does_not_date_a_flood_that_follows() {
    for (scene, at_s) in layouts(110.0).iter().flat_map(|scene| [69.0, 82.0].map(|at_s| (scene, at_s))) {
        let flood = flood(Vector::Gre, HOST, 2.4e5).through(3..6).during(at_s..100.0);
        let outcome = run(failover(scene.clone(), gre_hub(HOST, 6e4)).with(flood));
        assert_dated(outcome.assert_one(HOST, at_s..at_s + 3.0, 101.9..108.0), at_s..100.0, 1.0);
    }
}
