//! What a calm sample costs, as counts that no machine changes. They are there so that no fix triples that cost unseen.

use std::time::Duration;

use floodwatch_model::run::{Boot, Incarnation, JudgeId, Owner, RunIds};
use floodwatch_model::sample::{Coverage, Delivery, Sample};
use floodwatch_model::time::Mono;
use floodwatch_tracker::{Haste, Tracker};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::cell::tracker_tolerating;

const STEP: Duration = Duration::from_millis(10);
const DATAGRAM_SAMPLES: usize = 6;

/// Uneven hosts in 512 uneven /24s, of which a quarter serve and the others download. One host has 2% of it all.
fn calm_sample(rng: &mut SmallRng) -> Sample {
    let mut uneven =
        |count: f32, flatness: f32| (flatness * ((1.0 + count / flatness).powf(rng.random()) - 1.0)) as u32;
    let (block, host) = (uneven(512.0, 8.0) * 37 % 512, uneven(256.0, 3.0));
    let (block, host) = if rng.random_ratio(1, 50) { (100, 9) } else { (block, host) };
    let (serves, port, data) =
        (block % 4 == 0, rng.random_range(32_768..61_000), rng.random_range(100..1400));
    let (protocol, service, flags, length) = match (serves, rng.random_range(0..100)) {
        (true, 0..60) => (Sample::TCP, 443, Sample::ACK, 70),
        (true, 60..82) => (Sample::TCP, 443, Sample::ACK | Sample::PSH, data),
        (true, 82..93) => (Sample::UDP, 443, 0, 80 + data % 60),
        (true, 93..97) => (Sample::TCP, 443, Sample::SYN, 78),
        (false, 0..75) => (Sample::TCP, 443, Sample::ACK, 1518),
        (false, 75..95) => (Sample::TCP, 443, Sample::ACK, 70),
        (false, 95..97) => (Sample::TCP, 443, Sample::SYN | Sample::ACK, 78),
        _ => (Sample::UDP, 3478, 0, data),
    };
    let (source_port, destination_port) = if serves { (port, service) } else { (service, port) };
    let (destination, source) = (Sample::ipv4(10 << 24 | block << 8 | host), Sample::ipv4(rng.random()));
    Sample {
        destination,
        source,
        weight: 2048,
        length,
        source_port,
        destination_port,
        protocol,
        flags,
        ..Sample::default()
    }
}

#[derive(Debug)]
struct Cost {
    /// For each sample.
    visits: f64,
    work: f64,
    /// The share of the polls after which the tracker wants its next samples early.
    keen_share: f64,
}

struct Calm {
    tracker: Tracker,
    ids: RunIds,
    now: Mono,
    rng: SmallRng,
    routers: usize,
    /// So many routers each send a datagram in a step.
    datagrams: usize,
}

impl Calm {
    fn new(routers: usize, most_liars: Option<u32>, datagrams: usize) -> Self {
        Self {
            tracker: tracker_tolerating(most_liars, routers, Tracker::DEFAULT_MEMORY_BYTES),
            ids: RunIds::new(Incarnation { owner: Owner::Judge(JudgeId(0)), boot: Boot(0) }),
            now: Mono::default(),
            rng: SmallRng::seed_from_u64(1),
            routers,
            datagrams,
        }
    }

    fn cost_until(&mut self, until_s: u64) -> Cost {
        let (before, mut steps, mut keen) = (self.tracker.statistics(), 0, 0);
        while self.now.0.as_secs() < until_s {
            let (from, to) = (self.now, self.now + STEP);
            for _ in 0..self.datagrams {
                let samples = [(); DATAGRAM_SAMPLES].map(|()| calm_sample(&mut self.rng));
                let delivery = Delivery { from, to, samples: &samples, is_slow: false };
                self.tracker.on_delivery(to, self.rng.random_range(0..self.routers), &delivery);
            }
            let coverage = Coverage { from, complete_until: to, share: 1.0, ..Coverage::default() };
            (0..self.routers).for_each(|router| self.tracker.on_coverage(router, coverage));
            self.tracker.poll(to, &mut self.ids, drop);
            (self.now, steps, keen) = (to, steps + 1, keen + usize::from(self.tracker.haste() > Haste::Calm));
        }
        let (after, samples) =
            (self.tracker.statistics(), (steps * self.datagrams * DATAGRAM_SAMPLES) as f64);
        assert_eq!(after.floods, 0);
        Cost {
            visits: (after.visits - before.visits) as f64 / samples,
            work: (after.work - before.work) as f64 / samples,
            keen_share: keen as f64 / steps as f64,
        }
    }
}

#[test]
fn a_calm_sample_takes_little_work_whether_the_tracker_is_cold_or_warm() {
    let mut calm = Calm::new(64, Some(1), 32);
    let [cold, _, warm] = [30, 60, 90].map(|until_s| calm.cost_until(until_s));
    println!("cold: {cold:?}, warm: {warm:?}");
    assert!(cold.visits < 1.2 && cold.work < 5.0, "{cold:?}");
    assert!(warm.visits < 1.2 && warm.work < 1.3 && warm.keen_share < 0.1, "{warm:?}");
}

/// A block that asks for finer samples has each of them visited again.
#[test]
fn a_calm_cell_with_hundreds_of_possible_liars_searches_few_cold_hosts_and_asks_for_no_finer_samples() {
    let mut calm = Calm::new(1250, None, 200);
    let [cold, young] = [15, 20].map(|until_s| calm.cost_until(until_s));
    assert!(cold.work < 11.0 && young.visits < 1.0, "cold: {cold:?}, young: {young:?}");
}
