//! How large a flood reads.

use super::*;

#[test]
fn a_flood_of_one_second_has_its_size() {
    assert_peak(
        run(scene(35.0).with(syn(1e6, WARM..31.0))).assert_one(HOST, WARM..30.2, 33.0..33.7),
        1e6,
        0.15,
    );
}

#[test]
fn a_flood_on_a_busy_host_is_sized_by_its_rise() {
    let flood = flood(Vector::Gre, HOST, 1e6).through(0..4).during(WARM..35.0);
    let outcome = run(scene(39.0).with(gre_hub(HOST, 1.5e5)).with(flood));
    let attack = outcome.assert_one(HOST, WARM..30.3, 37.0..37.7);
    assert_peak(attack, 1e6, 0.15);
    assert_dated(attack, WARM..35.0, 0.1);
}

#[test]
fn a_flood_that_takes_a_busy_host_over_its_ceiling_counts_once() {
    let listing = limited("10.1.2.0/24", Limits { ceiling_pps: Some(400_000), ..Limits::default() });
    let flood = flood(Vector::Ack, HOST, 1.5e6).during(WARM..36.0);
    let outcome = run(scene(40.0).listing([listing]).with(gre_hub(HOST, 2e5)).with(flood));
    assert_peak(outcome.assert_one(HOST, WARM..30.5, 38.0..38.7), 1.5e6, 0.15);
}

#[test]
fn a_backlog_neither_raises_a_peak_nor_makes_a_flood_of_standing_traffic() {
    for pause in [33.0..33.8, 33.0..37.0] {
        let scene = scene(46.0).with(gre_hub(OTHER, 3e5)).with(syn(1e6, WARM..42.0));
        let outcome = run(scene.fault(pause, Fault::Pause(Collectors(0..1))));
        assert_peak(outcome.assert_one(HOST, WARM..30.2, 44.0..44.7), 1e6, 0.12);
    }
}

#[test]
fn vectors_that_follow_each_other_do_not_add_up() {
    let outcome = run(scene(42.0).with(syn(1e6, WARM..34.0)).with(ntp(1e6, 34.0..38.0)));
    assert_peak(outcome.assert_one(HOST, WARM..30.2, 40.0..40.7), 1e6, 0.15);
}
