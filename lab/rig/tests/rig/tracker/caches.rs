//! Cached flows, and other samples that come late.

use super::*;

/// By then a cache with a timeout of a minute is warm.
const LATER: f64 = 100.0;

#[test]
fn cached_flows_show_one_attack_with_its_true_size_and_dates() {
    for timeout_s in [3.0, 10.0, 60.0] {
        for flood in [syn(1e6, LATER..130.0), ntp(1e6, LATER..130.0).sources(300)] {
            let outcome =
                run(scene(140.0 + 2.0 * timeout_s).exporting(0..8, Format::Ipfix, timeout_s).with(flood));
            let attack = outcome.assert_one(HOST, LATER..LATER + timeout_s + 1.5, 132.0..137.0 + timeout_s);
            assert!(attack.is_slow);
            assert_peak(attack, 1e6, 0.2);
            assert_dated(attack, LATER..130.0, 1.0);
        }
    }
}

#[test]
fn caches_and_prompt_routers_add_up() {
    for caches in [0..1, 0..3] {
        let scene =
            scene(150.0).exporting(caches, Format::Ipfix, 10.0).with(syn(1e6, LATER..130.0).through(0..4));
        assert_peak(run(scene).assert_one(HOST, LATER..111.5, 132.0..147.0), 1e6, 0.15);
    }
}

#[test]
fn one_cache_and_one_prompt_router_confirm_a_flood_and_keep_it_open() {
    let scene = scene(170.0).exporting(0..1, Format::Ipfix, 15.0).with(syn(4e5, LATER..150.0).through(0..2));
    run(scene).assert_one(HOST, LATER..117.0, 152.0..170.0);
}

#[test]
fn caches_with_different_timeouts_confirm_a_flood_together() {
    let scene = scene(190.0).exporting(0..1, Format::Ipfix, 5.0).exporting(1..2, Format::Netflow9, 30.0);
    let outcome = run(scene.with(syn(4e5, LATER..150.0).through(0..2)));
    outcome.assert_one(HOST, LATER..132.0, 152.0..190.0);
}

#[test]
fn a_flood_that_is_over_before_its_export_is_recorded_with_its_dates() {
    let outcome = run(scene(145.0).exporting(0..8, Format::Netflow9, 30.0).with(syn(1e6, LATER..104.0)));
    assert_dated(outcome.assert_one(HOST, 104.0..132.0, 106.0..142.0), LATER..104.0, 0.5);
}

#[test]
fn a_new_service_below_the_ceiling_is_no_flood_whatever_the_timeout() {
    for timeout_s in [1.0, 60.0] {
        let services = [(Role::Game, HOST), (Role::Web, OTHER)]
            .map(|(role, host)| service(role, host, 2.5e5).during(LATER..170.0));
        run(scene(170.0).exporting(0..8, Format::Ipfix, timeout_s).with_all(services)).assert_victims([]);
    }
}

#[test]
fn a_restart_between_two_records_of_long_flows_ends_no_attack() {
    let scene = scene(260.0).exporting(0..8, Format::Ipfix, 20.0).with(ntp(1e6, LATER..180.0).sources(30));
    run(scene.fault(125.0..127.0, Fault::Kill(Collectors(0..1)))).assert_one(
        HOST,
        LATER..122.0,
        182.0..260.0,
    );
}

#[test]
fn a_flood_whose_samples_are_all_seconds_late_is_named_as_they_come() {
    let late = Fault::Exports { routers: 0..8, loss: 0.0, delay_s: 4.0 };
    run(scene(60.0).with(syn(1e6, 35.0..45.0)).fault(28.0..60.0, late)).assert_one(
        HOST,
        39.0..39.3,
        50.0..56.0,
    );
}
