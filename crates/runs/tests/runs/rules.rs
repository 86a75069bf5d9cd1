//! Each of the fold's rules, on the shortest history that shows it.

use floodwatch_model::attack::Vector;
use floodwatch_model::ids::GroupId;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{Period, Run, RunState, Watch};
use floodwatch_record::{Entry, Schedule, Window};

use crate::bench::{Bench, JUDGE};
use crate::parts::{GROUPS, date, list, size, topology};

const HOST: &str = "10.0.0.7/32";
const HALF: &str = "10.0.0.0/25";
const CARPET: &str = "10.0.0.0/24";
const LINKS: &str = "";

fn handovers(bench: &Bench) -> Vec<Run> {
    bench.ledger.folds().handovers(GROUPS[0], None).cloned().collect()
}

#[test]
fn twins_make_one_attack_that_ends_when_both_have_closed() {
    let mut bench = Bench::new();
    let twins = [0, 1].map(|twin| bench.begin(twin, 0, HOST, 1000));
    bench.tick();
    assert_eq!(bench.dates(HOST), [(0, None)]);
    bench.until(12_000);
    bench.close(&twins[0]);
    bench.until(62_000);
    assert_eq!(bench.dates(HOST), [(0, None)]);
    bench.close(&twins[1]);
    bench.tick();
    assert_eq!(bench.dates(HOST), [(0, Some(60_000))]);
    assert!(bench.ledger.reads_clear() && bench.ledger.folds().victims().is_empty());
}

#[test]
fn a_silent_judge_is_live_for_five_seconds_unless_another_has_heard_the_whole_group_calm() {
    const OTHER_HOST: &str = "10.0.1.7/32";
    for (silent_until, dates) in
        [(15_000, &[(0, Some(28_000))][..]), (20_000, &[(0, Some(10_000)), (10_000, Some(28_000))])]
    {
        let mut bench = Bench::new();
        let silent = bench.add_judge("t");
        let [partly_heard, wholly_heard] =
            [HOST, OTHER_HOST].map(|host| [JUDGE, silent].map(|judge| bench.begin(judge, 0, host, 1000)));
        bench.until(12_000);
        bench.senders[silent].is_cut_off = true;
        bench.close(&partly_heard[0]);
        bench.close(&Run { is_group_calm: true, ..wholly_heard[0].clone() });
        bench.until(14_000);
        assert_eq!(bench.dates(OTHER_HOST), [(0, Some(10_000))]);
        bench.until(silent_until - 200);
        assert_eq!(bench.dates(HOST)[0].1.is_some(), dates.len() > 1);
        bench.senders[silent].is_cut_off = false;
        bench.until(30_000);
        bench.close(&partly_heard[1]);
        bench.until(31_000);
        assert_eq!(bench.dates(HOST), dates);
    }
}

#[test]
fn cells_and_vectors_add_up_but_twins_and_guards_do_not() {
    let mut bench = Bench::new();
    for (sender, group, pps) in [(0, 0, 1000), (1, 0, 900), (2, 1, 500), (3, 2, 1400)] {
        bench.begin(sender, group, HOST, pps);
    }
    bench.until(10_000);
    let attack = &bench.ledger.attacks[0];
    assert_eq!((attack.peak_pps, attack.peak_reported_pps), (1500, Some(3000)));
    let second = bench.draft(2, 1, HOST, 300);
    bench.put(Run { vectors: Vector::Ntp.into(), ..second });
    bench.until(16_000);
    let [attack] = &bench.ledger.attacks[..] else { panic!("{:?}", bench.ledger.attacks) };
    assert_eq!((attack.peak_pps, &attack.vectors[..]), (1800, &[Vector::Syn, Vector::Ntp][..]));
}

#[test]
fn a_flood_that_moves_to_another_cell_is_not_counted_twice() {
    for remains_pps in [0, 100] {
        let mut bench = Bench::new();
        let mut first = bench.begin(0, 0, HOST, 1000);
        bench.until(10_000);
        bench.begin(2, 1, HOST, 1000 - remains_pps);
        if remains_pps > 0 {
            first.sizes.record(date(10_000), size(remains_pps));
            bench.put(first);
        } else {
            bench.until(12_000);
            bench.close(&first);
        }
        bench.until(20_000);
        assert_eq!((bench.dates(HOST), bench.ledger.attacks[0].peak_pps), (vec![(0, None)], 1000));
    }
}

