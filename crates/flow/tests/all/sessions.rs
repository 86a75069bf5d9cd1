//! Which process a datagram is from, and for how long its rates hold.

use std::ops::Range;
use std::sync::Arc;

use floodwatch_flow::Format::{self, Ipfix, Netflow9};
use floodwatch_flow::Router;

use crate::exporter::*;
use crate::trace::{Arrival, Trace, from_port, play_from_ports};

/// Starts, and exports 1,000 sampled packets a second to `host`. It announces its template each second, and what
/// `rate` gives for that time, each in a datagram of its own.
fn process(format: Format, host: u8, span_ms: Range<u64>, rate: impl Fn(u64) -> Option<u64>) -> Vec<Arrival> {
    swelling(format, host, span_ms, rate, |_| 1)
}

/// With `times` as many sampled packets.
fn swelling(
    format: Format,
    host: u8,
    span_ms: Range<u64>,
    rate: impl Fn(u64) -> Option<u64>,
    times: impl Fn(u64) -> u64,
) -> Vec<Arrival> {
    exporting(format, span_ms, rate, |ms| flow(host, 10 * times(ms), &[]))
}

/// With this flow each 10 ms.
fn exporting(
    format: Format,
    span_ms: Range<u64>,
    rate: impl Fn(u64) -> Option<u64>,
    flow: impl Fn(u64) -> Vec<Element>,
) -> Vec<Arrival> {
    let (mut exporter, mut arrivals) = (Exporter::new(format), Vec::new());
    for ms in span_ms.clone().step_by(10) {
        let record = [flow(ms), vec![number(158, 4, 10_000), number(159, 4, 0)]].concat();
        let mut sets = Vec::new();
        if (ms - span_ms.start).is_multiple_of(1000) {
            sets.push((0, exporter.template(300, &record)));
            sets.extend(
                rate(ms).map(|it| (1, exporter.options(400, &[vec![number(1, 4, 7), number(34, 4, it)]]))),
            );
        }
        for (place, (records, set)) in (0..).zip(sets.into_iter().chain([(1, data(300, &[record]))])) {
            arrivals.push((ms * 1000 + 10 * place, exporter.message(ms - span_ms.start, records, &[&set])));
        }
    }
    arrivals
}

fn play(arrivals: Vec<(u16, Arrival)>) -> Trace {
    play_from_ports(Router::new(Arc::default()), arrivals)
}

#[test]
fn two_processes_with_one_domain_keep_their_own_rates() {
    for (format, own) in [(Ipfix, Some(1)), (Netflow9, Some(1)), (Ipfix, None)] {
        let sampled = from_port(1, process(format, 1, 0..9000, |_| Some(1000)));
        let trace = play([from_port(2, process(format, 9, 0..9000, |_| own)), sampled].concat());
        assert_eq!(trace.victim_pps(1000..8000).round(), 1000.0, "{format:?}");
        trace.assert_steady(1000..8000, 1_001_000.0);
    }
}

#[test]
fn a_process_is_followed_from_port_to_port_and_its_copies_count_once() {
    for format in [Ipfix, Netflow9] {
        let sent = || process(format, 9, 0..9000, |_| Some(100));
        let rebound = sent().into_iter().map(|it| (1 + u16::from(it.0 > 4_500_000), it));
        play(rebound.collect()).assert_steady(100..8900, 100_000.0);
        play((1..).zip(sent()).collect()).assert_steady(1100..8900, 100_000.0);

        // Either way can be the quicker, and each loses some.
        let way = |port: u16| {
            let kept = (0_u64..).zip(sent()).filter(move |(place, _)| place % 7 != 2 + u64::from(port));
            kept.map(move |(place, (micros, bytes))| (port, (micros + (place + u64::from(port)) % 2, bytes)))
        };
        let trace = play(way(1).chain(way(2)).collect());
        assert_eq!(trace.pps(1100..8100).round(), 100_000.0, "{format:?}");
    }
}

#[test]
fn a_process_that_restarts_has_only_the_rate_that_it_announces_anew() {
    for (format, port) in [(Ipfix, 1), (Ipfix, 2), (Netflow9, 1), (Netflow9, 2)] {
        for rate in [Some(10), None] {
            let before = from_port(1, process(format, 9, 0..9000, |_| Some(1000)));
            let trace =
                play([before, from_port(port, process(format, 9, 10_000..15_000, |_| rate))].concat());
            trace.assert_steady(10_000..14_900, 1000.0 * rate.unwrap_or(1) as f64);
        }
    }
}

