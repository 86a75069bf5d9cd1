//! When a track ends, and when it must not.

use super::*;

#[test]
fn a_flood_that_only_just_passes_is_one_attack() {
    for seed in 1..4 {
        run(scene(130.0).seed(seed).with(syn(3e4, WARM..120.0))).assert_one(HOST, WARM..60.0, 121.5..124.0);
    }
}

#[test]
fn a_flood_that_weakens_to_a_thin_one_goes_on() {
    for seed in 1..4 {
        let outcome = run(scene(76.0).seed(seed).with(ntp(1e6, WARM..33.0)).with(ntp(1e4, 33.0..60.0)));
        outcome.assert_one(HOST, WARM..30.2, 61.0..76.0);
    }
}

#[test]
fn a_trickle_neither_holds_a_flood_open_nor_begins_it_again() {
    for scene in in_each_layout() {
        run(scene(50.0).with(syn(1e6, WARM..33.0)).with(syn(3e3, 33.0..50.0))).assert_one(
            HOST,
            WARM..30.2,
            35.0..37.0,
        );
    }
}

#[test]
fn pulses_are_one_attack_unless_they_are_over_two_seconds_apart() {
    for (off_s, attacks) in [(1.5, 1), (3.0, 4)] {
        let outcome = run(scene(50.0).with(syn(1e6, WARM..45.0).pulsed(1.0, off_s)));
        assert_eq!(outcome.assert_right().attacks().len(), attacks, "{outcome}");
    }
}

#[test]
fn the_pulses_in_a_backlog_are_each_recorded_with_their_dates() {
    let scene = scene(60.0).with(syn(6e5, 33.0..43.0).pulsed(2.3, 5.4));
    let outcome = run(scene.fault(31.0..45.0, Fault::Pause(Collectors(0..1))));
    let mut attacks = outcome.assert_victims([HOST, HOST]).attacks();
    attacks.sort_by(|one, other| one.dated.start.total_cmp(&other.dated.start));
    for (attack, seconds) in attacks.into_iter().zip([33.0..35.3, 40.7..43.0]) {
        assert_dated(attack, seconds, 0.2);
        assert_peak(attack, 6e5, 0.2);
    }
}

#[test]
fn a_crowd_that_comes_in_a_flood_does_not_hold_it_open() {
    let crowd = service(Role::Web, HOST, 1e6).during(33.0..60.0);
    run(scene(60.0).with(syn(1e6, WARM..38.0)).with(crowd)).assert_one(HOST, WARM..30.2, 40.0..42.0);
}

#[test]
fn witnesses_that_fall_silent_keep_an_attack_open_until_they_are_heard_calm() {
    for scene in in_each_layout() {
        let scene =
            scene(70.0).with(syn(1e6, WARM..40.0).through(0..3)).fault(34.0..60.0, Fault::Silence(0..2));
        run(scene).assert_one(HOST, WARM..30.2, 60.0..64.0);
    }
}

#[test]
fn a_flood_that_is_still_there_after_a_silence_is_the_same_attack() {
    let scene = scene(60.0).with(syn(1e6, WARM..55.0)).fault(34.0..50.0, Fault::Silence(0..8));
    assert_peak(run(scene).assert_one(HOST, WARM..30.2, 57.0..58.0), 1e6, 0.15);
}

#[test]
fn one_silent_witness_and_one_that_still_sees_the_flood_keep_it_open() {
    let scene = scene(60.0).with(syn(1e6, WARM..50.0).through(0..2)).fault(34.0..60.0, Fault::Silence(0..1));
    run(scene).assert_one(HOST, WARM..30.2, 52.0..53.0);
}

#[test]
fn lost_or_late_exports_neither_end_a_flood_nor_change_its_size() {
    for (loss, delay_s) in [(0.5, 0.0), (0.9, 0.0), (0.0, 2.5), (0.0, 6.0)] {
        let scene = scene(66.0)
            .with(syn(2e6, WARM..50.0))
            .fault(31.0..66.0, Fault::Exports { routers: 0..8, loss, delay_s });
        assert_peak(run(scene).assert_one(HOST, WARM..30.2, 52.0..66.0), 2e6, 0.3);
    }
}

#[test]
fn a_flood_ends_although_its_routers_have_backed_off() {
    let scene = scene(70.0).with(syn(2e6, WARM..35.0)).with(syn(2e6, 35.0..50.0).coarser(125));
    run(scene).assert_one(HOST, WARM..30.2, 51.5..66.0);
}