#[test]
fn silence_holds_an_attack_for_ten_minutes() {
    let mut bench = Bench::new();
    let run = bench.begin(0, 0, HOST, 1000);
    bench.until(5000);
    bench.put(Run { last_seen_at: date(5000), state: RunState::Unheard, ..run });
    bench.until(605_000);
    assert_eq!(bench.dates(HOST), [(0, None)]);
    bench.until(605_100);
    assert_eq!(bench.dates(HOST), [(0, Some(5000))]);
}

#[test]
fn a_long_outage_of_the_servers_ends_nothing() {
    let mut bench = Bench::new();
    bench.begin(0, 0, HOST, 1000);
    bench.until(5000);
    bench.now_ms = 3_600_000;
    bench.cut_all(true);
    bench.until(3_602_000);
    bench.cut_all(false);
    bench.until(3_620_000);
    assert_eq!(bench.dates(HOST), [(0, None)]);
}

#[test]
fn a_dead_owners_leg_is_handed_over_and_ends_by_the_heartbeats_date() {
    let mut bench = Bench::new();
    let run = bench.begin(0, 0, HOST, 1024);
    bench.until(20_100);
    assert_eq!(handovers(&bench), []);
    bench.senders[0].is_cut_off = true;
    bench.until(28_000);
    assert_eq!(handovers(&bench)[0].to_handover(), run.to_handover());
    let answer = run.to_handover().absent(bench.senders[1].ids.next_id(), bench.calm());
    bench.put(answer);
    bench.until(29_000);
    assert_eq!(bench.dates(HOST), [(0, Some(19_000))]);

    // It was only cut off, and has nothing new to say of a flood that it still sees.
    assert!(
        !bench.ledger.folds().marks(run.id.by).have_passed(bench.senders[0].outbox.calm_needs().unwrap())
    );
    bench.senders[0].is_cut_off = false;
    bench.until(29_400);
    assert_eq!(bench.dates(HOST), [(0, Some(19_000)), (19_000, None)]);
}

#[test]
fn a_cold_owner_does_not_hold_a_leg_against_a_warm_one() {
    let mut bench = Bench::new();
    let warm = bench.begin(0, 0, HOST, 1000);
    let cold = Run { baseline: None, ..bench.draft(1, 0, HOST, 1000) };
    bench.put(cold.clone());
    bench.until(12_000);
    assert_eq!(Vec::from_iter(handovers(&bench).iter().map(|run| run.id)), [warm.id]);
    bench.close(&warm);
    bench.until(40_000);
    assert!(bench.ledger.reads_clear());
    bench.close(&cold);
    bench.until(45_000);
    assert_eq!(bench.dates(HOST), [(0, Some(10_000))]);
}

#[test]
fn a_cold_owner_does_not_end_a_leg_against_a_warm_one() {
    let mut bench = Bench::new();
    bench.begin(0, 0, HOST, 1000);
    let cold = Run { baseline: None, ..bench.draft(1, 0, HOST, 1000) };
    bench.put(cold.clone());
    bench.until(1000);
    bench.senders[0].is_cut_off = true;
    bench.until(12_000);
    bench.close(&cold);
    bench.until(40_000);
    assert_eq!(bench.dates(HOST), [(0, None)]);
}

#[test]
fn late_evidence_counts_only_beyond_an_ended_attack() {
    for (closed_at_ms, beyond) in [(9000, None), (12_800, None), (20_000, Some((10_000, Some(18_000))))] {
        let mut bench = Bench::new();
        bench.senders[2].is_cut_off = true;
        let mut closes =
            [(12_000, bench.begin(0, 0, HOST, 1000)), (closed_at_ms, bench.begin(2, 1, HOST, 1000))];
        closes.sort_by_key(|&(at_ms, _)| at_ms);
        for (at_ms, run) in closes {
            bench.until(at_ms);
            bench.close(&run);
        }
        bench.until(30_000);
        bench.cut_all(false);
        bench.until(35_000);
        assert_eq!(bench.dates(HOST), Vec::from_iter([(0, Some(10_000))].into_iter().chain(beyond)));
        assert!(bench.ledger.attacks[1..].iter().all(|attack| !attack.was_open));
    }
}

#[test]
fn an_owner_that_is_slow_to_confirm_a_ramp_adds_no_attack() {
    let mut bench = Bench::new();
    let thin = bench.draft(0, 0, HOST, 1000);
    bench.until(6000);
    bench.begin(3, 2, HOST, 1000);
    bench.until(8000);
    bench.put(Run { confirmed_at: date(8000), last_seen_at: date(8000), ..thin });
    bench.until(20_000);
    assert_eq!(bench.dates(HOST), [(6000, None)]);
}

