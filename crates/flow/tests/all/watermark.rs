//! Until when a router is complete, and what share of each stretch arrived.

use std::ops::Range;

use floodwatch_flow::Format::{self, Ipfix, Netflow9};
use floodwatch_model::time::Mono;

use crate::agent::{Agent, CALM_PPS, Flush};
use crate::exporter::*;
use crate::trace::{Arrival, Trace, at, play, play_read_at};

impl Trace {
    pub fn watermark_ms(&self, now_ms: u64) -> f64 {
        let latest = self.coverage.iter().take_while(|(polled_ms, _)| *polled_ms <= now_ms).last();
        latest.map_or(0.0, |(_, stretch)| stretch.complete_until.since(at(0)).as_secs_f64() * 1000.0)
    }

    fn share(&self, span_ms: Range<u64>) -> f32 {
        let (from, to) = (at(span_ms.start), at(span_ms.end));
        let covered_s = self.coverage.iter().map(|(_, stretch)| {
            stretch.share * stretch.complete_until.min(to).since(stretch.from.max(from)).as_secs_f32()
        });
        covered_s.sum::<f32>() / to.since(from).as_secs_f32()
    }

    /// Stretches leave no gap, and no sample falls into time that was already said to be covered.
    #[track_caller]
    fn assert_watermark_is_kept(&self) {
        assert!(self.coverage.windows(2).all(|pair| pair[0].1.complete_until == pair[1].1.from));
        for given in &self.given {
            let earlier =
                self.coverage.iter().filter(|(polled_ms, _)| (*polled_ms as f64) < given.arrived_ms - 0.01);
            for (_, stretch) in earlier.filter(|(_, stretch)| stretch.share > 0.0) {
                let until_ms = stretch.complete_until.since(at(0)).as_secs_f64() * 1000.0;
                assert!(until_ms <= given.span_ms.start + 1.0, "{:?} came after {until_ms}", given.span_ms);
            }
        }
    }
}

/// Every 100 ms a flow of its own reaches the active timeout.
fn cache(format: Format, timeout_ms: u64, until_ms: u64) -> Vec<Arrival> {
    let mut exporter = Exporter::new(format);
    let export = |ms: u64| {
        let times = [number(152, 8, UNIX_MS + ms - timeout_ms), number(153, 8, UNIX_MS + ms)];
        let record = flow(9, 10, &[&times[..], &[number(34, 4, 1000), number(10, 4, ms + 1)]].concat());
        let template = exporter.template(300, &record);
        (ms * 1000, exporter.message(ms, 1, &[&template, &data(300, &[record])]))
    };
    (0..until_ms).step_by(100).map(export).collect()
}

fn without(mut arrivals: Vec<Arrival>, span_ms: Range<u64>) -> Vec<Arrival> {
    arrivals.retain(|(micros, _)| !span_ms.contains(&(micros / 1000)));
    arrivals
}

#[test]
fn a_router_is_complete_up_to_its_latest_lump() {
    for (flush, most_lag_ms) in [(Flush::WhenFull, 80.0), (Flush::EveryMs(500), 600.0)] {
        let trace = play(Agent { flush, flood: (4000..6000, 4e6), ..Agent::default() }.run(0..9000));
        trace.assert_watermark_is_kept();
        assert!(trace.share(1500..8000) > 0.99);
        assert!((1500..9000).all(|ms| ms as f64 - trace.watermark_ms(ms) <= most_lag_ms));
    }
}

#[test]
fn the_watermark_passes_an_outage_and_covers_none_of_it() {
    let trace = play(without(Agent::default().run(0..16_000), 4000..12_000));
    trace.assert_watermark_is_kept();
    assert!(trace.watermark_ms(11_000) > 7900.0);
    assert!(trace.share(4000..12_000) < 0.01);
    assert!(trace.share(12_100..15_900) > 0.99);
}

#[test]
fn weights_over_coverage_give_the_true_rate_through_loss() {
    for format in [Ipfix, Netflow9] {
        let mut arrivals = crate::flows::at_once(format, crate::flows::single, 0, &Agent::default());
        arrivals.retain(|(micros, _)| *micros < 3_000_000 || micros / 400_000 % 2 == 0);
        let trace = play(arrivals);
        let ratio = trace.pps(3200..8800) / f64::from(trace.share(3200..8800)) / CALM_PPS;
        assert!((0.85..1.15).contains(&ratio), "{format:?} reads {ratio} times the truth");
    }
}

