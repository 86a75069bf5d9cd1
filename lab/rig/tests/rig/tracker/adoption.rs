//! After a restart, a flood is weighed as it was before.

use super::*;

fn restarted(until_s: f64) -> Scene {
    scene(until_s).checked_every(199).fault(40.0..41.0, Fault::Kill(ALL_SENDERS))
}

#[test]
fn its_hosts_other_traffic_does_not_end_it() {
    let data = only(tcp(packet::ACK | packet::PSH, Port::Any, Port::Is(443), [1400; 2]));
    for traffic in [
        [resolver(8e4), ntp(6.4e4, WARM..60.0)],
        [web(HOST, 2.4e5), flood(Vector::Ack, HOST, 1e5).packets(data).during(WARM..60.0)],
        [game(HOST, 1e5), spray(HOST, 1.2e5, WARM..60.0)],
    ] {
        run(restarted(75.0).with_all(traffic)).assert_one(HOST, WARM..35.0, 60.0..66.0);
    }
}

#[test]
fn nor_does_that_hold_it_open() {
    let quic = game(HOST, 4.8e4).packets(only(udp(Port::Any, Port::Is(443), [100, 1100])));
    let acks =
        flood(Vector::Ack, HOST, 4e5).packets(only(tcp(packet::ACK, Port::Any, Port::Is(443), [44; 2])));
    for (flood, other) in [(spray(HOST, 1.6e5, WARM..55.0), quic), (acks.during(WARM..55.0), web(HOST, 3e4))]
    {
        run(restarted(75.0).with_all([flood, other.during(50.0..75.0)])).assert_one(
            HOST,
            WARM..35.0,
            55.0..60.0,
        );
    }
}

#[test]
fn it_hides_no_new_vector() {
    let outcome =
        run(restarted(65.0).with_all([spray(HOST, 1.2e5, WARM..50.0), reflection(37_811, 3e5, 50.0..60.0)]));
    let attack = outcome.assert_one(HOST, WARM..31.0, 60.0..64.0);
    assert!(attack.vectors.contains(&Vector::Reflection), "{attack}");
}

#[test]
fn a_higher_ceiling_still_ends_the_attack_on_a_service() {
    let higher = Limits { ceiling_pps: Some(5_000_000), ceiling_bps: Some(40 << 30), ..Limits::default() };
    let scene = restarted(70.0).listing([listing("10.1.0.0/16")]).with(game(HOST, 7e5).during(WARM..70.0));
    let scene = scene.change(50.0, Change::Relist(vec![limited("10.1.0.0/16", higher)]));
    run(scene).assert_one(HOST, WARM..35.0, 50.0..55.0);
}

fn acks(victim: &str, pps: f64, seconds: Range<f64>) -> Traffic {
    let bare = only(tcp(packet::ACK, Port::Any, Port::Is(443), [44; 2]));
    flood(Vector::Ack, victim, pps).packets(bare).during(seconds)
}

#[test]
fn if_all_baselines_are_lost_neither_it_nor_its_next_pulse_is_learned() {
    for scene in layouts(115.0) {
        let scene = scene.fault(0.0..115.0, Fault::NoDeposits).fault(40.0..41.0, Fault::Wipe(ALL_SENDERS));
        for flood in [spray(HOST, 1.2e5, WARM..80.0), acks(HOST, 2e5, WARM..80.0), icmp(1e5, WARM..80.0)] {
            for next_s in [82.7, 85.0] {
                let outcome =
                    run(scene.clone().with_all([flood.clone(), flood.clone().during(next_s..110.0)]));
                assert_dated(outcome.assert_victims([HOST; 2]).attacks()[0], WARM..80.0, 1.0);
            }
        }
    }
}

