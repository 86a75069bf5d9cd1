//! What is only new.

use super::*;

/// Each is harmless below the ceiling.
fn services(pps: f64) -> impl Iterator<Item = Traffic> {
    use Role::*;
    let roles = [
        Resolver, NatPool, Vpn, Game, Voice, Conference, Cache, Web, Quic, SpeedTest, Iperf, Backup, Scanned,
    ];
    roles.into_iter().zip(1..).map(move |(role, place)| service(role, &format!("10.{place}.2.3"), pps))
}

#[test]
fn a_service_that_starts_is_no_attack() {
    for scene in in_each_layout() {
        for seed in 1..4 {
            run(scene(42.0).seed(seed).with_all(services(1e5).map(|it| it.during(WARM..42.0))))
                .assert_victims([]);
        }
    }
}

#[test]
fn a_service_that_fails_over_is_no_attack() {
    let before = services(1e5).map(|it| it.through(1..2).during(0.0..WARM));
    let after = services(1e5).map(|it| it.through(2..8).during(WARM..42.0));
    run(scene(42.0).with_all(before.chain(after))).assert_victims([]);
}

#[test]
fn a_standing_service_of_any_shape_is_normal_from_a_cold_start() {
    for scene in in_each_layout() {
        let outcome = run(scene(50.0).with(gre_hub(HOST, 1e6)).with(service(Role::Web, "10.1.9.0/24", 1e6)));
        assert_eq!(outcome.assert_calm().clear_s(WARM..50.0), 20.0, "{outcome}");
        // Until it has a baseline, it cannot be told from a flood.
        assert_eq!(outcome.clear_s(0.0..12.0), 0.0, "{outcome}");
    }
}

#[test]
fn chance_does_not_make_a_flood_of_a_web_servers_handshakes() {
    let servers = || (1..=250).map(|block| service(Role::Web, &format!("10.{block}.2.3"), 2.5e5));
    // On each, one server's SYNs rise by over 11 nats in some window.
    for seed in [11, 33] {
        let scene = scene(60.0).seed(seed).tolerating(0).sampling(0..8, 32_768).checked_every(1999);
        run(scene.with_all(servers())).assert_victims([]);
    }
}

#[test]
fn clients_that_reconnect_at_once_may_send_only_syns_for_a_round_trip() {
    let scene =
        scene(33.0).sampling(0..8, 256).with(service(Role::Web, HOST, 3e4)).with(syn(5e4, WARM..30.12));
    run(scene).assert_calm();
}

#[test]
fn a_few_coarse_samples_do_not_lift_a_service_over_the_ceiling() {
    let game = service(Role::Game, HOST, 1.2e5).during(WARM..90.0);
    run(scene(90.0).tolerating(0).with(game.clone().through(0..1)).with(game.through(1..8).coarser(256)))
        .assert_victims([]);
}

#[test]
fn a_host_that_already_serves_may_surge_to_twice_the_ceiling() {
    for (usual_pps, pps, attacks) in [(1.0, 7e5, 1), (2e4, 7e5, 0), (2e4, 1.5e6, 1)] {
        let outcome = run(scene(40.0).with(game(HOST, usual_pps)).with(game(HOST, pps).during(WARM..40.0)));
        assert_eq!(outcome.attacks().len(), attacks, "{usual_pps} and {pps}: {outcome}");
    }
}

#[test]
fn finer_samples_of_the_same_traffic_are_no_rise() {
    let hub = gre_hub(HOST, 6e4);
    let traffic = [hub.clone().coarser(16).during(0.0..60.0), hub.during(60.0..75.0)];
    run(scene(75.0).with_all(traffic)).assert_calm();
}

/// As in the demo on a busy machine. Over half a second's samples at once would be above the ceiling.
#[test]
fn a_vpn_that_comes_and_goes_is_no_attack_though_its_samples_come_in_bunches() {
    for seed in 1..4 {
        let vpn = service(Role::Vpn, HOST, 1.7e5).during(WARM..200.0).pulsed(7.0, 33.0);
        let scene = scene(200.0).seed(seed).checked_every(200).with(vpn);
        let stalls = (0..5).map(|round| (WARM + 40.0 * f64::from(round), 0.15 * 2f64.powi(round)));
        let stall = |scene: Scene, (at_s, period_s): (f64, f64)| {
            let scene = scene.fault(at_s..at_s + 3.0, Fault::Held { routers: 0..8, period_s });
            scene.fault(at_s + 4.0..at_s + 4.0 + period_s, Fault::Pause(Collectors(0..1)))
        };
        run(stalls.fold(scene, stall)).assert_victims([]);
    }
}
