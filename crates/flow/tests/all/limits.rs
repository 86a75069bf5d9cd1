//! The limits that the manual lists. Each test asserts what would be best, and is expected to fail.

use floodwatch_model::link::Abstention::{NoRate, NoSamples};

use crate::agent::{Agent, CALM_PPS};
use crate::build::Head;
use crate::timing::delayed;
use crate::trace::play;

#[test]
#[should_panic(expected = "times the truth")]
fn limit_a_packet_between_exactly_two_lags_counts_twice_with_no_counters() {
    let tell = |_, head: Head| {
        let head = Head { input: 1_000_001, output: 1_000_002, ..head };
        vec![head, Head { sampler: 20, ..head }]
    };
    play(Agent { tell, pool_ms: None, ..Agent::default() }.run(0..6000)).assert_steady(2500..5900, CALM_PPS);
}

#[test]
#[should_panic(expected = "times the truth")]
fn limit_a_packet_counts_twice_at_a_port_that_carries_only_a_hairpin_and_sends_no_counters() {
    let tell = |_, head: Head| vec![Head { output: head.input, ..head }; 2];
    play(Agent { tell, pool_ms: None, ..Agent::default() }.run(0..6000)).assert_steady(2500..5900, CALM_PPS);
}

#[test]
#[should_panic(expected = "at 20000 ms")]
fn limit_a_queue_that_is_there_from_the_start_is_not_seen() {
    play(delayed(Agent::default().run(0..30_000), |_| 5000)).assert_status(20_000..30_000, Err(NoSamples));
}

#[test]
#[should_panic(expected = "at 20000 ms")]
fn limit_a_hidden_cap_that_is_reached_from_the_start_is_not_seen() {
    let capped = Agent { limit: 500.0, drops_ms: None, has_false_pool: true, ..Agent::default() };
    let flooded = Agent { flood: (0..30_000, 25.0 * CALM_PPS), ..capped };
    play(flooded.run(0..30_000)).assert_status(20_000..30_000, Err(NoRate));
}