#[test]
fn nor_does_it_date_the_attack_if_both_runs_come_at_once() {
    let mut bench = Bench::new();
    let thin = bench.draft(0, 0, HOST, 1000);
    bench.until(6000);
    let quick = bench.draft(3, 2, HOST, 1000);
    bench.until(8000);
    bench.put(Run { confirmed_at: date(8000), last_seen_at: date(8000), ..thin });
    bench.put(quick);
    bench.until(20_000);
    assert_eq!(bench.dates(HOST), [(6000, None)]);
}

#[test]
fn a_host_in_a_carpet_is_an_attack_of_its_own_and_may_outlast_it() {
    let mut bench = Bench::new();
    let carpet = bench.begin(0, 0, CARPET, 1000);
    bench.begin(0, 0, HOST, 90_000);
    bench.until(12_000);
    bench.close(&carpet);
    bench.until(20_000);
    assert_eq!([bench.dates(CARPET), bench.dates(HOST)], [[(0, Some(10_000))], [(0, None)]]);
    let (carpet, host) = (bench.attacks_on(CARPET)[0], bench.attacks_on(HOST)[0]);
    assert_eq!((carpet.peak_pps, host.within.as_ref()), (1000, Some(&carpet.id)));
    assert!(bench.ledger.region().open().values().all(|begin| begin.within.is_some()));
}

#[test]
fn a_twins_narrower_name_for_a_carpet_is_recorded_only_after_that() {
    let mut bench = Bench::new();
    let carpet = bench.begin(0, 0, CARPET, 1000);
    bench.begin(1, 0, HALF, 1000);
    bench.until(12_000);
    assert_eq!(bench.dates(HALF), []);
    bench.close(&carpet);
    while bench.now_ms < 16_000 {
        bench.tick();
        assert!(!bench.ledger.reads_clear());
    }
    assert_eq!([bench.dates(CARPET), bench.dates(HALF)], [[(0, Some(10_000))], [(10_000, None)]]);
}

/// It comes through 40 routers.
fn flood_links(bench: &mut Bench) -> Run {
    let run = bench.draft(JUDGE, 0, LINKS, 1000);
    bench.put(Run { routers: 40, ..run })
}

#[test]
fn a_flood_on_whole_links_gives_way_to_the_victim_that_explains_it() {
    let mut bench = Bench::new();
    let links = flood_links(&mut bench);
    bench.until(3000);
    assert_eq!(bench.dates(LINKS), [(0, None)]);
    let host = bench.begin(0, 0, HOST, 1000);
    bench.tick();
    assert_eq!(bench.dates(LINKS), [(0, Some(3000))]);
    bench.until(20_000);
    bench.close(&host);
    bench.until(20_500);
    bench.close(&links);
    bench.until(21_000);
    assert!(bench.ledger.reads_clear() && bench.ledger.attacks.len() == 2);
}

#[test]
fn a_small_old_attack_explains_no_flood_on_whole_links() {
    let mut bench = Bench::new();
    bench.begin(0, 0, HOST, 1000);
    bench.until(20_000);
    flood_links(&mut bench);
    bench.until(21_200);
    assert_eq!(bench.dates(LINKS), [(20_000, None)]);
}

#[test]
fn after_an_outage_only_an_unexplained_flood_on_whole_links_is_recorded() {
    let mut bench = Bench::new();
    bench.tick();
    bench.cut_all(true);
    let explained = [flood_links(&mut bench), bench.begin(0, 0, HOST, 1000)];
    bench.until(12_000);
    for run in explained {
        bench.close(&run);
    }
    bench.until(30_000);
    let alone = flood_links(&mut bench);
    bench.until(42_000);
    bench.close(&alone);
    bench.until(60_000);
    bench.senders[JUDGE].is_cut_off = false;
    bench.until(60_400);
    bench.cut_all(false);
    bench.until(65_000);
    assert_eq!([bench.dates(HOST), bench.dates(LINKS)], [[(50, Some(10_000))], [(30_000, Some(40_000))]]);
}

#[test]
fn a_run_that_rests_on_maintenance_counts_only_if_it_outlasts_that() {
    let mut bench = Bench::new();
    let window =
        Window { vantages: [0, 1].map(VantageId).into(), until: date(30_000), by: "a".into(), note: None };
    bench.ledger.apply(&Entry::Format3);
    bench.ledger.apply(&Entry::Rescheduled(Schedule { number: 1, windows: vec![window] }, date(0)));
    let short = bench.begin(0, 0, CARPET, 1000);
    bench.begin(0, 0, HOST, 1000);
    bench.until(20_000);
    bench.close(&short);
    bench.until(29_000);
    assert!(bench.ledger.attacks.is_empty() && bench.ledger.reads_clear());
    assert!(
        bench.ledger.folds().marks(short.id.by).have_passed(bench.senders[0].outbox.calm_needs().unwrap())
    );
    bench.until(36_000);
    assert_eq!([bench.dates(CARPET), bench.dates(HOST)], [vec![], vec![(0, None)]]);
}