#[test]
fn a_rate_ends_when_it_is_taken_back_or_no_longer_repeated() {
    // From then on it counts so many times the packets: every one, of traffic that may have fallen as well.
    for (later, times, from_ms) in
        [(Some(0), 1, 10_100), (Some(0), 1000, 10_100), (None, 1000, 13_100), (None, 250, 13_100)]
    {
        let rate = |ms| if ms < 10_000 { Some(1000) } else { later };
        let trace =
            play(from_port(1, swelling(Ipfix, 9, 0..20_000, rate, |ms| if ms < 10_000 { 1 } else { times })));
        trace.assert_steady(100..9900, 1e6);
        trace.assert_steady(from_ms..19_900, 1000.0 * times as f64);
    }
    // One that alone is no longer repeated ends with no change in its packets.
    let (mut exporter, record) =
        (Exporter::new(Ipfix), [number(158, 4, 10_000), number(159, 4, 0), number(48, 1, 1)]);
    let export = |ms: u64| {
        let record = flow(9, 10, &record);
        let rates = [2, 1].map(|id| vec![number(1, 4, 7), number(48, 1, id), number(34, 4, 1000)]);
        let rates = &rates[..if !ms.is_multiple_of(1000) { 0 } else { 1 + usize::from(ms < 10_000) }];
        let round =
            rates.first().map(|_| [exporter.template(300, &record), exporter.options(400, rates)].concat());
        let sets = [round.unwrap_or_default(), data(300, &[record])].concat();
        (ms * 1000, exporter.message(ms, 1 + rates.len() as u32, &[&sets]))
    };
    let trace = play(from_port(1, (0..20_000).step_by(10).map(export).collect()));
    trace.assert_steady(100..9900, 1e6);
    trace.assert_steady(13_100..19_900, 1000.0);
    // One that is announced only once, or seldom, stands.
    for every_ms in [1_000_000, 15_000] {
        let rate = |ms: u64| ms.is_multiple_of(every_ms).then_some(1000);
        play(from_port(1, process(Ipfix, 9, 0..60_000, rate))).assert_steady(100..59_900, 1e6);
    }
}

#[test]
fn a_process_is_followed_to_a_new_port_after_an_outage() {
    let is_heard = |it: &Arrival| !(4_500_000..20_100_000).contains(&it.0);
    let sent = process(Ipfix, 9, 0..21_000, |_| Some(100)).into_iter().filter(is_heard);
    play(sent.map(|it| (1 + u16::from(it.0 > 4_500_000), it)).collect())
        .assert_steady(20_300..20_900, 100_000.0);
}

#[test]
fn templates_behind_records_begin_a_session() {
    for format in [Ipfix, Netflow9] {
        let mut exporter = Exporter { sequence: 500, ..Exporter::new(format) };
        let record = [flow(9, 10, &[number(34, 2, 100), number(158, 4, 10_000), number(159, 4, 0)])];
        let export = |ms: u64| {
            let template = if ms % 1000 == 500 { exporter.template(300, &record[0]) } else { vec![] };
            (ms * 1000, exporter.message(ms, 1, &[&data(300, &record), &template]))
        };
        play(from_port(1, (0..5000).step_by(10).map(export).collect())).assert_steady(600..4900, 100_000.0);
    }
}

#[test]
fn repeats_as_a_process_starts_are_not_its_period() {
    for (times, apart_ms) in [(2, 1000), (3, 2000), (6, 1000)] {
        let is_due = |ms: u64| ms.is_multiple_of(if ms < times * apart_ms { apart_ms } else { 40_000 });
        let sent = process(Ipfix, 9, 0..90_000, |ms| is_due(ms).then_some(1000));
        play(from_port(1, sent)).assert_steady(100..89_900, 1e6);
    }
}

#[test]
fn a_rate_outlasts_a_lengthening_of_its_timer() {
    let rate = |ms: u64| (ms < 10_000 || ms.is_multiple_of(40_000)).then_some(1000);
    play(from_port(1, process(Ipfix, 9, 0..50_000, rate))).assert_steady(13_100..49_900, 1e6);
    let flooded = swelling(Ipfix, 9, 0..50_000, rate, |ms| if ms < 20_000 { 1 } else { 50 });
    play(from_port(1, flooded)).assert_steady(20_100..49_900, 50e6);
}

#[test]
fn a_rate_ends_when_sampling_stops_long_after_its_last_announcement_or_just_after_a_flood() {
    type Times = fn(u64) -> u64;
    let cases: [(u64, Times); 2] = [
        (10_000, |ms| if ms < 60_000 { 1 } else { 1000 }),
        (60_000, |ms| [1, 100, 1000][(ms / 30_000).min(2) as usize]),
    ];
    for (announced_until, times) in cases {
        let sent = swelling(Ipfix, 9, 0..80_000, |ms| (ms < announced_until).then_some(1000), times);
        play(from_port(1, sent)).assert_steady(64_100..79_900, 1e6);
    }
}

