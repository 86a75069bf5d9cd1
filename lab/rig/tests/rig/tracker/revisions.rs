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
            47.0..48.0,
        );
    }
}

#[test]
fn nor_is_it_if_the_collector_was_down_when_it_was_listed() {
    let scene =
        scene(100.0).listing([listing("10.1.2.0/24")]).fault(70.0..73.0, Fault::Kill(Collectors(0..1)));
    let scene = scene.change(71.0, Change::Relist(vec![listing("10.1.2.0/24"), listing("10.1.9.0/24")]));
    let traffic = [gre_hub(OTHER, 2e5), flood(Vector::Gre, HOST, 2e5).during(72.0..80.0)];
    run(scene.with_all(traffic)).assert_one(HOST, 73.0..74.0, 82.0..83.0);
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
    for (limits, ended) in [(higher, 35.0..39.0), (exempt, 35.0..39.0), (Limits::default(), 44.0..45.0)] {
        let relist = Change::Relist(vec![listing("10.0.0.0/8"), limited("10.1.2.0/25", limits)]);
        let scene =
            scene(46.0).listing([listing("10.0.0.0/8")]).with(syn(2e5, WARM..42.0)).change(35.0, relist);
        run(scene).assert_one(HOST, WARM..30.3, ended);
    }
}

#[test]
fn usual_traffic_above_a_new_ceiling_has_a_size() {
    let ceiling = limited("10.0.0.0/8", Limits { ceiling_pps: Some(100_000), ..Limits::default() });
    for scene in layouts(55.0) {
        let scene =
            scene.listing([listing("10.0.0.0/8")]).with(service(Role::Web, HOST, 4e5).during(0.0..50.0));
        let outcome = run(scene.change(40.0, Change::Relist(vec![ceiling.clone()])));
        assert_peak(outcome.assert_one(HOST, 40.0..41.0, 52.0..53.0), 4e5, 0.25);
    }
}

#[test]
fn traffic_that_a_new_list_counts_for_another_key_is_no_rise_whatever_fails_meanwhile() {
    let whole = || listing("10.1.0.0/16");
    let exempt = limited("10.1.4.0/22", Limits { is_exempt: true, ..Limits::default() });
    let cases = [
        (HOST, vec![listing("10.2.0.0/16")]),
        ("10.1.4.0/22", vec![whole(), listing("10.1.4.0/22")]),
        ("10.1.4.64/26", vec![whole(), listing("10.1.4.64/26")]),
        ("10.1.4.0/22", vec![whole(), exempt]),
    ];
    let kill = |at_s: f64| (at_s..at_s + 1.0, Fault::Kill(Collectors(0..1)));
    let silence = |routers| (46.0..65.0, Fault::Silence(routers));
    for faults in
        [vec![], vec![kill(46.5)], vec![silence(0..8), kill(51.0)], vec![silence(0..8)], vec![silence(1..4)]]
    {
        for (served, before) in cases.clone() {
            let traffic = [spray(served, 6e4, 0.0..90.0).through(1..4), web("10.1.0.0/16", 2e5)];
            let scene = scene(90.0).checked_every(200).listing(before).with_all(traffic);
            let scene =
                faults.iter().cloned().fold(scene, |scene, (seconds, fault)| scene.fault(seconds, fault));
            let outcome = run(scene.change(46.0, Change::Relist(vec![whole()])));
            assert!(outcome.victims().is_empty(), "{served} with {faults:?}: {outcome}");
        }
    }
}

#[test]
fn a_lull_in_the_first_seconds_of_a_services_own_routers_is_not_its_baseline() {
    let traffic = [spray("10.1.0.0/18", 1e6, 0.0..82.0).through(1..4), web("10.1.0.0/16", 2e5)];
    let exempt = limited("10.1.0.0/18", Limits { is_exempt: true, ..Limits::default() });
    let scene = scene(82.0).checked_every(200).with_all(traffic);
    let relisted = scene.clone().listing([listing("10.1.0.0/16"), exempt]);
    let relisted = relisted.change(46.0, Change::Relist(vec![listing("10.1.0.0/16")]));
    for (scene, silent_from_s) in [(relisted, 46.0), (scene, 0.0)] {
        run(scene.fault(silent_from_s..65.0, Fault::Silence(1..4))).assert_victims([]);
    }
}

#[test]
fn a_new_prefixs_cached_flows_are_no_rise_however_late_they_are_exported() {
    for (caches, timeout_s) in [(0..4, 15.0), (0..4, 60.0), (0..3, 60.0)] {
        let scene =
            long_scene(320.0).exporting(caches, Format::Ipfix, timeout_s).listing([listing("10.2.0.0/16")]);
        run(scene.with(gre_hub(HOST, 2e5)).change(190.0, Change::Relist(vec![listing("10.0.0.0/8")])))
            .assert_victims([]);
    }
}

#[test]
fn a_crash_after_a_new_row_learns_no_flood_on_an_old_prefix() {
    let scene = scene(90.0).listing([listing("10.1.0.0/16")]).with(spray(HOST, 1e5, 51.0..80.0));
    let scene = scene.change(46.0, Change::Relist(vec![listing("10.1.0.0/16"), listing("10.9.0.0/24")]));
    run(scene.fault(48.0..49.0, Fault::Kill(Collectors(0..1)))).assert_one(HOST, 51.0..52.0, 81.0..87.0);
}

#[test]
fn a_flood_ends_while_its_prefix_is_off_the_list_or_exempt_and_is_not_learned() {
    let exempt = limited("10.1.0.0/16", Limits { is_exempt: true, ..Limits::default() });
    for without in [listing("10.2.0.0/16"), exempt] {
        let scene = scene(120.0).listing([listing("10.1.0.0/16")]).with(syn(4e5, WARM..110.0));
        let scene = scene.change(35.0, Change::Relist(vec![without]));
        let outcome = run(scene.change(80.0, Change::Relist(vec![listing("10.1.0.0/16")])));
        let [first, second] =
            [0, 1].map(|place| &outcome.assert_victims([HOST, HOST]).attacks()[place].shown);
        assert!(first.end < 39.0 && second.start < 81.0 && second.end > 110.0, "{outcome}");
    }
}

#[test]
fn a_much_lower_floor_hides_no_flood() {
    let low = limited("10.1.0.0/16", Limits { floor_pps: Some(300), ..Limits::default() });
    let floods = [spray(OTHER, 1e5, 42.0..80.0), icmp(2e3, 60.0..80.0).through(1..6)];
    let scene = scene(70.0).checked_every(200).sampling(0..8, 64).listing([listing("10.1.0.0/16")]);
    run(scene.with_all(floods).change(40.0, Change::Relist(vec![low]))).assert_victims([HOST, OTHER]);
}

#[test]
fn usual_traffic_above_a_new_ceiling_has_witnesses_whose_silence_holds_it() {
    let ceiling = limited("10.1.0.0/16", Limits { ceiling_pps: Some(50_000), ..Limits::default() });
    for scene in layouts(99.0) {
        let scene =
            scene.listing([listing("10.1.0.0/16")]).with(game(HOST, 1.8e5).through(1..4).during(0.0..80.0));
        let scene = scene.change(40.0, Change::Relist(vec![ceiling.clone()]));
        let outcome = run(scene.fault(50.0..62.0, Fault::Silence(1..4)));
        assert_eq!(outcome.assert_one(HOST, 40.0..43.0, 81.0..96.0).entrances.len(), 3);
    }
}
