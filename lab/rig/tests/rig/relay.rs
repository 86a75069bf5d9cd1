//! Layouts in which senders relay their samples to owners in the servers.

use floodwatch_rig::gate::{Property, Story};
use floodwatch_rig::prelude::*;

const HOST: &str = "10.1.2.3";

fn layouts(until_s: f64) -> [Scene; 3] {
    [Layout::Split, Layout::Scattered, Layout::Lone]
        .map(|layout| Scene::new(until_s).layout(layout).checked_every(199))
}

fn syn() -> Traffic {
    flood(Vector::Syn, HOST, 1e6).during(WARM..38.0)
}

/// `rig gate relay --runs 1000` plays more.
#[test]
fn a_relayed_group_records_what_twin_collectors_record() {
    for seed in [1, 2, 7, 8, 13, 15] {
        for check in
            Property::Relay.check(&Story { seed, minutes: 1, layout: Layout::Twins, checked_every: 199 })
        {
            assert!(check.cases > 0 && check.failures.is_empty(), "{}", check.failures.join("\n"));
        }
    }
}

#[test]
fn a_flood_is_named_at_once_between_two_calms() {
    for scene in layouts(45.0) {
        let outcome = scene.with(syn()).run();
        outcome.assert_right().assert_one(HOST, WARM..30.15, 40.0..40.8);
        assert_eq!((outcome.clear_s(25.0..WARM), outcome.clear_s(42.0..45.0)), (5.0, 3.0));
    }
}

#[test]
fn carpets_of_a_second_are_all_named() {
    let carpets = Vec::from_iter((1..=16).map(|block| format!("10.{}.2.0/24", 2 * block)));
    let packets = Blend::new(1e5, vec![(1.0, udp(Port::Is(123), Port::Is(80), [468; 2]))]);
    let ntp =
        |to: &String| flood(Vector::Ntp, to, 1.5e5).packets(packets.clone()).through(2..6).during(WARM..31.0);
    for scene in layouts(36.0) {
        scene
            .servers(1)
            .with_all(carpets.iter().map(ntp))
            .run()
            .assert_victims(carpets.iter().map(String::as_str));
    }
}

#[test]
fn heavy_loss_a_pause_or_a_short_cut_changes_no_record() {
    let faults = [
        (20.0..50.0, Fault::Lossy(Servers(0..3), 0.95)),
        (29.0..31.5, Fault::Pause(Collectors(0..8))),
        (29.0..31.5, Fault::Isolate(Collectors(0..8))),
        (28.0..40.0, Fault::Pause(Servers(0..3))),
    ];
    for scene in layouts(50.0).into_iter().step_by(2) {
        let plot = |fault| floodwatch_rig::Plot { faults: Vec::from_iter(fault), changes: Vec::new() };
        let plots = [None].into_iter().chain(faults.clone().map(Some)).map(plot);
        let outcomes = scene.with(syn()).run_variants(plots.collect());
        for outcome in &outcomes {
            assert_eq!(outcome.assert_right().differences(&outcomes[0]), [""; 0], "{:?}", outcome.plot);
        }
    }
}

#[test]
fn the_death_of_a_twin_at_the_onset_changes_no_size() {
    let [_, scene, _] = layouts(45.0);
    let kill = |twin| (29.99..44.0, Fault::Kill(Collectors(twin..twin + 1)));
    let plots = [vec![], [0, 2, 4, 6].map(kill).into(), [1, 3, 5, 7].map(kill).into()];
    let outcomes = scene
        .with(syn())
        .run_variants(plots.map(|faults| floodwatch_rig::Plot { faults, changes: vec![] }).into());
    for outcome in &outcomes {
        outcome.assert_right().assert_one(HOST, WARM..30.25, 40.0..40.8);
        assert_eq!(outcome.differences(&outcomes[0]), [""; 0]);
    }
}

#[test]
fn a_loud_flood_beyond_the_budget_has_its_size_and_hides_no_thin_one() {
    let thin = flood(Vector::Syn, "10.3.3.3", 3e4).during(33.0..45.0);
    for loud in [HOST, "10.2.0.0/20"] {
        let scene = Scene::new(52.0).servers(1).layout(Layout::Lone).budget(Some(10.7));
        let scene = scene.checked_every(199).with(flood(Vector::Syn, loud, 6e7).during(WARM..45.0));
        scene.with(thin.clone()).run().assert_right().assert_victims([loud, "10.3.3.3"]);
    }
}

#[test]
fn flow_caches_are_relayed_with_their_watermarks() {
    let scene = Scene::new(90.0).servers(1).exporting(0..8, Format::Ipfix, 5.0).checked_every(199);
    let scene = scene.with(flood(Vector::Ntp, HOST, 1e6).during(50.0..62.0));
    let relayed = scene.clone().layout(Layout::Split).run();
    assert_eq!(relayed.assert_right().assert_victims([HOST]).differences(&scene.run()), [""; 0]);
}

/// Each cell's own routers show too little: one of them, which may lie.
#[test]
fn a_guard_that_spans_cells_is_decided_from_its_prefixes_alone() {
    let guarded = Listing { guards: vec![guard([0, 1, 8, 9])], ..listing("10.1.0.0/16") };
    for layout in [Layout::Twins, Layout::Lone] {
        let scene = Scene::new(45.0).routers(16).scenario(|it| it.fleet.cells_per_region = 2).layout(layout);
        let scene = scene.listing([guarded.clone(), listing("10.0.0.0/8")]);
        let outcome = scene.checked_every(199).with(syn().through([0, 8])).run();
        assert_eq!(outcome.assert_one(HOST, WARM..30.2, 40.0..40.8).basis, Basis::Guard);
    }
}

#[test]
fn floods_that_no_owner_heard_are_replayed_from_the_rings() {
    let outages =
        [Fault::Kill(Servers(0..3)), Fault::Isolate(Collectors(0..8)), Fault::Pause(Collectors(0..8))];
    let floods = [
        flood(Vector::Ntp, "10.2.2.2", 5e5).during(26.0..36.0),
        flood(Vector::Syn, HOST, 5e5).pulsed(2.0, 5.0).during(32.0..41.0),
        flood(Vector::Dns, "10.4.0.0/22", 1e6).during(35.0..38.0),
        flood(Vector::Icmp, "10.6.6.6", 5e5).during(42.0..55.0),
    ];
    for scene in layouts(62.0) {
        let plot = |fault| floodwatch_rig::Plot { faults: Vec::from_iter(fault), changes: Vec::new() };
        let plots = [None].into_iter().chain(outages.clone().map(|it| Some((WARM..50.0, it)))).map(plot);
        let outcomes = scene.with_all(floods.clone()).run_variants(plots.collect());
        assert_eq!(outcomes[0].assert_right().attacks().len(), 5);
        for outcome in &outcomes {
            let differences = outcome.differences(&outcomes[0]);
            assert!(differences.is_empty(), "{:?}\n{}", outcome.plot, differences.join("\n"));
        }
    }
}

#[test]
fn a_flood_that_needs_the_ring_of_one_late_vantage_is_recorded() {
    let [.., scene] = layouts(50.0);
    let scene = scene.servers(1).fault(WARM..45.0, Fault::Isolate(Collectors(0..1)));
    let outcome = scene.with(syn().through(0..2)).run();
    let attack = outcome.assert_one(HOST, 45.0..46.0, 45.0..46.0);
    assert!((attack.dated.start - WARM).abs() < 0.1 && (attack.dated.end - 38.0).abs() < 0.1, "{outcome}");
}
