//! What a collector adds to its tracker and its outbox.

use floodwatch_rig::prelude::*;

const HOST: &str = "10.1.2.3";

/// It moves too few links for an alarm of theirs.
fn narrow_flood(until_s: f64) -> Scene {
    Scene::new(until_s).with(flood(Vector::Syn, HOST, 2e5).through(0..2).during(WARM..40.0))
}

/// A collector with no baselines would take this service for a flood when it returns.
fn returning_service() -> Scene {
    let hub = || {
        service(Role::Tunnel, HOST, 2e5).packets(Blend::new(5e3, vec![(1.0, bare(packet::GRE, [600; 2]))]))
    };
    Scene::new(85.0).with_all([0.0..42.0, 80.0..85.0].map(|span| hub().during(span)))
}

#[test]
fn calm_links_do_not_read_clear_while_a_run_is_on_its_way() {
    let outcome = narrow_flood(45.0).fault(29.0..35.0, Fault::OnlyLinks).run();
    outcome.assert_right().assert_one(HOST, 35.0..36.5, 42.0..43.0);
    assert_eq!([outcome.clear_s(29.0..WARM), outcome.clear_s(31.5..35.0)], [1.0, 0.0], "{outcome}");
}

#[test]
fn a_flood_that_no_server_heard_outlasts_a_restart_of_its_collectors() {
    let scene = narrow_flood(55.0).fault(29.0..50.0, Fault::Kill(Servers(0..3)));
    let outcome = scene.fault(45.0..47.0, Fault::Kill(Collectors(0..2))).run();
    let dated = &outcome.assert_right().assert_one(HOST, 50.0..52.0, 50.0..52.0).dated;
    assert_eq!(dated.start.round()..dated.end.round(), WARM..40.0);
}

#[test]
fn collectors_that_never_saw_a_flood_adopt_its_attack_and_end_it() {
    let outcome = narrow_flood(55.0).fault(39.5..42.0, Fault::Wipe(Collectors(0..2))).run();
    outcome.assert_one(HOST, WARM..30.5, 42.0..50.0);
}

#[test]
fn baselines_come_from_a_collectors_own_disk_or_else_from_the_servers() {
    let lost = |scene: Scene| scene.fault(41.0..70.0, Fault::Lossy(Servers(0..3), 1.0));
    let [kept, wiped] = [Fault::Kill, Fault::Wipe]
        .map(|fault| returning_service().fault(43.0..44.0, fault(Collectors(0..2))));
    // With no answer from the servers before the service returns, only the disk can help.
    let unanswered = |scene| lost(scene).fault(70.0..82.0, Fault::Lossy(Servers(0..3), 1.0)).run();
    unanswered(wiped.clone()).assert_victims([HOST]);
    unanswered(kept).assert_calm();
    lost(wiped).run().assert_calm();
}

#[test]
fn baselines_follow_routers_to_other_collectors_and_to_another_cell() {
    let moved = Change::Move { routers: 0..8, collectors: vec![2, 3] };
    returning_service().change(43.0, moved).run().assert_calm();
    let recelled = returning_service().change(43.0, Change::Recell { routers: 0..4, cell: "other" });
    recelled.fault(41.0..82.0, Fault::Lossy(Servers(0..3), 1.0)).run().assert_calm();
}

#[test]
fn a_collector_that_loses_a_cell_in_mid_flood_holds_nothing_open() {
    let outcome = narrow_flood(50.0)
        .change(1.0, Change::Recell { routers: 0..4, cell: "leaving" })
        .change(35.0, Change::Move { routers: 0..4, collectors: vec![1, 2] })
        .run();
    outcome.assert_right().assert_one(HOST, WARM..30.5, 42.0..43.0);
}

#[test]
fn a_revision_in_mid_flood_keeps_the_flood_and_the_regions_status() {
    let outcome = narrow_flood(45.0).change(35.0, Change::Relist(vec![listing("10.1.0.0/16")])).run();
    outcome.assert_right().assert_one(HOST, WARM..30.5, 42.0..43.0);
    assert_eq!(outcome.unknown_s(31.0..45.0), 0.0);
}

#[test]
fn an_end_waits_for_the_timeout_that_the_roster_states() {
    let scene = narrow_flood(75.0).exporting(0..2, Format::Ipfix, 2.0);
    scene.run().assert_one(HOST, 32.0..35.0, 42.0..52.0);
    let export = ExportSettings { active_timeout_s: 20.try_into().ok(), ..ExportSettings::default() };
    let described = scene.change(0.0, Change::Describe { routers: 0..2, export });
    described.run().assert_one(HOST, 32.0..35.0, 60.0..70.0);
}
