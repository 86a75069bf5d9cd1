//! Which judge of a region may find a victim calm, how a flood that returns is dated, and whose words it has room for.

use std::net::IpAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_judge::victims::Judge;
use floodwatch_model::attack::{Basis, Entrance, Flood, Rate, Recorded, Vector, VictimNews};
use floodwatch_model::claim::{Claim, Finding, Group, MAX_PAGE, Part, RosterTag, Size, Writer};
use floodwatch_model::groups::{PrefixList, Tolerance};
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{Mono, Now, TICK, UnixMs};
use floodwatch_model::topology::{Cell, Seat};
use floodwatch_model::wire::CellTag;
use ipnet::IpNet;

const START: UnixMs = UnixMs(1_000_000);

fn judge_of_four() -> (Vec<VantageId>, Judge) {
    judge_of(4)
}

fn judge_of(roster: u32) -> (Vec<VantageId>, Judge) {
    let own: Vec<_> = (0..roster).map(VantageId).collect();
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
    let mut writer = Writer::new(&mut page, RosterTag::of(routers.iter().copied()), &[]).unwrap();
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

fn open(victim: IpNet, routers: Range<u32>, began: UnixMs) -> Recorded {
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
        cells: Vec::new(),
        is_slow: false,
        since: began,
        seen: began,
    })
}

/// Routers 10 to 13 see the flood. The judge hears only routers 0 to 3, which are calm, but may have seen one before.
fn finds_calm(elsewhere: Range<u32>, saw_one_before: bool) -> bool {
    let (own, judge) = judge_of_four();
    let mut judge = judge.beside(elsewhere.map(VantageId).collect(), 0);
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
        let calm = hear(&mut judge, now, &own, &claim).unwrap().calms.remove(0);
        assert_eq!((now.wall.since(calm.since).as_secs(), calm.was_seen), (9, is_sure));
    }
}

fn calm_claim() -> Claim {
    Claim { calm_ms: 60_000, flooded_ms: None, parts: Vec::new(), ..flood_claim(&[], 0) }
}

#[test]
fn after_ten_minutes_its_calm_says_that_it_has_only_given_up() {
    let (own, judge) = judge_of_four();
    let mut judge = judge.beside((10..14).map(VantageId).collect(), 0);
    judge.on_recorded(&open(host(), 10..14, START));
    let mut calms =
        (0..620).filter_map(|s| hear(&mut judge, at(Duration::from_secs(s)), &own, &calm_claim()));
    assert!(calms.find_map(|mut news| news.calms.pop()).unwrap().is_lapsed);
}

#[test]
fn a_judge_says_that_it_holds_an_attack_from_within_a_second_of_silence_for_ten_minutes() {
    let (own, mut judge) = judge_of_four();
    hear(&mut judge, at(TICK), &own, &flood_claim(&own, 40)).unwrap();
    judge.on_recorded(&open(host(), 0..4, START));
    let holds = |&tick: &u32| judge.poll(at(TICK * tick)).is_some_and(|news| !news.holds.is_empty());
    let ticks: Vec<_> = (2..13_000).filter(holds).collect();
    assert!(ticks[0] <= 20 && ticks.windows(2).all(|pair| pair[1] - pair[0] <= 6), "{ticks:?}");
    assert!((11_990..=12_001).contains(ticks.last().unwrap()));
}

#[test]
fn no_end_waits_for_routers_that_have_just_been_added() {
    let (own, mut judge) = judge_of(10);
    judge.set_joining(|vantage| (vantage.0 >= 4).then_some(Mono(Duration::from_secs(600))));
    hear(&mut judge, at(TICK), &own[..4], &flood_claim(&own[..4], 40)).unwrap();
    judge.on_recorded(&open(host(), 0..4, START));
    assert_eq!(hear(&mut judge, at(TICK * 50), &own[..4], &calm_claim()).unwrap().calms.len(), 1);
}

/// Router 0 alone shows a flood on each of `count` hosts.
fn hear_decoys(judge: &mut Judge, routers: &[VantageId], count: u32) {
    for address in 0..count {
        let (key, mut page) = (IpAddr::V4(address.into()).into(), [0; MAX_PAGE]);
        let mut writer = Writer::new(&mut page, RosterTag::of(routers.iter().copied()), &[]).unwrap();
        assert!(writer.push(&unconfirmed_claim(key, routers[0], 1e12)));
        let length = writer.written();
        judge.on_page(at(TICK), 0, routers, START, &page[..length]).unwrap();
    }
}

