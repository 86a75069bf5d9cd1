//! The peak of a flood whose flows wait in caches with an active and an inactive timeout.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use floodwatch_model::sample::{Delivery, Sample};
use floodwatch_model::time::Mono;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::network::{ALWAYS, Cache, Network, Setup, net, stream};
use crate::packets::{NTP, WEB};

const HOST: &str = "10.1.2.3";
const ROUTERS: usize = 4;
const PPS: f64 = 4e5;
const WEIGHT: u32 = 1000;
const BEGAN_MS: u64 = 100_000;
const SWEEP_MS: u64 = 250;

#[derive(Clone, Copy, Debug)]
struct Flood {
    /// At each router.
    flows: u32,
    active_ms: u64,
    inactive_ms: u64,
    lasts_ms: u64,
}

/// When a record leaves, its router, its flow, its first and last packet, and their number.
type Record = (u64, usize, u32, [u64; 2], u32);

fn calm() -> Network {
    let cache = Some(Cache { sweep_ms: 1000, has_long_flows: true });
    Network::new(Setup { cache, ..Setup::default() }, [stream(WEB, "10.9.0.0/16", 1e5, 0..8, ALWAYS)])
}

fn packet() -> Sample {
    Sample { destination: Sample::destination_of(net(HOST).addr()), ..NTP(&mut SmallRng::seed_from_u64(1)) }
}

impl Flood {
    fn records(self) -> Vec<Record> {
        let (mut rng, mut records) = (SmallRng::seed_from_u64(1), Vec::new());
        let mut cache = BTreeMap::<(usize, u32), ([u64; 2], u32)>::new();
        for ms in BEGAN_MS..=BEGAN_MS + self.lasts_ms + self.inactive_ms + SWEEP_MS {
            if ms < BEGAN_MS + self.lasts_ms && rng.random_bool(PPS / f64::from(WEIGHT) / 1e3) {
                let key = (rng.random_range(0..ROUTERS), rng.random_range(0..self.flows));
                let (times, packets) = cache.entry(key).or_insert(([ms; 2], 0));
                (times[1], *packets) = (ms, *packets + 1);
            }
            if ms.is_multiple_of(SWEEP_MS) {
                let due = cache.extract_if(.., |_, &mut ([first, last], _)| {
                    ms >= first + self.active_ms || ms >= last + self.inactive_ms
                });
                records
                    .extend(due.map(|((router, flow), (times, packets))| (ms, router, flow, times, packets)));
            }
        }
        records
    }

    /// At a collector that is paused for that time.
    fn play(self, pause_ms: Range<u64>) -> Network {
        let (mut network, packet) = (calm(), packet());
        let (mono, seconds) = (|ms| Mono(Duration::from_millis(ms)), |ms| ms as f64 / 1e3);
        let mut records = self.records().into_iter().peekable();
        let ended_ms = BEGAN_MS + self.lasts_ms;
        for ms in (BEGAN_MS..ended_ms + 2 * self.active_ms + 20_000).step_by(SWEEP_MS as usize) {
            match pause_ms.contains(&ms) {
                true => network.fall_behind(seconds(ms)),
                false => network.run(seconds(ms)),
            };
            while let Some((_, router, source, [from, to], packets)) = records.next_if(|it| it.0 == ms) {
                let copies = packets.min(16);
                let samples =
                    vec![
                        Sample { source: Sample::ipv4(source), weight: WEIGHT * packets / copies, ..packet };
                        copies as usize
                    ];
                let delivery = Delivery { from: mono(from), to: mono(to), samples: &samples, is_slow: true };
                network.region.trackers[0].1.on_waited(router, &delivery, mono(ms));
            }
        }
        network
    }

    /// As a share of the truth.
    fn peak(self, pause_ms: Range<u64>) -> f64 {
        let (network, ended_ms, seconds) =
            (self.play(pause_ms), BEGAN_MS + self.lasts_ms, |ms| ms as f64 / 1e3);
        let began = seconds(BEGAN_MS)..seconds(BEGAN_MS + self.active_ms + 2000);
        let ended = seconds(ended_ms)..seconds(ended_ms + self.active_ms + self.inactive_ms + 16_000);
        network.assert_one(HOST, began, ended).rate.pps as f64 / PPS
    }
}

