//! Bugs that the README lists as open. Each test asserts the right behaviour, and is expected to fail.

use floodwatch_model::link::Abstention::NoSamples;

use crate::agent::{Agent, CALM_PPS};
use crate::build::Head;
use crate::exporter::number;
use crate::long_flows::two_classes;
use crate::missing::ipfix_at_once;
use crate::timing::delayed;
use crate::trace::play;

#[test]
#[should_panic(expected = "times the truth")]
fn known_bug_a_packet_between_exactly_two_lags_counts_once_with_no_word_of_their_members() {
    let tell = |_, head: Head| {
        let head = Head { input: 1_000_001, output: 1_000_002, ..head };
        vec![head, Head { sampler: 20, ..head }]
    };
    play(Agent { tell, pool_ms: None, ..Agent::default() }.run(0..6000)).assert_steady(2500..5900, CALM_PPS);
}

#[test]
#[should_panic(expected = "times the truth")]
fn known_bug_a_packet_counts_once_at_a_port_that_carries_only_a_hairpin() {
    let tell = |_, head: Head| vec![Head { output: head.input, ..head }; 2];
    play(Agent { tell, pool_ms: None, ..Agent::default() }.run(0..6000)).assert_steady(2500..5900, CALM_PPS);
}

#[test]
#[should_panic(expected = "times the truth")]
fn known_bug_flows_that_differ_only_in_a_vendors_field_are_told_apart() {
    play(two_classes(0x8001, 700, |_| vec![number(2, 8, 80_000)])).assert_steady(20_000..140_000, 32_000.0);
}

#[test]
#[should_panic(expected = "at 35000 ms")]
fn known_bug_ipfix_that_stays_a_second_late_supports_no_clear() {
    let arrivals = delayed(ipfix_at_once(|_| 0), |ms| if ms < 6000 { 0 } else { 1050 });
    play(arrivals).assert_status(35_000..40_000, Err(NoSamples));
}

#[test]
#[should_panic(expected = "at 38000 ms")]
fn known_bug_an_ipfix_clock_that_is_slewed_back_is_no_queue() {
    let arrivals = ipfix_at_once(|ms| (ms.saturating_sub(4000) / 12).min(2500));
    play(arrivals).assert_status(38_000..40_000, Ok(()));
}
