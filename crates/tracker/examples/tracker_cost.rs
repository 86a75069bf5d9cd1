//! Times one tracker on a busy cell, in calm and then in a campaign. Time is virtual, and only the tracker is timed.
//!
//! `cargo run --release -p floodwatch-tracker --example tracker_cost -- ROUTERS SAMPLES_A_SECOND VICTIMS`
//!
//! Calm traffic has a web's mix. Half of it goes evenly to 16 million addresses, and half to a million hosts whose
//! shares fall with their rank. Each victim gets 50 samples of SYNs a second, through 16 routers, up to a million
//! in all. Half a second into the campaign, a flood of 5,000 samples a second begins on one more host.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use floodwatch_model::groups::{Listing, PrefixList, Tolerance};
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{Boot, Incarnation, JudgeId, Owner, OwnerClock, RunIds};
use floodwatch_model::sample::{Coverage, Delivery, Sample};
use floodwatch_model::time::{Mono, Now};
use floodwatch_tracker::{Prefix, Report, Roster, Settings, Tracker};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const STEP_MS: u64 = 5;
const WEIGHT: u32 = 4096;
const CAMPAIGN_MS: Range<u64> = 45_000..65_000;
const LARGE_FLOOD_MS: Range<u64> = 45_500..65_000;
const LARGE_VICTIM: u128 = Sample::ipv4(0x0b00_0001);
const PHASES: [(&str, u64); 7] = [
    ("cold start", 20_000),
    ("young", 30_000),
    ("calm", CAMPAIGN_MS.start),
    ("onset", 50_000),
    ("campaign", CAMPAIGN_MS.end),
    ("ends", 70_000),
    ("calm again", 75_000),
];

struct Traffic {
    routers: usize,
    samples_per_s: usize,
    victims: u32,
    rng: SmallRng,
}

impl Traffic {
    fn sample(
        &mut self,
        destination: u128,
        protocol: u8,
        flags: u8,
        source_port: u16,
        length: u16,
    ) -> Sample {
        let source = Sample::ipv4(self.rng.random());
        let destination_port = if source_port == 443 { self.rng.random() } else { 443 };
        Sample {
            destination,
            source,
            weight: WEIGHT,
            length,
            source_port,
            destination_port,
            protocol,
            flags,
            ..Sample::default()
        }
    }

    fn calm(&mut self) -> Sample {
        let rank = if self.rng.random() {
            self.rng.random()
        } else {
            (20.0 * self.rng.random::<f32>()).exp2() as u32
        };
        let (to, port, length) =
            (host(rank), self.rng.random_range(1024..=u16::MAX), self.rng.random_range(90..1400));
        match self.rng.random_range(0..100) {
            0..40 => self.sample(to, Sample::TCP, Sample::ACK, 443, 1518),
            40..60 => self.sample(to, Sample::UDP, 0, 443, 1296),
            60..82 => self.sample(to, Sample::TCP, Sample::ACK, port, 64 + length % 2 * 12),
            82..92 => self.sample(to, Sample::TCP, Sample::ACK | Sample::PSH, port, length),
            92..94 => self.sample(to, Sample::TCP, Sample::SYN, port, 78),
            _ => self.sample(to, Sample::UDP, 0, port, length),
        }
    }

    /// Fills each router's samples for the step that begins at `at_ms`.
    fn step(&mut self, at_ms: u64, out: &mut [Vec<Sample>]) {
        let each_step = |per_s: usize| per_s * STEP_MS as usize / 1000;
        out.iter_mut().for_each(Vec::clear);
        for _ in 0..each_step(self.samples_per_s) {
            out[self.rng.random_range(0..self.routers)].push(self.calm());
        }
        for _ in (0..each_step((50 * self.victims as usize).min(1_000_000)))
            .filter(|_| CAMPAIGN_MS.contains(&at_ms))
        {
            let victim = self.rng.random_range(0..self.victims);
            let router = (victim as usize + 7 * self.rng.random_range(0..16)) % self.routers;
            out[router].push(self.sample(host(victim + (1 << 21)), Sample::TCP, Sample::SYN, 40_000, 64));
        }
        for _ in (0..each_step(5000)).filter(|_| LARGE_FLOOD_MS.contains(&at_ms)) {
            let syn = self.sample(LARGE_VICTIM, Sample::TCP, Sample::SYN, 40_000, 64);
            out[self.rng.random_range(0..self.routers)].push(syn);
        }
    }
}

/// Scatters the ranks over 10.0.0.0/8.
fn host(rank: u32) -> u128 {
    Sample::ipv4(0x0a00_0000 | rank.wrapping_mul(0x9e_3779) & 0xff_ffff)
}

fn at(millis: u64) -> Mono {
    Mono(Duration::from_millis(millis))
}

fn resident_mb() -> u64 {
    let pages =
        std::fs::read_to_string("/proc/self/statm").ok().and_then(|it| it.split(' ').nth(1)?.parse().ok());
    pages.unwrap_or(0) / 256
}

fn new_tracker(routers: usize, memory_bytes: usize, prefixes: Arc<PrefixList>) -> Tracker {
    let tolerance = Tolerance { share: 0.25, most: Some(1) };
    Tracker::new(Settings {
        cell: Default::default(),
        roster: Roster { routers: (0..routers as u32).map(VantageId).collect(), tolerance },
        prefixes,
        memory_bytes,
        seed: 1,
        clock: OwnerClock::new(Now::default()),
    })
}

