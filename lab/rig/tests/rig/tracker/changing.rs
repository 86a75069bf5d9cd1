//! An attack lasts just as long as its victim has a flood, however that changes and whatever else comes.

use super::*;

#[track_caller]
fn assert_lasts_until(scene: Scene, victim: &str, until_s: f64) {
    run(scene).assert_one(victim, WARM..40.0, until_s..until_s + 20.0);
}

fn under_a_ceiling_of_a_gigabit(scene: Scene) -> Scene {
    let ceiling = Limits { ceiling_bps: Some(1_000_000_000), ..Limits::default() };
    scene.listing([limited("10.1.0.0/16", ceiling)])
}

#[test]
fn a_flood_that_turns_to_a_shape_which_is_slow_to_name_is_one_attack() {
    for scene in layouts(85.0) {
        for (victim, pps) in [(HOST, 4e4), ("10.1.2.0/24", 3.2e5)] {
            let floods = [spray(victim, pps, WARM..40.0), scatter(victim, pps, 40.0..65.0)];
            assert_lasts_until(scene.clone().with_all(floods), victim, 65.0);
        }
    }
}

#[test]
fn so_is_one_that_turns_to_fewer_and_longer_packets() {
    for scene in layouts(80.0) {
        let floods = [icmp(6.4e4, WARM..40.0), icmp(8e3, 40.0..60.0).bytes(1500..=1500)];
        assert_lasts_until(scene.with_all(floods), HOST, 60.0);
    }
}

#[test]
fn so_is_a_scattered_one_that_falls_under_the_ceiling() {
    for scene in layouts(70.0) {
        let floods = [scatter(HOST, 4e6, WARM..35.0), scatter(HOST, 5e4, 35.0..50.0)];
        assert_lasts_until(scene.with_all(floods), HOST, 50.0);
    }
}

#[test]
fn a_few_short_packets_do_not_hold_a_flood_of_long_ones() {
    let traffic = [icmp(8e3, WARM..40.0).bytes(1500..=1500), icmp(3e3, 38.0..70.0)];
    assert_lasts_until(scene(70.0).sampling(0..8, 256).with_all(traffic), HOST, 40.0);
}

#[test]
fn a_service_that_starts_in_a_flood_does_not_hold_it() {
    let tunnel = calls(2e4, 1).bytes(1382..=1382);
    let [scattered, of_one_size] = [scatter, spray].map(|flood| flood(HOST, 2.4e5, WARM..40.0));
    let cases = [
        (&scattered, game(HOST, 1.4e4)),
        (&scattered, game(HOST, 2e5)),
        (&scattered, calls(3e4, 600)),
        (&scattered, tunnel.clone()),
        (&of_one_size, tunnel),
    ];
    for scene in layouts(65.0) {
        for (flood, service) in cases.clone() {
            assert_lasts_until(
                scene.clone().with_all([flood.clone(), service.during(36.0..65.0)]),
                HOST,
                40.0,
            );
        }
    }
}

#[test]
fn nor_does_it_end_one() {
    for scene in layouts(90.0) {
        for service in [game(HOST, 1e5), calls(1e5, 1), calls(1e4, 200)] {
            let traffic = [scatter(HOST, 6e4, WARM..70.0), service.during(38.0..90.0)];
            assert_lasts_until(scene.clone().with_all(traffic), HOST, 70.0);
        }
    }
}

#[test]
fn a_resolver_that_gets_busier_in_a_flood_neither_holds_nor_ends_it() {
    for scene in layouts(75.0) {
        for flood in [ntp(1.6e5, WARM..55.0).source_port(53).bytes(1400..=1400), ntp(2e4, WARM..55.0)] {
            let traffic = [resolver(3.2e4), resolver(2.9e5).during(38.0..75.0), flood];
            assert_lasts_until(scene.clone().with_all(traffic), HOST, 55.0);
        }
    }
}

