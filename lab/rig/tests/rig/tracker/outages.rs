//! No outage adds an attack to the record, or lengthens one.

use super::*;

/// The flood also shows on whole links.
fn flooded(until_s: f64) -> Scene {
    Scene::new(until_s).sampling(0..8, 4096).checked_every(199).with(syn(3e6, WARM..40.0))
}

#[track_caller]
fn assert_only_the_hosts_attack(outcome: &Outcome) {
    assert_eq!(outcome.assert_victims([HOST]).history.attacks.len(), 1, "{outcome}");
}

#[test]
fn servers_that_return_in_a_victims_flood_record_none_on_whole_links() {
    let scene = flooded(38.0).fault(32.0..32.1, Fault::Kill(ALL_SENDERS));
    let scene = scene.fault(29.0..35.0, Fault::Pause(Servers(0..1)));
    assert_only_the_hosts_attack(&scene.fault(29.0..36.0, Fault::Pause(Servers(1..3))).run());
}

#[test]
fn collectors_that_die_between_two_heartbeats_leave_no_attack_on_whole_links() {
    for dies_s in [33.5, 34.5, 35.0] {
        assert_only_the_hosts_attack(&flooded(50.0).fault(dies_s..45.0, Fault::Kill(ALL_SENDERS)).run());
    }
}

#[test]
fn a_server_with_an_empty_disk_keeps_no_collector_from_the_baselines_that_others_hold() {
    for others_back_s in [70.5, 74.0] {
        let scene = Scene::new(115.0).checked_every(199).with(gre_hub(HOST, 3e5).pulsed(65.0, 45.0));
        let scene =
            scene.fault(66.0..67.0, Fault::Wipe(Servers(0..1))).fault(66.0..71.0, Fault::Wipe(ALL_SENDERS));
        scene.fault(70.0..others_back_s, Fault::Isolate(Servers(1..3))).run().assert_calm();
    }
}

#[test]
fn samples_from_before_a_silence_do_not_date_an_end_after_it() {
    for seed in 60..90 {
        let back_s = 42.0 + 0.037 * (seed / 4) as f64;
        let scene =
            scene(46.0).routers(12).tolerating(2).checked_every(199).carrier(|it| it.flush_ms = 200.0);
        let scene = scene.with_all([syn(2e5, WARM..37.0).through(2..12), syn(2e5, 33.0..33.2).through(0..1)]);
        let scene = scene.seed(seed).fault(33.0..back_s, Fault::Silence(1..12));
        let outcome = scene.fault(33.05..back_s - 0.1, Fault::Silence(0..1)).run();
        assert!(outcome.assert_victims([HOST]).attacks()[0].dated.end < 37.0, "{outcome}");
    }
}

#[test]
fn a_carpet_that_ended_unheard_is_not_revived_by_the_first_samples_of_a_flood_on_one_of_its_hosts() {
    let guarded = Listing { guards: vec![guard(0..6)], ..listing("10.0.0.0/8") };
    let carpet = flood(Vector::Memcached, "10.1.0.0/20", 2e6).during(WARM..34.0);
    let scene = scene(42.0).listing([guarded]).checked_every(199).fault(32.0..37.0, Fault::Kill(ALL_SENDERS));
    let scene = scene.with_all([carpet, flood(Vector::Dns, HOST, 3e5).during(36.0..42.0)]);
    for seed in 0..200 {
        let outcome = scene.clone().seed(seed).run();
        let ended_s = outcome.attacks()[0].dated.end;
        assert!(!(37.0..38.0).contains(&ended_s), "its end is dated at the return: {outcome}");
    }
}

fn ten_pulses(seed: u32) -> Scene {
    let scene = scene(110.0).seed(seed.into()).layout(Layout::Twins).checked_every(199);
    scene.with(syn(1e6, WARM..100.0).pulsed(3.5, 3.5))
}

#[test]
fn a_twin_that_is_deaf_at_times_adds_no_attack() {
    for seed in 0..12 {
        let deaf_from = [31.0, 46.0, 61.0, 76.0].map(|at_s| at_s + 0.3 * f64::from(seed));
        let deafen = |scene: Scene, at_s| scene.fault(at_s..at_s + 10.0, Fault::Lossy(Collectors(0..1), 1.0));
        run(deaf_from.into_iter().fold(ten_pulses(seed), deafen)).assert_victims([HOST; 10]);
    }
}

#[test]
fn a_twin_that_loses_nearly_all_joins_no_pulses() {
    for seed in 7..100 {
        run(ten_pulses(seed).fault(25.0..110.0, Fault::Lossy(Collectors(0..1), 0.95)))
            .assert_victims([HOST; 10]);
    }
}

#[test]
fn a_crash_of_all_collectors_dates_no_end_before_their_last_sight() {
    for step in 0..8 {
        let dies_s = 33.0 + 0.27 * f64::from(step);
        let traffic = [syn(1e6, WARM..38.0), flood(Vector::Ntp, OTHER, 1e6).during(WARM..dies_s - 1.5)];
        let scene = scene(48.0).layout(Layout::Twins).checked_every(199).with_all(traffic);
        let outcome = run(scene.fault(dies_s..42.0, Fault::Kill(ALL_SENDERS)));
        for attack in outcome.assert_victims([HOST, OTHER]).attacks() {
            let ended_s = if attack.vectors == [Vector::Syn] { dies_s } else { dies_s - 1.5 };
            assert_dated(attack, WARM..ended_s, 1.0);
        }
    }
}

#[test]
fn a_twin_that_returns_in_a_pulse_hides_none_of_it() {
    for seed in 0..8 {
        let traffic = [syn(3e5, WARM..34.0), syn(3e5, 37.0..44.0)];
        let scene = scene(64.0).seed(seed).layout(Layout::Twins).checked_every(199).with_all(traffic);
        let scene = scene.fault(25.0..64.0, Fault::Lossy(Collectors(0..1), 0.95));
        let scene = scene.fault(29.0..58.0, Fault::Isolate(Collectors(0..1)));
        let outcome = scene.fault(36.9..41.5, Fault::Kill(Collectors(1..2))).run();
        let flooded = outcome.history.flooded(format!("{HOST}/32").parse().unwrap(), 0.0);
        assert!(flooded.iter().any(|span| span.start < 38.5 && 43.0 < span.end), "{outcome}");
    }
}
