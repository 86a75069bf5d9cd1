//! What links learn, and what they must not.

use std::time::Duration;

use floodwatch_collector::tracking::Collector;
use floodwatch_model::ids::CellId;
use floodwatch_model::link::Alarm;
use floodwatch_model::sample::Sample;
use floodwatch_model::time::UnixMs;
use floodwatch_model::verdict::Ruling;
use floodwatch_model::wire::budget::Budget;
use floodwatch_model::wire::note::{Note, Relearn};
use floodwatch_model::wire::{Envelope, Kind};
use floodwatch_runs::MachineBoot;

use crate::bench::Bench;

const SCATTERED: u32 = 1 << 23;

/// Every link has had nine times its packets for 2 s, to no victim.
fn flooded_links() -> Bench {
    let mut bench =
        Bench { flags: Sample::ACK, flood_weight: 4000, apart: 211, ..Bench::new(8, 8, Budget::MOST) };
    bench.play(10, 0);
    bench.play(2, SCATTERED);
    assert_eq!(bench.rulings().last(), Some(&Ruling::Attack));
    bench
}

#[test]
fn links_that_lose_their_baselines_in_a_flood_that_the_ledger_lacks_do_not_learn_it() {
    for is_revised in [false, true] {
        let mut bench = flooded_links();
        bench.restart_collector(false);
        if is_revised {
            let mut old = std::mem::replace(&mut bench.judges, Bench::new(8, 8, Budget::MOST).judges);
            bench.judges.regions()[0].succeed(&mut old.regions()[0]);
        }
        bench.play(20, SCATTERED);
        assert!(!bench.rulings().contains(&Ruling::Clear), "revised: {is_revised}");
        bench.play(8, 0);
        assert_eq!(bench.rulings().last(), Some(&Ruling::Clear));
    }
}

#[test]
fn links_that_lose_their_baselines_and_miss_a_floods_end_read_clear_again() {
    let mut bench = flooded_links();
    bench.judges.regions()[0].set_alarm(Alarm::Volume);
    bench.restart_collector(false);
    bench.play(6, 0);
    assert_eq!(bench.rulings().last(), Some(&Ruling::Clear));
}

#[test]
fn after_an_outage_of_hours_old_baselines_show_whether_a_flood_has_ended() {
    for (flood, is_recalled, ruling) in
        [(0, true, Some(&Ruling::Clear)), (SCATTERED, true, None), (0, false, None)]
    {
        let mut bench = flooded_links();
        let saved = bench.collector.save(bench.now.mono);
        bench.now = bench.now + Duration::from_secs(3 * 3600);
        bench.restart_judge();
        bench.judges.regions()[0].set_alarm(Alarm::Volume);
        bench.restart_collector(false);
        if is_recalled {
            bench.collector.restore(bench.now.mono, &saved);
        }
        bench.play(10, flood);
        assert_eq!(bench.rulings().last(), ruling);
    }
}

#[test]
fn links_with_no_baseline_do_not_learn_a_named_victims_flood() {
    let mut bench = Bench::new(8, 8, Budget::MOST);
    bench.flood_weight = 4000;
    bench.play(20, 0);
    bench.play(1, 1);
    bench.restart_judge();
    bench.restart_collector(false);
    bench.play(20, 1);
    bench.play(10, 0);
    assert_eq!(bench.rulings().last(), Some(&Ruling::Clear));
    bench.play(1, 1);
    assert_eq!(bench.rulings().last(), Some(&Ruling::Attack));
}

#[test]
fn an_order_to_relearn_that_comes_late_is_passed_on_under_its_own_date_or_not_at_all() {
    for (age_s, is_passed_on) in [(7, true), (10, false)] {
        let mut bench = Bench::new(4, 4, Budget::MOST);
        let order = Relearn { at: bench.now.wall - Duration::from_secs(age_s), is_forced: true };
        bench.judges.regions()[0].relearn(bench.now.mono, &"edge".parse().unwrap(), order);
        bench.play(2, 0);
        let envelope =
            bench.answers.iter().flat_map(|it| Envelope::parse(it)).rfind(|it| it.header.kind == Kind::Note);
        let note = Note::read(envelope.unwrap().open(&bench.plan.key, &mut [0; _]).unwrap()).unwrap();
        assert_eq!(note.relearn, is_passed_on.then_some(order));
    }
}

#[test]
fn links_that_move_to_judges_who_know_of_no_flood_do_not_learn_it() {
    for is_other_collector in [false, true] {
        let mut bench = flooded_links();
        let left_with_servers = bench.collector.save(bench.now.mono).baselines;
        bench.plan.cells[0].id = CellId([7; 8]);
        bench.restart_judge();
        if is_other_collector {
            bench.restart_collector(false);
            bench.play_steps(25, SCATTERED);
            bench.collector.on_baselines(bench.now.mono, &bench.plan.cells[0].routers, &left_with_servers);
        } else {
            bench.collector.revise(bench.now.mono, &bench.plan);
        }
        bench.play(20, SCATTERED);
        assert_eq!(
            bench.rulings().last(),
            Some(&Ruling::Attack),
            "at another collector: {is_other_collector}"
        );
    }
}

#[test]
fn a_restart_after_a_step_of_the_wall_clock_does_not_move_a_kept_flood() {
    let dates_after = |step_ms| {
        let start =
            |bench: &Bench, seed| Collector::on_machine(Some(MachineBoot(1)), &bench.plan, bench.now, seed);
        let mut bench =
            Bench { flags: Sample::ACK, flood_weight: 4000, apart: 211, ..Bench::new(8, 8, Budget::MOST) };
        bench.collector = start(&bench, 1);
        bench.play(10, 0);
        bench.loss = 1.0;
        bench.play(2, SCATTERED);
        bench.play(5, 0);
        let saved = bench.collector.save(bench.now.mono);
        (bench.loss, bench.now.wall) = (0.0, UnixMs(bench.now.wall.0.saturating_add_signed(step_ms)));
        bench.collector = start(&bench, 2);
        bench.collector.restore(bench.now.mono, &saved);
        bench.restart_judge();
        bench.play(45, 0);
        // A judge's runs go by its monotonic clock.
        bench.ledger.runs.iter().map(|run| (run.first_seen_at, run.last_seen_at)).collect::<Vec<_>>()
    };
    let steady = dates_after(0);
    assert_eq!(steady.len(), 1);
    assert_eq!(dates_after(3_600_000), steady);
    assert_eq!(dates_after(-3_600_000), steady);
}

#[test]
fn an_alarm_on_whole_links_does_not_wait_for_owners_that_are_behind() {
    let mut bench = Bench { flood_weight: 40_000, apart: 211, ..Bench::split(7, 8, Budget::MOST) };
    bench.play(20, 0);
    bench.owners_wait = Duration::from_millis(600);
    for pulse in 0..6 {
        bench.play_steps(300 + 10 * pulse, 0);
        bench.play_steps(30, SCATTERED);
        assert!(bench.rulings().contains(&Ruling::Attack), "pulse {pulse} raised no alarm");
    }
}
