//! What NetFlow and IPFIX come to in time: samples that are sent at once, and cached flows.

use std::ops::Range;
use std::time::Duration;

use floodwatch_flow::Format::{self, Ipfix, Netflow5, Netflow9, Sflow};
use floodwatch_model::link::Abstention::{NoRate, NoSamples, Slow};

use crate::agent::{Agent, CALM_PPS, Flush};
use crate::build::{VICTIM, ethernet, syn};
use crate::exporter::*;
use crate::trace::{Arrival, Given, at, play};

fn section(_ms: u64) -> Vec<Element> {
    vec![number(10, 4, 3), number(312, 2, 64), varying(315, &ethernet(&[&[8, 0], &syn("192.0.2.1", VICTIM)]))]
}

/// A record of a router that has no cache.
pub fn single(ms: u64) -> Vec<Element> {
    flow(9, 1, &[number(152, 8, UNIX_MS + ms), number(153, 8, UNIX_MS + ms)])
}

/// Sends seven records whenever the sFlow agent sends its seven samples. The rate comes at `rate_ms`.
pub fn at_once(format: Format, record: fn(u64) -> Vec<Element>, rate_ms: u64, agent: &Agent) -> Vec<Arrival> {
    let mut exporter = Exporter::new(format);
    let rate = vec![number(1, 4, 77), number(34, 4, 1000)];
    let template = exporter.template(300, &record(0));
    let mut arrivals = Vec::new();
    let mut rate = Some(rate);
    for (micros, _) in agent.run(0..9000) {
        let ms = micros / 1000;
        if let Some(rate) = rate.take_if(|_| ms >= rate_ms) {
            arrivals.push((micros, exporter.message(ms, 1, &[&exporter.options(400, &[rate])])));
        }
        arrivals.push((micros, exporter.message(ms, 7, &[&template, &data(300, &vec![record(ms); 7])])));
    }
    arrivals
}

fn flooded() -> Agent {
    Agent { flood: (5000..9000, 4e6), ..Agent::default() }
}

#[test]
fn sections_and_cacheless_records_are_delivered_just_as_sflow_is() {
    let later = |arrivals| {
        let trace = play(arrivals);
        trace.assert_status(500..9000, Ok(()));
        trace.assert_steady(500..4900, CALM_PPS);
        assert!(trace.victim_pps(5000..5030) > 3e6);
        let later = trace.given.into_iter().filter(|given| given.arrived_ms > 500.0);
        later.map(|given| (given.arrived_ms, given.packets, given.is_slow)).collect::<Vec<_>>()
    };
    let sflow = later(flooded().run(0..9000));
    for (format, record) in [(Ipfix, section as fn(_) -> _), (Ipfix, single), (Netflow9, single)] {
        assert!(later(at_once(format, record, 0, &flooded())) == sflow, "{format:?}");
    }
}

#[test]
fn samples_whose_rate_is_late_abstain_and_then_show_no_jump() {
    for record in [section, single] {
        let trace = play(at_once(Ipfix, record, 3000, &Agent::default()));
        trace.assert_status(500..3000, Err(NoRate));
        assert!(trace.given.iter().all(|given| given.arrived_ms >= 3000.0 || given.is_slow));
        // Until then each record stands for its own packet.
        trace.assert_steady(500..1900, CALM_PPS / 1000.0);
        trace.assert_steady(3100..8900, CALM_PPS);
        trace.assert_status(4500..9000, Ok(()));
    }
}

#[test]
fn ipfix_makes_up_for_loss_if_it_numbers_its_records_and_counts_copies_once() {
    let mut arrivals = at_once(Ipfix, section, 0, &flooded());
    let mut place = 0;
    arrivals.retain(|arrival| (place += 1, arrival.0 < 1_000_000 || place % 3 == 0).1);
    let trace = play([arrivals.clone(), arrivals].concat());
    trace.assert_steady(1000..4900, CALM_PPS);
    trace.assert_steady(5100..8900, 4.4e6);
}

#[test]
fn records_that_follow_a_cut_are_not_dated_back_into_it() {
    for format in [Ipfix, Netflow9] {
        let mut arrivals =
            at_once(format, single, 0, &Agent { flush: Flush::EveryMs(70), ..Agent::default() });
        arrivals.retain(|arrival| !(4_000_000..6_000_000).contains(&arrival.0));
        let is_timely = |given: &Given| given.arrived_ms < 6000.0 || given.span_ms.start > 5800.0;
        assert!(play(arrivals).given.iter().all(is_timely), "{format:?}");
    }
}

