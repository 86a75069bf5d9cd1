//! Which debts an end waits for, and what an end restates.

use std::ops::Range;

use floodwatch_model::groups::{Listing, PrefixList};
use floodwatch_model::ids::{CellId, GroupId};
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{Debt, Debts, Period, Run, RunState, Watch};

use crate::bench::{Bench, JUDGE};
use crate::parts::{GROUPS, date, mono, size, topology};

const HOST: &str = "10.0.0.7/32";

fn cell(group: usize) -> CellId {
    let GroupId::Cell(cell) = GROUPS[group] else { panic!("it is a guard") };
    cell
}

fn period(during_ms: Range<u64>) -> Period {
    Period { from: date(during_ms.start), until: date(during_ms.end) }
}

/// Routers below 40 are in the first cell.
fn debt(routers: Range<u32>, during_ms: Range<u64>, is_away: bool) -> Debts {
    let cell = cell(routers.start as usize / 40);
    Debts::from_iter([Debt::new(cell, period(during_ms), is_away, routers.map(VantageId))])
}

/// The judge has these debts, and sees a flood from 10 s to 13 s through so many of the first cell's first routers.
fn flood_beside(debts: Debts, routers: u32) -> Bench {
    let mut bench = Bench::new();
    bench.until(10_000);
    bench.senders[JUDGE].outbox.owe(debts);
    let mut run = Run { routers, ..bench.draft(JUDGE, 0, HOST, 1000) };
    run.witnesses.truncate(routers as usize);
    bench.put(run.clone());
    bench.tick();
    assert_eq!(bench.dates(HOST), [(10_000, None)]);
    bench.until(15_000);
    bench.close(&run);
    bench.tick();
    bench
}

fn is_open(bench: &Bench) -> bool {
    bench.ledger.region().is_alarm_open()
}

#[test]
fn an_end_waits_only_for_time_that_touches_it_and_for_routers_that_liars_cannot_be() {
    let cases = [
        ("two of its cell", debt(10..12, 5000..9000, false), 3, true),
        ("two of its cell, still away", debt(10..12, 5000..9000, true), 3, true),
        ("time long before it", debt(10..12, 1000..7000, false), 3, false),
        ("two of another cell", debt(50..52, 5000..9000, false), 3, true),
        ("two of another cell, still away", debt(50..52, 5000..9000, true), 3, false),
        ("a liar", debt(10..11, 5000..9000, false), 3, false),
        ("a witness that it can do without", debt(0..1, 5000..9000, false), 3, false),
        ("a witness that it needs", debt(0..1, 5000..9000, false), 2, true),
    ];
    for (name, debts, routers, waits) in cases {
        let mut bench = flood_beside(debts, routers);
        assert_eq!(is_open(&bench), waits, "{name}");
        bench.until(60_000);
        assert_eq!(is_open(&bench), waits, "{name}");
        bench.senders[JUDGE].outbox.owe(Debts::default());
        bench.until(60_400);
        assert_eq!(bench.dates(HOST), [(10_000, Some(13_000))], "{name}");
    }
}

#[test]
fn a_guards_routers_count_though_they_are_few_for_their_cell() {
    for (routers, waits) in [(2..4, true), (3..5, false)] {
        let mut bench = Bench::new();
        bench.roster = floodwatch_runs::Roster::new(topology(|parts| parts.tolerance.most = None), 1);
        bench.senders[JUDGE].outbox.owe(debt(routers, 0..1000, true));
        let mut run = Run { routers: 40, ..bench.draft(JUDGE, 0, HOST, 1000) };
        run.witnesses.clear();
        bench.put(run.clone());
        bench.until(5000);
        bench.close(&run);
        bench.until(9000);
        assert_eq!(is_open(&bench), waits);
    }
}

#[test]
fn an_end_waits_for_no_dead_debtor_and_ten_minutes_at_most() {
    let mut bench = flood_beside(debt(10..12, 5000..9000, false), 3);
    bench.senders[JUDGE].is_cut_off = true;
    bench.until(26_000);
    assert!(!is_open(&bench));
    for (is_away, given_up_ms) in [(true, 605_000), (false, 613_000)] {
        let mut bench = flood_beside(debt(10..12, 5000..9000, is_away), 3);
        bench.until(given_up_ms - 1000);
        assert!(is_open(&bench));
        bench.until(given_up_ms + 11_000);
        assert_eq!(bench.dates(HOST), [(10_000, Some(13_000))]);
    }
}