/// The mean time to add or remove one /24 among a million.
fn time_one_new_prefix(routers: usize) -> Duration {
    let row = |place: u32| Listing {
        net: Prefix::new(Sample::ipv4((10 << 24) + (place << 8)), 120).into(),
        ..Listing::default()
    };
    let lists = [0, 1]
        .map(|first| Arc::new(PrefixList::new((first..1_000_000).map(row).collect()).expect("valid rows")));
    let mut tracker = new_tracker(routers, Tracker::DEFAULT_MEMORY_BYTES, lists[0].clone());
    tracker.set_prefixes(at(0), lists[1].clone());
    let started = Instant::now();
    (0..100).for_each(|turn| tracker.set_prefixes(at(0), lists[turn % 2].clone()));
    started.elapsed() / 100
}

fn main() {
    let arguments: Result<Vec<usize>, _> =
        std::env::args().skip(1).map(|argument| argument.parse()).collect();
    let Ok(&[routers @ (1..), samples_per_s, victims]) = arguments.as_deref() else {
        return eprintln!("give three numbers: the routers, their calm samples a second, and the victims");
    };
    let mut traffic =
        Traffic { routers, samples_per_s, victims: victims as u32, rng: SmallRng::seed_from_u64(1) };
    let memory_bytes = Tracker::DEFAULT_MEMORY_BYTES * (1 + samples_per_s / 1_000_000);
    let mut tracker = new_tracker(routers, memory_bytes, Arc::default());
    let mut ids = RunIds::new(Incarnation { owner: Owner::Judge(JudgeId(0)), boot: Boot(0) });
    let (mut samples, mut runs, mut now_ms) = (vec![Vec::new(); routers], BTreeMap::new(), 0);

    println!(
        "| phase | ns a sample, counting | and polling | cores | longest poll, ms | keys | floods | MB | runs reported | idle poll, ns |"
    );
    for (phase, until_ms) in PHASES {
        let [mut counting, mut polling, mut longest] = [Duration::ZERO; 3];
        let mut shortest = Duration::MAX;
        let (length_ms, mut count, mut reported) = (until_ms - now_ms, 0, 0);
        while now_ms < until_ms {
            traffic.step(now_ms, &mut samples);
            now_ms += STEP_MS;
            let (from, to, started) = (at(now_ms - STEP_MS), at(now_ms), Instant::now());
            for (router, samples) in samples.iter().enumerate() {
                count += samples.len();
                tracker.on_delivery(to, router, &Delivery { from, to, samples, is_slow: false });
                if now_ms % 50 == 0 {
                    tracker.on_coverage(
                        router,
                        Coverage {
                            from: at(now_ms - 50),
                            complete_until: to,
                            share: 1.0,
                            ..Coverage::default()
                        },
                    );
                }
            }
            counting += started.elapsed();
            // As a collector does, it polls again for as long as the step has time left.
            loop {
                let (mut reports, polled) = (Vec::new(), Instant::now());
                tracker.poll(to, &mut ids, |report| {
                    reports.extend(matches!(report, Report::Run(_)).then_some(report))
                });
                polling += polled.elapsed();
                longest = longest.max(polled.elapsed());
                reported += reports.len();
                for report in reports {
                    if let Report::Run(run) = report {
                        runs.entry(run.id.number).or_insert((run.victim.map(Prefix::from), now_ms));
                    }
                }
                if !tracker.has_backlog() || started.elapsed() >= Duration::from_millis(STEP_MS) {
                    break;
                }
            }
        }
        // No time passes between these, so in the end one has nothing to do.
        for _ in 0..1000 {
            let polled = Instant::now();
            tracker.poll(at(now_ms), &mut ids, drop);
            shortest = shortest.min(polled.elapsed());
        }
        let [counting_ns, polling_ns] =
            [counting, polling].map(|time| time.as_nanos() / count.max(1) as u128);
        let (cores, state) =
            ((counting + polling).as_secs_f64() * 1e3 / length_ms as f64, tracker.statistics());
        let (longest_ms, keys, floods, mb) =
            (longest.as_secs_f64() * 1e3, state.keys, state.floods, resident_mb());
        println!(
            "| {phase} | {counting_ns} | {polling_ns} | {cores:.2} | {longest_ms:.1} | {keys} | {floods} | {mb} | {reported} | {} |",
            shortest.as_nanos()
        );
    }
    println!("one prefix among a million: {:?}", time_one_new_prefix(routers));
    let large = runs.values().find(|(victim, _)| *victim == Some(Prefix::host(LARGE_VICTIM)));
    let last_ms = runs.values().map(|&(_, at_ms)| at_ms as i64 - CAMPAIGN_MS.start as i64).max();
    println!(
        "{} runs, of which {} were wide",
        runs.len(),
        runs.values().filter(|it| !it.0.is_some_and(Prefix::is_host)).count()
    );
    println!(
        "ms until the last was named: {last_ms:?}; the large one: {:?}",
        large.map(|it| it.1 - LARGE_FLOOD_MS.start)
    );
}