#[test]
fn ipfix_numbers_that_count_something_else_or_come_out_of_order_are_not_loss() {
    for step in [0, 1, 21] {
        let mut arrivals = at_once(Ipfix, single, 0, &Agent::default());
        (0..)
            .zip(&mut arrivals)
            .for_each(|(place, it)| it.1[8..12].copy_from_slice(&u32::to_be_bytes(step * place)));
        play(arrivals).assert_steady(500..8900, CALM_PPS);
    }
    let mut arrivals = at_once(Ipfix, section, 0, &Agent::default());
    for pair in arrivals[100..].chunks_exact_mut(2) {
        pair.swap(0, 1);
        pair[1].0 = pair[0].0;
    }
    play(arrivals).assert_steady(500..8900, CALM_PPS);
}

/// Writes a time of the test as the exporter would, for a datagram that leaves at the second one.
type Stamp = ([u16; 2], u16, fn(u64, u64) -> u64);

const UPTIME: Stamp = ([22, 21], 4, |ms, _| UPTIME_MS.wrapping_add(ms as u32).into());
const UNIX: Stamp = ([152, 153], 8, |ms, _| UNIX_MS + ms);
const NTP: Stamp =
    ([156, 157], 8, |ms, _| ((u128::from(UNIX_MS + ms + 2_208_988_800_000) << 32) / 1000) as u64);
const DELTA: Stamp = ([158, 159], 4, |ms, sent| (sent - ms) * 1000);

/// A cache that samples one in 100. A calm flow of 2,000 packets a second leaves it every 100 ms, and the
/// victim's of 200,000 at each timeout. `origin` is when the victim's record says that it began.
fn cached(
    format: Format,
    stamp: Stamp,
    timeout_ms: u64,
    victim_ms: Range<u64>,
    origin: fn(u64) -> u64,
) -> Vec<Arrival> {
    let (mut exporter, ([start, end], length, write)) = (Exporter::new(format), stamp);
    let mut export = |host, packets: u64, span: Range<u64>, sent| {
        let times = [span.start, span.end].map(|ms| write(ms, sent));
        let record = flow(host, packets, &[number(start, length, times[0]), number(end, length, times[1])]);
        let options = exporter
            .options(400, &[vec![number(1, 4, 77), number(34, 4, 100), number(36, 2, timeout_ms / 1000)]]);
        let bytes = match format {
            Netflow5 => {
                exporter.message(sent, 1, &[&v5_record(host, packets as u32, times.map(|time| time as u32))])
            }
            _ => exporter.message(
                sent,
                2,
                &[&options, &exporter.template(300, &record), &data(300, &[record])],
            ),
        };
        (sent * 1000, bytes)
    };
    let mut records: Vec<_> = (100..200_000).step_by(100).map(|ms| (1, 2, ms - 100..ms, ms)).collect();
    for from in victim_ms.clone().step_by(timeout_ms as usize) {
        let to = victim_ms.end.min(from + timeout_ms);
        records.push((9, 2 * (to - from), origin(from)..to, from + timeout_ms + 50));
    }
    records.sort_by_key(|record| record.3);
    records.into_iter().map(|(host, packets, span, sent)| export(host, packets, span, sent)).collect()
}

#[test]
fn a_cached_flow_is_spread_over_its_own_time_and_never_supports_clear() {
    let kinds = [
        (Netflow5, UPTIME),
        (Netflow9, UPTIME),
        (Netflow9, UNIX),
        (Ipfix, UPTIME),
        (Ipfix, UNIX),
        (Ipfix, NTP),
        (Ipfix, DELTA),
    ];
    for (format, stamp) in kinds {
        for timeout_ms in [1000, 15_000, 60_000] {
            println!("{format:?} {:?} {timeout_ms}", stamp.0);
            let trace = play(cached(format, stamp, timeout_ms, 10_000..100_000, |from| from));
            assert!(trace.given.iter().all(|given| given.is_slow));
            trace.assert_steady(1000..9800, 2000.0);
            trace.assert_steady(10_200..99_800, 202_000.0);
            trace.assert_steady(100_200..199_000, 2000.0);
            trace.assert_status(200..200_000, Err(Slow));
        }
    }
}

#[test]
fn a_long_flow_that_repeats_its_first_start_is_spread_over_the_active_timeout() {
    play(cached(Ipfix, UNIX, 10_000, 10_000..100_000, |_| 10_000)).assert_steady(10_200..99_800, 202_000.0);
}

