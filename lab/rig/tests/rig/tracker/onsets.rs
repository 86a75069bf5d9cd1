//! What begins a track.

use super::*;

#[test]
fn each_vector_is_named_sized_dated_and_ended() {
    use Vector::*;
    let vectors = [Syn, SynAck, Rst, Ack, Tcp, Udp, Icmp, Gre, Fragment, Reflection, Ntp, Dns, Memcached];
    let host = |place: usize| format!("10.{}.2.3", place + 1);
    let floods = vectors
        .iter()
        .enumerate()
        .map(|(place, &vector)| flood(vector, &host(place), 2e6).during(WARM..33.0));
    let outcome = run(scene(37.0).with_all(floods));
    assert_eq!(outcome.assert_right().attacks().len(), vectors.len(), "{outcome}");
    for (place, vector) in vectors.into_iter().enumerate() {
        let attack = outcome.attacks().into_iter().find(|it| it.victim == Some(net(&host(place)))).unwrap();
        assert!(
            attack.vectors.contains(&vector) && attack.shown.start < 30.45 && attack.shown.end < 36.0,
            "{attack}"
        );
        assert_dated(attack, WARM..33.0, 0.1);
        assert_peak(attack, 2e6, 0.15);
    }
}

#[test]
fn an_abrupt_flood_is_named_as_soon_as_it_is_no_burst() {
    run(scene(35.0).with(syn(5e6, WARM..31.0))).assert_one(HOST, 30.05..30.1, 33.0..34.0);
    run(scene(35.0).with(syn(2e6, WARM..30.04))).assert_victims([]);
}

#[test]
fn a_flood_that_no_router_samples_twice_a_second_is_one_attack() {
    for seed in 1..4 {
        let outcome = run(scene(140.0).seed(seed).sampling(0..8, 8192).with(ntp(2.5e4, 60.0..120.0)));
        outcome.assert_one(HOST, 60.0..66.0, 120.0..137.0);
    }
}

#[test]
fn a_mix_is_named_by_each_part_even_on_a_busy_host() {
    let traffic = [service(Role::Web, HOST, 2e5), syn(5e5, WARM..34.0), ntp(5e5, WARM..34.0)];
    let outcome = run(scene(38.0).with_all(traffic));
    let attack = outcome.assert_one(HOST, WARM..30.2, 36.0..37.0);
    assert_eq!(attack.vectors, [Vector::Syn, Vector::Ntp]);
    assert_peak(attack, 1e6, 0.15);
}

#[test]
fn a_part_with_the_shape_of_a_service_has_a_vector_if_it_has_a_tenth_of_its_attack() {
    for (pps, vectors) in [(2e5, &[Vector::Syn, Vector::Udp][..]), (2e4, &[Vector::Syn])] {
        let game = only(udp(EPHEMERAL, Port::Is(27_015), [60, 120]));
        let part = flood(Vector::Udp, HOST, pps).packets(game).during(WARM..45.0);
        let outcome = run(scene(45.0).with(syn(1e6, WARM..36.0)).with(part));
        // By itself it is no attack, so it must not hold this one open.
        let attack = outcome.assert_one(HOST, WARM..30.2, 38.0..39.0);
        assert_eq!(attack.vectors, vectors);
        assert_dated(attack, WARM..36.0, 0.1);
    }
}

#[test]
fn the_short_packets_that_end_long_answers_are_no_flood_of_their_own() {
    let answers = [(11.0, [468; 2]), (1.0, [100, 280])]
        .map(|(share, bytes)| (share, udp(Port::Is(123), Port::Is(80), bytes)));
    for (ramp_s, until_s) in [(0.0, 32.0), (1.0, 33.0), (25.0, 57.0)] {
        let flood =
            ntp(1.2e7, WARM..until_s).ramp(ramp_s).packets(Blend::new(1e4, answers.into())).coarser(4);
        let outcome = run(scene(until_s + 4.0).with(flood));
        assert_eq!(
            outcome.assert_one(HOST, WARM..31.0, until_s + 2.0..until_s + 3.0).vectors,
            [Vector::Ntp],
            "{outcome}"
        );
    }
}

#[test]
fn a_guard_confirms_what_its_cell_cannot_and_only_for_its_own_addresses() {
    for scene in in_each_layout() {
        let listings =
            [Listing { guards: vec![guard(0..4)], ..listing("10.1.2.0/24") }, listing("10.1.9.0/24")];
        let floods = [HOST, OTHER].map(|host| flood(Vector::Syn, host, 5e5).through(0..2).during(WARM..33.0));
        let outcome = run(scene(37.0).routers(12).tolerating(3).listing(listings).with_all(floods));
        assert_eq!(outcome.assert_one(HOST, WARM..30.3, 35.0..36.0).basis, Basis::Guard);
    }
}

