//! What is learned, and what never is.

use super::*;

/// Few samples, so that many minutes are cheap.
fn long_scene(until_s: f64) -> Scene {
    scene(until_s).routers(4).sampling(0..4, 4096).checked_every(200)
}

#[test]
fn a_service_that_pauses_for_ten_minutes_returns_as_itself() {
    let one_size = service(Role::Ingest, OTHER, 1e5).packets(only(udp(EPHEMERAL, Port::Is(5000), [1344; 2])));
    let services = [gre_hub(HOST, 1e5), one_size].into_iter();
    let spells = services.flat_map(|it| [it.clone().during(0.0..120.0), it.during(720.0..760.0)]);
    run(long_scene(760.0).with_all(spells)).assert_victims([]);
}

#[test]
fn a_flood_that_doubles_every_three_minutes_is_named() {
    let outcome = run(long_scene(1000.0).with(syn(1e7, WARM..1000.0).doubling(5e3, 180.0)));
    assert!(outcome.assert_victims([HOST]).attacks()[0].shown.end.is_infinite(), "{outcome}");
}

#[test]
fn a_service_may_grow_as_fast_with_its_handshakes() {
    let web = service(Role::Web, HOST, 3e6).during(0.0..700.0).doubling(1e5, 140.0).coarser(4);
    run(long_scene(700.0).with(web)).assert_victims([]);
}

#[test]
fn a_long_flood_is_not_learned_and_the_service_under_it_is_not_forgotten() {
    let gre = |seconds| flood(Vector::Gre, HOST, 6e5).during(seconds);
    let outcome =
        run(long_scene(720.0).with(gre_hub(HOST, 6e4)).with(gre(60.0..660.0)).with(gre(700.0..710.0)));
    let attacks = outcome.assert_victims([HOST, HOST]).attacks();
    assert_dated(attacks[0], 60.0..660.0, 1.0);
    assert_dated(attacks[1], 700.0..710.0, 1.0);
}

#[test]
fn a_flood_that_is_there_from_a_cold_start_is_found() {
    run(scene(45.0).with(syn(2e5, 0.0..40.0))).assert_one(HOST, 0.0..3.0, 42.0..42.7);
}

#[test]
fn saved_baselines_tell_a_new_flood_from_a_standing_service_at_once() {
    let scene = scene(85.0).with(gre_hub(OTHER, 2e5)).with(flood(Vector::Gre, HOST, 2e5).during(71.0..80.0));
    run(scene.fault(70.0..72.0, Fault::Kill(Collectors(0..1)))).assert_one(HOST, 72.0..73.0, 82.0..82.7);
}

#[test]
fn a_silence_or_a_stall_of_minutes_is_no_lull() {
    for fault in [Fault::Silence(0..4), Fault::Pause(Collectors(0..1))] {
        run(long_scene(260.0).with(gre_hub(HOST, 2e5)).fault(8.0..220.0, fault)).assert_victims([]);
    }
}

#[test]
fn routers_that_begin_to_export_late_raise_no_attack() {
    run(scene(80.0).with(gre_hub(HOST, 2e5).through(0..4)).fault(0.0..40.0, Fault::Silence(0..4)))
        .assert_victims([]);
}
