//! What restarts, backlogs and wrong clocks once did to the record.

use floodwatch_model::attack::Vector;
use floodwatch_model::groups::{Listing, PrefixList};
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::run::{Batch, Incarnation, Lane, OwnerClock, Period, Run, RunState, Size};
use floodwatch_model::time::{Now, UnixMs};
use floodwatch_record::folded::{EndedAttack, Fold};
use floodwatch_record::{Entry, Revision};
use floodwatch_runs::{Outbox, Roster, fold, former_release};

use crate::bench::{Bench, JUDGE, Sender};
use crate::parts::{REGION, collector, date, list, mono, topology};

const HOST: &str = "10.0.0.7/32";

/// Takes the first sender's newest batch of new runs. The others are lost.
fn newest_batch(bench: &mut Bench) -> Batch {
    let batches = bench.senders[0].outbox.poll(mono(bench.now_ms));
    batches.into_iter().rfind(|batch| batch.id.lane == Lane::New).unwrap()
}

#[test]
fn an_owner_that_has_restarted_holds_no_attack_under_its_old_boot() {
    let mut bench = Bench::new();
    let twins = [0, 1].map(|twin| bench.begin(twin, 0, HOST, 1000));
    bench.until(11_000);
    let (me, clock) = (collector(1, 2), OwnerClock::new(Now { wall: date(0), mono: mono(0) }));
    (bench.senders[1].me, bench.senders[1].outbox) = (me, Outbox::new(me, clock));
    bench.until(12_000);
    bench.close(&twins[0]);
    bench.tick();
    assert_eq!(bench.dates(HOST), [(0, Some(10_000))]);
}

#[test]
fn an_owner_that_goes_back_to_a_snapshot_loses_no_new_flood() {
    let mut bench = Bench::new();
    bench.until(1000);
    let snapshot = (bench.senders[0].outbox.clone(), bench.senders[0].ids.clone());
    for victim in ["10.0.0.1/32", "10.0.0.2/32"] {
        bench.begin(0, 0, victim, 1000);
        bench.tick();
    }
    (bench.senders[0].outbox, bench.senders[0].ids) = snapshot;
    bench.begin(0, 0, HOST, 1000);
    bench.until(1300);
    assert_eq!(bench.dates(HOST), [(1100, None)]);
}

#[test]
fn a_new_run_takes_along_the_unacknowledged_one_that_dates_its_attack() {
    let mut bench = Bench::new();
    bench.cut_all(true);
    let first = bench.begin(0, 0, HOST, 1000);
    bench.until(1500);
    let second = bench.begin(0, 0, HOST, 90_000);
    assert_eq!(newest_batch(&mut bench).runs, [first, second]);
}

#[test]
fn a_server_that_has_missed_the_folds_opens_no_ended_attack_from_its_inbox() {
    let (mut bench, mut stale) = (Bench::new(), floodwatch_runs::Inbox::default());
    bench.tick();
    let runs = [("10.0.0.1/32", 1000), (HOST, 90_000)].map(|(victim, pps)| {
        let run = bench.begin(0, 0, victim, pps);
        let batch = newest_batch(&mut bench);
        stale.add(mono(bench.now_ms), bench.ledger.folds(), batch);
        run
    });
    bench.until(5000);
    bench.close(&runs[1]);
    bench.until(9000);
    bench.inbox = stale;
    bench.until(15_000);
    assert_eq!(bench.dates(HOST), [(50, Some(3000))]);
}

#[test]
fn an_attack_gives_back_the_vector_and_size_of_a_flood_that_began_just_after_its_calm() {
    for (sender, group, end_delay_ms) in [(0, 0, 2500), (2, 1, 2000)] {
        let mut bench = Bench::new();
        let first = Run { end_delay_ms, ..bench.draft(0, 0, HOST, 1000) };
        bench.put(first.clone());
        bench.until(5100);
        let second = Run { vectors: Vector::Dns.into(), ..bench.draft(sender, group, HOST, 4000) };
        bench.put(second);
        bench.until(5300);
        assert!(bench.attacks_on(HOST)[0].vectors.contains(&Vector::Dns));
        let calm = Period { from: date(3000), until: date(5000) };
        bench.put(Run { last_seen_at: calm.from, state: RunState::Closed { calm }, ..first });
        bench.until(8000);
        assert_eq!(bench.dates(HOST), [(0, Some(3000)), (5100, None)]);
        assert_eq!(figures(&bench), [(vec![Vector::Syn], 1000), (vec![Vector::Dns], 4000)]);
    }
}

