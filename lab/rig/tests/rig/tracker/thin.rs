//! Floods and services that give few samples, or meet a collector with no baselines for them.

use super::*;

fn acks(victim: &str, pps: f64, seconds: Range<f64>) -> Traffic {
    flood(Vector::Ack, victim, pps)
        .packets(only(tcp(packet::ACK, Port::Any, Port::Is(443), [46; 2])))
        .during(seconds)
}

#[test]
fn a_thin_flood_on_a_host_is_named_before_its_carpet_has_ended() {
    let carpet = "10.1.0.0/22";
    let floods = [flood(Vector::Syn, carpet, 2e6).during(WARM..40.0), acks("10.1.0.9", 7e4, 31.0..55.0)];
    let outcome = run(scene(55.0).checked_every(199).with_all(floods));
    let attacks = outcome.assert_victims([carpet, "10.1.0.9"]).attacks();
    assert!(attacks[1].shown.start < attacks[0].shown.end + 0.05, "there was no attack: {outcome}");
}

#[test]
fn a_thin_flood_is_never_shown_open_for_long_after_its_last_samples() {
    for until_s in (320..400).map(|tenths| f64::from(tenths) / 10.0) {
        let outcome = run(scene(42.0).checked_every(199).with(acks(HOST, 1.1e5, WARM..until_s)));
        assert!(outcome.attacks().iter().all(|it| it.shown.start < until_s + 0.15), "it was over: {outcome}");
        assert!(until_s < 36.0 || outcome.victims() == [net(HOST)], "it has no name: {outcome}");
    }
}

#[test]
fn after_an_outage_a_thin_flood_of_acknowledgements_has_the_time_to_show_again() {
    for layout in [Layout::Single, Layout::Split] {
        let scene = scene(110.0).layout(layout).sampling(0..8, 4096).checked_every(199);
        let outcome = run(scene.with(acks(HOST, 2.4e5, WARM..90.0)).fault(50.0..62.0, Fault::Silence(0..8)));
        outcome.assert_one(HOST, WARM..40.0, 90.0..106.0);
    }
}

#[test]
fn a_few_samples_of_many_flooded_hosts_are_no_carpet() {
    let campaign = flood(Vector::Ntp, "10.0.0.0/12", 1027.0 * 2e4).scattered(1027, 32).during(WARM..36.0);
    let victims = run(scene(36.0).sampling(0..8, 4096).checked_every(199).with(campaign)).victims();
    assert!(victims.len() > 1000 && victims.iter().all(|it| it.prefix_len() == 32), "{victims:?}");
}

#[test]
fn a_cold_start_finds_the_flooded_host_inside_an_open_prefix() {
    for scene in layouts(90.0) {
        let carpet = "10.1.2.0/24";
        let traffic =
            [spray(carpet, 2e6, WARM..35.0), game(HOST, 2e6).during(35.0..80.0), game("10.1.3.3", 2e6)];
        let scene = scene.with_all(traffic).fault(0.0..90.0, Fault::NoDeposits);
        let outcome = run(scene.fault(35.0..35.01, Fault::Wipe(ALL_SENDERS)));
        let attacks = outcome.assert_victims([carpet, HOST]).attacks();
        assert!(
            attacks[1].shown.start < attacks[0].shown.end + 1.0 && attacks[1].shown.end > 80.0,
            "{outcome}"
        );
    }
}

#[test]
fn a_twin_that_returns_names_a_flood_that_was_unconfirmed_while_it_was_away() {
    let floods = [spray(HOST, 4e4, 100.0..190.0).through(1..2), spray(HOST, 4e4, 170.0..190.0).through(2..3)];
    let scene = scene(210.0).layout(Layout::Twins).checked_every(199).with_all(floods);
    let scene = scene.fault(WARM..130.0, Fault::Kill(Collectors(0..1)));
    run(scene.fault(160.0..210.0, Fault::Kill(Collectors(1..2)))).assert_one(
        HOST,
        170.0..172.0,
        190.0..206.0,
    );
}

#[test]
fn its_twin_may_die_as_soon_as_it_is_back() {
    let floods = [flood(Vector::Syn, OTHER, 1e6).during(132.0..160.0), spray(HOST, 1e5, 134.0..160.0)];
    let scene = scene(135.0).layout(Layout::Twins).checked_every(199).with_all(floods);
    let scene = scene.fault(WARM..130.0, Fault::Kill(Collectors(0..1)));
    let outcome = run(scene.fault(132.0..135.0, Fault::Kill(Collectors(1..2))));
    assert!(outcome.assert_victims([OTHER, HOST]).attacks()[0].shown.start < 132.15, "{outcome}");
}