#[test]
fn nor_is_the_service_that_it_hid_an_attack() {
    for scene in layouts(130.0) {
        let scene = scene.fault(0.0..130.0, Fault::NoDeposits).fault(40.0..41.0, Fault::Wipe(ALL_SENDERS));
        for traffic in
            [|pps| gre_hub(HOST, pps), |pps| icmp(pps, 0.0..130.0), |pps| spray(HOST, pps, 0.0..130.0)]
        {
            let scene = scene.clone().with_all([traffic(6e4), traffic(3e5).during(WARM..80.0)]);
            run(scene).assert_one(HOST, WARM..33.0, 80.0..88.0);
        }
    }
}

#[test]
fn a_second_flood_of_acknowledgements_on_a_web_server_is_named() {
    let hosts = Vec::from_iter((1..=16).map(|block| format!("10.{block}.2.3")));
    let traffic = hosts
        .iter()
        .flat_map(|host| [web(host, 5e4), acks(host, 2e5, 26.0..38.0), acks(host, 2e5, 61.0..80.0)]);
    let scene = scene(80.0).checked_every(199).with_all(traffic);
    for scene in [scene.clone(), scene.fault(44.0..44.5, Fault::Kill(ALL_SENDERS))] {
        let outcome = run(scene);
        assert!(hosts.iter().all(|host| outcome.flooded(host).len() == 2), "{outcome}");
    }
}

#[test]
fn a_restart_makes_no_part_of_a_flood_out_of_a_service_that_came_later() {
    let answers = |pps, seconds, bytes| ntp(pps, seconds).source_port(53).bytes(bytes);
    let traffic = [resolver(4e4), answers(3e4, WARM..70.0, 1400..=1400), answers(3e5, 40.0..90.0, 150..=400)];
    let scene = scene(90.0).checked_every(199).fault(55.0..56.0, Fault::Kill(ALL_SENDERS));
    assert_peak(run(scene.with_all(traffic)).assert_one(HOST, WARM..31.0, 70.0..75.0), 3e4, 0.25);
}

/// Carpets of ACKs on eight blocks, each with a server whose baselines are young.
fn carpets_over_servers(scene: Scene, pulses: &[Range<f64>]) -> Outcome {
    let traffic = (1..=8).flat_map(|case| {
        let carpets = pulses.iter().map(move |it| acks(&format!("10.{case}.0.0/24"), 3e5, it.clone()));
        carpets.chain([web(&format!("10.{case}.0.77"), 5e3 * f64::from(case))])
    });
    run(scene.sampling(0..8, 2048).checked_every(999).with_all(traffic))
}

#[test]
fn a_restart_ends_no_carpet_over_a_server_with_young_baselines() {
    for seed in 1..4 {
        let scene = scene(80.0).seed(seed).fault(54.0..54.5, Fault::Kill(ALL_SENDERS));
        let outcome = carpets_over_servers(scene, &[26.0..50.0, 50.0..80.0]);
        let attacks = outcome.attacks();
        assert!(attacks.len() >= 8 && attacks.iter().all(|it| it.shown.end > 80.0), "{outcome}");
    }
}

#[test]
fn nor_does_such_a_carpet_hide_the_next() {
    for seed in 1..4 {
        let outcome = carpets_over_servers(scene(100.0).seed(seed), &[26.0..60.0, 80.0..100.0]);
        let is_named = |case| outcome.flooded(&format!("10.{case}.0.200")).iter().any(|it| it.end > 90.0);
        assert!((1..=8).all(is_named), "{outcome}");
    }
}

#[test]
fn a_crowd_that_was_learned_in_a_flood_does_not_hold_it_after_a_restart() {
    for flood in [syn(2e5, WARM..200.0), acks(HOST, 1e6, WARM..200.0)] {
        let scene = long_scene(225.0).with_all([flood, web(HOST, 4e5).during(40.0..225.0)]);
        run(scene.fault(180.0..181.0, Fault::Kill(ALL_SENDERS))).assert_one(HOST, WARM..33.0, 200.0..220.0);
    }
}
