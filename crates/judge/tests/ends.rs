//! Which judge of a region may find a victim calm, and how a flood that returns is dated.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_judge::victims::Judge;
use floodwatch_model::attack::{Basis, Entrance, Flood, Rate, Recorded, Vector, VictimNews};
use floodwatch_model::claim::{Claim, Finding, Group, MAX_PAGE, Part, Size, Writer};
use floodwatch_model::groups::{PrefixList, Tolerance};
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{Mono, Now, TICK, UnixMs};
use floodwatch_model::topology::{Cell, Seat};
use ipnet::IpNet;

const START: UnixMs = UnixMs(1_000_000);

fn judge_of_four() -> (Vec<VantageId>, Judge) {
    let own: Vec<_> = (0..4).map(VantageId).collect();
    let roster = own.iter().copied().map(Seat::new).collect();
    let cell = Cell { name: "c".parse().unwrap(), region: "r".parse().unwrap(), roster, judges: vec![] };
    let (tolerance, list) = (Tolerance { share: 0.25, most: None }, PrefixList::new(Vec::new()).unwrap());
    (own, Judge::new(cell.region.clone(), &[&cell], tolerance, Arc::new(list)))
}

fn host() -> IpNet {
    "192.0.2.1/32".parse().unwrap()
}

fn hear(judge: &mut Judge, now: Now, routers: &[VantageId], claim: &Claim) -> Option<VictimNews> {
    let mut page = [0; MAX_PAGE];
    let mut writer = Writer::new(&mut page, &[]).unwrap();
    assert!(writer.push(claim));
    let length = writer.written();
    judge.on_page(now, 0, routers, now.wall, &page[..length]).unwrap();
    judge.poll(now)
}

/// A collector's, which dates the flood `first_ms` back and saw it 20 ms ago.
fn flood_claim(routers: &[VantageId], first_ms: u32) -> Claim {
    let (victim, size) = (host(), Size { pps: 1e6, bps: 5e8 });
    let (vectors, source_ports) = (vec![Vector::Syn], Vec::new());
    let finding = Finding {
        victim,
        is_confirmed: true,
        vectors,
        source_ports,
        first_ms,
        latest_ms: 20,
        hold_ms: 2000,
        left_out: Default::default(),
    };
    let entrances = routers.iter().map(|&vantage| (vantage, size)).collect();
    let (finding, tables) = (Some(finding), Vec::new());
    let part = Part { group: Group::Cell, finding, tables, size, routers: 4, entrances, is_slow: false };
    Claim {
        key: victim,
        calm_ms: 20,
        flooded_ms: Some(20),
        is_cold: false,
        carpets: Vec::new(),
        parts: vec![part],
    }
}

fn at(passed: Duration) -> Now {
    Now { wall: START + passed, mono: Mono(passed) }
}

fn open(victim: IpNet, routers: std::ops::Range<u32>, began: UnixMs) -> Recorded {
    let entrance = |id| Entrance { vantage: VantageId(id), pps: 1 << 20, bps: 1 << 29 };
    Recorded::Open(Flood {
        victim: Some(victim),
        customer: None,
        vectors: vec![Vector::Syn],
        source_ports: Vec::new(),
        basis: Basis::Cell,
        routers: 4,
        entrances: routers.map(entrance).collect(),
        rate: Rate { pps: 4 << 20, bps: 4 << 29 },
        is_slow: false,
        since: began,
        seen: began,
    })
}

/// Routers 10 to 13 see the flood. The judge hears only routers 0 to 3, which are calm, but may have seen one before.
fn finds_calm(elsewhere: std::ops::Range<u32>, saw_one_before: bool) -> bool {
    let (own, judge) = judge_of_four();
    let mut judge = judge.beside(elsewhere.map(VantageId).collect());
    if saw_one_before {
        hear(&mut judge, at(TICK), &own, &flood_claim(&own, 40)).unwrap();
    }
    judge.on_recorded(&open(host(), 10..14, at(TICK * 100).wall));
    let calm = Claim {
        key: host(),
        calm_ms: 60_000,
        flooded_ms: None,
        is_cold: false,
        carpets: Vec::new(),
        parts: Vec::new(),
    };
    (100..500)
        .any(|tick| hear(&mut judge, at(TICK * tick), &own, &calm).is_some_and(|it| !it.calms.is_empty()))
}

#[test]
fn a_judge_of_another_cell_does_not_find_the_victim_calm() {
    assert!(!finds_calm(10..14, false));
}

#[test]
fn nor_does_it_for_having_seen_an_earlier_flood_there() {
    assert!(!finds_calm(10..14, true));
}

#[test]
fn any_cell_will_do_once_the_witnesses_have_left_the_roster() {
    assert!(finds_calm(20..24, false));
}

#[test]
fn a_window_that_reaches_back_to_the_last_attack_does_not_date_the_next() {
    for (first_ms, age_ms) in [(400, 400), (8000, 20)] {
        let ((own, mut judge), now) = (judge_of_four(), at(Duration::from_secs(60)));
        judge.on_recorded(&Recorded::Ended { victim: host(), at: now.wall - Duration::from_secs(3) });
        let news = hear(&mut judge, now, &own, &flood_claim(&own, first_ms)).unwrap();
        assert_eq!(now.wall.since(news.floods[0].since), Duration::from_millis(age_ms));
    }
}

#[test]
fn a_collectors_memory_of_a_whole_block_overrules_no_sighting_of_one_carpet() {
    for (victim, key, is_sure) in
        [("192.0.2.1/32", "192.0.2.1/32", true), ("10.1.0.0/17", "10.1.0.0/16", false)]
    {
        let ((own, mut judge), now) = (judge_of_four(), at(Duration::from_secs(60)));
        judge.on_recorded(&open(victim.parse().unwrap(), 0..4, START));
        let claim = Claim {
            key: key.parse().unwrap(),
            calm_ms: 9000,
            flooded_ms: Some(9000),
            is_cold: false,
            carpets: Vec::new(),
            parts: Vec::new(),
        };
        let calm = hear(&mut judge, now, &own, &claim).unwrap().calms[0];
        assert_eq!((now.wall.since(calm.since).as_secs(), calm.was_seen), (9, is_sure));
    }
}