fn figures(bench: &Bench) -> Vec<(Vec<Vector>, u64)> {
    bench.attacks_on(HOST).iter().map(|it| (it.vectors.clone(), it.peak_pps)).collect()
}

#[test]
fn an_attack_whose_close_is_late_gains_nothing_from_the_next_flood() {
    let mut bench = Bench::new();
    let mut first = bench.begin(0, 0, HOST, 1000);
    bench.until(3500);
    first.last_seen_at = date(3000);
    first.sizes.record(date(3000), Size::default());
    bench.put(first.clone());
    bench.until(4900);
    bench.senders[0].is_cut_off = true;
    bench.until(5300);
    let second = Run { vectors: Vector::Dns.into(), ..bench.draft(2, 1, HOST, 1000) };
    bench.put(second);
    bench.until(5500);
    bench.senders[0].is_cut_off = false;
    bench.put(Run {
        state: RunState::Closed { calm: Period { from: date(3000), until: date(5000) } },
        ..first
    });
    bench.until(8000);
    assert_eq!(bench.dates(HOST), [(0, Some(3000)), (5300, None)]);
    assert_eq!(bench.attacks_on(HOST)[0].vectors, [Vector::Syn]);
}

#[test]
fn no_cell_adds_to_the_total_that_a_former_release_left() {
    let mut bench = Bench::new();
    let me = Incarnation { owner: former_release(), ..collector(0, 1) };
    bench.senders[JUDGE] = Sender::new(me);
    bench.until(3000);
    let total = bench.draft(JUDGE, 0, HOST, 2000);
    bench.put(Run { first_seen_at: date(0), state: RunState::Unheard, ..total });
    for (sender, cell) in [(0, 0), (2, 1)] {
        let part = bench.draft(sender, cell, HOST, 1000);
        bench.put(Run { first_seen_at: date(1000), ..part });
    }
    bench.until(8000);
    assert_eq!(Vec::from_iter(bench.attacks_on(HOST).iter().map(|attack| attack.peak_pps)), [2000]);
}

#[test]
fn clocks_that_were_ahead_for_a_moment_move_no_earlier_date() {
    let mut bench = Bench::new();
    let run = bench.begin(0, 0, HOST, 1000);
    for (until_ms, error_ms) in [(5000, 3_600_000), (5500, 0), (12_000, 0)] {
        bench.until(until_ms);
        bench.server_error_ms = error_ms;
    }
    bench.close(&run);
    bench.until(15_000);
    assert_eq!(bench.dates(HOST), [(0, Some(10_000))]);
}

#[test]
fn a_dead_twins_silence_joins_no_floods_that_the_other_heard_apart() {
    let mut bench = Bench::new();
    let thin = Run { vectors: Vector::Dns.into(), ..bench.draft(1, 0, HOST, 1000) };
    let (thin, first) = (bench.put(thin), bench.begin(0, 0, HOST, 1000));
    bench.until(2500);
    bench.senders[1].is_cut_off = true;
    bench.until(5000);
    bench.close(&first);
    bench.until(9000);
    bench.begin(0, 0, HOST, 1000);
    bench.until(10_000);
    let answer = thin.to_handover().absent(bench.senders[0].ids.next_id(), bench.calm());
    bench.put(answer);
    bench.until(12_000);
    assert_eq!(bench.dates(HOST), [(0, Some(3000)), (9000, None)]);
}

#[test]
fn a_ledger_that_is_rebuilt_from_an_older_copy_hears_again_of_the_floods_that_it_lost() {
    const EARLY: &str = "10.0.0.1/32";
    const LATE: &str = "10.0.0.2/32";
    let mut bench = Bench::new();
    let [early, long] = [EARLY, HOST].map(|victim| bench.begin(0, 0, victim, 1000));
    bench.until(5000);
    bench.close(&early);
    bench.until(10_000);
    let copy = bench.ledger.clone();
    let late = bench.begin(0, 0, LATE, 1000);
    bench.until(22_000);
    [long, late].iter().for_each(|run| bench.close(run));
    bench.until(60_000);
    (bench.ledger, bench.inbox) = (copy, Default::default());
    bench.ledger.id += 1;
    bench.until(65_000);
    let dates = [EARLY, HOST, LATE].map(|victim| bench.dates(victim));
    assert_eq!(dates, [[(0, Some(3000))], [(0, Some(20_000))], [(10_000, Some(20_000))]]);
}