#[test]
fn traffic_that_would_explain_a_flood_does_not_end_it_until_it_falls() {
    let answers = |pps, seconds, bytes| ntp(pps, seconds).source_port(53).bytes(bytes);
    let requests = only(tcp(packet::ACK | packet::PSH, Port::Any, Port::Is(443), [130, 880]));
    let cases = [
        [resolver(4e4), answers(3e4, WARM..70.0, 1400..=1400), answers(3e5, 45.0..90.0, 150..=400)],
        [syn(4e5, WARM..36.0), syn(6e4, WARM..70.0), web(HOST, 2e5).packets(requests).during(45.0..90.0)],
    ];
    let restarted = scene(90.0).checked_every(199).fault(55.0..56.0, Fault::Kill(ALL_SENDERS));
    for scene in layouts(90.0).into_iter().chain([restarted]) {
        for traffic in cases.clone() {
            assert_lasts_until(scene.clone().with_all(traffic), HOST, 70.0);
        }
    }
}

#[test]
fn an_attack_lasts_while_its_host_is_above_a_ceiling() {
    for scene in layouts(110.0) {
        let traffic = [downloads(0.65, 0.0..110.0), downloads(2.35, WARM..36.0), downloads(0.65, 36.0..90.0)];
        assert_lasts_until(under_a_ceiling_of_a_gigabit(scene).with_all(traffic), HOST, 90.0);
    }
}

#[test]
fn downloads_well_above_a_ceiling_are_named() {
    for scene in layouts(80.0) {
        assert_lasts_until(under_a_ceiling_of_a_gigabit(scene).with(downloads(1.5, WARM..60.0)), HOST, 60.0);
    }
}

#[test]
fn many_small_packets_neither_hold_nor_date_an_attack_by_a_ceiling_in_bits() {
    for scene in layouts(60.0) {
        let outcome =
            run(under_a_ceiling_of_a_gigabit(scene).with_all([web(HOST, 1.6e5), downloads(5.8, WARM..40.0)]));
        assert_dated(outcome.assert_one(HOST, WARM..31.0, 40.0..44.0), WARM..40.0, 1.0);
    }
}

#[test]
fn a_reflection_that_follows_scattered_udp_gets_its_vector() {
    for scene in layouts(55.0) {
        let outcome =
            run(scene.with_all([scatter(HOST, 2e5, WARM..40.0), reflection(37_811, 2e5, 40.0..50.0)]));
        let attack = outcome.assert_one(HOST, WARM..35.0, 50.0..54.0);
        assert!(attack.vectors.contains(&Vector::Reflection), "{attack}");
    }
}

#[test]
fn behind_flow_caches_a_flood_that_turns_to_a_slow_shape_is_one_attack_too() {
    for timeout_s in [5.0, 15.0, 60.0] {
        let floods = [spray(HOST, 4e4, 100.0..130.0), scatter(HOST, 4e4, 130.0..170.0)];
        let scene = scene(200.0).checked_every(199).exporting(0..8, Format::Ipfix, timeout_s);
        assert_dated(
            run(scene.with_all(floods)).assert_one(HOST, 100.0..117.0, 170.0..190.0),
            100.0..170.0,
            1.0,
        );
    }
}

#[test]
fn a_crowd_holds_no_flood_open_behind_caches_or_coarse_routers() {
    for seed in 1..4 {
        let scene = scene(130.0).seed(seed).checked_every(1999);
        let scene = scene.with_all([syn(2e5, 60.0..100.0), web(HOST, 6e5).during(80.0..130.0)]);
        for scene in [
            scene.clone().sampling(0..8, 32_768),
            scene.sampling(0..8, 8192).exporting(0..8, Format::Ipfix, 5.0),
        ] {
            run(scene).assert_one(HOST, 60.0..70.0, 100.0..125.0);
        }
    }
}

#[test]
fn a_resolver_that_starts_just_as_a_flood_stops_does_not_hold_it() {
    for from_s in [48.0, 49.0, 50.0, 51.0] {
        let flood = ntp(1.2e4, WARM..50.0).source_port(53).bytes(1400..=1400);
        let scene = scene(75.0).checked_every(199).with_all([flood, resolver(2.5e5).during(from_s..75.0)]);
        assert_lasts_until(scene, HOST, 50.0);
    }
}

#[test]
#[should_panic = "it was not shown from"]
fn known_bug_a_crowd_whose_syns_replace_a_floods_holds_it_open() {
    let traffic = [syn(3e4, WARM..50.0), web(HOST, 4e5).during(50.0..75.0)];
    assert_lasts_until(scene(75.0).checked_every(199).with_all(traffic), HOST, 50.0);
}

