//! A clock that is slewed back, and the queues that look most like one.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_flow::Router;
use floodwatch_model::link::Abstention::NoSamples;

use crate::agent::Agent;
use crate::timing::delayed;
use crate::trace::{Arrival, Trace, at, play, play_on};

/// From 30 s on, one part in `one_in` of the time, up to `most_ms`.
fn ramp(one_in: u64, most_ms: u64) -> impl Fn(u64) -> u64 {
    move |ms| (ms.saturating_sub(30_000) / one_in).min(most_ms)
}

fn slewed(agent: &Agent, end_ms: u64, lost_ms: impl Fn(u64) -> u64) -> Vec<Arrival> {
    let mut arrivals = agent.run(0..end_ms);
    for (micros, bytes) in &mut arrivals {
        let uptime =
            (*micros / 1000 - lost_ms(*micros / 1000)) / agent.uptime_grain_ms * agent.uptime_grain_ms;
        bytes[20..24].copy_from_slice(&(uptime as u32).to_be_bytes());
    }
    arrivals
}

#[test]
#[should_panic(expected = "at 86000 ms")]
fn limit_an_uptime_that_was_slewed_back_is_taken_for_a_queue() {
    for (seed, uptime_grain_ms) in (0..6).zip([1, 10, 1000].into_iter().cycle()) {
        for (one_in, most_ms) in [(12, 3000), (10, 1500), (12, 20_000), (30, 5000)] {
            println!("{seed} {one_in} {most_ms}");
            let known_ms = 50_000 + one_in * most_ms;
            let agent = Agent { seed, uptime_grain_ms, ..Agent::default() };
            play(slewed(&agent, known_ms + 20_000, ramp(one_in, most_ms)))
                .assert_status(known_ms..known_ms + 20_000, Ok(()));
        }
    }
}

#[test]
fn limit_an_uptime_that_was_slewed_back_by_over_a_second_stays_late_as_behind_a_queue() {
    for uptime_grain_ms in [1, 10] {
        let agent = Agent { calm_pps: 100_000.0, uptime_grain_ms, ..Agent::default() };
        let trace = play(slewed(&agent, 6_000_000, ramp(12, 1300)));
        trace.assert_status(50_000..6_000_000, Err(NoSamples));
    }
}

/// The collector's clock gains 3 s over 36 s, and it says so after each second. A queue then adds `queue_ms`.
fn at_a_slewed_collector(uptime_grain_ms: u64, queue_ms: u64) -> Trace {
    let (agent, gained) = (Agent { uptime_grain_ms, ..Agent::default() }, ramp(12, 3000));
    let arrivals = delayed(slewed(&agent, 90_000, &gained), |ms| queue_ms * u64::from(ms > 50_000));
    let (before, after): (Vec<_>, _) = arrivals.into_iter().partition(|(micros, _)| *micros < 70_000_000);
    let (mut router, mut told_ms) = (Router::new(Arc::default()), 0);
    for (micros, bytes) in before {
        let by_then_ms = gained(micros / 1_000_000 * 1000);
        router.on_own_clock_gain(Duration::from_millis(
            by_then_ms - std::mem::replace(&mut told_ms, by_then_ms),
        ));
        _ = router.on_datagram(
            at(0) + Duration::from_micros(micros),
            1,
            &bytes,
            &mut Default::default(),
            |_| (),
        );
    }
    play_on(router, after)
}

#[test]
fn a_collectors_own_slew_makes_no_router_late_and_hides_no_queue() {
    for uptime_grain_ms in [1, 1000] {
        at_a_slewed_collector(uptime_grain_ms, 0).assert_status(71_000..90_000, Ok(()));
        at_a_slewed_collector(uptime_grain_ms, 1500).assert_status(71_000..90_000, Err(NoSamples));
    }
}

#[test]
fn an_uptime_that_was_slewed_back_or_has_stood_still_is_no_queue_on_an_operators_word() {
    for (uptime_grain_ms, one_in, most_ms) in
        [(1, 12, 3000), (10, 12, 20_000), (1000, 12, 3000), (1, 1, 9000)]
    {
        let (agent, told_ms) =
            (Agent { calm_pps: 100_000.0, uptime_grain_ms, ..Agent::default() }, 40_000 + one_in * most_ms);
        let arrivals = slewed(&agent, told_ms + 20_000, ramp(one_in, most_ms));
        let (before, after) = arrivals.into_iter().partition(|(micros, _)| *micros < 1000 * told_ms);
        let mut trace = play(before);
        trace.assert_status(told_ms - 5000..told_ms, Err(NoSamples));
        trace.router.forgive_lag();
        play_on(trace.router, after).assert_status(told_ms + 2000..told_ms + 20_000, Ok(()));
    }
}

#[test]
#[should_panic(expected = "at 50000 ms")]
fn limit_a_router_is_late_while_its_clock_is_being_slewed() {
    play(slewed(&Agent::default(), 60_000, ramp(12, 3000))).assert_status(50_000..60_000, Ok(()));
}

#[test]
fn a_delay_that_grew_slowly_and_then_never_varies_is_still_seen_after_half_an_hour() {
    let agent = Agent { calm_pps: 100_000.0, ..Agent::default() };
    play(delayed(agent.run(0..1_900_000), ramp(12, 3000))).assert_status(680_000..1_900_000, Err(NoSamples));
}

#[test]
fn a_queue_that_follows_a_slew_is_still_seen() {
    for from_ms in [50_000, 68_000, 100_000] {
        let arrivals = slewed(&Agent::default(), 150_000, ramp(12, 3000));
        play(delayed(arrivals, |ms| 1500 * u64::from(ms > from_ms)))
            .assert_status(from_ms + 3000..150_000, Err(NoSamples));
    }
}

#[test]
fn a_delay_that_came_at_once_is_never_taken_for_a_slew() {
    for uptime_grain_ms in [1, 1000] {
        let agent = Agent { calm_pps: 100_000.0, uptime_grain_ms, ..Agent::default() };
        play(delayed(agent.run(0..1_400_000), |ms| 2000 * u64::from(ms > 30_000)))
            .assert_status(34_000..1_400_000, Err(NoSamples));
    }
}

#[test]
fn a_link_that_is_a_little_too_slow_supports_no_clear_whether_its_buffer_fills_or_overflows() {
    for (seed, excess, buffer_ms) in [(1, 0.1, 3000), (2, 0.04, 2000), (3, 0.1, 60_000), (4, 0.04, 60_000)] {
        let agent = Agent { seed, flood: (30_000..900_000, 400_000.0), ..Agent::default() };
        let (each, mut free) = ((7e6 / 800.0 * (1.0 + excess)) as u64, 0);
        let mut arrivals = agent.run(0..900_000);
        arrivals.retain_mut(|(micros, _)| {
            let fits = free < *micros + buffer_ms * 1000;
            free = free.max(*micros) + each * u64::from(fits);
            *micros = free;
            fits
        });
        play(arrivals).assert_never_known(100_000..900_000);
    }
}

#[test]
fn a_level_queue_never_passes_for_a_slew() {
    for seed in 0..20 {
        let agent = Agent { seed, calm_pps: 100_000.0, ..Agent::default() };
        play(delayed(agent.run(0..1_020_000), ramp(12, 1500)))
            .assert_status(1_000_000..1_020_000, Err(NoSamples));
    }
}