#[test]
fn a_flood_that_is_taken_over_keeps_its_dates_however_long_its_server_has_run() {
    let mut bench = Bench::new();
    bench.until(10_000);
    let mut run = bench.draft(JUDGE, 0, HOST, 1000);
    bench.until(22_000);
    (run.id.by.owner, run.last_seen_at) = (former_release(), date(20_000));
    run.state = RunState::Closed { calm: bench.calm() };
    bench.senders[JUDGE].outbox.put(mono(bench.now_ms), run);
    bench.until(25_000);
    assert_eq!(bench.dates(HOST), [(10_000, Some(20_000))]);
}

#[test]
fn a_past_flood_waits_for_clocks_that_were_set_back_as_long_as_they_had_agreed_with_its_own() {
    for (wrong_for_ms, shift_ms) in [(25_000, 0), (40_000, -5000)] {
        let (mut bench, victim) = (Bench::new(), "10.0.0.1/32");
        bench.until(10_000);
        bench.cut_all(true);
        let run = bench.begin(0, 0, victim, 1000);
        bench.until(15_000);
        bench.close(&run);
        bench.until(30_000);
        bench.server_error_ms = -5000;
        bench.cut_all(false);
        bench.until(30_000 + wrong_for_ms);
        bench.server_error_ms = 0;
        bench.until(35_000 + wrong_for_ms);
        assert_eq!(bench.dates(victim), [(10_000 + shift_ms, Some(13_000 + shift_ms))]);
    }
}

#[test]
fn late_word_of_a_floods_start_leaves_no_hole_before_its_attack() {
    let mut bench = Bench::new();
    let start = bench.draft(1, 0, HOST, 1000);
    bench.until(5000);
    let rest = bench.begin(0, 0, HOST, 1000);
    bench.until(6000);
    bench.put(Run { last_seen_at: date(3300), state: RunState::Unheard, ..start });
    bench.until(10_000);
    bench.close(&rest);
    bench.tick();
    assert_eq!(bench.dates(HOST), [(0, Some(8000))]);
}

#[test]
fn one_senders_backlog_delays_no_other_senders_alarm() {
    let mut bench = Bench::new();
    for (sender, number) in (0..2).flat_map(|sender| (0..4000).map(move |number| (sender, number))) {
        bench.begin(sender, 0, &format!("10.0.{}.{}/32", 1 + number / 256, number % 256), 1_200_000);
    }
    bench.begin(2, 1, HOST, 1_000_000);
    bench.tick();
    assert_eq!(bench.attacks_on(HOST).len(), 1);
    assert!((100..4000).contains(&bench.ledger.attacks.len()), "one fold has no room for all");
}

#[test]
fn another_victims_untold_end_does_not_part_a_slow_flood_from_its_second_vector() {
    let mut bench = Bench::new();
    let other = bench.begin(0, 0, "10.0.0.1/32", 1000);
    bench.until(3000);
    bench.cut_all(true);
    let cached = Run { end_delay_ms: 12_000, is_slow: true, ..bench.draft(0, 0, HOST, 1000) };
    bench.put(cached);
    bench.until(8000);
    bench.close(&other);
    let second = Run { vectors: Vector::Dns.into(), ..bench.draft(0, 0, HOST, 1000) };
    bench.put(second);
    bench.until(9000);
    bench.cut_all(false);
    bench.until(30_000);
    assert_eq!(bench.dates(HOST), [(3000, None)]);
}

