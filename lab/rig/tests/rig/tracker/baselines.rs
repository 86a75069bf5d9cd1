//! What is learned, and what never is.

use super::*;

#[test]
fn a_service_that_pauses_for_ten_minutes_returns_as_itself() {
    let one_size = service(Role::Ingest, OTHER, 1e5).packets(only(udp(EPHEMERAL, Port::Is(5000), [1344; 2])));
    let services = [gre_hub(HOST, 1e5), one_size].into_iter();
    let spells = services.flat_map(|it| [it.clone().during(0.0..120.0), it.during(720.0..760.0)]);
    run(long_scene(760.0).with_all(spells)).assert_victims([]);
}

#[test]
fn a_flood_that_doubles_every_three_minutes_is_named() {
    for scene in long_layouts(1000.0) {
        let outcome = run(scene.with(syn(1e7, WARM..1000.0).doubling(5e3, 180.0)));
        assert!(outcome.assert_victims([HOST]).attacks()[0].shown.end.is_infinite(), "{outcome}");
    }
}

#[test]
fn a_service_may_grow_as_fast_with_its_handshakes() {
    let web = service(Role::Web, HOST, 3e6).during(0.0..700.0).doubling(1e5, 140.0).coarser(4);
    for scene in long_layouts(700.0) {
        run(scene.with(web.clone())).assert_victims([]);
    }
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
    run(scene(45.0).with(syn(2e5, 0.0..40.0))).assert_one(HOST, 0.0..3.0, 42.0..43.0);
}

#[test]
fn a_flood_that_begins_in_a_cold_start_on_a_host_that_was_quiet_is_not_learned() {
    for start_s in [7.0, 10.0, 13.0] {
        let acks = flood(Vector::Ack, OTHER, 2e6).bytes(40..=40).during(start_s..40.0);
        let outcome = run(scene(40.0).with(acks).with(spray(HOST, 1e5, start_s..40.0)));
        let attacks = outcome.assert_victims([HOST, OTHER]).attacks();
        assert!(attacks.iter().all(|it| it.shown.start < 18.0 && it.shown.end.is_infinite()), "{outcome}");
    }
}