fn unconfirmed_claim(key: IpNet, router: VantageId, bps: f32) -> Claim {
    let mut claim = Claim { key, ..flood_claim(&[router], 400) };
    let part = &mut claim.parts[0];
    (part.routers, part.size.bps) = (1, bps);
    part.finding = part.finding.take().map(|finding| Finding { victim: key, is_confirmed: false, ..finding });
    claim
}

#[test]
fn a_liars_decoys_fill_only_its_own_share_of_a_judge() {
    let (own, mut judge) = judge_of_four();
    hear_decoys(&mut judge, &own, 40_000);
    let news = hear(&mut judge, at(TICK), &own, &unconfirmed_claim(host(), own[1], 1e9)).unwrap();
    assert!(news.unconfirmed.unwrap().iter().any(|flood| flood.victim == host()));

    let (own, mut judge) = judge_of_four();
    hear_decoys(&mut judge, &own, 40_000);
    assert_eq!(hear(&mut judge, at(TICK), &own, &flood_claim(&own, 400)).unwrap().floods.len(), 1);
}

#[test]
fn open_attacks_take_no_room_from_a_new_flood() {
    let (own, mut judge) = judge_of_four();
    (0..40_000).for_each(|address| judge.on_recorded(&open(IpAddr::V4(address.into()).into(), 0..4, START)));
    hear_decoys(&mut judge, &own, 40_000);
    let news = hear(&mut judge, at(TICK), &own, &unconfirmed_claim(host(), own[0], 1e9)).unwrap();
    assert_eq!(news.unconfirmed.unwrap().len(), 1);
}

#[test]
fn a_heavy_flood_in_one_cell_does_not_shorten_the_calm_that_ends_a_thin_one_in_another() {
    let rosters = [0..4, 4..8].map(|ids| ids.map(VantageId).collect::<Vec<_>>());
    let cells = [("a", &rosters[0]), ("b", &rosters[1])].map(|(name, ids)| Cell {
        name: name.parse().unwrap(),
        region: "r".parse().unwrap(),
        roster: ids.iter().copied().map(Seat::new).collect(),
        judges: vec![],
    });
    let tolerance = Tolerance { share: 0.25, most: None };
    let mut judge = Judge::new(cells[0].region.clone(), &[&cells[0], &cells[1]], tolerance, Arc::default());
    judge.on_recorded(&open(host(), 0..4, START));
    // Cell a sees its flood until 10 s, and b from 5 s to 10 s.
    let is_calm = |&tick: &u32| {
        let now = at(TICK * tick);
        for (sender, (routers, (from, hold_ms))) in (0..).zip(rosters.iter().zip([(0, 15_000), (100, 2000)]))
        {
            let mut claim =
                if (from..200).contains(&tick) { flood_claim(routers, 400) } else { calm_claim() };
            claim.parts.iter_mut().flat_map(|part| &mut part.finding).for_each(|it| it.hold_ms = hold_ms);
            let mut page = [0; MAX_PAGE];
            let mut writer = Writer::new(&mut page, RosterTag::of(routers.iter().copied()), &[]).unwrap();
            assert!(writer.push(&claim));
            let length = writer.written();
            judge.on_page(now, sender, routers, now.wall, &page[..length]).unwrap();
        }
        judge.poll(now).is_some_and(|news| !news.calms.is_empty())
    };
    let tick = (1..600).find(is_calm);
    assert!(tick.is_some_and(|tick| (490..510).contains(&tick)), "{tick:?}");
}

#[test]
fn thousands_of_unrecorded_floods_are_repeated_in_turns() {
    for (victims, repeats) in [(10, 20..=20), (2000, 2..=3)] {
        let ((own, mut judge), mut told) = (judge_of_four(), 0);
        for tick in 0..40 {
            let now = at(TICK * tick);
            for address in 0..victims {
                let mut claim = flood_claim(&own, 40);
                claim.key = IpAddr::V4((address << 16).into()).into();
                claim.parts[0].finding.as_mut().unwrap().victim = claim.key;
                let mut page = [0; MAX_PAGE];
                let mut writer = Writer::new(&mut page, RosterTag::of(own.clone()), &[]).unwrap();
                assert!(writer.push(&claim));
                let length = writer.written();
                judge.on_page(now, 0, &own, now.wall, &page[..length]).unwrap();
            }
            let floods = judge.poll(now).map_or(0, |news| news.floods.len() as u32);
            assert!(tick > 0 || floods == victims);
            told += if tick < 20 { 0 } else { floods };
        }
        assert!(repeats.contains(&(told / victims)), "{told} of {victims}");
    }
}