#[test]
fn a_kept_flood_is_recorded_as_things_stood_when_it_happened() {
    let relisted = |customer: &str, guard: std::ops::Range<u32>| {
        let (net, guards) = ("10.0.0.0/8".parse().unwrap(), vec![guard.map(VantageId).collect()]);
        let row = Listing { net, customer: Some(customer.into()), guards, ..Listing::default() };
        topology(|parts| parts.prefixes = PrefixList::new(vec![row]).unwrap().into())
    };
    let swapped_cells = topology(|parts| {
        let [one, other] = &mut parts.cells[..] else { unreachable!() };
        std::mem::swap(&mut one.roster, &mut other.roster);
    });
    let changes = [
        (2, relisted("acme", 0..5), None),
        (0, relisted("next", 0..4), Some("next")),
        (0, topology(|parts| parts.prefixes = list("11.0.0.0/8")), None),
        (0, swapped_cells, None),
    ];
    for (group, next, later_customer) in changes {
        let mut bench = Bench::new();
        bench.cut_all(true);
        let run = bench.begin(0, group, HOST, 1000);
        bench.until(6000);
        bench.close(&run);
        // Many more versions follow than are remembered.
        for version in 2..200 {
            bench.until(9000 + 50 * version);
            bench.revise(date(bench.now_ms), next.clone(), version);
        }
        if later_customer.is_some() {
            bench.begin(0, group, HOST, 1000);
        }
        bench.until(22_000);
        bench.cut_all(false);
        bench.until(30_000);
        assert_eq!(bench.dates(HOST)[..1], [(0, Some(4000))]);
        let mut begins = Vec::from_iter(bench.verdicts.iter().flat_map(|verdict| &verdict.began));
        begins.sort_by_key(|begin| begin.began);
        let customers = Vec::from_iter(begins.iter().filter_map(|begin| begin.customer.as_deref()));
        assert_eq!(customers, Vec::from_iter(["acme"].into_iter().chain(later_customer)));
    }
}

#[test]
fn a_kept_flood_is_recorded_though_its_cell_has_changed_region_unless_that_region_has_it() {
    let other: RegionName = "other".parse().unwrap();
    for (moved_ms, was_open, is_recorded_there, dates) in [
        (500, false, false, vec![(1000, Some(10_000))]),
        (500, false, true, vec![]),
        (4000, true, false, vec![(1000, Some(1000)), (1000, Some(10_000))]),
    ] {
        let mut bench = Bench::new();
        bench.until(1000);
        bench.cut_all(!was_open);
        let run = bench.begin(0, 0, HOST, 1000);
        bench.tick();
        bench.cut_all(true);
        bench.until(4000);
        bench.revise(date(moved_ms), topology(|parts| parts.cells[0].region = other.clone()), 2);
        bench.until(12_000);
        bench.close(&run);
        if is_recorded_there {
            let (flooded, (key, overruled, listeners)) =
                (Period { from: date(1000), until: date(10_000) }, Default::default());
            let attack = EndedAttack {
                key,
                victim: run.victim,
                flooded,
                calm_ms: 2000,
                routers: 3,
                overruled,
                listeners,
            };
            let fold =
                Fold { ended: vec![attack], ..Fold::empty(other.clone(), bench.ledger.folds().position()) };
            bench.ledger.apply(&Entry::Folded(fold.into()));
        }
        bench.until(20_000);
        bench.cut_all(false);
        bench.until(25_000);
        assert_eq!(bench.dates(HOST), dates);
    }
}

#[test]
fn a_fast_clocks_batch_that_waited_at_a_paused_server_keeps_its_true_dates() {
    // After a wait that is longer than the error, the stamp no longer lies in the future.
    [30_000, 3000].into_iter().for_each(batch_of_a_fast_clock_waits);
}

fn batch_of_a_fast_clock_waits(fast_ms: u64) {
    let mut bench = Bench::new();
    let fast = |at: UnixMs| UnixMs(at.0 + fast_ms);
    let clock = OwnerClock::new(Now { wall: fast(date(0)), mono: mono(0) });
    bench.senders[0].outbox = Outbox::new(bench.senders[0].me, clock);
    bench.until(5000);
    bench.cut_all(true);
    let mut run = bench.draft(0, 0, HOST, 1000);
    run.redate(fast);
    bench.put(run);
    let batch = newest_batch(&mut bench);
    bench.until(20_000);
    bench.inbox.add(mono(20_000), bench.ledger.folds(), batch);
    bench.until(30_000);
    assert!(matches!(bench.dates(HOST)[..], [(5000..=5500, _)]), "{:?}", bench.dates(HOST));
}

