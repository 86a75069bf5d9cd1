//! Each packet of a long flow counts once, over the time that it took.

use std::num::NonZero;

use floodwatch_flow::Format::Ipfix;
use floodwatch_model::export::ExportSettings;

use crate::exporter::*;
use crate::roster::listed;
use crate::trace::{Arrival, at, play, play_on};

/// A flow begins at this time, and its records come each `TIMEOUT_MS`.
const BEGAN_MS: u64 = 10_000;
const TIMEOUT_MS: u64 = 5000;

/// `more` gives the counts and times of the record that leaves at that time.
fn records(until_ms: u64, more: impl Fn(u64) -> Vec<Element>) -> Vec<Arrival> {
    let mut exporter = Exporter::new(Ipfix);
    let export = |ms| {
        let record = [&flow(9, 0, &[])[..5], &[number(34, 2, 1)], &more(ms)].concat();
        (ms * 1000, exporter.message(ms, 1, &[&exporter.template(300, &record), &data(300, &[record])]))
    };
    (BEGAN_MS + TIMEOUT_MS..=until_ms).step_by(TIMEOUT_MS as usize).map(export).collect()
}

fn time(element: u16, ms: u64) -> Element {
    number(element, 8, UNIX_MS + ms)
}

fn sum(arrivals: Vec<Arrival>) -> f64 {
    play(arrivals).given.iter().map(|given| given.packets).sum()
}

#[test]
fn running_totals_count_once_whatever_changes_within_their_flow() {
    // The TTL, a next hop, a MAC address, the way out, a vendor's field, the ToS and a label.
    let cases = [192, 15, 56, 14, 0x8001].map(|it| [(it, true), (it, false)]);
    for (element, has_start) in cases.into_iter().flatten().chain([(5, true), (70, true)]) {
        let values: [fn(u64) -> u64; 4] = [|it| it % 2, |it| it % 4, |it| it * it / 3 % 4, |it| it];
        for (kind, value) in values.into_iter().enumerate() {
            println!("element {element}, start {has_start}, kind {kind}");
            let more = |ms| {
                let own = [number(86, 8, 16 * (ms - BEGAN_MS)), number(element, 4, value(ms / TIMEOUT_MS))];
                [&own[..], &[time(153, ms), time(152, BEGAN_MS)][..1 + usize::from(has_start)]].concat()
            };
            let trace = play(records(120_000, more));
            trace.assert_steady(15_100..119_000, 16_000.0);
            assert!(trace.given[1..].iter().all(|it| it.span_ms.end - it.span_ms.start < 6000.0));
        }
    }
}

#[test]
fn a_last_total_that_soon_follows_the_one_before_counts_once_beside_a_vendors_counter() {
    for (has_start, lasted_ms) in [true, false].into_iter().flat_map(|it| [5000, 40_000].map(|ms| (it, ms))) {
        for after_ms in [0, 250, 1000, 1400] {
            let mut exporter = Exporter::new(Ipfix);
            let export = |(turn, ms): (u64, u64)| {
                let own = [number(34, 2, 1), number(86, 8, 16 * (ms - BEGAN_MS)), number(0x8001, 4, turn)];
                let times = &[time(153, ms), time(152, BEGAN_MS)][..1 + usize::from(has_start)];
                let record = [&flow(9, 0, &[])[..5], &own, times].concat();
                (
                    ms * 1000,
                    exporter.message(ms, 1, &[&exporter.template(300, &record), &data(300, &[record])]),
                )
            };
            let sweeps = (BEGAN_MS + TIMEOUT_MS..=BEGAN_MS + lasted_ms).step_by(TIMEOUT_MS as usize);
            let sent = (0..).zip(sweeps.chain([BEGAN_MS + lasted_ms + after_ms])).map(export).collect();
            // A record becomes up to 64 samples of one weight, which is rounded.
            let error = sum(sent) - 16.0 * (lasted_ms + after_ms) as f64;
            assert!(error.abs() <= 32.0, "{has_start}, {after_ms} ms: {error}");
        }
    }
}

#[test]
fn deltas_are_spread_over_their_time_beside_a_vendors_counter() {
    for start in [vec![], vec![time(152, BEGAN_MS)]] {
        let more = |ms| [&[number(2, 8, 80_000), number(0x8001, 4, ms)], &start[..]].concat();
        let trace = play(records(120_000, more));
        assert!(
            trace.given[1..].iter().all(|it| (4000.0..6000.0).contains(&(it.span_ms.end - it.span_ms.start)))
        );
    }
}

