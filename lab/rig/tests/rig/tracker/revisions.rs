//! Changes of the prefix list.

use super::*;

#[test]
fn the_standing_traffic_of_a_new_prefix_is_no_rise() {
    let exempt = limited("10.1.0.0/16", Limits { is_exempt: true, ..Limits::default() });
    for before in [vec![listing("10.0.0.0/16")], vec![listing("10.0.0.0/8"), exempt]] {
        let scene = scene(75.0).listing(before).with(gre_hub(OTHER, 2e5)).with(syn(2e5, 42.0..45.0));
        run(scene.change(40.0, Change::Relist(vec![listing("10.0.0.0/8")]))).assert_one(
            HOST,
            42.0..42.3,
            47.0..47.7,
        );
    }
}

#[test]
fn nor_is_it_if_the_collector_was_down_when_it_was_listed() {
    let scene =
        scene(100.0).listing([listing("10.1.2.0/24")]).fault(70.0..73.0, Fault::Kill(Collectors(0..1)));
    let scene = scene.change(71.0, Change::Relist(vec![listing("10.1.2.0/24"), listing("10.1.9.0/24")]));
    let traffic = [gre_hub(OTHER, 2e5), flood(Vector::Gre, HOST, 2e5).during(72.0..80.0)];
    run(scene.with_all(traffic)).assert_one(HOST, 73.0..74.0, 82.0..82.7);
}

#[test]
fn a_much_lower_floor_names_no_standing_traffic() {
    let low = limited("10.0.0.0/8", Limits { floor_pps: Some(200), ..Limits::default() });
    let scene = scene(80.0)
        .sampling(0..8, 256)
        .listing([listing("10.0.0.0/8")])
        .with(gre_hub(HOST, 1500.0).bytes(60..=60));
    run(scene.change(40.0, Change::Relist(vec![low]))).assert_victims([]);
}

#[test]
fn a_higher_floor_or_an_exemption_ends_an_attack_and_another_change_does_not() {
    let higher = Limits { floor_pps: Some(400_000), floor_bps: Some(1 << 32), ..Limits::default() };
    let exempt = Limits { is_exempt: true, ..Limits::default() };
    for (limits, ended) in [(higher, 35.0..39.0), (exempt, 35.0..39.0), (Limits::default(), 44.0..44.7)] {
        let relist = Change::Relist(vec![listing("10.0.0.0/8"), limited("10.1.2.0/25", limits)]);
        let scene =
            scene(46.0).listing([listing("10.0.0.0/8")]).with(syn(2e5, WARM..42.0)).change(35.0, relist);
        run(scene).assert_one(HOST, WARM..30.3, ended);
    }
}

#[test]
fn usual_traffic_above_a_new_ceiling_has_a_size() {
    let ceiling = limited("10.0.0.0/8", Limits { ceiling_pps: Some(100_000), ..Limits::default() });
    let scene =
        scene(55.0).listing([listing("10.0.0.0/8")]).with(service(Role::Web, HOST, 4e5).during(0.0..50.0));
    assert_peak(
        run(scene.change(40.0, Change::Relist(vec![ceiling]))).assert_one(HOST, 40.0..41.0, 52.0..53.0),
        4e5,
        0.25,
    );
}