#[test]
fn a_customers_limits_replace_the_defaults_and_change_nothing_for_another() {
    let listings = [
        listing("10.0.0.0/8"),
        limited("10.2.0.0/24", Limits { floor_pps: Some(2000), ..Limits::default() }),
        limited(
            "10.3.0.0/24",
            Limits { floor_pps: Some(2_000_000), floor_bps: Some(1 << 32), ..Limits::default() },
        ),
        limited("10.4.0.0/24", Limits { is_exempt: true, ..Limits::default() }),
        limited("10.5.0.0/24", Limits { ceiling_pps: Some(50_000), ..Limits::default() }),
    ];
    let floods = [("10.2.0.1", 8e3), (HOST, 8e3), ("10.3.0.1", 3e5), ("10.4.0.1", 3e5)];
    let floods = floods.map(|(host, pps)| flood(Vector::Syn, host, pps).during(WARM..40.0));
    let crowds = ["10.5.0.1", OTHER].map(|host| service(Role::Web, host, 1.5e5).during(WARM..40.0));
    let outcome = run(scene(56.0).listing(listings).with_all(floods).with_all(crowds));
    outcome.assert_victims(["10.2.0.1", "10.5.0.1"]);
    assert!(outcome.attacks().iter().all(|attack| attack.shown.end.is_finite()), "{outcome}");
}

#[test]
fn traffic_of_the_usual_mix_is_a_flood_on_the_host_that_fills_most_links() {
    let outcome = run(scene(42.0).with(flood(Vector::Volume, HOST, 1e7).during(WARM..36.0)));
    assert_eq!(outcome.assert_one(HOST, WARM..31.0, 38.0..39.0).vectors, [Vector::Volume]);
}

#[test]
fn many_hosts_that_are_hit_at_once_are_each_named_and_delay_no_large_flood() {
    let campaign = flood(Vector::Syn, "10.8.0.0/14", 3e7).scattered(500, 32).during(WARM..32.0);
    let outcome = run(scene(37.0).checked_every(50).with(campaign).with(syn(5e6, 30.3..32.0)));
    assert!(
        outcome.attacks().len() == 501 && outcome.victims().iter().all(|it| it.prefix_len() == 32),
        "{outcome}"
    );
    assert!(
        outcome.attacks().iter().any(|it| it.victim == Some(net(HOST)) && it.shown.start < 30.42),
        "{outcome}"
    );
}

#[test]
fn answers_that_mostly_come_from_other_ports_than_their_reflectors_are_also_udp() {
    let answers = [(0.29, Port::Is(1900)), (0.71, Port::Kept(32_768, 49_151))]
        .map(|(share, port)| (share, udp(port, Port::Is(80), [290, 417])));
    let flood = flood(Vector::Ssdp, HOST, 4e5).packets(Blend::new(1e5, answers.into())).during(WARM..36.0);
    let outcome = run(scene(40.0).with(flood));
    let attack = outcome.assert_one(HOST, WARM..30.3, 38.0..39.0);
    assert_eq!(attack.vectors, [Vector::Udp, Vector::Ssdp]);
    assert_peak(attack, 4e5, 0.15);
}

#[test]
fn usual_traffic_of_one_size_or_port_through_many_routers_hides_no_flood_through_two() {
    let floods = [
        (1.2e5, spray(HOST, 3.6e5, 45.0..50.0).bytes(982..=982)),
        (5e4, spray(HOST, 7.5e5, 45.0..50.0).bytes(300..=900).source_port(427)),
    ];
    for (usual_pps, flood) in floods {
        let tunnels = game(HOST, usual_pps).bytes(1382..=1382).source_port(4500);
        let scene = scene(55.0).routers(48).checked_every(200).with(tunnels).with(flood.through(1..3));
        run(scene).assert_one(HOST, 45.0..46.0, 51.0..54.0);
    }
}

#[test]
fn syn_acks_from_two_reflectors_are_named() {
    let answers = only(tcp(packet::SYN | packet::ACK, Port::Is(21), Port::Is(21), [44; 2]));
    let flood = flood(Vector::SynAck, HOST, 6e4).packets(answers).sources(2).during(WARM..40.0);
    run(scene(45.0).with(flood)).assert_one(HOST, WARM..32.0, 41.0..44.0);
}

#[test]
fn udp_of_one_size_from_ten_bots_is_named() {
    let flood = spray(HOST, 1e5, WARM..50.0).port(20_480).sources(10);
    run(scene(55.0).with(flood)).assert_one(HOST, WARM..35.0, 51.0..54.0);
}

#[test]
fn so_it_is_if_each_bot_enters_through_each_of_only_four_routers() {
    let flood = spray(HOST, 1e5, WARM..50.0).port(20_480).sources(10).through(0..4);
    run(scene(55.0).with(flood)).assert_one(HOST, WARM..35.0, 51.0..54.0);
}

#[test]
fn a_liar_adds_no_client_to_a_test_of_bandwidth() {
    let test = |sources| spray(HOST, 1e5, WARM..50.0).port(5201).sources(sources);
    run(scene(55.0).with(test(7).through(0..4)).with(test(1000).through([5]))).assert_victims([]);
}
