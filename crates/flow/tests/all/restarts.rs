//! What a collector still knows of a router after its own restart.

use std::sync::Arc;

use floodwatch_flow::Router;
use floodwatch_model::link::Abstention::{NoRate, NoSamples};
use floodwatch_model::time::{Now, UnixMs};

use crate::agent::{Agent, CALM_PPS};
use crate::exporter::UNIX_MS;
use crate::timing::delayed;
use crate::trace::{Arrival, Trace, at, from_port, play, play_by_clock};

/// The collector is down from 30 s to 40 s. This is what it then makes of the arrivals, with a wall clock that is ahead
/// by so much. Servers may have checked it both times.
fn restarted_with(arrivals: Vec<Arrival>, ahead_ms: u64, is_checked: bool) -> Trace {
    let (before, mut after): (Vec<_>, Vec<_>) =
        arrivals.into_iter().partition(|arrival| arrival.0 < 30_000_000);
    after.retain(|arrival| arrival.0 >= 40_000_000);
    let checked = |ahead_ms| is_checked.then(|| Now { wall: UnixMs(UNIX_MS + ahead_ms), mono: at(0) });
    let mut former = play(before).router;
    former.set_checked_clock(checked(0));
    let saved = postcard::to_stdvec(&former.habits().unwrap()).unwrap();
    let mut router = Router::new(Arc::default());
    router.set_checked_clock(checked(ahead_ms));
    router.restore_habits(&postcard::from_bytes(&saved).unwrap());
    play_by_clock(router, from_port(1, after), |ms| UNIX_MS + ms + ahead_ms)
}

pub fn restarted(arrivals: Vec<Arrival>) -> Trace {
    restarted_with(arrivals, 0, false)
}

/// The router has been up for a day.
fn aged(mut arrivals: Vec<Arrival>) -> Vec<Arrival> {
    for (_, bytes) in &mut arrivals {
        let uptime_ms = u32::from_be_bytes(bytes[20..24].try_into().unwrap()) + 86_400_000;
        bytes[20..24].copy_from_slice(&uptime_ms.to_be_bytes());
    }
    arrivals
}

#[test]
fn a_queue_that_is_there_at_a_restart_is_seen_and_its_floods_are_dated() {
    for (uptime_grain_ms, from_ms) in [(1, 20_000), (1, 32_000), (1000, 20_000), (1000, 32_000)] {
        let agent = Agent { uptime_grain_ms, flood: (45_000..48_000, 4e6), ..Agent::default() };
        let queue =
            |ms: u64| if ms < from_ms { 0 } else { 5000_u64.saturating_sub(ms.saturating_sub(55_000) / 2) };
        let trace = restarted(delayed(aged(agent.run(0..70_000)), queue));
        trace.assert_status(40_000..60_000, Err(NoSamples));
        trace.assert_steady(45_500..47_900, 4.4e6);
        trace.assert_status(66_100..70_000, Ok(()));
    }
}

#[test]
fn neither_a_slow_clock_nor_a_restart_of_the_router_passes_for_a_queue() {
    for uptime_grain_ms in [1, 1000] {
        let agent = Agent { uptime_grain_ms, ..Agent::default() };
        let slow = delayed(aged(agent.run(0..50_000)), |ms| ms / 200);
        let rebooted = [aged(agent.run(0..30_000)), agent.run(35_000..50_000)].concat();
        let young = [agent.run(20_000..25_000), agent.run(31_000..50_000)].concat();
        for arrivals in [slow, rebooted, young] {
            restarted(arrivals).assert_status(40_200..50_000, Ok(()));
        }
    }
}

#[test]
fn after_a_boot_only_a_checked_wall_clock_shows_a_queue() {
    // Only the wall clock says that the collector was away for longer than the router's uptime shows.
    for (ahead_ms, is_checked, status) in
        [(5000, true, Err(NoSamples)), (5000, false, Ok(())), (1000, true, Ok(()))]
    {
        restarted_with(aged(Agent::default().run(0..50_000)), ahead_ms, is_checked)
            .assert_status(40_200..50_000, status);
    }
}

#[test]
fn a_hidden_cap_that_is_there_at_a_restart_is_seen() {
    let capped = Agent { limit: 500.0, drops_ms: None, has_false_pool: true, ..Agent::default() };
    for from_ms in [20_000, 35_000] {
        let trace =
            restarted(Agent { flood: (from_ms..50_000, 25.0 * CALM_PPS), ..capped.clone() }.run(0..55_000));
        trace.assert_status(40_500..50_000, Err(NoRate));
        trace.assert_status(52_000..55_000, Ok(()));
    }
}