/// The rate is overdue from 13 s on. From 20 s on, every second record is of a flood of so many times the traffic, and
/// the others count `times` as many packets. `other` gives their destination and protocol.
fn overdue(other: fn(u64) -> (u64, u64), flood: u64, times: u64) -> Trace {
    let record = |ms: u64| match (ms >= 20_000, ms.is_multiple_of(20)) {
        (true, true) => flow(9, 20 * flood, &[]),
        (is_later, _) => {
            let mut record = flow(9, if is_later { 20 * times } else { 10 }, &[]);
            let (destination, protocol) = other(ms / 20);
            (record[1], record[2]) = (number(12, 4, destination), number(4, 1, protocol));
            record
        }
    };
    play(from_port(1, exporting(Ipfix, 0..50_000, |ms| (ms < 10_000).then_some(1000), record)))
}

#[test]
fn an_overdue_rate_outlasts_a_flood_of_any_size_but_not_the_end_of_sampling() {
    // The other traffic goes to many /24s, to one, to the victim's neighbours, or to the victim by other protocols.
    let others: [fn(u64) -> (u64, u64); 4] = [
        |turn| (0x0a00_0001 + 256 * (turn % 50), 17),
        |_| (0x0a00_0001, 17),
        |turn| (0xcb00_7101 + turn % 5, 17),
        |turn| (0xcb00_7109, [6, 50, 132][turn as usize % 3]),
    ];
    for other in others {
        for flood in [100, 1000, 100_000] {
            overdue(other, flood, 1).assert_steady(20_100..49_900, 1e6 * (flood + 1) as f64);
        }
        overdue(other, 1000, 1000).assert_steady(23_100..49_900, 2e6);
    }
}

#[test]
#[should_panic(expected = "times the truth")]
fn limit_an_overdue_rate_ends_in_a_very_large_flood_that_copies_all_of_a_links_traffic() {
    overdue(|_| (0xcb00_7109, 17), 1000, 1).assert_steady(20_100..49_900, 1001e6);
}

/// One of sFlow, and one of IPFIX.
fn busy_senders(until_ms: u64) -> [Vec<crate::trace::Arrival>; 2] {
    let mut exporter = Exporter::new(Ipfix);
    let export = |ms| {
        let record = [&flow(9, 0, &[])[..5], &[number(34, 2, 1000), number(2, 8, 1)]].concat();
        (ms * 1000, exporter.message(ms, 1, &[&exporter.template(300, &record), &data(300, &[record])]))
    };
    [crate::agent::Agent::default().run(0..until_ms), (0..until_ms).step_by(10).map(export).collect()]
}

#[test]
fn a_copy_that_comes_thousands_of_datagrams_later_counts_once() {
    let senders = busy_senders(120_000);
    for (sent, late_s) in senders.iter().flat_map(|it| [2, 5, 50].map(|late_s| (it, late_s))) {
        let copies = sent.iter().map(|(micros, bytes)| (micros + late_s * 1_000_000, bytes.clone()));
        let [once, twice] = [sent.clone(), copies.chain(sent.clone()).collect()]
            .map(|arrivals| crate::trace::play(arrivals).given.iter().map(|it| it.packets).sum::<f64>());
        assert_eq!(once, twice);
    }
}

#[test]
fn copies_that_begin_in_a_pause_are_known_once_their_router_goes_on() {
    for sent in busy_senders(60_000) {
        // The router's datagrams of half a second are lost, just as the first copies come.
        let direct =
            Vec::from_iter(sent.iter().filter(|it| !(19_700_000..20_200_000).contains(&it.0)).cloned());
        let copies = sent.iter().filter(|it| (15_000_000..19_700_000).contains(&it.0) || it.0 >= 20_200_000);
        let copies = copies.map(|(micros, bytes)| (micros + 5_000_000, bytes.clone()));
        let [once, twice] = [direct.clone(), copies.chain(direct).collect()].map(crate::trace::play);
        twice.assert_steady(21_000..59_000, once.pps(21_000..59_000));
    }
}

#[test]
fn a_capture_that_is_played_in_a_loop_counts_each_time() {
    for sent in busy_senders(10_000) {
        let turn =
            |turn: u64| sent.iter().map(move |(micros, bytes)| (micros + turn * 10_000_000, bytes.clone()));
        let trace = crate::trace::play((0..4).flat_map(turn).collect());
        for from_ms in [11_000, 21_000, 31_000] {
            trace.assert_steady(from_ms..from_ms + 8000, trace.pps(1000..9000));
        }
    }
}
