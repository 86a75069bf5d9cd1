//! Each kind of traffic, export and layout reaches a verdict.

use floodwatch_rig::prelude::*;

const HOST: &str = "10.1.2.3";

fn one_flood(until_s: f64) -> Scene {
    Scene::new(until_s).with(flood(Vector::Syn, HOST, 1e6).during(WARM..35.0))
}

#[test]
fn a_flood_is_named_sized_and_ended_in_every_layout() {
    for layout in Layout::ALL {
        let outcome = one_flood(42.0).layout(layout).run();
        let attack = outcome.assert_right().assert_one(HOST, WARM..30.3, 37.0..38.0);
        assert!((750_000..1_250_000).contains(&attack.peak.pps), "{outcome}");
        assert_eq!((outcome.clear_s(25.0..WARM), outcome.clear_s(39.0..42.0)), (5.0, 3.0), "{outcome}");
    }
}

#[test]
fn a_run_follows_from_its_seed() {
    let scene = one_flood(42.0)
        .fault(29.0..33.0, Fault::Lossy(Servers(0..3), 0.5))
        .fault(31.0..32.0, Fault::Kill(Servers(1..2)));
    let [first, again, other] = [5, 5, 6].map(|seed| scene.clone().seed(seed).run().history);
    assert!(first == again && first != other);
}

#[test]
fn a_flood_that_only_caches_see_waits_for_their_timeouts() {
    let outcome = Scene::new(75.0)
        .exporting(0..2, Format::Ipfix, 5.0)
        .exporting(2..4, Format::Netflow9, 3.0)
        .with(flood(Vector::Ntp, HOST, 1e6).through(0..4).during(40.0..52.0))
        .run();
    assert!(outcome.assert_one(HOST, 43.0..45.0, 54.0..70.0).is_slow);
}

#[test]
fn one_liar_is_only_listed_and_two_are_believed() {
    let run = |liars| {
        Scene::new(36.0).with(forgery(Vector::Syn, HOST, 1e6).through(liars).during(WARM..32.0)).run()
    };
    assert!(!run(0..1).assert_calm().unconfirmed(HOST).is_empty());
    run(0..2).assert_victims([HOST]);
}

#[test]
fn routers_that_hide_a_flood_leave_too_few_witnesses() {
    let scene = Scene::new(33.0).with(flood(Vector::Syn, HOST, 1e6).through(0..2).during(WARM..32.0));
    scene.run().assert_victims([HOST]);
    scene.hiding(0..1).run().assert_calm();
}

#[test]
fn a_campaign_has_a_truth_for_each_victim() {
    for (around, prefix_len) in [("172.0.0.0/8", 32), ("2001:db9::/32", 128)] {
        let campaign = flood(Vector::Ntp, around, 4e6).scattered(20, prefix_len).during(WARM..34.0);
        let outcome = Scene::new(45.0).with(campaign).run();
        let floods = outcome.assert_right().score().floods;
        assert!(floods.len() == 20 && floods.iter().all(|flood| flood.is_exact), "{outcome}");
    }
}

#[test]
fn pulses_ramps_and_coarse_samples_have_their_stated_times_and_sizes() {
    let outcome = Scene::new(60.0)
        .with(flood(Vector::Icmp, "10.1.0.1", 4e5).pulsed(2.0, 6.0).during(WARM..48.0))
        .with(flood(Vector::Icmp, "10.2.0.1", 512e3).doubling(1e3, 2.0).during(WARM..52.0))
        .with(flood(Vector::Icmp, "10.3.0.1", 1e8).coarser(128).during(54.0..57.0))
        .run();
    let rounded =
        |address| Vec::from_iter(outcome.flooded(address).iter().map(|it| it.start.round()..it.end.round()));
    assert_eq!(rounded("10.1.0.1"), [30.0..32.0, 38.0..40.0, 46.0..48.0]);
    assert!((36.0..44.0).contains(&rounded("10.2.0.1")[0].start), "{outcome}");
    assert!((75_000_000..125_000_000).contains(&outcome.attacks().last().unwrap().peak.pps), "{outcome}");
}