#[test]
fn a_router_that_moves_after_a_kept_flood_takes_nothing_from_its_size() {
    let mut bench = Bench::new();
    bench.cut_all(true);
    let runs = [0, 1].map(|cell| bench.begin(cell, cell, HOST, 1000));
    bench.until(6000);
    runs.iter().for_each(|run| bench.close(run));
    bench.until(9000);
    let moved = topology(|parts| {
        let seat = parts.cells[0].roster.remove(runs[0].witnesses[0].vantage.0 as usize);
        parts.cells[1].roster.insert(0, seat);
    });
    bench.revise(date(9000), moved, 2);
    bench.cut_all(false);
    bench.until(15_000);
    assert_eq!(bench.ledger.attacks[0].peak_pps, 2000);
}

#[test]
fn an_attack_that_a_former_release_left_open_is_not_split_by_a_run_that_comes_before_its_takeover() {
    let (mut former, mut bench) = (Bench::new(), Bench::new());
    former.begin(0, 0, HOST, 1000);
    former.tick();
    let empty = Fold::empty(REGION.clone(), former.ledger.folds().position());
    bench.ledger.apply(&Entry::Folded(Fold { verdict: former.verdicts.pop(), ..empty }.into()));
    bench.now_ms = 20_000;
    bench.begin(0, 0, HOST, 1000);
    let batch = newest_batch(&mut bench);
    bench.inbox.add(mono(20_000), bench.ledger.folds(), batch);
    let folded = fold(&bench.ledger.context(&bench.roster, bench.time()), &bench.inbox).unwrap();
    assert_eq!((folded.victims.len(), folded.verdict), (1, None));
}

#[test]
fn late_receipts_move_no_date_of_a_right_clock() {
    let mut bench = Bench::new();
    bench.senders[0].is_unanswered = true;
    bench.until(1000);
    let receipt = bench.ledger.receipt(bench.senders[0].me, bench.time());
    bench.until(9000);
    bench.senders[0].outbox.on_receipt(mono(9000), receipt);
    bench.begin(0, 0, HOST, 1000);
    bench.tick();
    assert_eq!(bench.dates(HOST), [(9000, None)]);
}

/// Its new floods keep it live. There are more of them than it may have batches in flight.
#[test]
fn an_owner_that_gets_no_receipts_holds_no_attack_longer_than_a_dead_one() {
    for owners in [&[0][..], &[0, 1]] {
        let mut bench = Bench::new();
        let victim = |number: u64| format!("10.1.{}.{}/32", number / 256, number % 256);
        let begin = |bench: &mut Bench, number| {
            Vec::from_iter(owners.iter().map(|&it| bench.begin(it, 0, &victim(number), 1000)))
        };
        let mut runs = begin(&mut bench, 0);
        bench.until(1000);
        bench.senders[0].is_unanswered = true;
        for number in 1..if owners.len() > 1 { 600 } else { 100 } {
            bench.until(4000 * number);
            runs.iter().for_each(|run| bench.close(run));
            runs = begin(&mut bench, number);
            let open = bench.ledger.attacks.iter().filter(|attack| attack.ended_ms.is_none());
            assert!(open.count() <= 2, "at flood {number}");
        }
        assert!(bench.ledger.attacks.len() > 90);
    }
}

#[test]
fn a_server_that_never_had_a_removed_prefix_records_the_kept_floods_from_before_the_removal() {
    for (group, removed_ms, dates) in
        [(0, 8000, vec![(1000, Some(4000))]), (2, 8000, vec![(1000, Some(4000))]), (0, 500, vec![])]
    {
        let mut bench = Bench::new();
        bench.until(1000);
        bench.cut_all(true);
        let run = bench.begin(0, group, HOST, 1000);
        bench.until(6000);
        bench.close(&run);
        bench.until(9000);
        let revision = Revision { number: 2, digest: [0; 32], members: Default::default() };
        bench.ledger.apply(&Entry::Revised(revision, date(removed_ms)));
        bench.roster = Roster::new(topology(|parts| parts.prefixes = list("11.0.0.0/8")), 2);
        bench.cut_all(false);
        bench.until(12_000);
        assert_eq!(bench.dates(HOST), dates);
    }
}

