//! An owner whose floods wait long for their turns, beside a sound twin.

use floodwatch_model::ids::CellId;
use floodwatch_model::run::{NextLook, Period, Run, RunState};
use rayon::prelude::*;

use crate::bench::Bench;
use crate::parts::date;

const HOST: &str = "10.0.0.7/32";
const OTHER: &str = "10.0.0.8/32";
const END_MS: u64 = 10_000;

/// The second owner has no turn for the flood from `from_ms` to `until_ms`, although it sends its heartbeats.
fn starved(from_ms: u64, until_ms: u64, is_resent: bool) -> Bench {
    let mut bench = Bench::new();
    let [sound, slow] = [0, 1].map(|owner| bench.begin(owner, 0, HOST, 1000));
    let calm = Period { from: date(END_MS), until: date(END_MS + 2000) };
    let closed = |run: &Run| Run { last_seen_at: calm.from, state: RunState::Closed { calm }, ..run.clone() };
    while bench.now_ms < 40_000 {
        let now_ms = bench.now_ms;
        if now_ms == END_MS + 2000 {
            bench.put(closed(&sound));
        }
        if now_ms == until_ms {
            bench.put(closed(&slow));
        }
        if is_resent && now_ms + 1000 == until_ms {
            bench.put(Run { routers: 30, ..slow.clone() });
        }
        let next_look =
            if now_ms < until_ms { NextLook::At(date(now_ms.min(from_ms))) } else { NextLook::Never };
        bench.senders[1].outbox.on_turn(CellId::default(), next_look);
        bench.tick();
    }
    bench
}

#[test]
fn however_late_its_turns_are_no_heartbeat_makes_a_flood_outlast_its_end() {
    let ends_ms = Vec::from_iter((14_000..30_000).step_by(650));
    ends_ms.into_par_iter().for_each(|until_ms| {
        for (from_ms, is_resent) in [(3000, false), (9000, true), (11_500, false)] {
            let dates = starved(from_ms, until_ms, is_resent).dates(HOST);
            assert_eq!(dates, [(0, Some(END_MS as i64))], "from {from_ms} until {until_ms}");
        }
    });
}

#[test]
fn its_new_flood_is_recorded_at_once_all_the_same() {
    let mut bench = Bench::new();
    bench.begin(1, 0, HOST, 1000);
    bench.senders[1].outbox.on_turn(CellId::default(), NextLook::At(date(1000)));
    bench.until(6000);
    bench.begin(1, 0, OTHER, 1000);
    bench.until(6100);
    assert_eq!(bench.dates(OTHER), [(6000, None)]);
}

#[test]
fn an_end_waits_for_an_owner_that_is_behind_only_until_it_says_that_the_flood_has_stopped() {
    // What the second owner says, whether the first heard the whole group, and whether the attack ends.
    for (is_end_overdue, seen_ms, is_group_calm, ends) in [
        (true, 14_000, true, true),
        (false, 14_000, true, false),
        (true, 15_000, true, false),
        (true, 14_000, false, false),
    ] {
        let mut bench = Bench::new();
        bench.until(10_000);
        let [sound, mut behind] = [0, 1].map(|owner| bench.begin(owner, 0, HOST, 1000));
        bench.until(16_000);
        bench.close(&Run { is_group_calm, ..sound });
        (behind.last_seen_at, behind.hearing.is_end_overdue) = (date(seen_ms), is_end_overdue);
        bench.put(behind);
        bench.until(16_400);
        assert_eq!(bench.dates(HOST), [(10_000, ends.then_some(14_000))], "{is_end_overdue} {seen_ms}");
    }
}
