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
        let outcome = scene(55.0).with(service.during(WARM..50.0)).run(Pipeline::Runs);
        assert!(outcome.assert_calm().history.unconfirmed.is_empty(), "{:?}", outcome.history.unconfirmed);
    }
}

#[test]
fn a_service_that_fails_over_is_no_attack() {
    let before = services(2e5).map(|it| it.through(1..2).during(0.0..40.0));
    let after = services(2e5).map(|it| it.through(2..8).during(40.0..55.0));
    scene(55.0).with_all(before.chain(after)).run(Pipeline::Runs).assert_victims([]);
}

#[test]
fn a_scan_does_not_borrow_the_sources_of_calm_traffic() {
    let (calm, scan) =
        (traffic("10.1.0.0/16", FORGED, &[(3e4, syn())]), |pps| traffic("10.1.0.0/16", 3.0, &[(pps, syn())]));
    let wide = scene(60.0).tolerating(0).with_all([calm.clone(), scan(2e5).during(WARM..60.0)]);
    wide.run(Pipeline::Runs).assert_victims([]);
    for seed in 0..4 {
        let narrow = scene(90.0).seed(seed).routers(32).tolerating(0).sampling(0..32, 8192);
        narrow
            .with_all([calm.clone(), scan(6e5).through(0..1).during(60.0..90.0)])
            .run(Pipeline::Runs)
            .assert_victims([]);
    }
}

#[test]
fn a_speed_test_is_acknowledgements_and_uploads_with_hardly_a_request() {
    let test = traffic(HOST, FORGED, &[[46; 2], [1500; 2]].map(|bytes| (8e5, to_web(ACK, bytes))));
    scene(40.0).with(test.during(WARM..40.0)).run(Pipeline::Runs).assert_victims([]);
}

#[test]
fn a_networks_own_large_answers_are_normal_from_a_cold_start() {
    let (block, answer) = ("10.1.0.0/16", udp(Is(53), Is(27_015), [1282; 2]));
    scene(38.0)
        .with(traffic(block, FORGED, &[downloads(1e6), vec![(1.5e5, answer)]].concat()))
        .with(traffic(block, FORGED, &[(2e6, answer)]).during(WARM..33.0))
        .run(Pipeline::Runs)
        .assert_one(block, WARM..30.6, 35.0..36.0);
}

#[test]
fn a_few_coarse_samples_do_not_excuse_one_source_from_being_many() {
    let test = traffic(HOST, 1.0, &[(1.5e5, udp(Is(11_211), Is(27_015), [1482; 2]))]).coarser(64);
    for seed in 0..10 {
        let scene = scene(90.0).seed(seed).tolerating(0).with(test.clone().through(0..1).during(60.0..90.0));
        scene.run(Pipeline::Runs).assert_victims([]);
    }
}

#[test]
fn a_standing_service_does_not_rise_when_its_router_drowns() {
    let hub = |case| traffic(&host(case), 200.0, &[(1e5, bare(GRE, [582; 2]))]).through([case % 8]);
    let hubs =
        (0..20).flat_map(|case| [hub(case).during(0.0..60.0), hub(case).coarser(128).during(60.0..70.0)]);
    scene(70.0).tolerating(0).with_all(hubs).run(Pipeline::Runs).assert_victims([]);
}