#[test]
fn a_page_from_before_a_revision_does_not_speak_for_the_routers_that_it_added() {
    let finds_calm = |senders_roster: usize| {
        let ((had, mut old), (own, mut judge)) = (judge_of(4), judge_of(8));
        judge.recall([&had[..]]);
        judge.on_recorded(&open(host(), 4..8, START));
        judge.succeed(&mut old);
        (1..400).any(|tick| {
            let (now, mut page) = (at(TICK * tick), [0; MAX_PAGE]);
            let roster = RosterTag::of(own[..senders_roster].iter().copied());
            let mut writer = Writer::new(&mut page, roster, &[]).unwrap();
            assert!(writer.push(&calm_claim()));
            let length = writer.written();
            judge.on_page(now, 0, &own, now.wall, &page[..length]).unwrap();
            judge.poll(now).is_some_and(|news| !news.calms.is_empty())
        })
    };
    assert_eq!([4, 8].map(finds_calm), [false, true]);
}

#[test]
fn a_new_judge_holds_an_attack_before_its_server_may_end_it() {
    let (_, mut judge) = judge_of_four();
    judge.on_recorded(&open(host(), 0..4, START));
    assert!((600..603).any(|tick| judge.poll(at(TICK * tick)).is_some_and(|news| !news.holds.is_empty())));
}

/// Of the cells `a`, which has the routers below `border`, and `b`, which has the rest of eight.
fn judge_of_two_cells(border: u32) -> Judge {
    judge_of_cells(0..border, border..8)
}

fn judge_of_cells(a: Range<u32>, b: Range<u32>) -> Judge {
    let cells = [("a", a), ("b", b)].map(|(name, routers)| Cell {
        name: name.parse().unwrap(),
        region: "r".parse().unwrap(),
        roster: routers.map(VantageId).map(Seat::new).collect(),
        judges: vec![],
    });
    let tolerance = Tolerance { share: 0.25, most: None };
    Judge::new(cells[0].region.clone(), &cells.each_ref(), tolerance, Arc::default())
}

/// From a sender that has the routers `has`, and in the judge's revision `listed`.
fn send(judge: &mut Judge, now: Now, has: Range<u32>, listed: Range<u32>, claim: &Claim) {
    let mut page = [0; MAX_PAGE];
    let mut writer = Writer::new(&mut page, RosterTag::of(has.map(VantageId)), &[]).unwrap();
    assert!(writer.push(claim));
    let (length, routers) = (writer.written(), Vec::from_iter(listed.clone().map(VantageId)));
    judge.on_page(now, listed.start.into(), &routers, now.wall, &page[..length]).unwrap();
}

#[test]
fn a_judge_that_is_newer_than_an_attack_waits_for_every_cell_to_which_its_flood_may_have_moved() {
    let says = |began_tick: u32, is_b_heard: bool| {
        let mut judge = judge_of_two_cells(4);
        judge.poll(at(TICK * 500));
        judge.on_recorded(&open(host(), 0..4, at(TICK * began_tick).wall));
        let news = (600..1000).filter_map(|tick| {
            for routers in [0..4, 4..8].into_iter().take(1 + usize::from(is_b_heard)) {
                send(&mut judge, at(TICK * tick), routers.clone(), routers, &calm_claim());
            }
            judge.poll(at(TICK * tick))
        });
        let last = news.last().unwrap();
        (last.calms.len(), last.holds.len())
    };
    assert_eq!([says(0, false), says(0, true), says(590, false)], [(0, 1), (1, 0), (1, 0)]);
}

