//! Each fault does its harm, and to nothing else.

use floodwatch_rig::prelude::*;

const HOST: &str = "10.1.2.3";

fn scene() -> Scene {
    Scene::new(50.0).with(flood(Vector::Syn, HOST, 3e5).through(0..3).during(WARM..40.0))
}

fn named_at_s(fault: Fault) -> f64 {
    let outcome = scene().fault(29.0..34.0, fault).run();
    outcome.assert_victims([HOST]).attacks()[0].shown.start
}

#[test]
fn a_fault_of_one_machine_delays_nothing_and_of_all_lasts_until_its_end() {
    let faults = [
        Fault::Kill,
        Fault::Pause,
        Fault::Isolate,
        |all| Fault::Lossy(all, 1.0),
        |all| Fault::Lagging(all, 4.0),
    ];
    for fault in faults {
        for (one, all) in [(Servers(1..2), Servers(0..3)), (Collectors(1..2), Collectors(0..2))] {
            let times = [&one, &all].map(|machines| named_at_s(fault(machines.clone())));
            assert!(times[0] < 30.4 && (34.0..38.0).contains(&times[1]), "{:?}: {times:?}", fault(all));
        }
    }
}

#[test]
fn routers_that_are_not_heard_or_not_counted_name_nothing() {
    let lost = Fault::Exports { routers: 0..2, loss: 1.0, delay_s: 0.0 };
    for fault in [Fault::Silence(0..2), Fault::Maintenance(0..2), lost] {
        assert!((34.0..38.0).contains(&named_at_s(fault.clone())), "{fault:?}");
    }
    assert!(named_at_s(Fault::Silence(3..5)) < 30.4);
    assert!((30.7..31.5).contains(&named_at_s(Fault::Exports { routers: 0..8, loss: 0.0, delay_s: 0.7 })));
}

#[test]
fn a_region_is_unknown_while_every_collectors_clock_is_wrong() {
    let run = |machines| Scene::new(WARM).fault(20.0..25.0, Fault::Clock(machines, 3600.0)).run();
    assert!(run(Collectors(0..2)).unknown_s(20.0..25.0) > 3.9);
    assert_eq!(run(Collectors(0..1)).unknown_s(20.0..25.0), 0.0);
}

#[test]
fn only_collectors_that_keep_their_disks_are_warm_at_once() {
    let unknown_s = |fault| {
        Scene::new(45.0)
            .fault(0.0..45.0, Fault::NoDeposits)
            .fault(WARM..31.0, fault)
            .run()
            .unknown_s(WARM..45.0)
    };
    let [kept, lost] = [Fault::Kill, Fault::Wipe].map(|fault| unknown_s(fault(Collectors(0..2))));
    assert!(kept + 2.0 < lost, "{kept} and {lost}");
}

#[test]
fn routers_that_have_moved_no_longer_need_their_old_collectors() {
    let scene = scene().fault(20.0..50.0, Fault::Kill(Collectors(0..2)));
    scene.run().assert_calm();
    let moved = scene.change(5.0, Change::Move { routers: 0..8, collectors: vec![2, 3] });
    moved.run().assert_one(HOST, WARM..30.4, 42.0..43.0);
}

#[test]
fn a_revision_decides_what_is_protected_and_by_whom() {
    scene().change(5.0, Change::Relist(vec![listing("10.0.0.0/16")])).run().assert_victims([]);
    let guarded = Listing { guards: vec![guard(0..4)], ..listing("10.1.0.0/16") };
    let outcome = scene().change(5.0, Change::Relist(vec![guarded])).run();
    assert_eq!(outcome.attacks()[0].basis, Basis::Guard);
    // A cell of two tolerates no liar.
    let alone = Scene::new(33.0).with(flood(Vector::Syn, HOST, 3e5).through(0..1).during(WARM..33.0));
    alone.run().assert_calm();
    alone.change(25.0, Change::Recell { routers: 0..2, cell: "small" }).run().assert_victims([HOST]);
}