#[test]
fn the_totals_of_a_large_and_a_small_flow_are_told_apart_whatever_their_ttls() {
    let mut exporter = Exporter::new(Ipfix);
    let sweep = |ms: u64| {
        let turn = ms / TIMEOUT_MS;
        let total = |each_ms: u64, ttl| {
            let own = [number(86, 8, each_ms * (ms - BEGAN_MS)), time(152, BEGAN_MS), time(153, ms)];
            [&flow(9, 0, &[])[..5], &[number(34, 2, 1), number(192, 1, ttl)], &own].concat()
        };
        let mut both = [total(1, turn % 3), total(31, (turn + 1) % 3)];
        both.rotate_left(turn as usize / 2 % 2);
        (ms * 1000, exporter.message(ms, 2, &[&exporter.template(300, &both[0]), &data(300, &both)]))
    };
    let trace = play((BEGAN_MS + TIMEOUT_MS..=90_000).step_by(TIMEOUT_MS as usize).map(sweep).collect());
    trace.assert_steady(BEGAN_MS + 100..89_000, 32_000.0);
}

#[test]
fn running_totals_count_once_with_no_word_of_the_timeout() {
    // It has 16 packets a millisecond, and a third as many from 60 s on.
    let total = |ms: u64| 48 * (ms.min(60_000) - BEGAN_MS) + 16 * ms.saturating_sub(60_000);
    let trace =
        play(records(120_000, |ms| vec![number(86, 8, total(ms)), time(152, BEGAN_MS), time(153, ms)]));
    trace.assert_steady(BEGAN_MS + 100..59_900, 48_000.0);
    trace.assert_steady(60_100..119_000, 16_000.0);
}

#[test]
fn totals_that_begin_again_in_each_record_count_whole() {
    let total = |ms: u64| 80_000 + ms / TIMEOUT_MS * 7 % 5 * 16;
    let trace =
        play(records(120_000, |ms| vec![number(86, 8, total(ms)), time(152, BEGAN_MS), time(153, ms)]));
    trace.assert_steady(45_000..119_000, 16_000.0);
}

#[test]
fn a_record_with_half_its_times_is_spread_over_the_time_since_the_one_before() {
    let kinds: [fn(u64) -> Vec<Element>; 7] = [
        |ms| vec![time(152, ms - TIMEOUT_MS)],
        |_| vec![time(152, BEGAN_MS)],
        |ms| vec![time(152, BEGAN_MS), time(153, ms)],
        |ms| vec![time(153, ms)],
        |ms| vec![time(153, ms), number(161, 4, TIMEOUT_MS)],
        |ms| vec![time(152, ms), time(153, ms - 1)],
        |_| vec![number(152, 8, 0), number(153, 8, 0)],
    ];
    for (kind, times) in kinds.into_iter().enumerate() {
        println!("kind {kind}");
        let trace = play(records(90_000, |ms| [vec![number(2, 8, 80_000)], times(ms)].concat()));
        // With no end of its own, a record is dated by a header that has whole seconds.
        assert!((15_500.0..16_500.0).contains(&trace.pps(BEGAN_MS + TIMEOUT_MS..85_000)));
        let spans = trace.given.iter().skip(1).map(|given| given.span_ms.end - given.span_ms.start);
        assert!(
            spans.clone().all(|span| (4000.0..6000.0).contains(&span)),
            "{:?}",
            spans.collect::<Vec<_>>()
        );
    }
}

#[test]
fn a_start_and_an_end_that_are_swapped_are_put_right() {
    fn uptime(element: u16, ms: u64) -> Element {
        number(element, 4, UPTIME_MS.wrapping_add(ms as u32).into())
    }
    let kinds: [fn(u64) -> Vec<Element>; 3] = [
        |ms| vec![time(153, ms - TIMEOUT_MS), time(152, ms)],
        |ms| vec![time(153, BEGAN_MS), time(152, ms)],
        |ms| vec![uptime(21, ms - TIMEOUT_MS), uptime(22, ms)],
    ];
    for times in kinds {
        let trace = play(records(90_000, |ms| [vec![number(2, 8, 80_000)], times(ms)].concat()));
        trace.assert_steady(BEGAN_MS + 500..89_000, 16_000.0);
        assert_eq!(trace.pps(0..BEGAN_MS - 1000), 0.0);
    }
}

