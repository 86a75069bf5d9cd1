//! What the roster says of a router whose exports do not say it.

use std::num::NonZero;
use std::sync::Arc;

use floodwatch_flow::Format::Netflow9;
use floodwatch_flow::Router;
use floodwatch_model::export::{Direction, ExportSettings};

use crate::agent::{Agent, CALM_PPS, Telling};
use crate::build::Head;
use crate::exporter::*;
use crate::missing::each_10_ms;
use crate::trace::{at, play_on};

pub fn listed(settings: ExportSettings) -> Router {
    let mut router = Router::new(Arc::default());
    router.set_export(settings);
    router
}

pub fn rate(one_in: u32) -> ExportSettings {
    ExportSettings { sampling_rate: NonZero::new(one_in), ..ExportSettings::default() }
}

pub fn direction(direction: Direction) -> ExportSettings {
    ExportSettings { direction: Some(direction), ..ExportSettings::default() }
}

#[test]
fn its_rate_serves_where_the_exports_state_none() {
    for (own, packets, pps) in [(vec![], 1, 2e4), (vec![], 5, 1e5), (vec![number(34, 4, 50)], 1, 5e3)] {
        let trace = play_on(listed(rate(200)), each_10_ms(&[], 9000, |_| flow(9, packets, &own)));
        trace.assert_steady(2000..8000, pps);
        if packets == 1 {
            trace.assert_status(2000..8000, Ok(()));
        }
    }
    let agent = Agent { tell: |_, head| vec![Head { rate: 0, ..head }], pool_ms: None, ..Agent::default() };
    let trace = play_on(listed(rate(1000)), agent.run(0..6000));
    trace.assert_steady(1000..5900, CALM_PPS);
    trace.assert_status(1000..5900, Ok(()));
}

#[test]
fn a_new_rate_has_the_router_learned_anew_only_if_it_is_used() {
    for (own, expected) in [(vec![], 1), (vec![number(34, 4, 50)], 0)] {
        let arrivals = each_10_ms(&[], 4000, |_| flow(9, 1, &own));
        let growths = |router: &mut Router, arrivals: &[(u64, Vec<u8>)]| {
            let has_grown = |(micros, bytes): &&(u64, Vec<u8>)| {
                _ = router.on_datagram(at(micros / 1000), 1, bytes, &mut Default::default(), |_| ());
                router.has_grown()
            };
            arrivals.iter().filter(has_grown).count()
        };
        let mut router = listed(rate(200));
        assert_eq!(growths(&mut router, &arrivals[..200]), 0);
        for (one_in, expected) in [(200, 0), (2000, expected)] {
            let mut restarted = listed(rate(one_in));
            restarted.restore(&router.save().unwrap()).unwrap();
            assert_eq!(growths(&mut restarted, &arrivals[200..]), expected);
        }
        router.set_export(rate(2000));
        assert_eq!(growths(&mut router, &arrivals[200..]), expected);
    }
}

#[test]
fn its_timeout_spans_a_record_with_no_times_and_holds_the_watermark_back() {
    let settings = ExportSettings { active_timeout_s: NonZero::new(15), ..rate(1) };
    let trace = play_on(listed(settings), each_10_ms(&[], 10, |_| flow(9, 3000, &[])));
    assert_eq!(trace.given[0].span_ms, -15_000.0..0.0);

    let short = |ms| flow(9, 2, &[number(152, 8, UNIX_MS + ms - 900), number(153, 8, UNIX_MS + ms - 800)]);
    let trace = play_on(listed(settings), each_10_ms(&[], 40_000, short));
    assert!((22_000.0..24_000.0).contains(&trace.watermark_ms(39_000)));
}

#[test]
fn flows_of_both_directions_count_once() {
    for (one_in, states_direction) in [(1, false), (100, false), (100, true)] {
        let record = |ms: u64| {
            let own = [number(34, 4, one_in), number(10, 4, 3), number(61, 1, ms / 10 % 2)];
            flow(9, 1, &own[..2 + usize::from(states_direction)])
        };
        play_on(listed(direction(Direction::Both)), each_10_ms(&[], 9000, record))
            .assert_steady(2000..8000, 50.0 * one_in as f64);
    }
}

#[test]
fn of_both_directions_a_dropped_flow_counts_whole_and_one_that_leaves_from_no_port_not_again() {
    let both = || listed(direction(Direction::Both));
    for one_in in [1, 100] {
        let dropped = |_| flow(9, 1, &[number(34, 4, one_in), number(89, 1, 129)]);
        play_on(both(), each_10_ms(&[], 9000, dropped)).assert_steady(2000..8000, 100.0 * one_in as f64);
    }
    for (input, pps) in [(0, 5e3), (0xffff, 5e3), (0x3fff_ffff, 5e3), (0xffff_ffff, 5e3), (4, 1e4)] {
        let record = |ms: u64| {
            let is_egress = ms / 10 % 2;
            flow(
                9,
                1,
                &[
                    number(34, 4, 100),
                    number(10, 4, [3, input][is_egress as usize]),
                    number(61, 1, is_egress),
                ],
            )
        };
        play_on(both(), each_10_ms(&[], 9000, record)).assert_steady(2000..8000, pps);
    }
}

#[test]
fn a_flow_at_egress_has_the_rate_of_the_interface_that_it_leaves_by() {
    let rates =
        [(3, 10), (4, 500)].map(|(interface, rate)| vec![number(2, 4, interface), number(34, 4, rate)]);
    let options = Exporter::new(Netflow9).options(400, &rates);
    let arrivals = each_10_ms(&options, 9000, |_| flow(9, 1, &[number(10, 4, 3), number(14, 4, 4)]));
    play_on(listed(direction(Direction::Egress)), arrivals).assert_steady(2000..8000, 5e4);
}

#[test]
fn sflow_of_both_directions_counts_once_between_two_lags_and_on_a_hairpin() {
    let tellings: [Telling; 4] = [
        |_, head| vec![head, Head { sampler: head.output, input: 0x3fff_ffff, ..head }],
        |_, head| {
            let head = Head { input: 1_000_001, output: 1_000_002, ..head };
            vec![head, Head { sampler: 20, ..head }]
        },
        |_, head| vec![Head { output: head.input, ..head }; 2],
        |_, head| vec![head, Head { sampler: head.output, ..head }],
    ];
    for tell in tellings {
        let arrivals = Agent { tell, pool_ms: None, ..Agent::default() }.run(0..6000);
        play_on(listed(direction(Direction::Both)), arrivals).assert_steady(500..5900, CALM_PPS);
    }
}

#[test]
fn a_timeout_of_two_minutes_holds_the_watermark_back_for_as_long() {
    let settings = ExportSettings { active_timeout_s: NonZero::new(120), ..rate(1) };
    let short = |ms| flow(9, 2, &[number(152, 8, UNIX_MS + ms - 900), number(153, 8, UNIX_MS + ms - 800)]);
    let trace = play_on(listed(settings), each_10_ms(&[], 150_000, short));
    assert!((27_000.0..29_000.0).contains(&trace.watermark_ms(149_000)));
}