#[test]
fn a_dead_line_card_takes_its_share_of_the_traffic_from_the_coverage() {
    let dead = Agent { seed: 2, sub_agent: 1, calm_pps: 3.0 * CALM_PPS, ..Agent::default() }.run(0..4000);
    let trace = play([Agent::default().run(0..12_000), dead].concat());
    trace.assert_watermark_is_kept();
    assert!(trace.share(500..3900) > 0.99);
    assert!((0.2..0.35).contains(&trace.share(4100..8000)), "{}", trace.share(4100..8000));
}

#[test]
fn a_cache_is_complete_one_timeout_ago() {
    for (format, timeout_ms) in [(Ipfix, 5000), (Netflow9, 15_000), (Ipfix, 60_000)] {
        let trace = play(cache(format, timeout_ms, 80_000));
        trace.assert_watermark_is_kept();
        let lag_ms = 75_000.0 - trace.watermark_ms(75_000);
        assert!((0.0..1200.0).contains(&(lag_ms - timeout_ms as f64)), "{lag_ms} for {timeout_ms}");
        assert!(trace.share(2000..12_000) > 0.99);
    }
}

#[test]
fn lost_records_of_a_cache_lower_the_coverage_of_the_timeout_before_them() {
    let mut arrivals = cache(Netflow9, 5000, 40_000);
    arrivals.retain(|(micros, _)| *micros < 20_000_000 || micros / 100_000 % 4 == 0);
    let trace = play(arrivals);
    assert!(trace.share(2000..13_000) > 0.99);
    assert!((0.3..0.7).contains(&trace.share(17_000..19_000)));
    assert!((0.2..0.3).contains(&trace.share(21_000..30_000)));
}

#[test]
fn an_outage_of_a_cache_leaves_uncovered_all_that_it_may_have_exported() {
    let trace = play(without(cache(Ipfix, 5000, 70_000), 20_000..50_000));
    trace.assert_watermark_is_kept();
    assert!(trace.watermark_ms(49_000) > 30_000.0);
    assert!(trace.share(15_100..49_900) < 0.01);
    assert!(trace.share(51_000..60_000) > 0.99);
}

/// The rate in each stretch that was heard for a fifth of a second, in multiples of the truth.
fn rates_as_heard(trace: &Trace, pps: f64) -> Vec<f64> {
    let ms = |time: Mono| time.since(at(0)).as_millis() as u64;
    let stretches = trace.coverage.iter().map(|(_, it)| (ms(it.from)..ms(it.complete_until), it.share));
    let heard = stretches.filter(|(span_ms, share)| (span_ms.end - span_ms.start) as f32 * share >= 200.0);
    heard.map(|(span_ms, share)| trace.pps(span_ms) / f64::from(share) / pps).collect()
}

#[test]
fn a_backlog_shares_no_stretch_with_the_time_that_its_socket_had_no_room_for() {
    let sflow = Agent::default().run(0..40_000);
    for (arrivals, pps) in [(sflow, CALM_PPS), (cache(Netflow9, 2000, 40_000), 1e5)] {
        let arrivals = without(without(arrivals, 15_000..20_000), 26_000..38_000);
        let trace = play_read_at(arrivals, |ms| if (8000..38_000).contains(&ms) { 38_000 } else { ms });
        let rates = rates_as_heard(&trace, pps);
        assert!(rates.iter().all(|rate| (0.8..1.2).contains(rate)), "{rates:?}");
        let shares = [9000..12_000, 15_100..19_900, 21_000..23_000, 26_100..37_900].map(|it| trace.share(it));
        assert_eq!(shares.map(|share| (100.0 * share).round()), [100.0, 0.0, 100.0, 0.0], "at {pps} pps");
    }
}

#[test]
fn time_whose_datagrams_wait_in_the_socket_is_no_silence() {
    let trace = play_read_at(Agent::default().run(0..20_000), |ms| ms + ms.min(6000));
    assert!(trace.share(500..18_000) > 0.99);
}

#[test]
fn no_datagram_stands_for_a_long_loss_that_follows_an_unbroken_run() {
    let mut arrivals = Agent { calm_pps: 10.0 * CALM_PPS, ..Agent::default() }.run(0..9000);
    arrivals.retain(|(micros, _)| *micros < 3_000_000 || micros % 300_000 < 30_000);
    let trace = play(arrivals);
    assert!(trace.given.iter().flat_map(|it| &it.samples).all(|sample| sample.weight < 2000));
    let ratio = trace.pps(3000..9000) / f64::from(trace.share(3000..9000)) / (10.0 * CALM_PPS);
    assert!((0.85..1.15).contains(&ratio), "{ratio} times the truth");
}