#[test]
fn a_timeout_holds_only_for_the_domain_that_announced_it() {
    let mut other = Exporter { domain: 2, ..Exporter::new(Ipfix) };
    let timeout = other.options(400, &[vec![number(1, 4, 77), number(36, 2, 1)]]);
    let mut arrivals =
        records(60_000, |ms| vec![number(2, 8, 80_000), time(152, ms - TIMEOUT_MS), time(153, ms)]);
    arrivals.push((0, other.message(0, 1, &[&timeout])));
    play(arrivals).assert_steady(BEGAN_MS + 100..59_000, 16_000.0);
}

#[test]
fn a_delta_of_zero_counts_nothing_beside_its_total() {
    let record =
        |ms| vec![number(2, 8, if ms < 20_000 { 16 } else { 0 }), number(86, 8, 1_000_000), time(153, ms)];
    assert_eq!(sum(records(20_000, record)), 16.0);
}

#[test]
fn a_firewalls_teardown_does_not_count_its_updates_again() {
    // Four updates of 1,600 packets, and then the last word: either the sum, or one more delta.
    for (last, in_all) in [(7200, 7200.0), (800, 7200.0), (6400, 6400.0)] {
        let record = |ms| {
            let (event, packets) = if ms < 35_000 { (5, 1600) } else { (2, last) };
            vec![
                number(233, 1, event),
                number(298, 8, packets),
                number(231, 8, 500 * packets),
                time(152, BEGAN_MS),
            ]
        };
        assert_eq!(sum(records(35_000, record)), in_all);
    }
}

#[test]
fn flows_that_differ_only_in_an_unread_field_are_each_spread_over_their_time() {
    let kinds: [fn(u64) -> Vec<Element>; 3] =
        [|ms| vec![time(152, ms - TIMEOUT_MS)], |_| vec![time(152, BEGAN_MS)], |_| vec![]];
    // The first class may have fallen silent a while before the sweep.
    for (start, silent_ms) in kinds.into_iter().flat_map(|start| [(start, 0), (start, 700)]) {
        let class = |tos, ms, end_ms| {
            let rest = [number(34, 2, 1), number(5, 1, tos), time(153, end_ms)];
            flow(9, 80_000, &[&rest[..], &start(ms)].concat())
        };
        let mut exporter = Exporter::new(Ipfix);
        let sweep = |ms| {
            let both = [class(0, ms, ms - silent_ms), class(0xb8, ms, ms)];
            (ms * 1000, exporter.message(ms, 2, &[&exporter.template(300, &both[0]), &data(300, &both)]))
        };
        let trace = play((BEGAN_MS + TIMEOUT_MS..=60_000).step_by(TIMEOUT_MS as usize).map(sweep).collect());
        let spans: Vec<_> = trace.given.iter().map(|it| it.span_ms.end - it.span_ms.start).collect();
        assert!(spans.len() > 2 && spans[2..].iter().all(|it| (4000.0..6000.0).contains(it)), "{spans:?}");
    }
}

/// Two flows of 16,000 packets a second that differ only in this element. The second leaves `apart_ms` later.
fn two_classes(element: u16, apart_ms: u64, more: impl Fn(u64) -> Vec<Element>) -> Vec<Arrival> {
    let mut exporter = Exporter::new(Ipfix);
    let export = |(class, ms): (u64, u64)| {
        let own = [number(34, 2, 1), number(element, 4, class)];
        let record = [&flow(9, 0, &[])[..5], &own, &more(ms - class * apart_ms)].concat();
        let template = exporter.template(300, &record);
        (ms * 1000, exporter.message(ms, 1, &[&template, &data(300, &[record])]))
    };
    let sweeps = (BEGAN_MS + TIMEOUT_MS..=150_000).step_by(TIMEOUT_MS as usize);
    sweeps.flat_map(|ms| [(0, ms), (1, ms + apart_ms)]).map(export).collect()
}

#[test]
fn flows_that_differ_in_any_likely_key_are_told_apart_however_they_come() {
    let counts: [fn(u64) -> Vec<Element>; 3] = [
        |_| vec![number(2, 8, 80_000)],
        |_| vec![number(2, 8, 80_000), time(152, BEGAN_MS)],
        |ms| vec![number(86, 8, 16 * (ms - BEGAN_MS)), time(152, BEGAN_MS)],
    ];
    // The ToS, the way out, a sampler, a VLAN, an MPLS label, the TTL and a vendor's field.
    for (element, counts) in
        [5, 14, 48, 58, 70, 192, 0x8001].into_iter().flat_map(|it| counts.map(|counts| (it, counts)))
    {
        for apart_ms in [0, 20, 700] {
            println!("element {element}, {apart_ms} ms apart");
            play(two_classes(element, apart_ms, counts)).assert_steady(20_000..140_000, 32_000.0);
        }
    }
    // Flows that began apart leave apart.
    for apart_ms in [1600, 2500, 4000, 4900] {
        play(two_classes(0x8001, apart_ms, counts[0])).assert_steady(20_000..140_000, 32_000.0);
    }
}