#[test]
fn a_new_judge_believes_at_once_the_long_calm_of_a_sender_that_has_a_whole_cell() {
    let finds_calm = |senders: &[Range<u32>]| {
        let mut judge = judge_of_two_cells(4);
        judge.poll(at(TICK * 600));
        judge.on_recorded(&open(host(), 0..4, START));
        (600..620).any(|tick| {
            senders
                .iter()
                .for_each(|it| send(&mut judge, at(TICK * tick), it.clone(), it.clone(), &calm_claim()));
            judge.poll(at(TICK * tick)).is_some_and(|news| !news.calms.is_empty())
        })
    };
    assert_eq!([finds_calm(&[0..4, 4..8]), finds_calm(&[0..4, 4..6, 6..8])], [true, false]);
}

#[test]
fn a_page_of_an_unknown_roster_is_as_silence_to_an_open_attack_but_can_begin_one() {
    for revisions in [0, 2] {
        let (_, mut judge) = judge_of(if revisions == 0 { 8 } else { 4 });
        judge.on_recorded(&open(host(), 4..8, START));
        for roster in [8, 9].into_iter().take(revisions) {
            let (_, mut next) = judge_of(roster);
            next.on_recorded(&open(host(), 4..8, START));
            next.succeed(&mut judge);
            judge = next;
        }
        let listed = 0..8 + revisions as u32 / 2;
        let first_calm = (0..700).find(|&second| {
            let now = at(Duration::from_secs(second));
            send(&mut judge, now, 0..4, listed.clone(), &calm_claim());
            judge.poll(now).is_some_and(|news| !news.calms.is_empty())
        });
        assert_eq!(first_calm, Some(600));
    }
    let (own, mut judge) = judge_of(8);
    send(&mut judge, at(TICK), 0..4, 0..8, &flood_claim(&own[..4], 40));
    assert_eq!(judge.poll(at(TICK)).unwrap().floods.len(), 1);
}

#[test]
fn after_a_revision_a_deaf_judge_holds_an_attack_only_where_those_who_confirmed_it_may_be() {
    let held = |border: u32| {
        let (mut old, mut next) = (judge_of_two_cells(4), judge_of_two_cells(border));
        let mut claims = [0..4, 4..8].map(|ids| flood_claim(&Vec::from_iter(ids.map(VantageId)), 40));
        claims[1].parts[0].finding.as_mut().unwrap().is_confirmed = false;
        send(&mut old, at(TICK), 0..4, 0..4, &claims[0]);
        send(&mut old, at(TICK), 4..8, 4..8, &claims[1]);
        old.poll(at(TICK));
        [&mut old, &mut next].into_iter().for_each(|judge| judge.on_recorded(&open(host(), 0..4, START)));
        next.succeed(&mut old);
        let holds = next.poll(at(TICK * 100)).unwrap().holds;
        let is_held = |name: &str| holds.iter().any(|hold| hold.cell == CellTag::of(&name.parse().unwrap()));
        ["a", "b"].map(is_held)
    };
    assert_eq!([4, 2].map(held), [[true, false], [true, true]]);
}

#[test]
fn a_flood_that_moves_between_cells_is_not_added_to_itself() {
    let size = |is_still_in_a: bool| {
        let mut judge = judge_of_two_cells(4);
        let claim = |ids: Range<u32>, first_ms| flood_claim(&Vec::from_iter(ids.map(VantageId)), first_ms);
        send(&mut judge, at(TICK * if is_still_in_a { 108 } else { 101 }), 0..4, 0..4, &claim(0..4, 4000));
        send(&mut judge, at(TICK * 108), 4..8, 4..8, &claim(4..8, 400));
        judge.poll(at(TICK * 108)).unwrap().floods[0].rate.pps
    };
    assert_eq!([false, true].map(size).map(|pps| (pps as f64 / 1e6).round()), [1.0, 2.0]);
}

#[test]
fn nor_is_one_that_comes_back() {
    let mut judge = judge_of_two_cells(4);
    let rates = (100..200).step_by(5).filter_map(|tick: u32| {
        // It leaves `a` for `b` at tick 120, and is back at 140. A sender dates it by a window of 400 ms.
        for (ids, visits) in [(0..4, &[(80, 120), (140, 200)][..]), (4..8, &[(120, 140)])] {
            let Some(&(from, until)) = visits.iter().rfind(|visit| visit.0 < tick) else { continue };
            let first_ms = if tick <= until { (50 * (tick - from)).min(400) } else { 50 * (tick - from) };
            let mut claim = flood_claim(&Vec::from_iter(ids.clone().map(VantageId)), first_ms);
            claim.parts[0].finding.as_mut().unwrap().latest_ms = 20 + 50 * tick.saturating_sub(until) as u16;
            if tick <= until + 35 {
                send(&mut judge, at(TICK * tick), ids.clone(), ids, &claim);
            }
        }
        Some(judge.poll(at(TICK * tick))?.floods.first()?.rate.pps)
    });
    assert_eq!(rates.max().map(|pps| (pps as f64 / 1e6).round()), Some(1.0));
}