#[test]
fn a_restart_in_mid_attack_neither_ends_it_nor_holds_it() {
    for fault in
        [Fault::Kill(Collectors(0..1)), Fault::Wipe(Collectors(0..1)), Fault::Pause(Collectors(0..1))]
    {
        for (until_s, ended) in [(55.0, 57.0..58.0), (42.0, 45.0..52.0)] {
            let gre = flood(Vector::Gre, HOST, 2e5).during(35.0..until_s);
            run(scene(60.0).with(gre).fault(40.0..45.0, fault.clone())).assert_one(HOST, 35.0..35.3, ended);
        }
    }
}

#[test]
fn routers_in_maintenance_raise_nothing_and_hold_nothing() {
    for scene in in_each_layout() {
        let flood = syn(1e6, WARM..50.0).through(0..3);
        run(scene(36.0).with(flood.clone()).fault(25.0..36.0, Fault::Maintenance(0..3))).assert_victims([]);
        run(scene(45.0).with(flood).fault(35.0..45.0, Fault::Maintenance(0..3))).assert_one(
            HOST,
            WARM..30.2,
            35.0..40.0,
        );
    }
}

#[test]
fn a_flood_just_above_the_ceiling_is_one_attack() {
    let scene = scene(170.0).sampling(0..8, 4096).with(game(HOST, 5.15e5).during(WARM..150.0));
    // By itself it passes only with luck.
    let outcome = run(scene.with(game(HOST, 3e5).during(WARM..33.0)));
    outcome.assert_one(HOST, WARM..33.0, 145.0..160.0);
}

#[test]
fn acknowledgements_that_fall_under_the_ceiling_stay_one_attack() {
    let bare_acks = only(tcp(packet::ACK, Port::Any, Port::Is(443), [40; 2]));
    for seed in 0..8 {
        let acks = [(6.5e5, WARM..31.5), (1.9e5, 31.5..44.0)]
            .map(|(pps, seconds)| flood(Vector::Ack, HOST, pps).packets(bare_acks.clone()).during(seconds));
        run(scene(62.0).seed(seed).sampling(0..8, 8192).with_all(acks)).assert_one(
            HOST,
            WARM..42.0,
            44.0..62.0,
        );
    }
}

#[test]
fn a_few_samples_after_an_end_do_not_begin_the_flood_again() {
    for scene in in_each_layout() {
        let floods = [syn(2e5, WARM..33.0), syn(2e4, 37.0..38.2)];
        run(scene(46.0).sampling(0..8, 4096).with_all(floods)).assert_one(HOST, WARM..31.0, 34.5..37.0);
    }
}

#[test]
fn the_last_router_of_a_flood_is_not_listed_as_unconfirmed() {
    for scene in in_each_layout() {
        let outcome = run(scene(40.0).with(syn(2e6, WARM..34.0)).with(syn(3e5, 34.0..35.0).through(3..4)));
        outcome.assert_one(HOST, WARM..30.15, 36.0..37.0);
        assert_eq!(outcome.unconfirmed(HOST), []);
    }
}

#[test]
fn calm_samples_after_a_router_has_drowned_do_not_prolong_its_flood() {
    for seed in 0..8 {
        let scene = scene(90.0).seed(seed).routers(1).tolerating(0).sampling(0..1, 32_768);
        let traffic = [web(HOST, 3e5), syn(4e8, 60.0..66.0).coarser(512)];
        run(scene.with_all(traffic)).assert_one(HOST, 60.0..61.5, 66.0..75.0);
    }
}

#[test]
fn a_service_that_grows_in_a_long_flood_does_not_hold_it_open() {
    for ramp_s in [0.0, 600.0] {
        let crowd = web(HOST, 1e6).during(40.0..920.0).ramp(ramp_s);
        for scene in long_layouts(920.0) {
            run(scene.with(syn(1e6, WARM..900.0)).with(crowd.clone())).assert_one(
                HOST,
                WARM..30.5,
                902.0..905.0,
            );
        }
    }
}

#[test]
fn a_crowd_does_not_end_a_flood_that_is_larger_than_its_own_handshakes() {
    let crowd = web(HOST, 5e5).during(35.0..120.0);
    run(scene(110.0).with(syn(2.5e5, WARM..100.0)).with(crowd)).assert_one(HOST, WARM..30.3, 102.0..104.0);
}

#[test]
fn a_large_flood_that_is_a_trickle_beyond_its_loudest_routers_ends_soon_after_they_stop() {
    for scene in layouts(70.0) {
        let floods = [ntp(2e6, WARM..50.0).through(0..4), ntp(1.6e4, WARM..50.0).through(4..6)];
        let scene = scene.routers(16).tolerating(4).sampling(0..16, 4096).checked_every(199);
        run(scene.with_all(floods)).assert_one(HOST, WARM..40.0, 51.0..57.0);
    }
}
