//! Which judge of a region may find a victim calm, and how a flood that returns is dated.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_judge::victims::Judge;
use floodwatch_model::attack::{Basis, Entrance, Flood, Rate, Recorded, Vector};
use floodwatch_model::claim::{Claim, Finding, Group, MAX_PAGE, Part, Size, Writer};
use floodwatch_model::groups::{PrefixList, Tolerance};
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{Mono, Now, TICK, UnixMs};
use floodwatch_model::topology::{Cell, Seat};

const START: UnixMs = UnixMs(1_000_000);

fn judge_of_four() -> (Vec<VantageId>, Judge) {
    let own: Vec<_> = (0..4).map(VantageId).collect();
    let roster = own.iter().copied().map(Seat::new).collect();
    let cell = Cell { name: "c".parse().unwrap(), region: "r".parse().unwrap(), roster, judges: vec![] };
    let (tolerance, list) = (Tolerance { share: 0.25, most: None }, PrefixList::new(Vec::new()).unwrap());
    (own, Judge::new(cell.region.clone(), &[&cell], tolerance, Arc::new(list)))
}

/// Routers 10 to 13 saw the flood. The judge hears only routers 0 to 3, which are calm.
fn finds_calm(elsewhere: std::ops::Range<u32>) -> bool {
    let (own, judge) = judge_of_four();
    let mut judge = judge.beside(elsewhere.map(VantageId).collect());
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

/// The last attack's calm reached until 3 s ago. A collector dates the flood `first_ms` back, and saw it 20 ms ago.
fn age_of_a_return(first_ms: u16) -> Duration {
    let (own, mut judge) = judge_of_four();
    let (victim, size) = ("192.0.2.1/32".parse().unwrap(), Size { pps: 1e6, bps: 5e8 });
    let now = Now { wall: START, mono: Mono(Duration::from_secs(60)) };
    let (vectors, source_ports) = (vec![Vector::Syn], Vec::new());
    let finding =
        Finding { victim, is_confirmed: true, vectors, source_ports, first_ms, latest_ms: 20, hold_ms: 2000 };
    let entrances = own.iter().map(|&vantage| (vantage, size)).collect();
    let (finding, tables) = (Some(finding), Vec::new());
    let part = Part { group: Group::Cell, finding, tables, size, routers: 4, entrances, is_slow: false };
    let mut page = [0; MAX_PAGE];
    let mut writer = Writer::new(&mut page, &[]).unwrap();
    assert!(writer.push(&Claim { key: victim, calm_ms: 20, flooded_ms: Some(20), parts: vec![part] }));
    let length = writer.written();
    judge.on_recorded(&Recorded::Ended { victim, at: START - Duration::from_secs(3) });
    judge.on_page(now, 0, &own, START, &page[..length]).unwrap();
    START.since(judge.poll(now).unwrap().floods[0].since)
}

#[test]
fn a_window_that_reaches_back_to_the_last_attack_does_not_date_the_next() {
    assert_eq!(age_of_a_return(400), Duration::from_millis(400));
    assert_eq!(age_of_a_return(8000), Duration::from_millis(20));
}
