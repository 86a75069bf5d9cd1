//! A restart, a return or a move may cost time, but never a right answer.

use super::*;

/// The first collector is back by then, after 100 s.
const BACK: f64 = 130.0;

fn twins(until_s: f64) -> Scene {
    scene(until_s).layout(Layout::Twins).checked_every(200)
}

fn absences() -> [Fault; 2] {
    [Fault::Kill(Collectors(0..1)), Fault::Lossy(Collectors(0..1), 1.0)]
}

/// A service that only its baseline tells from a flood.
fn tunnels(host: &str) -> Traffic {
    game(host, 8e4).bytes(1382..=1382)
}

#[test]
fn a_flood_beside_a_service_outlasts_restarts_of_its_collector_and_its_server() {
    for flood in [syn(2e6, WARM..80.0), icmp(2e6, WARM..80.0), game(HOST, 2e6).during(WARM..80.0)] {
        for fault in [Fault::Kill, Fault::Wipe] {
            let scene = long_scene(90.0).with(web(HOST, 5e4)).with(flood.clone());
            let scene = scene
                .fault(35.0..36.0, fault(Collectors(0..1)))
                .fault(60.0..61.0, Fault::Kill(Servers(0..1)));
            run(scene).assert_one(HOST, WARM..30.5, 82.0..87.0);
        }
    }
}

#[test]
fn a_restart_of_the_servers_neither_delays_nor_misdates_an_end() {
    for at_s in [32.0, 33.5, 34.5] {
        let outcome =
            run(scene(40.0).with(syn(1e5, WARM..33.0)).fault(at_s..at_s + 0.2, Fault::Kill(Servers(0..1))));
        let ended_s = outcome.assert_one(HOST, WARM..30.4, 35.0..36.0).dated.end;
        assert!((32.9..33.05).contains(&ended_s), "{outcome}");
    }
}

#[test]
fn each_flood_that_is_there_from_a_cold_start_is_found() {
    for scene in in_each_layout() {
        let floods = [
            ntp(1e5, 0.0..60.0),
            icmp(8e6, 0.0..60.0).coarser(16),
            game(HOST, 1e8).during(0.0..60.0).coarser(256),
        ];
        for flood in floods {
            run(scene(70.0).with(flood)).assert_one(HOST, 0.0..3.0, 62.0..63.0);
        }
    }
}

#[test]
fn a_pause_does_not_warm_routers_that_are_new() {
    let scene = scene(90.0).routers(12).sampling(0..12, 4096).with(gre_hub(HOST, 9e4).through(9..12));
    run(scene.fault(0.0..WARM, Fault::Silence(9..12)).fault(36.0..47.0, Fault::Pause(Collectors(0..1))))
        .assert_victims([]);
}

#[test]
fn a_service_on_a_victim_is_no_attack_if_every_collector_loses_its_disk_in_the_flood() {
    for (flood, vector) in [(syn(2e6, WARM..60.0), Vector::Syn), (spray(HOST, 2e6, WARM..60.0), Vector::Udp)]
    {
        for wiped in [0..1, 0..2] {
            // A server forgets the baselines that were left with it when it restarts.
            let scene = twins(100.0)
                .with(tunnels(HOST))
                .with(flood.clone())
                .fault(35.0..36.0, Fault::Kill(Servers(0..1)));
            let outcome = run(scene.fault(35.0..36.0, Fault::Wipe(Collectors(wiped))));
            assert_eq!(outcome.assert_one(HOST, WARM..30.15, 62.0..63.0).vectors, [vector]);
        }
    }
}

#[test]
fn a_twin_that_returns_names_no_service_that_grew_meanwhile() {
    for absence in absences() {
        let hubs = [gre_hub(HOST, 4e4), gre_hub(HOST, 1.6e5).during(WARM..220.0).ramp(BACK - WARM)];
        let scene = twins(220.0).with_all(hubs).fault(WARM..BACK, absence);
        run(scene.fault(132.0..220.0, Fault::Kill(Collectors(1..2)))).assert_victims([]);
    }
}

#[test]
fn with_no_twin_it_names_a_small_flood_that_began_meanwhile() {
    for absence in absences() {
        let scene = scene(180.0).checked_every(200).with(spray(HOST, 1e5, 90.0..170.0));
        run(scene.fault(WARM..BACK, absence)).assert_one(HOST, BACK..131.0, 171.0..177.0);
    }
}