#[test]
fn running_totals_count_once() {
    let mut exporter = Exporter::new(Ipfix);
    let options = exporter.options(400, &[vec![number(1, 4, 77), number(34, 4, 1), number(36, 2, 10)]]);
    let export = |ms| {
        let totals = [
            number(86, 8, ms),
            number(85, 8, 500 * ms),
            number(152, 8, UNIX_MS),
            number(153, 8, UNIX_MS + ms),
        ];
        let record = [&flow(9, 0, &[])[..5], &totals].concat();
        (
            ms * 1000,
            exporter.message(ms, 2, &[&options, &exporter.template(300, &record), &data(300, &[record])]),
        )
    };
    play((10_000..200_000).step_by(10_000).map(export).collect()).assert_steady(1000..189_000, 1000.0);
}

#[test]
fn a_cache_that_falls_silent_says_no_samples() {
    let mut arrivals = cached(Netflow5, UPTIME, 2000, 0..9000, |from| from);
    arrivals.retain(|arrival| arrival.0 < 10_000_000);
    arrivals.push((30_000_000, vec![]));
    let trace = play(arrivals);
    trace.assert_status(200..12_000, Err(Slow));
    trace.assert_status(18_000..30_000, Err(NoSamples));
}

#[test]
fn a_cache_full_of_single_packets_is_still_a_cache() {
    let mut arrivals = at_once(Ipfix, single, 0, &Agent::default());
    let long = flow(9, 2, &[number(152, 8, UNIX_MS), number(153, 8, UNIX_MS + 50)]);
    arrivals.push((60_000, Exporter::new(Ipfix).message(60, 1, &[&data(300, &[long])])));
    play(arrivals).assert_status(100..9000, Err(Slow));
}

#[test]
fn a_flow_that_is_exported_on_its_way_in_and_out_counts_once() {
    let mut exporter = Exporter::new(Ipfix);
    let record = |direction, input| {
        flow(9, 10, &[number(34, 2, 1), number(61, 1, direction), number(10, 4, input), number(159, 4, 0)])
    };
    let sets =
        [exporter.template(300, &record(0, 3)), data(300, &[record(0, 3), record(1, 3), record(1, 4)])]
            .concat();
    let arrivals = (0..5000).step_by(10).map(|ms| (ms * 1000, exporter.message(ms, 3, &[&sets])));
    play(arrivals.collect()).assert_steady(100..4900, 2000.0);
}

#[test]
fn samples_vouch_for_a_router_only_if_little_of_its_traffic_is_in_a_cache() {
    let cache = |victim_ms| cached(Netflow9, UPTIME, 1000, victim_ms, |from| from);
    let small = Agent { calm_pps: 4000.0, rate: |_| 10, ..Agent::default() };
    play([Agent::default().run(0..9000), cache(0..0)].concat()).assert_status(500..9000, Ok(()));
    play([small.run(0..9000), cache(0..0)].concat()).assert_status(1500..9000, Err(Slow));
    play([small.run(0..9000), cache(0..9000)].concat()).assert_status(1500..9000, Err(Slow));
}

#[test]
fn each_router_describes_what_it_can_see() {
    let describe = |mut arrivals: Vec<Arrival>| {
        arrivals.retain(|arrival| arrival.0 < 9_000_000);
        let router = play(arrivals).router;
        assert_eq!(router.describe(at(100_000)), None);
        router.describe(at(9000)).unwrap()
    };
    let (sflow, sections) =
        (describe(Agent::default().run(0..9000)), describe(at_once(Ipfix, section, 0, &Agent::default())));
    let cache = describe(cached(Netflow5, UPTIME, 2000, 0..9000, |from| from));
    let kinds =
        [sflow, sections, cache].map(|it| (it.format, it.is_cached, it.sampling_rate, it.delay.as_millis()));
    assert_eq!(kinds, [(Sflow, false, 1000, 0), (Ipfix, false, 1000, 0), (Netflow5, true, 100, 2050)]);
    assert!((350.0..450.0).contains(&sflow.samples_per_second));
    let (deadline, five_seconds) = (Duration::from_millis(100), Duration::from_millis(5050));
    assert_eq!([sflow, cache].map(|it| it.smallest_flood_pps(30, deadline)), [Some(300_000.0), None]);
    assert_eq!(cache.smallest_flood_pps(30, five_seconds), Some(1000.0));
}
