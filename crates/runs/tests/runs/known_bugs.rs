//! Wrong records that `docs/known-issues.md` and `docs/limits.md` list. Each test asks for the right one.

use floodwatch_model::run::{OwnerClock, Run, RunState};
use floodwatch_model::time::{Now, UnixMs};
use floodwatch_runs::{MachineBoot, Outbox};

use crate::bench::Bench;
use crate::parts::{collector, date, mono};

const HOST: &str = "10.0.0.7/32";

#[test]
#[should_panic = "left: [(-5000, None)]"]
fn limit_a_flood_takes_the_wrong_time_of_most_members() {
    let mut bench = Bench::new();
    bench.server_error_ms = -5000;
    bench.begin(0, 0, HOST, 1000);
    bench.until(1000);
    assert_eq!(bench.dates(HOST), [(0, None)]);
}

#[test]
#[should_panic = "left: [(-60000, Some(-55000))]"]
fn known_bug_a_wrong_clock_misdates_a_flood_if_its_machine_reboots_before_it_is_told_the_time() {
    restart_before_the_time_is_told(MachineBoot(2), 60_000);
}

#[test]
fn a_wrong_clock_misdates_no_flood_if_only_its_owner_restarts() {
    [0, 60_000].into_iter().for_each(|slow_ms| restart_before_the_time_is_told(MachineBoot(1), slow_ms));
}

/// The clock is a minute slow before the restart, and `slow_ms` after it.
fn restart_before_the_time_is_told(machine: MachineBoot, slow_ms: u64) {
    let mut bench = Bench::new();
    let slow = |date: UnixMs| UnixMs(date.0 - 60_000);
    let clock = OwnerClock::new(Now { wall: slow(date(0)), mono: mono(0) });
    let mut before = Outbox::new(bench.senders[0].me, clock).on_machine(Some(MachineBoot(1)));
    let run = bench.draft(0, 0, HOST, 1000);
    bench.until(7000);
    let mut run = Run { last_seen_at: date(5000), state: RunState::Closed { calm: bench.calm() }, ..run };
    run.redate(slow);
    before.put(mono(7000), run);
    let (me, file) = (collector(0, 2), before.whole_file(mono(7000)));
    bench.senders[0].me = me;
    let clock = OwnerClock::new(Now { wall: UnixMs(date(0).0 - slow_ms), mono: mono(0) });
    bench.senders[0].outbox =
        Outbox::new(me, clock).on_machine(Some(machine)).with_file(mono(7000), &file).unwrap();
    bench.until(9000);
    assert_eq!(bench.dates(HOST), [(0, Some(5000))]);
}

#[test]
#[should_panic = "left: [(0, Some(5000)), (5000, Some(8000))]"]
fn known_bug_word_that_comes_after_an_attacks_end_makes_a_second_attack() {
    let mut bench = Bench::new();
    bench.senders[1].is_cut_off = true;
    let early = bench.begin(1, 1, HOST, 1000);
    bench.until(5000);
    let late = bench.begin(0, 0, HOST, 1000);
    bench.until(10_000);
    [early, late].iter().for_each(|run| bench.close(run));
    bench.until(12_000);
    bench.cut_all(false);
    bench.until(16_000);
    assert_eq!(bench.dates(HOST), [(0, Some(8000))]);
}

#[test]
#[should_panic = "left: [(0, None)]"]
fn known_bug_a_twin_that_died_in_an_outage_is_waited_for_after_it() {
    let mut bench = Bench::new();
    let [survivors, _] = [0, 1].map(|twin| bench.begin(twin, 0, HOST, 1000));
    bench.until(2500);
    bench.now_ms = 30_000;
    bench.senders[1].is_cut_off = true;
    bench.close(&survivors);
    bench.until(33_000);
    assert_eq!(bench.dates(HOST), [(0, Some(28_000))]);
}
