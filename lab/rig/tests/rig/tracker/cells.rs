//! Floods that reach several cells of a region, or move between them.

use super::*;

/// The first four routers are one cell, and the others a second. Each cell has a collector of its own.
fn two_cells(until_s: f64) -> Scene {
    let scene =
        scene(until_s).checked_every(199).change(0.0, Change::Recell { routers: 4..8, cell: "second" });
    scene.change(0.0, Change::Move { routers: 4..8, collectors: vec![1] })
}

#[test]
fn a_calm_cell_ends_no_attack_of_a_silent_one_even_if_it_saw_an_earlier_flood() {
    let floods = [syn(1e6, WARM..32.0).through(0..4), syn(1e6, 40.0..45.0).through(4..8)];
    let outcome = run(two_cells(70.0).with_all(floods).fault(44.0..70.0, Fault::Kill(Collectors(1..2))));
    assert!(outcome.assert_victims([HOST, HOST]).attacks()[1].shown.end.is_infinite(), "{outcome}");
}

#[test]
fn a_heavy_flood_in_one_cell_does_not_shorten_the_calm_that_ends_a_thin_one_in_another() {
    let floods = [ntp(3e4, WARM..70.0).through(0..4).coarser(4), ntp(2e6, 40.0..45.0).through(4..8)];
    run(two_cells(90.0).with_all(floods)).assert_one(HOST, WARM..36.0, 72.0..86.0);
}

#[test]
fn cells_are_added_also_if_one_is_heard_later() {
    let scene = two_cells(42.0).with(syn(2e6, WARM..36.0));
    for late_s in [0.0, 0.4] {
        let outcome = run(scene.clone().fault(20.0..42.0, Fault::Lagging(Collectors(1..2), late_s)));
        assert_peak(outcome.assert_one(HOST, WARM..30.15, 38.0..40.0), 2e6, 0.2);
    }
}

#[test]
fn a_restarted_server_waits_for_the_witnesses_of_every_cell() {
    let scene = two_cells(70.0).with(syn(2e6, WARM..40.0)).fault(34.0..35.0, Fault::Kill(Servers(0..1)));
    run(scene.fault(34.0..60.0, Fault::Isolate(Collectors(1..2)))).assert_one(HOST, WARM..30.15, 60.0..62.0);
}

#[test]
fn a_restarted_server_dates_an_end_by_the_cell_that_the_flood_left_last() {
    for [first_s, second_s] in [[33.0, 50.0], [50.0, 33.0]] {
        let floods = [syn(1e6, WARM..first_s).through(0..4), syn(1e6, WARM..second_s).through(4..8)];
        let outcome = run(two_cells(60.0).with_all(floods).fault(32.0..54.0, Fault::Kill(Servers(0..1))));
        assert_dated(outcome.assert_one(HOST, WARM..30.15, 54.0..56.0), WARM..50.0, 0.2);
    }
}

#[test]
fn no_end_waits_for_routers_that_have_just_been_added() {
    let scene = scene(45.0).routers(10).change(0.0, Change::Recell { routers: 4..10, cell: "elsewhere" });
    let scene = scene.fault(0.0..45.0, Fault::Silence(4..10)).with(syn(1e6, WARM..36.0).through(0..4));
    run(scene.change(33.0, Change::Recell { routers: 4..10, cell: "r0-c0" })).assert_one(
        HOST,
        WARM..30.15,
        38.0..39.0,
    );
}

#[test]
fn a_second_flood_soon_after_an_end_has_its_own_date() {
    for scene in layouts(46.0) {
        let outcome = run(scene.with_all([syn(1e6, WARM..34.0), syn(1e6, 37.5..40.0)]));
        assert_dated(outcome.assert_victims([HOST, HOST]).attacks()[1], 37.5..40.0, 0.1);
    }
}

#[test]
fn witnesses_that_move_to_a_silent_collector_still_hold_their_attack() {
    let scene = scene(70.0).checked_every(199).with(syn(1e6, WARM..60.0).through(4..8));
    let scene = scene
        .change(35.0, Change::Recell { routers: 4..8, cell: "second" })
        .change(35.0, Change::Move { routers: 4..8, collectors: vec![1] });
    run(scene.fault(0.0..55.0, Fault::Kill(Collectors(1..2)))).assert_one(HOST, WARM..30.15, 62.0..66.0);
}

#[test]
fn so_do_silent_witnesses_that_move_to_a_cell_which_is_heard() {
    let scene =
        scene(75.0).routers(24).tolerating(1).checked_every(199).with(syn(1e6, WARM..65.0).through(0..3));
    let scene = scene
        .change(0.0, Change::Recell { routers: 8..24, cell: "second" })
        .change(0.0, Change::Move { routers: 8..24, collectors: vec![2] })
        .change(35.0, Change::Recell { routers: 0..3, cell: "second" })
        .change(35.0, Change::Move { routers: 0..3, collectors: vec![2] });
    scene.fault(35.0..55.0, Fault::Silence(0..3)).run().assert_one(HOST, WARM..30.15, 67.0..70.0);
}

