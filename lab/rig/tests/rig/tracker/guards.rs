//! Routers that begin to show a prefix later than the others: a guard gains their cell, or their sender lacked its row.

use super::*;

const ROW: &str = "10.1.0.0/16";

/// Cells of four routers each, with a collector each.
fn three_cells(until_s: f64) -> Scene {
    [(4..8, "second", 1), (8..12, "third", 2)].into_iter().fold(
        scene(until_s).routers(12).checked_every(199),
        |scene, (routers, cell, collector)| {
            let scene = scene.change(0.0, Change::Recell { routers: routers.clone(), cell });
            scene.change(0.0, Change::Move { routers, collectors: vec![collector] })
        },
    )
}

/// Another customer's guard may span all the cells.
fn rows(routers: &[u32], has_other: bool) -> Vec<Listing> {
    let other =
        Listing { guards: Vec::from_iter(has_other.then(|| guard([3, 7, 11]))), ..listing("10.2.0.0/16") };
    vec![
        Listing { guards: vec![guard(routers.iter().copied())], ..listing(ROW) },
        other,
        listing("10.0.0.0/16"),
    ]
}

/// The guard's routers before and after, and whether another guard spans cells.
const EDITS: [(&[u32], &[u32], bool); 4] = [
    (&[0, 1], &[0, 1, 8, 9], false),
    (&[0, 1], &[0, 1, 8, 9], true),
    (&[0, 1, 4], &[0, 1, 4, 8, 9], false),
    (&[0, 1, 4], &[0, 1, 4, 8, 9], true),
];

/// Each would be named if it were new. The first has grown past its ceiling.
fn services(routers: Range<usize>) -> [Traffic; 3] {
    let video = |host, seconds| {
        service(Role::Conference, host, 3e5)
            .packets(only(udp(EPHEMERAL, Port::Any, [1382; 2])))
            .during(seconds)
    };
    [video(OTHER, 0.0..999.0), video(OTHER, WARM..999.0), gre_hub("10.1.7.7", 2e5)]
        .map(|it| it.through(routers.clone()))
}

#[test]
fn a_guard_that_gains_a_cell_attacks_no_service_and_names_a_modest_flood_at_once() {
    for ((before, after, has_other), routers) in EDITS.into_iter().flat_map(|it| [(it, 0..2), (it, 8..10)]) {
        // No cell can confirm it.
        let flood = spray(HOST, 1e5, 101.0..110.0).through([0, 8]);
        let scene =
            three_cells(120.0).listing(rows(before, has_other)).with_all(services(routers)).with(flood);
        run(scene.change(100.0, Change::Relist(rows(after, has_other)))).assert_one(
            HOST,
            101.0..102.0,
            111.0..114.0,
        );
    }
}

#[test]
fn nor_does_one_that_comes_to_span_cells_as_its_router_moves() {
    let scene = three_cells(125.0).listing(rows(&[0, 1, 2], true)).with_all(services(0..3));
    let scene = scene.change(100.0, Change::Recell { routers: 2..3, cell: "second" });
    run(scene.change(100.0, Change::Move { routers: 2..3, collectors: vec![1] })).assert_victims([]);
}

#[test]
fn with_no_baselines_to_be_had_its_prefix_starts_cold() {
    for (before, after, has_other) in EDITS {
        let traffic = [gre_hub(OTHER, 2e5).through(8..10), syn(1e6, 41.0..50.0).through([0, 8])];
        let scene = three_cells(70.0).listing(rows(before, has_other)).with_all(traffic);
        let scene =
            scene.fault(0.0..70.0, Fault::NoDeposits).change(40.0, Change::Relist(rows(after, has_other)));
        run(scene).assert_one(HOST, 41.0..42.5, 51.0..54.0);
    }
}

#[test]
fn a_sender_that_takes_a_new_prefix_late_attacks_none_of_its_services() {
    for (layout, late, routers) in [(Layout::Split, 0..1, [0, 2, 4]), (Layout::Lone, 0..3, [0, 1, 2])] {
        for late_s in [8.0, 40.0, 400.0] {
            let until_s = WARM + late_s;
            let traffic = [spray(OTHER, 1e5, 0.0..999.0), spray(HOST, 1e5, until_s + 30.0..until_s + 35.0)];
            let scene = scene(until_s + 40.0).layout(layout).sampling(0..8, 4096).checked_every(999);
            let scene =
                scene.listing([listing("10.0.0.0/16")]).with_all(traffic.map(|it| it.through(routers)));
            let scene = scene.change(WARM, Change::Relist(["10.0.0.0/16", ROW].map(listing).into()));
            run(scene.fault(29.0..until_s, Fault::Unrevised(Collectors(late.clone()))))
                .assert_victims([HOST]);
        }
    }
}
