//! What is only new.

use super::*;

/// Each is harmless below the ceiling.
fn services(pps: f64) -> impl Iterator<Item = Traffic> {
    let vpn = |bytes| udp(Any, Is(1194), bytes);
    let answer = |bytes| udp(Is(53), Is(50_000), bytes);
    let services = [
        (FORGED, web(pps)),
        (FORGED, vec![(pps, game())]),
        (FORGED, vec![(0.7 * pps, vpn([1432; 2])), (0.3 * pps, vpn([82, 1382]))]),
        (FORGED, downloads(pps)),
        // A scan, a resolver, a voice gateway, a test of bandwidth, and a test of a web server.
        (3.0, vec![(pps, syn())]),
        (FORGED, vec![(0.05 * pps, answer([1182, 1382])), (0.95 * pps, answer([72, 582]))]),
        (FORGED, vec![(pps, udp(Any, Any, [200; 2]))]),
        (1.0, vec![(pps, udp(Is(40_000), Is(5201), [1472; 2]))]),
        (100.0, vec![(pps, tcp(ACK | PSH, Is(40_000), Is(443), [112; 2]))]),
    ];
    services.into_iter().enumerate().map(|(case, (sources, shapes))| traffic(&host(case), sources, &shapes))
}

#[test]
fn a_service_that_starts_is_neither_an_attack_nor_unconfirmed() {
    for service in services(2e5) {
        let outcome = scene(55.0).with(service.during(WARM..50.0)).run();
        assert!(outcome.assert_calm().history.unconfirmed.is_empty(), "{:?}", outcome.history.unconfirmed);
    }
}

#[test]
fn a_service_that_fails_over_is_no_attack() {
    let before = services(2e5).map(|it| it.through(1..2).during(0.0..40.0));
    let after = services(2e5).map(|it| it.through(2..8).during(40.0..55.0));
    scene(55.0).with_all(before.chain(after)).run().assert_victims([]);
}

#[test]
fn a_few_caches_that_send_quic_from_port_80_are_no_attack_but_a_botnet_is() {
    for (sources, bytes, attacks) in [(12.0, 1378, 0), (12.0, 1000, 1), (100.0, 1378, 1)] {
        let traffic = traffic(HOST, sources, &[(2e5, udp(Is(80), Any, [bytes; 2]))]);
        let outcome = scene(45.0).with(traffic.during(WARM..45.0)).run();
        assert_eq!(outcome.attacks().len(), attacks, "{sources} sources of {bytes} bytes: {outcome}");
    }
}

#[test]
fn a_proxys_short_connections_to_two_origins_are_no_attack() {
    let packets = [(SYN | ACK, 60), (ACK, 52), (ACK | PSH, 1500), (ACK | FIN, 52)];
    let shapes = packets.map(|(flags, bytes)| (3e4, tcp(flags, Is(443), Any, [bytes; 2])));
    let proxies = (0..3).map(|case| traffic(&host(case), 2.0, &shapes).during(WARM..90.0));
    scene(90.0).with_all(proxies).run().assert_victims([]);
}

/// Of each four packets, the three that explain the SYN-ACK are thinned sixteen times more.
#[test]
fn nor_are_those_of_many_new_proxies_to_any_number_of_origins() {
    let packets = [(SYN | ACK, 60), (ACK, 52), (ACK | PSH, 1500), (ACK | FIN, 52)];
    for (origins, pps) in [(2.0, 3e4), (2.0, 1e5), (FORGED, 3e4), (FORGED, 1e5)] {
        let shapes = packets.map(|(flags, bytes)| (pps, tcp(flags, Is(443), Any, [bytes; 2])));
        let proxies = (0..40).map(|case| traffic(&host(case), origins, &shapes).during(WARM..36.0));
        let flood = traffic(&host(40), origins, &[(1e5, shapes[0].1)]).during(WARM..36.0);
        scene(36.0).with_all(proxies).with(flood).run().assert_victims([&*host(40)]);
    }
}

#[test]
fn ten_video_feeds_that_keep_their_ports_are_no_attack() {
    let feed =
        |place: u16| traffic(HOST, 1.0, &[(2e3, udp(Is(40_000 + place), Is(5000 + 2 * place), [1356; 2]))]);
    scene(50.0).with_all((0..10).map(|place| feed(place).during(WARM..50.0))).run().assert_victims([]);
}

#[test]
fn a_scan_does_not_borrow_the_sources_of_calm_traffic() {
    let (calm, scan) =
        (traffic("10.1.0.0/16", FORGED, &[(3e4, syn())]), |pps| traffic("10.1.0.0/16", 3.0, &[(pps, syn())]));
    let wide = scene(60.0).tolerating(0).with_all([calm.clone(), scan(2e5).during(WARM..60.0)]);
    wide.run().assert_victims([]);
    for seed in 0..4 {
        let narrow = scene(90.0).seed(seed).routers(32).tolerating(0).sampling(0..32, 8192);
        narrow.with_all([calm.clone(), scan(6e5).through(0..1).during(60.0..90.0)]).run().assert_victims([]);
    }
}