#[test]
fn saved_baselines_tell_a_new_flood_from_a_standing_service_at_once() {
    let scene = scene(85.0).with(gre_hub(OTHER, 2e5)).with(flood(Vector::Gre, HOST, 2e5).during(71.0..80.0));
    run(scene.fault(70.0..72.0, Fault::Kill(Collectors(0..1)))).assert_one(HOST, 72.0..73.0, 82.0..83.0);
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

#[test]
fn a_slow_ramp_of_any_shape_that_no_service_has_is_named() {
    let fragments = flood(Vector::Fragment, OTHER, 3e6);
    let ramps = [icmp(3e6, 0.0..0.0), spray("10.2.2.3", 3e6, 0.0..0.0), fragments];
    let ramps = ramps.map(|it| it.during(0.0..1100.0).doubling(1e5, 200.0).coarser(4));
    for scene in long_layouts(1100.0) {
        run(scene.with_all(ramps.clone())).assert_victims([HOST, OTHER, "10.2.2.3"]);
    }
}

#[test]
fn a_paused_service_is_remembered_beside_other_traffic_of_its_class_and_across_a_restart() {
    let services = [gre_hub(OTHER, 1e5), game(HOST, 1e5).bytes(1360..=1360)].into_iter();
    let spells = services.flat_map(|it| [it.clone().during(0.0..120.0), it.during(900.0..930.0)]);
    let scene = long_scene(930.0).with_all(spells).with(game(HOST, 2e4));
    run(scene.fault(840.0..842.0, Fault::Kill(Collectors(0..1)))).assert_victims([]);
}

#[test]
fn a_paused_service_hides_neither_three_times_as_much_nor_a_flood_of_handshakes() {
    let services = [gre_hub(OTHER, 1e5), web(HOST, 1e6)].map(|it| it.during(0.0..120.0));
    let floods = [flood(Vector::Gre, OTHER, 3e5).during(1200.0..1210.0), syn(5e4, 1200.0..1210.0)];
    let outcome = run(long_scene(1220.0).with_all(services).with_all(floods));
    let attacks = outcome.assert_victims([HOST, OTHER]).attacks();
    assert_peak(attacks[0], 3e5, 0.15);
    assert!(attacks.iter().all(|it| it.shown.start < 1203.0 && it.shown.end < 1216.0), "{outcome}");
}

#[test]
fn a_hosts_flood_does_not_become_the_baseline_of_its_prefix() {
    let (block, huge) = ("10.1.2.0/24", syn(1e9, WARM..31.0).coarser(256));
    let carpet = flood(Vector::Syn, block, 3e5).during(60.0..65.0);
    run(scene(62.0).with_all([web(block, 1e5), huge, carpet])).assert_victims([HOST, block]);
}

#[test]
fn an_outage_just_after_the_first_start_raises_no_attack() {
    for scene in in_each_layout() {
        for from_s in [1.0, 6.0, 9.0, 14.0] {
            run(scene(70.0).with(gre_hub(HOST, 3e5)).fault(from_s..from_s + 20.0, Fault::Silence(0..8)))
                .assert_victims([]);
        }
    }
}

#[test]
fn routers_that_join_a_known_service_late_raise_no_attack_at_any_phase_of_the_learning() {
    for late_s in (50..58).map(f64::from) {
        let hubs = [gre_hub(HOST, 2e4).through(0..2), gre_hub(HOST, 4e5).through(2..8)];
        run(scene(90.0).with_all(hubs).fault(0.0..late_s, Fault::Silence(2..8))).assert_victims([]);
    }
}

#[test]
fn exports_that_come_and_go_leave_a_baseline_as_it_was() {
    let traffic = [gre_hub(HOST, 3e5), flood(Vector::Gre, HOST, 1.5e6).during(290.0..295.0)];
    let silence = |scene: Scene, from_s| scene.fault(from_s..from_s + 17.0, Fault::Silence(0..4));
    let scene = (26..266).step_by(20).map(f64::from).fold(long_scene(302.0).with_all(traffic), silence);
    run(scene).assert_one(HOST, 290.0..291.0, 296.0..301.0);
}

#[test]
fn an_unconfirmed_flood_through_several_routers_is_not_learned() {
    let tunnels = |pps, seconds| spray(HOST, pps, seconds).port(51_820);
    let floods = [tunnels(3.6e4, WARM..90.0).through(0..3), tunnels(6e4, 90.0..120.0).through(0..5)];
    run(scene(140.0).routers(12).tolerating(3).with_all(floods)).assert_one(HOST, 90.0..96.0, 120.0..136.0);
}

#[test]
fn routers_in_maintenance_do_not_learn_their_flood() {
    let scene = long_scene(302.0).with(icmp(3e5, WARM..400.0).through(0..3));
    let outcome = run(scene.fault(33.0..300.0, Fault::Maintenance(0..3)));
    assert!(outcome.assert_victims([HOST, HOST]).attacks()[0].shown.end < 38.0, "{outcome}");
}

#[test]
fn a_collector_that_drops_most_datagrams_names_no_service_afterwards() {
    let services = [gre_hub(HOST, 2e5), web("10.1.9.0/24", 1e6), game("10.2.0.0/20", 1e6)];
    for lossy in [0.0..100.0, 20.0..400.0] {
        let scene = long_scene(lossy.end + 20.0).with_all(services.clone());
        run(scene.fault(lossy, Fault::Lossy(Collectors(0..1), 0.95))).assert_victims([]);
    }
}

#[test]
fn a_slow_ramp_has_one_date_whatever_its_collectors_have_learned_of_it() {
    let ramps = [(syn(5e5, 40.0..230.0), 60.0), (icmp(5e5, 40.0..230.0), 30.0)];
    for (seed, (ramp, doubling_s)) in (1..).zip(ramps) {
        let scene = long_scene(230.0).sampling(0..4, 1024).seed(seed).layout(Layout::Twins);
        let scene = scene.with(ramp.bytes(60..=60).doubling(5e3, doubling_s));
        let away = 40.0 + doubling_s / 2.0..40.0 + doubling_s * 1.3;
        let faults = [Fault::Kill, Fault::Wipe].map(|fault| fault(Collectors(0..1)));
        let date = |scene: Scene| run(scene).assert_victims([HOST]).attacks()[0].dated.start;
        let usual = date(scene.clone());
        let stall = (usual + 4.0..usual + 7.0, Fault::Pause(Collectors(0..2)));
        let faults = faults.map(|fault| (away.clone(), fault)).into_iter().chain([stall]);
        let dates = Vec::from_iter(faults.map(|(seconds, fault)| date(scene.clone().fault(seconds, fault))));
        assert!(dates.iter().all(|it| (it - usual).abs() < 0.1), "{dates:?}, and not {usual}");
    }
}

#[test]
fn a_cold_start_is_in_doubt_only_about_traffic_that_it_could_yet_name() {
    let standing = scene(25.0).with(gre_hub("10.1.2.0/24", 3e4));
    assert_eq!(run(standing.clone()).assert_calm().unknown_s(14.5..25.0), 0.0);
    let outcome = run(standing.with(flood(Vector::Gre, "10.1.2.0/24", 1e6).during(5.8..25.0)));
    assert_eq!(outcome.assert_victims(["10.1.2.0/24"]).clear_s(7.0..25.0), 0.0);
}