#[test]
fn a_flood_that_changes_its_port_beside_a_crowd_goes_on() {
    let requests = only(tcp(packet::ACK | packet::PSH, Port::Any, Port::Is(443), [130, 880]));
    for scene in layouts(90.0) {
        let floods = [syn(6e4, WARM..55.0).port(80), syn(6e4, 55.0..70.0).port(443)];
        let crowd = web(HOST, 2e5).packets(requests.clone()).during(40.0..90.0);
        assert_lasts_until(scene.with_all(floods).with(crowd), HOST, 70.0);
    }
}

#[test]
fn a_small_rise_over_a_ceiling_is_sized_and_dated_without_the_usual_traffic() {
    let ceiling = Limits { ceiling_pps: Some(300_000), ..Limits::default() };
    for (scene, until_s) in
        [(scene(70.0).checked_every(199), 55.0)].into_iter().chain(layouts(90.0).map(|it| (it, 75.0)))
    {
        let scene = scene.listing([limited("10.1.0.0/16", ceiling)]);
        let outcome = run(scene.with_all([game(HOST, 2.8e5), game(HOST, 1e5).during(45.0..until_s)]));
        let attack = outcome.assert_one(HOST, 45.0..55.0, until_s..until_s + 10.0);
        assert_peak(attack, 1e5, 0.5);
        assert_dated(attack, 45.0..until_s, 1.5);
    }
}

#[test]
fn short_answers_end_no_dns_flood_however_many_and_early_they_are() {
    let answers = |pps, seconds, bytes| ntp(pps, seconds).source_port(53).bytes(bytes);
    let restarted = scene(90.0).checked_every(199).fault(55.0..56.0, Fault::Kill(ALL_SENDERS));
    for scene in layouts(90.0).into_iter().chain([restarted]) {
        for (pps, short_pps, from_s) in [(3e4, 3e5, 40.0), (3e4, 3e5, 32.0), (1.2e4, 2.8e5, 45.0)] {
            let traffic =
                [answers(pps, WARM..70.0, 1400..=1400), answers(short_pps, from_s..90.0, 150..=400)];
            assert_lasts_until(scene.clone().with(resolver(4e4)).with_all(traffic), HOST, 70.0);
        }
    }
}

#[test]
fn a_small_dns_flood_lasts_just_as_long_beside_a_resolver_that_gets_very_busy() {
    for scene in layouts(90.0) {
        let flood = ntp(1.2e4, WARM..70.0).source_port(53).bytes(1400..=1400);
        let answer = |bytes| udp(Port::Is(53), Port::Any, bytes);
        let answers = Blend::new(1e5, vec![(99.0, answer([90, 340])), (1.0, answer([1400; 2]))]);
        assert_lasts_until(
            scene.with_all([flood, resolver(3.5e5).packets(answers).during(45.0..90.0)]),
            HOST,
            70.0,
        );
    }
}

#[test]
fn nor_does_a_flood_end_that_changes_its_port_or_length_as_a_crowd_comes() {
    let answers = |pps, seconds, bytes| ntp(pps, seconds).source_port(53).bytes(bytes);
    let dns = |pps| {
        [
            answers(pps, WARM..50.0, 1400..=1400),
            answers(pps, 50.0..70.0, 1450..=1450),
            answers(2.5e5, 36.0..90.0, 150..=400),
        ]
    };
    let syns =
        [syn(4e4, WARM..41.0).port(443), syn(4e4, 41.0..70.0).port(80), web(HOST, 2.5e5).during(40.0..90.0)];
    for scene in layouts(90.0) {
        for traffic in [dns(3e4), dns(1.2e4), syns.clone()] {
            assert_lasts_until(scene.clone().with_all(traffic), HOST, 70.0);
        }
    }
}

#[test]
#[should_panic = "it was not shown from"]
fn known_bug_a_dns_flood_ends_if_its_ports_become_random_beside_very_many_short_answers() {
    let answers = |pps, seconds, bytes| ntp(pps, seconds).source_port(53).bytes(bytes);
    let scattered = ntp(1.2e4, 50.0..70.0).packets(only(udp(Port::Is(53), Port::Any, [1400; 2])));
    let traffic = [answers(1.2e4, WARM..50.0, 1400..=1400), scattered, answers(2.8e5, 40.0..90.0, 150..=400)];
    assert_lasts_until(scene(90.0).checked_every(199).with_all(traffic), HOST, 70.0);
}
