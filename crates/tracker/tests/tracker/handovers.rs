//! A tracker that is handed a flood after it has learned that as normal.

use std::net::Ipv4Addr;
use std::time::Duration;

use floodwatch_model::attack::{Rate, Vector};
use floodwatch_model::ids::GroupId;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{Handover, Mark, Role, Signature, Size, Witness};
use floodwatch_model::shape::{Class, Shape};
use floodwatch_model::time::{Mono, UnixMs};

use crate::cell::{ALWAYS, Cell, gre, host};

const HOST: Ipv4Addr = Ipv4Addr::new(10, 1, 2, 3);

/// At 60 s, the cell is told of a flood that its former owner saw begin at `began_s`, against no usual traffic.
fn hand_over(cell: &mut Cell, began_s: u64, is_followed: bool) {
    let rate = Rate { pps: 200_000, bps: 960_000_000 };
    let witness = |router| Witness { vantage: VantageId(router), pps: 50_000, baseline_pps: 0 };
    let handover = Handover {
        group: GroupId::Cell(Default::default()),
        victim: Some(host(HOST).into()),
        vectors: Vector::Gre.into(),
        source_ports: Vec::new(),
        end_delay_ms: 2000,
        peak: Size { sure: rate, reported: rate },
        routers: 4,
        witnesses: (1..5).map(witness).collect(),
        baseline: Some(Rate::default()),
        is_slow: false,
        outlasts_faults: false,
        signature: Some(Signature {
            shape: Shape::Only(Class::Gre),
            mark: Mark::Any,
            role: Role::Shaped,
            baseline_pps: 0,
        }),
        first_seen_at: UnixMs(1000 * began_s),
        is_followed,
    };
    cell.run(60.0).assert_calm();
    cell.tracker.adopt(Mono(Duration::from_secs(60)), &handover);
}

#[test]
fn one_that_started_in_the_flood_follows_it_to_its_end_and_names_the_next() {
    for (next_s, is_followed) in [(95.0, false), (105.0, false), (150.0, false), (105.0, true)] {
        let mut cell = Cell::new([gre(HOST, 2e5, 0.0..90.0), gre(HOST, 2e5, next_s..next_s + 10.0)]);
        hand_over(&mut cell, 0, is_followed);
        let runs =
            cell.run(170.0).runs().into_iter().map(|(victim, it)| (victim, it.start.floor(), it.end.floor()));
        assert_eq!(Vec::from_iter(runs), [(host(HOST), 60.0, 92.0), (host(HOST), next_s, next_s + 12.0)]);
    }
}

#[test]
fn one_that_knew_the_traffic_before_that_onset_still_finds_it_calm() {
    let mut cell = Cell::new([gre(HOST, 2e5, ALWAYS)]);
    hand_over(&mut cell, 40, false);
    let runs = cell.run(90.0).runs();
    assert!(matches!(&runs[..], [(_, active)] if active.is_empty()), "{runs:?}");
}

#[test]
fn one_that_has_not_learned_the_flood_leaves_it_to_the_owner_that_follows_it() {
    for (usual_pps, began_s) in [(2e5, 40), (2e4, 0)] {
        let mut cell = Cell::new([gre(HOST, usual_pps, ALWAYS)]);
        hand_over(&mut cell, began_s, true);
        cell.run(90.0).assert_calm();
    }
}
