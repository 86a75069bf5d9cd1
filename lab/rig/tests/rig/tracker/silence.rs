//! Only the silence of a flood's own routers holds its attack, and it always does.

use super::*;

/// It enters through routers 0 to 2, and then through 3 to 5.
fn moving_flood(scene: Scene, until_s: f64) -> Scene {
    let floods = [syn(2e5, WARM..40.0).through(0..3), syn(2e5, 40.0..until_s).through(3..6)];
    scene.sampling(0..8, 4096).checked_every(200).with_all(floods)
}

#[test]
fn tolerated_routers_that_are_silent_hold_nothing() {
    for from_s in [0.0, 32.0] {
        let scene = scene(40.0).routers(256).tolerating(64).sampling(0..256, 4096).checked_every(200);
        let outcome = run(scene.with(syn(1e7, WARM..33.0)).fault(from_s..40.0, Fault::Silence(0..64)));
        outcome.assert_one(HOST, WARM..30.5, 35.0..37.0);
    }
}

#[test]
fn a_restart_does_not_take_the_first_entrances_for_those_that_carry_the_flood_now() {
    for scene in in_each_layout() {
        for machines in [Servers(0..1), ALL_SENDERS] {
            let scene = moving_flood(scene(95.0), 90.0).fault(50.0..80.0, Fault::Silence(3..6));
            run(scene.fault(55.0..56.0, Fault::Kill(machines))).assert_one(HOST, WARM..31.0, 92.0..93.5);
        }
    }
}

#[test]
fn silent_witnesses_are_given_up_ten_minutes_after_they_fell_silent() {
    let scene = moving_flood(scene(820.0), 210.0).fault(200.0..820.0, Fault::Silence(3..6));
    run(scene.change(204.0, Change::Relist(Vec::new()))).assert_one(HOST, WARM..31.0, 799.0..802.0);
}

#[test]
fn routers_that_never_saw_the_flood_or_no_longer_do_hold_nothing() {
    for silent in [0..3, 6..8] {
        let scene = moving_flood(scene(60.0), 52.0).fault(50.0..60.0, Fault::Silence(silent));
        run(scene.change(53.9, Change::Relist(Vec::new()))).assert_one(HOST, WARM..31.0, 53.8..55.0);
    }
}

#[test]
fn witnesses_that_fall_silent_are_not_forgotten_while_others_go_on() {
    for scene in in_each_layout() {
        let floods = [syn(1e6, WARM..80.0).through(0..3), syn(1e6, WARM..50.0).through(3..6)];
        let outcome = run(scene(90.0).with_all(floods).fault(35.0..70.0, Fault::Silence(0..3)));
        outcome.assert_one(HOST, WARM..30.2, 82.0..83.0);
    }
}

#[test]
fn after_an_outage_a_thin_flood_has_the_time_to_show_again() {
    let scene = scene(110.0).sampling(0..8, 4096).with(ntp(2e4, WARM..90.0));
    run(scene.fault(50.0..62.0, Fault::Silence(0..8))).assert_one(HOST, WARM..40.0, 90.0..106.0);
}

#[test]
fn stalls_that_lose_nothing_neither_end_a_thin_flood_nor_hold_it() {
    for scene in in_each_layout() {
        let stall = |scene: Scene, at_s| scene.fault(at_s..at_s + 2.0, Fault::Pause(ALL_SENDERS));
        let scene = scene(130.0).sampling(0..8, 4096).with(ntp(4e4, WARM..90.0));
        run((10..130).step_by(10).map(f64::from).fold(scene, stall)).assert_one(
            HOST,
            WARM..40.0,
            90.0..112.0,
        );
    }
}

#[test]
fn a_loss_that_begins_as_a_flood_ends_slows_its_end_in_proportion() {
    for (loss, ended) in [(0.6, 42.0..45.0), (1.0, 60.0..62.5)] {
        let fault = Fault::Exports { routers: 0..8, loss, delay_s: 0.0 };
        run(scene(70.0).with(ntp(1e6, WARM..40.0)).fault(40.0..60.0, fault)).assert_one(
            HOST,
            WARM..30.15,
            ended,
        );
    }
}

#[test]
fn an_attack_that_a_silence_holds_holds_no_other() {
    let floods = [syn(1e6, WARM..40.0).through(0..3), spray(OTHER, 1e6, 50.0..53.0).through(3..8)];
    let outcome = run(scene(70.0).with_all(floods).fault(39.0..70.0, Fault::Silence(0..3)));
    let ends: Vec<_> = outcome.attacks().iter().map(|attack| attack.shown.end).collect();
    assert!(matches!(ends[..], [f64::INFINITY, 55.0..56.0]), "{outcome}");
}

#[test]
fn a_busy_hosts_attack_outlasts_the_silence_of_its_entrances() {
    let swell = web(HOST, 2e7).through(7..8).during(32.0..32.1);
    let traffic = [web(HOST, 3e6), swell, ntp(7.5e4, WARM..90.0).through(1..4)];
    let scene = scene(99.0).checked_every(200).with_all(traffic).fault(60.0..80.0, Fault::Silence(1..4));
    run(scene).assert_one(HOST, WARM..31.0, 91.5..95.0);
}

#[test]
fn an_alarm_that_the_links_neither_confirm_nor_deny_never_reads_unknown_while_its_routers_are_heard() {
    let outcome = run(scene(50.0).servers(3).with(syn(2e7, WARM..50.0).through(0..3)));
    assert_eq!((outcome.attacks().len(), outcome.unknown_s(WARM..50.0)), (1, 0.0));
}

#[test]
fn the_backlog_of_a_long_pause_has_its_true_pulses_and_peaks() {
    let floods = [syn(5e5, WARM..50.0), spray(OTHER, 1e6, 33.0..35.0), spray(OTHER, 1e6, 39.0..41.0)];
    let scene = scene(55.0).sampling(0..8, 4096).with_all(floods);
    let outcome = run(scene.fault(32.0..43.0, Fault::Pause(Collectors(0..1))));
    let mut attacks = outcome.assert_victims([HOST, OTHER, OTHER]).attacks();
    attacks.sort_by(|one, other| one.dated.start.total_cmp(&other.dated.start));
    for (attack, (seconds, pps)) in
        attacks.iter().zip([(WARM..50.0, 5e5), (33.0..35.0, 1e6), (39.0..41.0, 1e6)])
    {
        assert_dated(attack, seconds, 0.3);
        assert_peak(attack, pps, 0.25);
    }
}
