//! Floods that have something of a service about them, each beside the service that it resembles.

use super::*;

fn play(layout: Layout, mix: &[Traffic]) -> Outcome {
    scene(50.0).layout(layout).with_all(mix.iter().map(|part| part.clone().during(WARM..38.0))).run()
}

#[track_caller]
fn assert_named(victim: &str, mix: &[Traffic]) -> Attack {
    let [whole, ..] =
        LAYOUTS.map(|layout| play(layout, mix).assert_one(victim, WARM..34.0, 39.5..50.0).clone());
    whole
}

#[track_caller]
fn assert_left_alone(mix: &[Traffic]) {
    for outcome in LAYOUTS.map(|layout| play(layout, mix)) {
        assert!(
            outcome.assert_victims([]).history.unconfirmed.is_empty(),
            "{mix:?} is unconfirmed: {outcome}"
        );
    }
}

fn from(sources: f64, pps: f64, shape: Shape) -> Traffic {
    traffic(HOST, sources, &[(pps, shape)])
}

fn short_answers(pps: f64) -> Traffic {
    from(FORGED, pps, udp(Is(53), Is(50_000), [72, 382]))
}

fn large_answers(pps: f64) -> Traffic {
    traffic(HOST, FORGED, &large_dns(pps))
}

#[test]
fn short_answers_do_not_hide_amplification() {
    let truncated = from(8.0, 2e5, udp(Is(53), Is(80), [46, 60]));
    let between_equal_ports = from(FORGED, 2e5, udp(Is(4500), Is(4500), [82, 882]));
    for (mix, vector) in [
        ([large_answers(2e4), truncated], Vector::Dns),
        ([large_answers(1e5), short_answers(2e5)], Vector::Dns),
        ([from(FORGED, 3e4, ntp()), short_answers(2e5)], Vector::Ntp),
        ([from(FORGED, 1e5, ntp()), between_equal_ports], Vector::Ntp),
    ] {
        assert!(assert_named(HOST, &mix).vectors.contains(&vector));
    }
}

#[test]
fn a_new_resolver_may_get_one_large_answer_in_twenty() {
    assert_left_alone(&[large_answers(1e4), short_answers(2e5)]);
}

#[test]
fn only_a_host_that_has_dns_is_excused_a_gigabit_of_large_answers() {
    let mix = [large_answers(8.5e4), short_answers(3.7e5)];
    assert!(assert_named(HOST, &mix).vectors.contains(&Vector::Dns));
    let resolver = scene(45.0).with_all([large_answers(4e3), short_answers(2e4)]);
    resolver.with_all(mix.map(|part| part.during(WARM..38.0))).run().assert_victims([]);
}

#[test]
fn other_fragments_do_not_hide_an_amplifiers() {
    let head = |port| fragment(Fragment::First, udp(port, Is(80), [1500; 2]));
    let tail = fragment(Fragment::Later, udp(Any, Any, [882, 1382]));
    let mix = [(2e4, head(Is(389))), (4e4, head(Any)), (6e4, tail), (4e4, udp(Any, Is(80), [282, 1382]))];
    assert!(assert_named(HOST, &[traffic(HOST, FORGED, &mix)]).vectors.contains(&Vector::Cldap));
}

#[test]
fn a_few_servers_are_a_flood_far_above_the_ceiling() {
    for (victim, sources, pps, shape) in [
        (HOST, 10.0, 1e6, udp(EPHEMERAL, Is(20_480), [1322; 2])),
        (HOST, 2.0, 3e6, udp(EPHEMERAL, Is(80), [46; 2])),
        (HOST, 12.0, 2e6, udp(EPHEMERAL, Is(80), [82, 1382])),
        (HOST, 3.0, 2e6, bare(ICMP, [84; 2])),
        (HOST, 5.0, 2e6, to_web(ACK | PSH, [1382; 2])),
        ("10.1.2.0/24", 10.0, 4e6, tcp(SYN, EPHEMERAL, Is(443), [46; 2])),
    ] {
        assert_named(victim, &[traffic(victim, sources, &[(pps, shape)])]);
    }
}

#[test]
fn transfers_tunnels_and_a_test_of_one_port_may_be_far_above_the_ceiling() {
    for service in [
        from(10.0, 3e6, tcp(ACK, EPHEMERAL, Is(443), [1500; 2])),
        from(10.0, 3e6, udp(Is(443), Is(50_000), [1278; 2])),
        from(4.0, 4e6, udp(EPHEMERAL, Is(51_820), [82, 1432])),
        from(1.0, 8e5, udp(EPHEMERAL, Is(5201), [1472; 2])),
    ] {
        assert_left_alone(&[service]);
    }
}

#[test]
fn reflectors_on_several_unlisted_ports_do_not_hide_each_other() {
    let two = vec![(427, 2.25e5), (3478, 7.5e4)];
    let five = [427, 3478, 32_414, 37_810, 47_808].map(|port| (port, 6e4)).to_vec();
    for parts in [two, five] {
        let reflection = |&(port, pps)| from(FORGED, pps, udp(Is(port), Is(30_120), [82, 782]));
        let attack = assert_named(HOST, &Vec::from_iter(parts.iter().map(reflection)));
        assert_eq!(attack.vectors, [Vector::Reflection]);
        assert!(
            attack.source_ports.iter().eq(parts.iter().map(|(port, _)| port)),
            "{:?}",
            attack.source_ports
        );
    }
}

#[test]
fn peers_on_a_few_ports_and_consoles_among_players_are_no_reflectors() {
    let (peer, player) = (|port| udp(port, Is(8000), [482, 1242]), |port| udp(port, Is(7777), [62, 182]));
    for shapes in [
        vec![(2e5, peer(Is(8000))), (1e5, peer(Is(8001)))],
        vec![(2e5, peer(Is(8000))), (1e5, peer(Is(9000)))],
        vec![(3e5, peer(Kept(8001, 8004)))],
        [Is(3074), Is(27_005), Any].map(|port| (1e5, player(port))).to_vec(),
    ] {
        assert_left_alone(&[traffic(HOST, FORGED, &shapes)]);
    }
}

#[test]
fn udp_of_any_lengths_to_scattered_ports_is_a_flood() {
    let botnet = udp(Any, Any, [522, 732]);
    for (sources, shape) in
        [(FORGED, botnet), (FORGED, udp(Any, Any, [46, 582])), (300.0, udp(EPHEMERAL, Any, [882, 1382]))]
    {
        assert_eq!(assert_named(HOST, &[from(sources, 3.5e5, shape)]).vectors, [Vector::Udp]);
    }
    // A block's samples are thinned.
    let carpet = traffic("10.1.2.0/24", FORGED, &[(3.5e5, botnet)]).during(WARM..38.0);
    let outcome = scene(50.0).sampling(0..8, 256).with(carpet).run();
    outcome.assert_one("10.1.2.0/24", WARM..34.0, 39.5..50.0);
}

#[test]
fn calls_and_subscribers_may_use_many_ports() {
    // Each call keeps to its router.
    let calls = |router| from(2000.0, 1e5, udp(EPHEMERAL, EPHEMERAL, [882, 1232])).through([router]);
    let scene = scene(65.0).with_all((0..3).map(|router| calls(router).during(WARM..60.0)));
    scene.run().assert_calm();
    assert_left_alone(&[from(FORGED, 3e5, udp(Any, Kept(10_000, 10_063), [882, 1232]))]);
    assert_left_alone(&[
        from(FORGED, 1e5, udp(Any, Any, [46, 1382])),
        traffic(HOST, FORGED, &downloads(3e5)),
    ]);
}
