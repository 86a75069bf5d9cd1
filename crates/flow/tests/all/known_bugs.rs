//! Bugs that the README lists as open. Each test asserts the right behaviour, and is expected to fail.

use floodwatch_flow::Format::Ipfix;
use floodwatch_model::claim::Class;
use floodwatch_model::link::Abstention::{NoRate, NoSamples};

use crate::agent::{Agent, CALM_PPS};
use crate::build::Head;
use crate::exporter::{flow, number};
use crate::flows::{at_once, single};
use crate::missing::each_10_ms;
use crate::timing::delayed;
use crate::trace::play;

#[test]
#[should_panic(expected = "times the truth")]
fn known_bug_a_packet_between_exactly_two_lags_counts_once() {
    let tell = |_, head: Head| {
        let head = Head { input: 1_000_001, output: 1_000_002, ..head };
        vec![head, Head { sampler: 20, ..head }]
    };
    play(Agent { tell, pool_ms: None, ..Agent::default() }.run(0..6000)).assert_steady(2500..5900, CALM_PPS);
}

#[test]
#[should_panic(expected = "at 7000 ms")]
fn known_bug_delayed_ipfix_supports_no_clear() {
    let arrivals = at_once(Ipfix, single, 0, &Agent::default());
    play(delayed(arrivals, |ms| if ms < 4000 { 0 } else { 2500 }))
        .assert_status(7000..11_000, Err(NoSamples));
}

#[test]
#[should_panic(expected = "at 22000 ms")]
fn known_bug_a_hidden_cap_shows_on_a_link_with_few_destinations() {
    let agent = Agent { limit: 500.0, drops_ms: None, has_false_pool: true, ..Agent::default() };
    let trace = play(Agent { flood: (20_000..30_000, 25.0 * CALM_PPS), ..agent }.run(0..30_000));
    trace.assert_status(22_000..30_000, Err(NoRate));
}

#[test]
#[should_panic(expected = "no acknowledgement")]
fn known_bug_tcp_with_unknown_flags_is_not_called_an_ack_flood() {
    let usual = flow(9, 2, &[number(34, 2, 1)]);
    let record = [&usual[..2], &[number(4, 1, 6)], &usual[3..6], &[number(1, 8, 80)], &usual[7..]].concat();
    let trace = play(each_10_ms(&[], 10, |_| record.clone()));
    assert_ne!(Class::of(&trace.given[0].samples[0]), Class::Ack, "it may be no acknowledgement");
}
