//! The files that collectors wrote in an outage of their servers.

use floodwatch_collector::tracking::Collector;
use floodwatch_model::attack::Vector;
use floodwatch_model::run::{Boot, Incarnation, Owner, OwnerClock, Run};
use floodwatch_model::time::{Now, UnixMs};
use floodwatch_model::wire::budget::Budget;
use floodwatch_runs::{MachineBoot, Outbox};

use crate::bench::{Bench, START, STEP, judges_of_a_part};

fn is_on(run: &Run, victim: &str, vector: Vector) -> bool {
    run.victim == victim.parse().ok() && run.vectors.iter().eq([vector])
}

#[test]
fn an_outbox_of_format_2_opens_whole() {
    let file = include_bytes!("../fixtures/v2.runs");
    let me = Incarnation { owner: Owner::Collector(Default::default()), boot: Boot(1) };
    let outbox = Outbox::restore(me, OwnerClock::new(START), START.mono, file).unwrap();
    for (victim, vector) in [("10.1.0.7/32", Vector::Ntp), ("10.1.1.7/32", Vector::Syn)] {
        assert!(outbox.runs().any(|run| is_on(run, victim, vector) && run.routers == 5), "{victim}");
    }
}

/// It starts at that step, and hears seven of its cell's eight routers.
fn in_a_split_cell(step: u32) -> Bench {
    let now = START + step * STEP;
    let mut bench = Bench { now, judges: judges_of_a_part(7, 8), ..Bench::new(7, 8, Budget::MOST) };
    bench.plan.cells[0].roster = 8;
    bench.collector = Collector::new(&bench.plan, now, 1);
    bench
}

#[test]
fn the_flood_on_a_tape_of_format_2_is_named() {
    let mut bench = in_a_split_cell(6_000);
    let file = include_bytes!("../fixtures/v2.tape");
    bench.collector.restore_tape(bench.now, bench.plan.cells[0].id, file).unwrap();
    bench.play(30, 0);
    assert!(bench.ledger.runs.iter().any(|run| is_on(run, "10.0.0.1/32", Vector::Syn)));
}

/// The tape names the same start of the machine.
#[test]
fn a_step_of_the_wall_clock_does_not_age_a_tape() {
    let onset_after = |step_ms| {
        let mut bench = in_a_split_cell(6_000);
        bench.now = Now { wall: UnixMs(bench.now.wall.0 + step_ms), ..bench.now };
        bench.collector = Collector::on_machine(Some(MachineBoot(1)), &bench.plan, bench.now, 1);
        let file = include_bytes!("../fixtures/v2.tape");
        bench.collector.restore_tape(bench.now, bench.plan.cells[0].id, file).unwrap();
        bench.play(30, 0);
        // A judge's trackers go by its monotonic clock.
        bench.ledger.runs[0].first_seen_at
    };
    assert_eq!(onset_after(3_600_000), onset_after(0));
}