#[test]
fn an_end_waits_for_no_time_that_another_owner_has_watched_unless_that_owes_it_too() {
    for (watched_ms, owes_too, waits) in
        [(0..15_000, false, false), (0..15_000, true, true), (12_000..15_000, false, true)]
    {
        let mut bench = flood_beside(debt(10..12, 5000..9000, true), 3);
        bench.senders[0].outbox.watch(Watch::new(cell(0), period(watched_ms), 1));
        bench.senders[0].outbox.owe(if owes_too { debt(10..12, 5000..9000, true) } else { Debts::default() });
        bench.until(20_000);
        assert_eq!(is_open(&bench), waits);
    }
}

#[test]
fn an_end_waits_for_no_cut_off_owner_to_fill_a_hole_that_an_owner_in_touch_does_not_owe() {
    for (is_away, owes_too, waits) in [(true, false, false), (true, true, true), (false, false, true)] {
        let mut bench = flood_beside(debt(10..12, 5000..9000, is_away), 3);
        bench.senders[JUDGE].outbox.owe(debt(10..12, 5000..15_000, is_away));
        bench.until(16_500);
        for watched_ms in [0..10_500, 14_000..15_000] {
            bench.senders[0].outbox.watch(Watch::new(cell(0), period(watched_ms), 1));
        }
        let hole = debt(10..12, 10_500..14_000, false);
        bench.senders[0].outbox.owe(if owes_too { hole } else { Debts::default() });
        bench.until(20_000);
        assert_eq!(is_open(&bench), waits, "{is_away} {owes_too}");
    }
}

/// The flood began at 6 s, and was four times as large until 9 s.
fn replay(bench: &mut Bench) {
    let id = bench.senders[JUDGE].ids.another_series().next_id();
    let run =
        Run { id, last_seen_at: date(11_000), state: RunState::Unheard, ..bench.draft(JUDGE, 0, HOST, 4000) };
    let mut run = Run { first_seen_at: date(6000), confirmed_at: date(6000), ..run };
    run.sizes.record(date(9000), size(1000));
    bench.put(run);
    bench.senders[JUDGE].outbox.owe(Debts::default());
}

#[test]
fn a_debt_is_listed_until_the_ledger_has_the_runs_of_its_replay() {
    let mut bench = flood_beside(debt(10..12, 5000..10_000, false), 3);
    bench.until(20_000);
    replay(&mut bench);
    let lost = bench.senders[JUDGE].outbox.poll(mono(20_000));
    assert!(lost.iter().any(|batch| !batch.runs.is_empty()));
    assert!(lost.iter().all(|batch| !batch.heartbeat.owed.debts.is_empty()));
    bench.until(22_000);
    assert_eq!((bench.dates(HOST), bench.ledger.attacks[0].peak_pps), (vec![(6000, Some(13_000))], 4000));
    let [first, .., last] = &bench.verdicts[..] else { panic!("{:?}", bench.verdicts) };
    let attack = floodwatch_record::attack(&bench.ledger.attacks[0].id, first, Some(last)).unwrap();
    assert_eq!((attack.began_ms, attack.first_began()), (date(6000), date(10_000)));
}

/// Behind flow caches every run is confirmed long after its start. A live owner that is so slow only dates it otherwise.
#[test]
fn what_a_replay_finds_before_an_ended_attack_is_recorded_however_late_it_was_confirmed() {
    for (is_replayed, from_ms, is_news) in [(true, 6000, true), (true, 9500, false), (false, 6000, false)] {
        let mut bench = flood_beside(Debts::default(), 3);
        bench.until(25_000);
        let run = bench.draft(JUDGE, 0, HOST, 1000);
        let id = if is_replayed { bench.senders[JUDGE].ids.another_series().next_id() } else { run.id };
        bench.put(Run {
            id,
            first_seen_at: date(from_ms),
            confirmed_at: date(21_000),
            last_seen_at: date(13_000),
            state: RunState::Closed { calm: period(13_000..15_000) },
            ..run
        });
        bench.until(30_000);
        let mut dates = bench.dates(HOST);
        dates.retain(|&it| it != (10_000, Some(13_000)));
        assert_eq!(dates, Vec::from_iter(is_news.then_some((from_ms as i64, Some(10_000)))));
    }
}