#[test]
fn a_scan_does_not_borrow_the_sources_of_a_crowd_that_comes_with_it() {
    for routers in [0..1, 0..8] {
        let scan = traffic("10.1.0.0/16", 3.0, &[(1.5e5, syn())]).through(routers);
        let both = [scan, traffic("10.1.0.0/16", FORGED, &web(3e5))].map(|it| it.during(WARM..45.0));
        scene(45.0).tolerating(0).with_all(both).run().assert_victims([]);
    }
}

#[test]
fn a_speed_test_is_acknowledgements_and_uploads_with_hardly_a_request() {
    let test = traffic(HOST, FORGED, &[[46; 2], [1500; 2]].map(|bytes| (8e5, to_web(ACK, bytes))));
    scene(40.0).with(test.during(WARM..40.0)).run().assert_victims([]);
}

#[test]
fn a_networks_own_large_answers_are_normal_from_a_cold_start() {
    let (block, answer) = ("10.1.0.0/16", udp(Is(53), Is(27_015), [1282; 2]));
    scene(38.0)
        .with(traffic(block, FORGED, &[downloads(1e6), vec![(1.5e5, answer)]].concat()))
        .with(traffic(block, FORGED, &[(2e6, answer)]).during(WARM..33.0))
        .run()
        .assert_one(block, WARM..30.6, 35.0..36.0);
}

#[test]
fn a_few_coarse_samples_do_not_excuse_one_source_from_being_many() {
    let test = traffic(HOST, 1.0, &[(1.5e5, udp(Is(11_211), Is(27_015), [1482; 2]))]).coarser(64);
    for seed in 0..10 {
        let scene = scene(90.0).seed(seed).tolerating(0).with(test.clone().through(0..1).during(60.0..90.0));
        scene.run().assert_victims([]);
    }
}

#[test]
fn four_samples_in_a_row_do_not_put_one_flow_above_the_ceiling() {
    // Its sender has drawn a reflector's port.
    let flow = |case| traffic(&host(case), 1.0, &[(1.5e5, udp(Is(3389), Is(27_015), [1480; 2]))]);
    let flows = (0..50).map(|case| flow(case).coarser(128).through([case % 8]).during(60.0..90.0));
    scene(90.0).tolerating(0).with_all(flows).run().assert_victims([]);
}

#[test]
fn a_standing_service_does_not_rise_when_its_router_drowns() {
    let hub = |case| traffic(&host(case), 200.0, &[(1e5, bare(GRE, [582; 2]))]).through([case % 8]);
    let hubs =
        (0..20).flat_map(|case| [hub(case).during(0.0..60.0), hub(case).coarser(128).during(60.0..70.0)]);
    scene(70.0).tolerating(0).with_all(hubs).run().assert_victims([]);
}

#[test]
fn a_vpn_that_has_shown_its_other_sizes_is_not_named_for_a_run_of_full_packets() {
    let vpn = |case, full: f64| {
        let shapes = [(full, [1432; 2]), (1.0 - full, [82, 1382])];
        traffic(&host(case), 2000.0, &shapes.map(|(share, bytes)| (1e5 * share, udp(Any, Is(1194), bytes))))
    };
    let vpns =
        (1..20).flat_map(|case| [vpn(case, 0.65).during(WARM..32.0), vpn(case, 0.86).during(32.0..45.0)]);
    let flood = traffic(&host(0), FORGED, &[(1e6, udp(Any, Is(1194), [1432; 2]))]).during(38.0..41.0);
    let outcome =
        scene(45.0).tolerating(0).with_all(vpns).with_all([vpn(0, 0.65).during(WARM..45.0), flood]).run();
    outcome.assert_one(&host(0), 38.0..39.5, 43.0..44.0);
}

#[test]
fn caches_that_start_as_a_neighbour_stops_are_no_carpet_of_acks() {
    let caches =
        |to| traffic(to, FORGED, &[(4e5, to_web(ACK, [46, 80])), (8e3, to_web(ACK | PSH, [132, 881]))]);
    let before = traffic("10.1.2.3", FORGED, &web(1e5)).during(0.0..40.0);
    scene(55.0).with_all([before, caches("10.1.2.128/29").during(40.0..55.0)]).run().assert_victims([]);
}

#[test]
#[should_panic = "the victims are not"]
fn known_bug_a_new_vpn_with_88_per_cent_of_full_packets_is_now_and_then_named() {
    let shapes = [(0.88, [1432; 2]), (0.12, [82, 1382])]
        .map(|(share, bytes)| (1.5e5 * share, udp(Any, Is(1194), bytes)));
    for seed in 0..100 {
        let vpns = (0..20).map(|case| traffic(&host(case), 2000.0, &shapes).during(WARM..50.0));
        scene(50.0).seed(seed).tolerating(0).sampling(0..8, 4096).with_all(vpns).run().assert_victims([]);
    }
}

#[test]
#[should_panic = "the victims are not"]
fn known_bug_quic_from_port_80_of_many_caches_is_named() {
    let quic = traffic(HOST, 32.0, &[(2e5, udp(Is(80), Any, [1378; 2]))]);
    scene(45.0).with(quic.during(WARM..45.0)).run().assert_victims([]);
}

#[test]
#[should_panic = "the victims are not"]
fn known_bug_a_first_start_names_steady_quic_uploads_of_one_size_over_the_ceiling() {
    scene(5.0).with(traffic(HOST, 2000.0, &[(8e5, udp(Any, Is(443), [1278; 2]))])).run().assert_victims([]);
}
