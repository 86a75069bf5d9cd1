//! Routers that an operator has taken out of service, and addresses that leave the prefix list.

use super::*;

#[test]
fn routers_in_maintenance_raise_nothing_beside_a_hosts_own_traffic() {
    for scene in layouts(42.0) {
        let traffic = [web(HOST, 2e5), syn(1e6, 32.0..40.0).through(0..2)];
        run(scene.with_all(traffic).fault(WARM..42.0, Fault::Maintenance(0..2))).assert_victims([]);
    }
}

#[test]
fn nor_do_more_of_them_than_a_run_lists() {
    let scene = scene(34.0).routers(96).sampling(0..96, 4096).checked_every(199);
    run(scene.with(syn(4e6, WARM..33.0).through(0..40)).fault(20.0..34.0, Fault::Maintenance(0..40)))
        .assert_victims([]);
}

#[test]
fn nor_before_their_collector_has_been_told() {
    let traffic = [web(HOST, 1e5), syn(1e6, 32.0..40.0).through(0..2)];
    let scene = scene(48.0).with_all(traffic).fault(WARM..48.0, Fault::Maintenance(0..2));
    run(scene.fault(29.0..35.0, Fault::Lossy(Servers(0..1), 1.0))).assert_victims([]);
}

/// Three routers go into maintenance just as a flood begins, so their collector confirms that before it is told.
fn flooded_as_they_leave(seed: u32, pps: f64) -> (Scene, f64) {
    let at_s = 32.0 + 0.013 * f64::from(seed);
    let scene = scene(40.0).seed(seed.into()).checked_every(199).sampling(0..8, 1000);
    let scene = scene.with_all([web(HOST, 1.2e4), syn(pps, at_s..40.0).through(0..3)]);
    (scene.fault(at_s..99.0, Fault::Maintenance(0..3)), at_s)
}

#[test]
fn nor_if_their_flood_is_dated_a_moment_before_they_left() {
    (1..=20).for_each(|seed| _ = run(flooded_as_they_leave(seed, 4.5e5).0).assert_victims([]));
}

#[test]
fn a_flood_that_others_show_too_is_named_however_much_louder_those_in_maintenance_are() {
    for (seed, others) in (1..=12).zip([3..8, 3..5].into_iter().cycle()) {
        let (scene, at_s) = flooded_as_they_leave(seed, 6e6);
        let outcome = run(scene.with(syn(3e5, at_s..40.0).through(others)));
        let is_named = |it: &&Attack| it.victim == Some(net(HOST)) && it.shown.contains(&(at_s + 1.0));
        assert!(outcome.attacks().iter().any(is_named), "{outcome}");
    }
}

#[test]
fn such_a_flood_is_kept_if_its_collector_is_cut_off_and_never_told() {
    let floods = [syn(9e5, 32.0..36.0).through(0..3), syn(2.4e5, 32.0..36.0).through(3..5)];
    for from_s in [WARM, 31.8] {
        let scene = scene(50.0).with_all(floods.clone()).fault(from_s..50.0, Fault::Maintenance(0..3));
        run(scene.fault(29.0..42.0, Fault::Lossy(Servers(0..1), 1.0))).assert_victims([HOST]);
    }
}

#[test]
#[should_panic = "the victims are not"]
fn known_bug_usual_samples_bear_them_out_while_their_collector_is_cut_off() {
    for seed in 1..=40 {
        let scene = scene(38.0).seed(seed).checked_every(199).sampling(0..8, 1000);
        let scene = scene.with_all([web(HOST, 1.2e4), syn(4.5e5, 32.0..38.0).through(0..3)]);
        let scene = scene.fault(WARM..99.0, Fault::Maintenance(0..3));
        run(scene.fault(29.0..36.0, Fault::Lossy(Servers(0..1), 1.0))).assert_victims([]);
    }
}

#[test]
fn routers_that_were_in_maintenance_make_neither_twin_wait_for_the_other() {
    let scene = scene(110.0).layout(Layout::Twins).checked_every(199).with(spray(HOST, 8e4, 83.0..100.0));
    run(scene.fault(40.0..80.0, Fault::Maintenance(0..8))).assert_one(HOST, 83.0..84.0, 101.0..107.0);
}

#[test]
fn an_address_that_leaves_the_list_loses_its_attack_and_gets_no_other() {
    for scene in layouts(60.0) {
        let scene = scene.listing(["10.1.0.0/16", "10.2.0.0/16"].map(listing));
        let scene = scene.with_all([syn(2e6, WARM..45.0), syn(2e6, 50.0..55.0)]);
        run(scene.change(33.0, Change::Relist(vec![listing("10.2.0.0/16")]))).assert_one(
            HOST,
            WARM..30.15,
            33.0..37.0,
        );
    }
}

#[test]
fn a_new_row_beside_a_busy_neighbour_keeps_its_attack_if_its_flood_halves() {
    let (block, row) = ("10.1.4.0/24", "10.1.4.0/26");
    let traffic = [
        spray("10.1.4.200", 8e4, 0.0..80.0),
        spray(block, 3.6e5, WARM..45.0),
        spray(block, 2.8e5, WARM..80.0),
    ];
    let scene = scene(80.0).checked_every(199).listing([listing("10.1.0.0/16")]).with_all(traffic);
    let outcome = run(scene.change(35.0, Change::Relist(["10.1.0.0/16", row].map(listing).into())));
    let is_open = |it: &&Attack| it.victim == Some(net(row)) && it.shown.end.is_infinite();
    assert!(outcome.attacks().iter().any(is_open), "it ended: {outcome}");
}

/// The first three routers go into maintenance then, or leave the cell.
fn without_three_routers(from_s: f64, scene: Scene) -> [Scene; 2] {
    // Three links are too few for a flood on whole links.
    let scene = scene.routers(24);
    let departure = Change::Recell { routers: 0..3, cell: "r0-c1" };
    [scene.clone().fault(from_s..999.0, Fault::Maintenance(0..3)), scene.change(from_s, departure)]
}

fn failing_over(service: Traffic) -> [Traffic; 2] {
    [service.clone().through(0..3).during(0.0..60.0), service.through(3..6).during(60.0..999.0)]
}

#[test]
fn a_service_that_fails_over_from_routers_which_stop_counting_is_no_attack() {
    for from_s in [55.0, 70.0] {
        for scene in without_three_routers(from_s, scene(110.0).checked_every(199)) {
            let services = [gre_hub(OTHER, 3e5), icmp(1.5e5, 0.0..110.0)].map(failing_over).concat();
            run(scene.with_all(services).fault(90.0..91.0, Fault::Kill(ALL_SENDERS))).assert_victims([]);
        }
    }
}

#[test]
fn their_baselines_do_not_add_to_what_the_others_have_learned_since() {
    for scene in without_three_routers(70.0, scene(420.0).checked_every(199)) {
        let flood = gre_hub(HOST, 3e5).through(3..6).during(400.0..410.0);
        run(scene.with_all(failing_over(gre_hub(HOST, 1e5))).with(flood)).assert_one(
            HOST,
            400.0..405.0,
            410.0..416.0,
        );
    }
}