#[test]
fn a_judges_run_that_rests_on_withdrawn_keys_is_refused_until_it_knows_of_them() {
    let mut bench = Bench::new();
    let rekeyed = topology(|parts| {
        for seat in &mut parts.cells[0].roster[..2] {
            seat.keys = vec![1];
        }
    });
    bench.revise(bench.time().best, rekeyed.clone(), 2);
    bench.until(100);
    // A server that has started since knows of the withdrawal only from the ledger.
    bench.roster = floodwatch_runs::Roster::new(rekeyed, 2);
    let mut forged = bench.begin(JUDGE, 0, HOST, 1000);
    bench.begin(0, 0, CARPET, 1000);
    bench.until(10_000);
    assert_eq!([bench.dates(HOST), bench.dates(CARPET)], [vec![], vec![(100, None)]]);
    forged.judged_under.config = 2;
    bench.put(forged);
    bench.until(10_300);
    assert_eq!(bench.dates(HOST), [(100, None)]);
}

#[test]
fn a_refused_run_does_not_hold_back_an_alarm_on_whole_links() {
    let mut bench = Bench::new();
    let mut strangers = bench.draft(0, 0, HOST, 1000);
    strangers.witnesses.iter_mut().for_each(|witness| witness.vantage.0 += 9000);
    bench.put(strangers);
    flood_links(&mut bench);
    bench.until(150);
    assert_eq!([bench.dates(HOST), bench.dates(LINKS)], [vec![], vec![(0, None)]]);
}

#[test]
fn a_leg_ends_when_its_group_or_its_prefix_is_removed() {
    for next in
        [topology(|parts| _ = parts.cells.pop()), topology(|parts| parts.prefixes = list("11.0.0.0/8"))]
    {
        let mut bench = Bench::new();
        let run = bench.begin(2, 1, HOST, 1000);
        bench.until(5000);
        bench.revise(bench.time().best, next, 2);
        bench.put(Run { last_seen_at: date(5000), state: RunState::Unheard, ..run });
        bench.begin(3, 1, CARPET, 1000);
        bench.tick();
        assert_eq!([bench.dates(HOST), bench.dates(CARPET)], [vec![(0, Some(5000))], vec![]]);
    }
}

#[test]
fn an_owner_that_hears_of_a_removal_late_adds_no_second_attack() {
    let mut bench = Bench::new();
    let [first, twin] = [0, 1].map(|sender| bench.begin(sender, 0, HOST, 1000));
    bench.until(5900);
    bench.revise(bench.time().best, topology(|parts| parts.prefixes = list("11.0.0.0/8")), 2);
    bench.put(Run { routers: first.routers + 1, ..first });
    bench.until(7500);
    bench.put(Run { last_seen_at: date(7500), state: RunState::Unheard, ..twin });
    bench.until(20_000);
    assert!(matches!(bench.dates(HOST)[..], [(0, Some(4000..=7500))]), "{:?}", bench.dates(HOST));
}

#[test]
fn while_the_members_clocks_disagree_attacks_begin_but_none_ends() {
    let mut bench = Bench::new();
    bench.until(1000);
    (bench.do_clocks_agree, bench.server_error_ms) = (false, 3_600_000);
    let run = bench.begin(0, 0, HOST, 1000);
    bench.until(12_000);
    bench.close(&run);
    bench.until(20_000);
    assert_eq!(bench.dates(HOST), [(1000, None)]);
    (bench.do_clocks_agree, bench.server_error_ms) = (true, 0);
    bench.until(23_000);
    assert_eq!(bench.dates(HOST), [(1000, Some(10_000))]);
}

#[test]
fn an_attack_from_when_all_servers_were_an_hour_ahead_swallows_no_later_flood() {
    let mut bench = Bench::new();
    bench.server_error_ms = 3_600_000;
    let run = bench.begin(0, 0, HOST, 1000);
    bench.until(32_000);
    bench.close(&run);
    bench.until(33_000);
    bench.server_error_ms = 0;
    bench.until(3_610_000);
    bench.begin(0, 0, HOST, 1000);
    bench.tick();
    assert_eq!(bench.dates(HOST), [(3_600_000, Some(3_630_000)), (3_610_000, None)]);
}