#[test]
fn an_attack_ends_without_the_vector_of_a_pulse_that_silence_had_joined_to_it() {
    let mut bench = Bench::new();
    let [_, twin] = [0, 1].map(|sender| bench.begin(sender, 0, HOST, 1000));
    bench.until(2500);
    bench.cut_all(true);
    bench.until(5000);
    bench.close(&twin);
    bench.until(12_000);
    bench.senders[2].is_cut_off = false;
    let next = Run { vectors: Vector::Dns.into(), ..bench.draft(2, 1, HOST, 1000) };
    bench.put(next);
    bench.until(14_000);
    bench.senders[1].is_cut_off = false;
    bench.until(16_000);
    assert_eq!(bench.dates(HOST), [(0, Some(3000)), (12_000, None)]);
    assert_eq!(bench.attacks_on(HOST)[0].vectors, [Vector::Syn]);
}

/// A SYN flood is open when its judge goes deaf at 3 s. From 12 s the judge hears a DNS flood of four times the size.
fn another_flood_follows_a_judges_gap() -> (Bench, Run) {
    let mut bench = Bench::new();
    let first = bench.begin(JUDGE, 0, HOST, 1000);
    bench.until(3000);
    let first = bench.put(Run { last_seen_at: date(3000), state: RunState::Unheard, ..first });
    bench.until(12_000);
    let next = Run { vectors: Vector::Dns.into(), ..bench.draft(JUDGE, 0, HOST, 4000) };
    bench.put(next);
    bench.tick();
    (bench, first)
}

/// The first flood stopped at 5 s.
fn replay(bench: &mut Bench, first: Run) {
    let id = bench.senders[JUDGE].ids.another_series().next_id();
    let calm = Period { from: date(5000), until: date(7000) };
    bench.put(Run { id, last_seen_at: calm.from, state: RunState::Closed { calm }, ..first });
}

#[test]
fn a_flood_after_a_gap_gets_its_rule_at_once_and_leaves_nothing_in_the_attack_before() {
    let (mut bench, first) = another_flood_follows_a_judges_gap();
    assert!(bench.attacks_on(HOST)[0].vectors.contains(&Vector::Dns));
    bench.until(24_000);
    replay(&mut bench, first);
    bench.until(26_000);
    assert_eq!(bench.dates(HOST), [(0, Some(5000)), (12_000, None)]);
    assert_eq!(figures(&bench), [(vec![Vector::Syn], 1000), (vec![Vector::Dns], 4000)]);
}

#[test]
fn a_replay_that_has_yet_to_come_holds_up_no_size() {
    let (bench, _) = another_flood_follows_a_judges_gap();
    assert_eq!((bench.dates(HOST), bench.attacks_on(HOST)[0].peak_pps), (vec![(0, None)], 4000));
}

#[test]
fn a_pulse_leaves_nothing_in_an_attack_whose_owner_had_yet_to_speak() {
    let mut bench = Bench::new();
    let first = bench.begin(0, 0, HOST, 1000);
    bench.until(2500);
    bench.cut_all(true);
    bench.until(5000);
    bench.close(&first);
    bench.until(8000);
    let pulse = Run { vectors: Vector::Dns.into(), ..bench.draft(2, 1, HOST, 4000) };
    bench.until(12_000);
    bench.close(&pulse);
    bench.senders[2].is_cut_off = false;
    bench.until(18_000);
    bench.cut_all(false);
    bench.until(21_000);
    assert_eq!(bench.dates(HOST), [(0, Some(3000)), (8000, Some(10_000))]);
    assert_eq!(figures(&bench), [(vec![Vector::Syn], 1000), (vec![Vector::Dns], 4000)]);
}

#[test]
fn a_pulse_that_a_late_replay_finds_just_before_an_ended_attack_is_recorded() {
    let mut bench = Bench::new();
    bench.until(1000);
    let mut both = bench.draft(JUDGE, 0, HOST, 1000);
    bench.until(3700);
    let second = bench.begin(0, 0, HOST, 1000);
    bench.until(8000);
    bench.close(&second);
    both.sizes.record(date(2200), Size::default());
    both.sizes.record(date(3700), second.sizes.peak());
    let state = RunState::Closed { calm: bench.calm() };
    bench.until(20_000);
    bench.put(Run { last_seen_at: date(6000), state, ..both });
    bench.until(25_000);
    assert_eq!(bench.dates(HOST), [(1000, Some(2200)), (3700, Some(6000))]);
}