#[test]
fn it_carries_on_a_flood_that_its_twin_named_or_died_before_naming() {
    for (start_s, dies_s) in [(120.0, 136.0), (133.0, 136.0), (BACK, BACK), (134.0, 132.0)] {
        let traffic = [spray(HOST, 3e4, 0.0..200.0), spray(HOST, 2e5, start_s..170.0)];
        let scene = twins(200.0).with_all(traffic).fault(WARM..BACK, Fault::Kill(Collectors(0..1)));
        let outcome = run(scene.fault(dies_s..200.0, Fault::Kill(Collectors(1..2))));
        outcome.assert_one(HOST, start_s..start_s + 1.0, 171.0..177.0);
    }
}

#[test]
fn a_small_flood_just_after_a_move_is_named() {
    let moves = [
        Change::Move { routers: 0..8, collectors: vec![1] },
        Change::Recell { routers: 0..4, cell: "other" },
    ];
    for change in moves {
        for start_s in [WARM, 43.0] {
            let scene = scene(99.0).with(gre_hub(OTHER, 3e5)).with(spray(HOST, 1e5, start_s..90.0));
            let outcome = run(scene.checked_every(200).change(40.0, change.clone()));
            outcome.assert_one(HOST, start_s..start_s + 1.0, 91.0..97.0);
        }
    }
}

#[test]
fn moves_wear_no_baseline_down() {
    for apart_s in [4.0, 12.0, 20.0] {
        let turn = |scene: Scene, turn: u8| {
            let cell = ["other", "r0-c0"][usize::from(turn % 2)];
            scene.change(WARM + apart_s * f64::from(turn), Change::Recell { routers: 0..2, cell })
        };
        run((0..12).fold(long_scene(60.0 + 12.0 * apart_s).with(gre_hub(HOST, 3e5)), turn))
            .assert_victims([]);
    }
}

#[test]
fn a_service_that_is_spread_thinly_over_the_routers_that_move_keeps_its_baseline() {
    let scene = scene(100.0).routers(384).sampling(0..384, 32_768).checked_every(200);
    let scene = scene.with(gre_hub(HOST, 2e5).through(0..48));
    run(scene.change(70.0, Change::Recell { routers: 0..48, cell: "other" })).assert_victims([]);
}

#[test]
fn a_twin_that_wakes_long_after_a_flood_has_ended_opens_nothing() {
    let scene =
        Scene::new(85.0).servers(1).with(flood(Vector::Ntp, "10.18.128.0/20", 7e5).during(WARM..45.0));
    run(scene.fault(35.0..80.0, Fault::Pause(Collectors(1..2)))).assert_victims(["10.18.128.0/20"]);
}

#[test]
fn a_collector_that_gains_the_routers_in_a_pulse_joins_it_to_no_other() {
    for moved_s in [38.0, 38.4, 38.7, 38.9, 39.0] {
        let pulses = flood(Vector::Dns, HOST, 5e5).during(WARM..45.0).pulsed(2.8, 3.5);
        let scene = Scene::new(50.0).servers(1).sampling(0..8, 4096).with(pulses);
        run(scene.change(moved_s, Change::Move { routers: 0..8, collectors: vec![1, 2] }))
            .assert_victims([HOST; 3]);
    }
}

#[test]
fn a_twin_that_goes_deaf_just_after_a_flood_joins_no_later_one_to_it() {
    for (deaf_s, next_s) in [(33.3, 37.6), (33.9, 37.6), (34.3, 38.6)] {
        let floods = [syn(5e5, WARM..33.0).through(0..4), ntp(2e6, next_s..42.0).through(4..8)];
        let scene = Scene::new(48.0).servers(1).sampling(0..8, 4096).with_all(floods);
        let outcome = run(scene.fault(deaf_s..48.0, Fault::Lossy(Collectors(1..2), 1.0)));
        assert_eq!(outcome.assert_victims([HOST; 2]).attacks()[0].vectors, [Vector::Syn], "{outcome}");
    }
}

