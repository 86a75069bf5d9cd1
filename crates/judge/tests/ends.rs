//! Which judge of a region may find a victim calm.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_judge::victims::Judge;
use floodwatch_model::attack::{Basis, Entrance, Flood, Rate, Recorded, Vector};
use floodwatch_model::claim::{Claim, MAX_PAGE, Writer};
use floodwatch_model::groups::{PrefixList, Tolerance};
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{Mono, Now, TICK, UnixMs};
use floodwatch_model::topology::{Cell, Seat};

const START: UnixMs = UnixMs(1_000_000);

/// Routers 10 to 13 saw the flood. The judge hears only routers 0 to 3, which are calm.
fn finds_calm(elsewhere: std::ops::Range<u32>) -> bool {
    let own: Vec<_> = (0..4).map(VantageId).collect();
    let roster = own.iter().copied().map(Seat::new).collect();
    let cell = Cell { name: "c".parse().unwrap(), region: "r".parse().unwrap(), roster, judges: vec![] };
    let (tolerance, list) = (Tolerance { share: 0.25, most: None }, PrefixList::new(Vec::new()).unwrap());
    let mut judge = Judge::new(cell.region.clone(), &[&cell], tolerance, Arc::new(list))
        .beside(elsewhere.map(VantageId).collect());
    let victim = "192.0.2.1/32".parse().unwrap();
    let entrance = |id| Entrance { vantage: VantageId(id), pps: 1 << 20, bps: 1 << 29 };
    judge.on_recorded(&Recorded::Open(Flood {
        victim: Some(victim),
        customer: None,
        vectors: vec![Vector::Syn],
        source_ports: Vec::new(),
        basis: Basis::Cell,
        routers: 4,
        entrances: (10..14).map(entrance).collect(),
        rate: Rate { pps: 4 << 20, bps: 4 << 29 },
        is_slow: false,
        since: START,
        seen: START,
    }));
    let mut page = [0; MAX_PAGE];
    let mut writer = Writer::new(&mut page, &[]).unwrap();
    assert!(writer.push(&Claim { key: victim, calm_ms: 60_000, flooded_ms: None, parts: Vec::new() }));
    let length = writer.written();
    (0..400).any(|tick| {
        let passed: Duration = TICK * tick;
        let now = Now { wall: START + passed, mono: Mono(passed) };
        judge.on_page(now, 0, &own, now.wall, &page[..length]).unwrap();
        judge.poll(now).is_some_and(|news| !news.calms.is_empty())
    })
}

#[test]
fn a_judge_of_another_cell_does_not_find_the_victim_calm() {
    assert!(!finds_calm(10..14));
}

#[test]
fn any_cell_will_do_once_the_witnesses_have_left_the_roster() {
    assert!(finds_calm(20..24));
}
