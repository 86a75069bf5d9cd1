//! Senders that cannot reach their judges or the ledger in a flood.

use super::*;

const CUT: Fault = Fault::Lossy(Servers(0..3), 1.0);

fn game_flood(layout: Layout, pps: f64) -> Scene {
    let scene = scene(260.0).layout(layout).sampling(0..8, 4096).checked_every(199);
    scene.with(game(HOST, pps).during(WARM..240.0))
}

#[test]
fn a_flood_that_only_the_judges_sum_confirms_is_not_learned_while_they_are_cut_off() {
    for (layout, pps) in [(Layout::Split, 7e5), (Layout::Lone, 1.6e6)] {
        for (cut_s, began) in [(35.0, WARM..33.0), (WARM - 1.0, 200.0..201.0)] {
            run(game_flood(layout, pps).fault(cut_s..200.0, CUT)).assert_one(HOST, began, 241.0..256.0);
        }
    }
}

#[test]
fn nor_while_the_ledger_has_no_quorum() {
    use Layout::{Lone, Split};
    for (layout, pps) in [(Split, 7e5), (Split, 6.2e5), (Lone, 1.6e6), (Lone, 7e5), (Lone, 6.2e5)] {
        for seed in 0..2 {
            let scene = game_flood(layout, pps).seed(seed).servers(3);
            let outcome = run(scene.fault(WARM - 1.0..200.0, Fault::Kill(Servers(1..3))));
            outcome.assert_one(HOST, 200.0..205.0, 239.0..256.0);
        }
    }
}

#[test]
fn so_does_one_that_returns_in_a_cut_and_the_region_does_not_read_clear_meanwhile() {
    for healed_s in [55.0, 140.0] {
        let floods = [syn(2e6, WARM..33.0), syn(2e6, 40.0..150.0)];
        let outcome =
            run(scene(healed_s + 1.0).checked_every(199).with_all(floods).fault(39.0..healed_s, CUT));
        let second = outcome.assert_victims([HOST, HOST]).attacks()[1];
        assert!((39.95..=40.05).contains(&second.dated.start), "{outcome}");
        assert_eq!(outcome.clear_s(40.1..healed_s + 1.0), 0.0, "{outcome}");
    }
}

#[test]
fn calm_waits_for_a_flood_that_takes_long_to_be_sure_of_but_not_for_a_liar() {
    let segments = only(tcp(packet::ACK, Port::Any, Port::Is(443), [1440; 2]));
    for (routers, is_flood) in [(0..8, true), (0..1, false)] {
        let flood = flood(Vector::Ack, HOST, 8e5).packets(segments.clone()).through(routers);
        let outcome = run(scene(33.0).sampling(0..8, 4096).with(flood.during(WARM..33.0)));
        assert_eq!(outcome.attacks().len(), usize::from(is_flood), "{outcome}");
        // A lease lasts for a second.
        assert_eq!(outcome.clear_s(31.2..33.0) == 0.0, is_flood, "{outcome}");
        assert!(is_flood || outcome.unknown_s(WARM..33.0) == 0.0, "{outcome}");
    }
}

fn upload() -> Scene {
    let segment = |flags| tcp(flags, Port::Any, Port::Is(443), [1440; 2]);
    let segments =
        Blend::new(20.0, vec![(39.0, segment(packet::ACK)), (1.0, segment(packet::ACK | packet::PSH))]);
    scene(36.0).with(service(Role::Web, HOST, 1.7e6).packets(segments).during(WARM..36.0))
}

#[test]
fn an_upload_from_a_few_servers_is_not_named_though_its_first_samples_hold_no_push() {
    for (servers, ports, until_s) in [(20.0, Port::Any, 30.7), (44.0, EPHEMERAL, 30.19)] {
        let segments = Blend::new(servers, vec![(1.0, tcp(packet::ACK, ports, Port::Is(443), [1440; 2]))]);
        let first = service(Role::Web, HOST, 1.7e6).packets(segments).during(WARM..until_s);
        (1..5).for_each(|seed| {
            _ = run(scene(33.0).seed(seed).tolerating(0).with(first.clone())).assert_victims([])
        });
    }
}

#[test]
fn an_upload_that_is_suspect_holds_calm_back_for_less_than_a_lease() {
    assert_eq!(run(upload()).assert_victims([]).unknown_s(WARM..36.0), 0.0);
    // These have a run with few pushes, after pushes have been seen.
    for seed in [0, 4, 9, 20] {
        run(upload().seed(seed).checked_every(199)).assert_victims([]);
    }
}

#[test]
fn a_flood_that_no_server_has_answered_keeps_its_date() {
    let outcome = run(scene(45.0).with(syn(4e6, WARM..40.0)).fault(WARM - 1.0..36.0, CUT));
    let attack = outcome.assert_one(HOST, 36.0..36.1, 42.0..42.5);
    assert!((29.95..=30.05).contains(&attack.dated.start), "{attack}");
}

#[test]
fn a_restarted_server_ends_an_attack_once_its_collector_has_heard_calm() {
    let scene = scene(60.0).with(syn(2e6, WARM..33.0)).fault(33.5..50.0, Fault::Silence(0..8));
    run(scene.fault(34.9..35.0, Fault::Kill(Servers(0..1)))).assert_one(HOST, WARM..30.15, 50.0..53.0);
}