#[test]
fn a_twin_that_wakes_makes_no_attack_of_the_gaps_between_pulses() {
    for off_s in [2.2, 2.4, 2.6, 2.9] {
        let pulses = flood(Vector::Syn, "10.9.0.0/26", 1e6)
            .during(WARM..WARM + 3.0 * (1.4 + off_s))
            .pulsed(1.4, off_s);
        let scene = Scene::new(50.0).servers(1).sampling(0..8, 4096).with(pulses);
        let outcome = run(scene.fault(30.7..44.0, Fault::Pause(Collectors(1..2))));
        let attacks = outcome.attacks();
        assert!(attacks.len() <= 3 && attacks.iter().all(|attack| attack.peak.pps > 700_000), "{outcome}");
    }
}

#[test]
fn a_collector_that_restarts_while_the_servers_are_down_parts_its_kept_flood_from_the_next() {
    let scene = scene(56.0).with_all([syn(5e5, WARM..34.0), syn(5e5, 42.0..45.0)]);
    let scene = scene.fault(33.5..34.5, Fault::Kill(Collectors(0..1)));
    let outcome = run(scene.fault(29.0..50.0, Fault::Kill(Servers(0..1))));
    let attacks = outcome.assert_victims([HOST; 2]).attacks();
    assert!(attacks.iter().all(|attack| attack.shown.end < 51.5), "{outcome}");
}

#[test]
fn a_quorum_that_returns_just_after_a_pulse_records_no_attack_on_whole_links_beside_it() {
    for killed_s in [34.0, 37.0, 38.0] {
        let pulses = syn(5e5, WARM..41.0).pulsed(2.7, 5.5);
        let scene = Scene::new(54.0).layout(Layout::Split).checked_every(199).sampling(0..8, 4096);
        let outcome = run(scene.with(pulses).fault(killed_s..killed_s + 4.0, Fault::Kill(Servers(0..2))));
        outcome.assert_victims([HOST; 2]);
    }
}

fn after_an_early_restart(scene: Scene, from_s: f64, at_s: f64) -> Outcome {
    let hubs = (0..40).map(|case| gre_hub(&format!("10.{}.2.3", 2 + case), 4e3 + 1e3 * f64::from(case)));
    let scene = scene.with_all(hubs).with(spray(HOST, 1e5, from_s..50.0));
    run(scene.fault(at_s..at_s + 0.3, Fault::Kill(ALL_SENDERS)))
}

#[test]
fn a_restart_just_before_a_first_start_is_warm_keeps_what_was_known_to_be_quiet() {
    for scene in layouts(60.0) {
        for (from_s, at_s) in [(13.0, 15.5), (13.0, 17.0), (13.0, 14.0), (13.0, 10.5), (8.0, 12.0)] {
            let named_s = from_s..f64::max(from_s, at_s) + 2.0;
            // A relayed cell's tracker is in the server.
            let scene = scene.clone().fault(at_s..at_s + 0.3, Fault::Kill(Servers(0..1)));
            after_an_early_restart(scene, from_s, at_s).assert_one(HOST, named_s, 52.0..53.0);
        }
    }
}

#[test]
fn so_does_a_crash_as_soon_as_that_is_known() {
    for (from_s, at_s) in [(8.0, 9.5), (7.0, 8.0)] {
        after_an_early_restart(scene(60.0).checked_every(199), from_s, at_s).assert_victims([HOST]);
    }
}

#[test]
#[should_panic = "the victims are not"]
fn known_bug_a_crash_in_the_first_seven_seconds_learns_a_flood_that_has_just_begun() {
    after_an_early_restart(scene(60.0).checked_every(199), 6.0, 6.8).assert_victims([HOST]);
}

#[test]
fn a_cell_that_is_split_or_becomes_whole_keeps_its_baselines() {
    let moves = [(Layout::Single, 4..8, 1), (Layout::Split, 0..8, 0)];
    for (layout, routers, collector) in moves {
        let scene = scene(60.0).layout(layout).checked_every(199).with(gre_hub(OTHER, 1e5));
        let scene = scene.change(42.0, Change::Move { routers, collectors: vec![collector] });
        run(scene.with(spray(HOST, 1e5, 44.0..55.0))).assert_one(HOST, 44.0..45.5, 57.0..58.5);
    }
}