#[test]
fn flows_whose_clock_is_far_behind_their_headers_count_as_recent() {
    for behind_ms in [70_000, 90_000, 150_000, 3_600_000, 864_000_000] {
        let skewed = |element, ms| number(element, 8, UNIX_MS + ms - behind_ms);
        let record = |ms| vec![number(2, 8, 80_000), skewed(152, ms - TIMEOUT_MS), skewed(153, ms)];
        let pps = play(records(90_000, record)).pps(20_000..85_000);
        assert!((15_500.0..16_500.0).contains(&pps), "{pps} at {behind_ms} ms behind");
    }
}

#[test]
fn a_cache_that_writes_each_end_as_the_start_too_makes_no_spikes() {
    let arrivals = records(90_000, |ms| vec![number(2, 8, 80_000), time(152, ms), time(153, ms)]);
    // With no stated timeout it may have no cache, and each record may be a burst.
    assert!(play(arrivals.clone()).given.iter().all(|it| it.span_ms.is_empty()));
    let settings = ExportSettings { active_timeout_s: NonZero::new(5), ..ExportSettings::default() };
    play_on(listed(settings), arrivals).assert_steady(25_000..85_000, 16_000.0);
}

/// So many flows have about so many sampled packets in each timeout, and one time as their start and their end.
fn peak_of_one_time(flows: u64, rate: u64, packets: u64, idle_ms: u64) -> f64 {
    let mut exporter = Exporter::new(Ipfix);
    let export = |ms| {
        let record = |it| {
            let own = [number(10, 4, 1 + it), number(34, 2, rate), number(2, 8, packets + it % 3)];
            [&flow(9, 0, &[])[..5], &own, &[time(152, ms - idle_ms), time(153, ms - idle_ms)]].concat()
        };
        let records: Vec<_> = (0..flows).map(record).collect();
        (ms * 1000, exporter.message(ms, 1, &[&exporter.template(300, &records[0]), &data(300, &records)]))
    };
    let trace = play((15_000..=90_000).step_by(TIMEOUT_MS as usize).map(export).collect());
    let peak = (0..90).map(|s| trace.pps(1000 * s..1000 * s + 1000)).fold(0.0, f64::max);
    peak / (flows * rate * packets * 1000 / TIMEOUT_MS) as f64
}

#[test]
fn nor_does_one_with_no_stated_timeout_whose_records_have_gathered_samples_or_waited() {
    for times in [
        peak_of_one_time(20, 1000, 80, 0),
        peak_of_one_time(1, 1000, 80, 0),
        peak_of_one_time(1, 1, 80_000, 3000),
    ] {
        assert!((0.9..1.2).contains(&times), "{times} times the truth");
    }
}

#[test]
#[should_panic(expected = "times the truth")]
fn limit_a_fresh_record_with_one_time_and_no_stated_timeout_is_a_burst() {
    let times = peak_of_one_time(1, 1, 80_000, 0);
    assert!(times < 1.2, "{times} times the truth");
}

#[test]
fn an_exporter_that_falls_behind_does_not_pass_for_one_with_two_clocks() {
    let end = |ms: u64| UNIX_MS + ms - if ms < 30_000 { 0 } else { 125_000 };
    let record =
        |ms| vec![number(2, 8, 80_000), number(152, 8, end(ms) - TIMEOUT_MS), number(153, 8, end(ms))];
    let trace = play(records(300_000, record));
    assert!(trace.given.iter().all(|it| it.span_ms.end < 180_000.0));
}

#[test]
fn one_record_with_no_credible_start_does_not_lengthen_its_caches_timeout() {
    // Zero, as when the uptime wraps, and just after the end.
    for start_ms in [0, UNIX_MS + 15_001] {
        let start = |ms| if ms == 15_000 { number(152, 8, start_ms) } else { time(152, ms - TIMEOUT_MS) };
        let trace = play(records(40_000, |ms| vec![number(2, 8, 80_000), start(ms), time(153, ms)]));
        let (_, latest) = trace.coverage.iter().rfind(|(ms, _)| *ms <= 40_000).unwrap();
        assert!(latest.complete_until >= at(28_000), "{latest:?}");
    }
}