#[test]
fn the_record_says_when_nobody_was_watching_and_an_outage_is_no_such_time() {
    let GroupId::Cell(cell) = GROUPS[0] else { unreachable!() };
    let mut bench = Bench::new();
    for second in 0..400 {
        bench.cut_all((50..250).contains(&second));
        bench.until(1000 * (second + 1));
        for (twin, deaf) in [(0, 100..130), (1, 120..140)] {
            if !deaf.contains(&second) {
                bench.senders[twin].outbox.watch(Watch::new(
                    cell,
                    Period { from: date(1000 * second), until: date(bench.now_ms) },
                    1,
                ));
            }
        }
    }
    let watched = bench.ledger.folds().watched();
    assert_eq!(Vec::from_iter(watched.gaps(cell)), [Period { from: date(120_000), until: date(130_000) }]);
    assert!(watched.extent(cell).unwrap().until >= date(340_000));
}

/// A collector that gains the routers in a pulse's last moments has a few samples of that, and confirms a thin vector
/// only in the next pulse.
#[test]
fn a_run_that_is_dated_back_into_an_earlier_pulse_makes_no_attack_of_the_gap() {
    let (mut bench, victim) = (Bench::new(), "10.0.0.1/32");
    let first = bench.begin(0, 0, victim, 1000);
    bench.until(5000);
    bench.close(&first);
    bench.until(6500);
    bench.begin(0, 0, victim, 1000);
    bench.until(8500);
    let thin = bench.draft(1, 0, victim, 10);
    bench.put(Run { first_seen_at: date(2900), ..thin });
    bench.until(12_000);
    assert_eq!(bench.dates(victim), [(0, Some(3000)), (6500, None)]);
}

/// 200 hosts a second get a flood of 1 s.
#[test]
fn a_campaign_explains_its_flood_on_whole_links_however_many_of_its_attacks_have_ended() {
    let (mut bench, mut runs) = (Bench::new(), std::collections::VecDeque::new());
    let links = bench.draft(JUDGE, 0, LINKS, 1000);
    bench.put(links);
    for number in 0..9000 {
        runs.push_back(bench.begin(0, 0, &format!("10.1.{}.{}/32", number / 256, number % 256), 1000));
        if runs.len() > 600 {
            bench.close(&runs.pop_front().unwrap());
        }
        if number % 10 == 9 {
            bench.tick();
        }
    }
    assert_eq!((bench.dates(LINKS), bench.ledger.attacks.len()), (vec![], 9000));
}

#[test]
fn late_word_of_whole_links_is_held_against_the_attacks_of_its_own_time() {
    let mut bench = Bench::new();
    bench.tick();
    bench.senders[JUDGE].is_cut_off = true;
    let explained = [flood_links(&mut bench), bench.begin(0, 0, HOST, 1000)];
    bench.until(12_000);
    explained.iter().for_each(|run| bench.close(run));
    bench.until(30_000);
    let alone = flood_links(&mut bench);
    bench.until(42_000);
    bench.close(&alone);
    bench.until(60_000);
    let victims = (0..9000).map(|number| format!("10.1.{}.{}/32", number / 256, number % 256));
    let campaign = Vec::from_iter(victims.map(|victim| bench.begin(0, 0, &victim, 1000)));
    bench.until(65_000);
    campaign.iter().for_each(|run| bench.close(run));
    bench.until(70_000);
    bench.senders[JUDGE].is_cut_off = false;
    bench.until(75_000);
    assert_eq!(bench.dates(LINKS), [(30_000, Some(40_000))]);
}

#[test]
fn late_word_of_whole_links_keeps_its_part_from_before_a_long_campaign() {
    let mut bench = Bench::new();
    bench.tick();
    bench.senders[JUDGE].is_cut_off = true;
    let links = Run { routers: 8, ..flood_links(&mut bench) };
    bench.until(30_000);
    let victims = (0..9000).map(|number| format!("10.1.{}.{}/32", number / 256, number % 256));
    let campaign = Vec::from_iter(victims.map(|victim| bench.begin(0, 0, &victim, 1000)));
    let last = bench.begin(2, 1, HOST, 1000);
    bench.until(40_000);
    campaign.iter().for_each(|run| bench.close(run));
    bench.until(50_000);
    [links, last].iter().for_each(|run| bench.close(run));
    bench.until(60_000);
    bench.senders[JUDGE].is_cut_off = false;
    bench.until(65_000);
    assert_eq!(bench.dates(LINKS), [(50, Some(30_000))]);
}