/// Those floods whose peaks are out of `bounds`. Their flows' samples are seconds apart, or not.
fn missized(are_sparse: bool, bounds: Range<f64>) -> Vec<(Flood, f64)> {
    let mut peaks = Vec::new();
    for (active_ms, inactive_ms) in [(2000, 1000), (5000, 1000), (10_000, 5000), (60_000, 15_000)] {
        for (flows, part) in [20, 100, 400, 3000].into_iter().flat_map(|it| [(it, 2), (it, 5), (it, 9)]) {
            let flood = Flood { flows, active_ms, inactive_ms, lasts_ms: active_ms * (30 + part) / 10 };
            if are_sparse == (flows >= 400 && inactive_ms > 1000) {
                peaks.push((flood, flood.peak(0..0)));
            }
        }
    }
    peaks.retain(|(_, peak)| !bounds.contains(peak));
    peaks
}

#[test]
fn the_last_records_of_a_flood_add_little_to_its_peak() {
    let peaks = [missized(false, 0.85..1.25), missized(true, 0.85..1.45)].concat();
    assert!(peaks.is_empty(), "{peaks:.2?}");
}

#[test]
#[should_panic(expected = "too high")]
fn known_bug_flows_whose_samples_are_seconds_apart_add_little_to_the_peak_as_they_end() {
    let peaks = missized(true, 0.0..1.25);
    assert!(peaks.is_empty(), "too high: {peaks:.2?}");
}

#[test]
fn a_pause_adds_nothing_to_the_peak_of_cached_flows() {
    for (flows, pause_ms) in
        [20, 3000].into_iter().flat_map(|it| [500, 3000, 8000, 20_000].map(|ms| (it, ms)))
    {
        let flood = Flood { flows, active_ms: 5000, inactive_ms: 1000, lasts_ms: 50_000 };
        let peak = flood.peak(116_000..116_000 + pause_ms);
        assert!((0.85..1.25).contains(&peak), "{flows} flows, {pause_ms} ms: {peak}");
    }
}

#[test]
fn a_flow_that_floods_again_or_harder_is_named_as_its_record_arrives() {
    // The first records are of 30 s, and of a flood or a trickle. The second are of 3 s.
    for (first_weight, again_s) in [(12_000, 135), (12_000, 150), (10, 104), (10, 135)] {
        let (mut network, mono) = (calm(), |s| Mono(Duration::from_secs(s)));
        for (at_s, span_s, weight) in [(100, 30, first_weight), (again_s, 3, 1200)] {
            network.run(at_s as f64);
            let samples: Vec<_> =
                (0..60 * 16).map(|it| Sample { source: Sample::ipv4(it / 16), weight, ..packet() }).collect();
            let delivery =
                Delivery { from: mono(at_s - span_s), to: mono(at_s), samples: &samples, is_slow: true };
            (0..ROUTERS)
                .for_each(|router| network.region.trackers[0].1.on_waited(router, &delivery, mono(at_s)));
        }
        let attacks = &network.run(again_s as f64 + 0.5).attacks;
        assert!(attacks.last().is_some_and(|it| it.began >= again_s as f64), "{again_s} s: {attacks:?}");
    }
}

/// Until the active timeout, only the few flows that fall idle for a moment are exported.
#[test]
#[should_panic(expected = "began again")]
fn known_bug_an_attack_stays_open_until_its_long_flows_are_first_exported() {
    for flows in 10..=30 {
        let attacks =
            Flood { flows, active_ms: 60_000, inactive_ms: 1000, lasts_ms: 90_000 }.play(0..0).attacks;
        let spans: Vec<_> = attacks.iter().map(|it| (it.began, it.ended)).collect();
        assert!(spans.len() <= 1, "that of {flows} flows began again: {spans:?}");
    }
}