#[test]
fn an_attack_never_reaches_back_into_the_time_of_another_customer() {
    let mut bench = Bench::new();
    bench.until(9500);
    let row =
        Listing { net: "10.0.0.0/8".parse().unwrap(), customer: Some("next".into()), ..Listing::default() };
    bench.revise(
        date(9500),
        topology(|parts| parts.prefixes = PrefixList::new(vec![row]).unwrap().into()),
        2,
    );
    bench.until(10_000);
    let live = bench.begin(JUDGE, 0, HOST, 1000);
    bench.until(12_000);
    replay(&mut bench);
    bench.until(20_000);
    bench.close(&live);
    bench.until(22_000);
    assert_eq!(bench.dates(HOST), [(6000, Some(10_000)), (10_000, Some(18_000))]);
    let begins = bench.verdicts.iter().flat_map(|verdict| &verdict.began);
    assert_eq!(Vec::from_iter(begins.map(|it| it.customer.as_deref().unwrap())), ["next", "acme"]);
}

#[test]
fn a_long_attack_keeps_a_peak_that_its_runs_outlines_have_lost() {
    let mut bench = Bench::new();
    let mut runs = [0, 1].map(|cell| bench.begin(2 * cell, cell, HOST, 8000));
    for step in 1..40 {
        bench.until(3000 + 2000 * step);
        for run in &mut runs {
            run.last_seen_at = date(bench.now_ms);
            run.sizes.record(run.last_seen_at, size(if step % 2 == 0 { 3000 } else { 500 }));
            bench.put(run.clone());
        }
    }
    bench.until(90_000);
    runs.iter().for_each(|run| bench.close(run));
    bench.until(92_000);
    assert_eq!((bench.dates(HOST), bench.ledger.attacks[0].peak_pps), (vec![(0, Some(88_000))], 16_000));
}

#[test]
fn a_replay_that_comes_after_a_forced_end_loses_no_part_of_its_flood() {
    for (is_replayed, end_delay_ms) in [(true, 2000), (true, 15_000), (false, 2000)] {
        let mut bench = Bench::new();
        let first = bench.begin(0, 0, HOST, 1000);
        bench.until(14_000);
        bench.put(Run {
            last_seen_at: date(1000),
            state: RunState::Closed { calm: bench.calm() },
            ..first.clone()
        });
        bench.until(15_000);
        let mut next = bench.draft(0, 0, HOST, 1000);
        next.hearing.listened_ms = 3000;
        bench.put(next);
        bench.until(20_000);
        let ids = &mut bench.senders[JUDGE].ids;
        let id = if is_replayed { ids.another_series().next_id() } else { ids.next_id() };
        let state = RunState::Closed { calm: period(9000..11_000) };
        bench.put(Run { id, last_seen_at: date(9000), state, end_delay_ms, ..first });
        bench.until(22_000);
        assert_eq!(bench.dates(HOST), [(0, Some(1000)), (1000, Some(9000)), (15_000, None)]);
    }
}

#[test]
fn a_replay_dates_a_flood_however_late_it_confirmed_it() {
    let mut bench = flood_beside(debt(10..12, 5000..10_000, false), 3);
    let id = bench.senders[JUDGE].ids.another_series().next_id();
    let run = Run {
        id,
        first_seen_at: date(6000),
        confirmed_at: date(11_000),
        ..bench.draft(JUDGE, 0, HOST, 1000)
    };
    bench.put(Run { last_seen_at: date(12_000), state: RunState::Unheard, ..run });
    bench.senders[JUDGE].outbox.owe(Debts::default());
    bench.until(17_000);
    assert_eq!(bench.dates(HOST), [(6000, Some(13_000))]);
}

#[test]
fn an_open_attack_takes_in_another_vector_after_a_gap_until_the_replay_says_whether_it_paused() {
    use floodwatch_model::attack::Vector::Dns;

    for (went_on, dates) in
        [(true, &[(10_000, None)][..]), (false, &[(10_000, Some(13_000)), (24_000, None)])]
    {
        let mut bench = flood_beside(debt(10..12, 5000..9000, false), 3);
        bench.until(24_000);
        bench.senders[JUDGE].outbox.owe(debt(10..12, 13_000..24_000, false));
        let next = Run { vectors: Dns.into(), ..bench.draft(JUDGE, 0, HOST, 1000) };
        bench.put(next.clone());
        bench.tick();
        assert_eq!(bench.dates(HOST), [(10_000, None)]);
        assert!(bench.attacks_on(HOST)[0].vectors.contains(&Dns));
        bench.until(26_000);
        if went_on {
            let (id, from) = (bench.senders[JUDGE].ids.another_series().next_id(), date(13_000));
            bench.put(Run { id, first_seen_at: from, confirmed_at: from, state: RunState::Unheard, ..next });
        }
        bench.senders[JUDGE].outbox.owe(Debts::default());
        bench.until(28_000);
        assert_eq!(bench.dates(HOST), dates);
    }
}