#[test]
fn a_quiet_cell_keeps_its_place_among_the_entrances_of_a_loud_one() {
    let mut judge = judge_of_cells(0..32, 32..36);
    for (ids, pps) in [(0..32, 1e6), (32..36, 1e4)] {
        let mut claim = flood_claim(&Vec::from_iter(ids.clone().map(VantageId)), 400);
        claim.parts[0].entrances.iter_mut().for_each(|entrance| entrance.1.pps = pps);
        send(&mut judge, at(TICK * 100), ids.clone(), ids, &claim);
    }
    let entrances = judge.poll(at(TICK * 100)).unwrap().floods.remove(0).entrances;
    let quiet = entrances.iter().filter(|entrance| entrance.vantage.0 >= 32).count();
    assert_eq!((entrances.len(), quiet), (32, 2));
    assert!(entrances.is_sorted_by(|a, b| a.pps >= b.pps));
}

#[test]
fn a_replaced_judge_finds_no_calm() {
    let ((own, mut old), (_, mut next)) = (judge_of_four(), judge_of(8));
    old.on_recorded(&open(host(), 0..4, START));
    next.succeed(&mut old);
    for tick in 1..400 {
        assert!(hear(&mut old, at(TICK * tick), &own, &calm_claim()).is_none_or(|it| it.calms.is_empty()));
    }
}

#[test]
fn a_new_judge_that_sees_the_flood_in_one_cell_still_waits_for_its_recorded_witnesses_in_another() {
    let finds_calm = |(first, is_b_heard): (u32, bool)| {
        let mut judge = judge_of_two_cells(4);
        // Its begin may list them, or only a change.
        [first, 8].into_iter().for_each(|routers| judge.on_recorded(&open(host(), 0..routers, START)));
        let flood = flood_claim(&Vec::from_iter((0..4).map(VantageId)), 4000);
        (600..1000).any(|tick| {
            let now = at(TICK * tick);
            send(&mut judge, now, 0..4, 0..4, &if tick < 700 { flood.clone() } else { calm_claim() });
            if is_b_heard {
                send(&mut judge, now, 4..8, 4..8, &calm_claim());
            }
            judge.poll(now).is_some_and(|news| !news.calms.is_empty())
        })
    };
    assert_eq!([(8, false), (4, false), (8, true), (4, true)].map(finds_calm), [false, false, true, true]);
}

#[test]
#[should_panic(expected = "it stays open")]
fn known_bug_a_new_judge_asks_the_longest_calm_of_a_small_flood_that_was_well_sampled() {
    let (own, mut judge) = judge_of_four();
    let Recorded::Open(flood) = open(host(), 0..4, START) else { unreachable!() };
    judge.on_recorded(&Recorded::Open(Flood { rate: Rate { pps: 100_000, bps: 1 << 26 }, ..flood }));
    let calm = Claim { calm_ms: 5000, flooded_ms: Some(5000), ..calm_claim() };
    let news = (600..620).filter_map(|tick| hear(&mut judge, at(TICK * tick), &own, &calm));
    assert!(news.flat_map(|news| news.calms).count() > 0, "it stays open");
}

#[test]
fn a_new_judge_dates_an_end_by_the_cell_that_the_flood_left_last() {
    for ages_ms in [[21_000, 4_000], [4_000, 21_000]] {
        let (mut judge, now) = (judge_of_two_cells(4), at(Duration::from_secs(24)));
        judge.on_recorded(&open(host(), 0..8, START));
        for (routers, age_ms) in [0..4, 4..8].into_iter().zip(ages_ms) {
            let claim = Claim { calm_ms: age_ms, flooded_ms: Some(age_ms), ..calm_claim() };
            send(&mut judge, now, routers.clone(), routers, &claim);
        }
        let calm = judge.poll(now).unwrap().calms.remove(0);
        assert_eq!((now.wall.since(calm.since).as_secs(), calm.was_seen), (4, true), "{ages_ms:?}");
    }
}