#[test]
fn behind_lone_vantages_two_carpets_that_fill_most_of_a_block_keep_their_names() {
    for seed in 100..140 {
        let floods = [("10.1.192.0/18", 1e6, WARM), ("10.1.0.0/17", 4e7, 32.0)]
            .map(|(carpet, pps, from_s)| flood(Vector::Syn, carpet, pps).during(from_s..60.0));
        let scene = scene(60.0).seed(seed).layout(Layout::Lone).sampling(0..8, 2048).checked_every(199);
        let outcome = run(scene.with_all(floods));
        let attacks = outcome.assert_victims(["10.1.0.0/17", "10.1.192.0/18"]).attacks();
        assert!(attacks.iter().all(|it| it.shown.end.is_infinite()), "one ended: {outcome}");
    }
}

#[test]
fn a_crowd_at_one_host_hides_no_carpet_around_it() {
    let traffic =
        [web("10.1.2.9", 3e6).during(WARM..40.0), flood(Vector::Syn, "10.1.2.0/24", 4e5).during(32.0..40.0)];
    run(scene(46.0).checked_every(199).with_all(traffic)).assert_one("10.1.2.0/24", 32.0..33.0, 42.0..43.0);
}

#[test]
fn a_backlog_does_not_raise_the_peak_of_a_flood_that_is_thinned() {
    for (pps, pause_s) in [8e7, 1.6e8].into_iter().flat_map(|it| [(it, 0.5), (it, 1.0), (it, 2.0)]) {
        let scene = scene(41.0).checked_every(199).with(ntp(pps, WARM..37.0));
        let outcome = run(scene.fault(33.0..33.0 + pause_s, Fault::Pause(ALL_SENDERS)));
        assert_peak(outcome.assert_one(HOST, WARM..33.1, 39.0..41.0), pps, 0.15);
    }
}

#[test]
fn no_least_baseline_hides_thin_answers_from_coarse_routers() {
    let hosts = (0..200).map(|case| format!("{}.{}.2.3", 20 + case / 100, 2 * (case % 100)));
    let answers = only(udp(Port::Is(389), Port::Is(80), [1100; 2]));
    let floods =
        hosts.map(|host| flood(Vector::Cldap, &host, 3.5e3).packets(answers.clone()).during(200.0..210.0));
    let named = run(long_scene(215.0).with_all(floods)).attacks().len();
    assert!(named >= 40, "only {named} are named");
}

/// Each of the two has a sample in two seconds, and the others together have under half of the floor.
#[test]
fn a_flood_that_two_coarse_routers_carry_goes_on_between_their_samples() {
    let parts = (0..8).map(|router| (router, if router < 2 { 30.0 } else { 1.0 }));
    let floods =
        flood(Vector::Syn, "10.64.0.0/10", 24.0 * 88e3).scattered(24, 32).split(parts).during(WARM..90.0);
    let scene = scene(90.0).sampling(0..2, 65_536).checked_every(199).with(floods);
    let bursts = (0..40).map(|turn| 35.0 + 1.37 * f64::from(turn));
    let lossy = bursts.fold(scene.clone(), |it, at_s| it.fault(at_s..at_s + 0.27, Fault::Silence(0..8)));
    for outcome in [scene, lossy].map(run) {
        let attacks = outcome.attacks();
        assert!(attacks.len() == 24 && attacks.iter().all(|it| it.shown.end > 90.0), "{outcome}");
    }
}

/// The /16's own handshakes are over its floor, and have yet to be learned.
#[test]
fn a_heavy_carpet_in_a_cold_start_is_named_at_once_and_without_the_block_around_it() {
    let carpets = Vec::from_iter((0..8).map(|turn| format!("10.0.{}.0/24", 3 + 32 * turn)));
    let onset_s = |turn: u32| 2.0 + 1.1 * f64::from(turn);
    let floods = (0..)
        .zip(&carpets)
        .map(|(turn, carpet)| flood(Vector::Syn, carpet, 3e7).during(onset_s(turn)..onset_s(turn) + 0.9));
    let scene = scene(12.0).routers(64).carrier(|it| (it.median_gbps, it.sampling) = (5.0, Some(4096)));
    let outcome = run(scene.checked_every(199).with_all(floods));
    let attacks = outcome.assert_victims(carpets.iter().map(String::as_str)).attacks();
    assert!((0..).zip(attacks).all(|(turn, it)| it.shown.start < onset_s(turn) + 0.2), "{outcome}");
}