#[test]
fn a_collector_that_gains_flooded_routers_without_their_baselines_does_not_learn_the_flood() {
    let pings = flood(Vector::Icmp, HOST, 1e5).through(0..5).during(WARM..70.0);
    let scene = scene(80.0).checked_every(199).with(pings).fault(0.0..80.0, Fault::NoDeposits);
    let scene = scene
        .change(35.0, Change::Recell { routers: 0..5, cell: "second" })
        .change(35.0, Change::Move { routers: 0..5, collectors: vec![2] });
    scene.run().assert_one(HOST, WARM..31.0, 72.0..76.0);
}

#[test]
fn routers_that_change_cells_in_a_flood_count_once() {
    for layout in [Layout::Twins, Layout::Lone] {
        // The second cell is new, or has the flood already.
        for settled in [8..8, 5..8] {
            let scene = scene(55.0).layout(layout).checked_every(199).with(syn(8e5, WARM..50.0));
            let scene = scene.change(0.0, Change::Recell { routers: settled, cell: "second" });
            let outcome = scene.change(40.0, Change::Recell { routers: 3..8, cell: "second" }).run();
            let attack = outcome.assert_one(HOST, WARM..30.3, 52.0..54.0);
            assert!(attack.routers == 8 && (7e5..9e5).contains(&(attack.peak.pps as f64)), "{outcome}");
        }
    }
}

#[test]
fn a_quiet_cell_keeps_its_place_among_the_entrances_of_a_loud_one() {
    let scene = scene(38.0).routers(36).checked_every(199);
    let scene = scene.change(0.0, Change::Recell { routers: 32..36, cell: "quiet" });
    let outcome =
        run(scene.with_all([syn(1e7, WARM..34.0).through(0..32), syn(2e5, WARM..34.0).through(32..36)]));
    let entrances = &outcome.assert_one(HOST, WARM..30.15, 36.0..37.0).entrances;
    let quiet = entrances.iter().filter(|it| guard(32..36).contains(it)).count();
    assert!(entrances.len() == 32 && quiet >= 2, "{entrances:?}");
}

#[test]
fn a_flood_that_moves_between_cells_and_back_is_not_added_to_itself() {
    let visits = [(0..4, WARM..32.0), (4..8, 32.0..33.0), (0..4, 33.0..36.0)];
    let floods = visits.map(|(routers, seconds)| syn(1e6, seconds).through(routers));
    assert_peak(run(two_cells(40.0).with_all(floods)).assert_one(HOST, WARM..30.15, 38.0..39.0), 1e6, 0.25);
}

#[test]
#[should_panic = "it was not shown from"]
fn known_bug_a_trickle_in_another_cell_holds_a_guards_attack_open() {
    let listing = Listing { guards: vec![guard(4..8)], ..listing("10.1.2.0/24") };
    let floods = [ntp(2e6, WARM..45.0).through(4..8), ntp(4e4, WARM..45.0).through(0..4).coarser(16)];
    run(two_cells(62.0).listing([listing]).with_all(floods)).assert_one(HOST, WARM..31.0, 47.0..55.0);
}

#[test]
fn a_hiding_router_of_a_guard_across_cells_does_not_pass_for_a_standby() {
    size_beside_a_hider_and_a_standby(68.0);
}

#[test]
#[should_panic = "and not"]
fn known_bug_a_flood_of_four_seconds_reads_low_in_such_a_guard() {
    size_beside_a_hider_and_a_standby(64.0);
}

fn size_beside_a_hider_and_a_standby(until_s: f64) {
    let listing = Listing { guards: vec![guard(3..7)], ..listing("10.1.2.0/24") };
    for (carriers, pps) in [(3..7, 1e6), (4..7, 7.5e5)] {
        let traffic = [web(HOST, 1e5).through(carriers), syn(7.5e5, 60.0..until_s).through(4..7)];
        let outcome = run(two_cells(72.0).listing([listing.clone()]).with_all(traffic));
        assert_peak(outcome.assert_victims([HOST]).attacks()[0], pps, 0.12);
    }
}

#[test]
fn a_carpet_hides_no_host_that_only_another_group_can_confirm() {
    let cases = [(0..8, 0..3, 3..5), (0..1, 0..1, 1..4), (3..4, 0..3, 3..4)];
    for (seed, (guarding, of_carpet, of_host)) in (1..=12).zip(cases.into_iter().cycle()) {
        let listing = Listing { guards: vec![guard(guarding)], ..listing("10.1.0.0/16") };
        let carpet = flood(Vector::Syn, "10.1.2.0/24", 2e5).during(WARM..48.0).through(of_carpet);
        let scene = two_cells(48.0).seed(seed).listing([listing]);
        let outcome = scene.with_all([carpet, syn(1.2e6, 36.0..44.0).through(of_host)]).run();
        let attacks = outcome.assert_victims(["10.1.2.0/24", HOST]).attacks();
        assert!(attacks[0].peak.pps < 400_000 && attacks[1].shown.start < 37.0, "{outcome}");
    }
}
