//! Times one tracker on a cell of 1,250 routers through a storm. Only the tracker is timed.
//!
//! `cargo run --release -p floodwatch-tracker --example tracker_storm -- VICTIMS ADDRESSES_OF_EACH SAMPLES_A_SECOND_OF_EACH [live]`
//!
//! Each victim gets SYNs through all routers, which fill their datagrams as sFlow does. A host lies in a /24 of its own,
//! and a carpet in a /20. Now and then, a large flood begins on one more host.
//!
//! With `live`, the storm runs in real time and each shard has a thread, so the tracker can fall behind. Give it fewer
//! cores with `taskset`. Without, time is virtual, and two versions that decide alike print the same digest.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use floodwatch_model::groups::Tolerance;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{Boot, Incarnation, JudgeId, Owner, OwnerClock, Run, RunIds};
use floodwatch_model::sample::{Coverage, Delivery, Sample};
use floodwatch_model::time::{Mono, Now, TICK_MS};
use floodwatch_stream::{Event, Intake, Playback, Stream};
use floodwatch_tracker::{Job, Prefix, Report, Roster, Settings, Tracker};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Poisson;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROUTERS: usize = 1250;
const SHARDS: usize = 6;
const WEIGHT: u32 = 8192;
/// They have no destination, so they only fill the routers' datagrams.
const CALM_PER_S: f64 = 38_000.0;
const DATAGRAM_SAMPLES: usize = 9;
const LONGEST_HELD_MS: u64 = 1000;
const SHORTEST_TURN_MS: u64 = 5;
const STORM_MS: Range<u64> = 24_000..36_000;
const PHASES: [(&str, u64); 4] =
    [("calm", STORM_MS.start), ("onset", 29_000), ("steady", STORM_MS.end), ("ends", 46_000)];
const FIRST_VICTIM: u32 = 12 << 24;
/// One large flood follows another, each through 20 routers.
const FIRST_LARGE_VICTIM: u32 = 11 << 24 | 1;
const LARGE_MS: u64 = 1230;
const LARGE_PER_S: f64 = 2400.0;

struct Traffic {
    victims: u32,
    addresses: u32,
    per_s: f64,
    rng: SmallRng,
    /// By router: when its last datagram left, and the samples of its next.
    held: Vec<(u64, Vec<Sample>)>,
    intake: Intake,
    stream: Stream,
}

impl Traffic {
    fn play_millisecond(&mut self, at_ms: u64) {
        let in_storm = f64::from(STORM_MS.contains(&at_ms));
        for _ in 0..self.draw(CALM_PER_S) {
            self.sample(at_ms, 0..ROUTERS, 0, Sample::ACK, 1514);
        }
        for _ in 0..self.draw(in_storm * self.per_s * f64::from(self.victims)) {
            let apart = if self.addresses == 1 { 256 } else { 4096 };
            let first = FIRST_VICTIM + self.rng.random_range(0..self.victims) * apart;
            let to = first + self.rng.random_range(0..self.addresses);
            self.sample(at_ms, 0..ROUTERS, to, Sample::SYN, 60);
        }
        for _ in 0..self.draw(in_storm * LARGE_PER_S) {
            let place = ((at_ms - STORM_MS.start) / LARGE_MS) as usize;
            let to = FIRST_LARGE_VICTIM + (place << 16) as u32;
            self.sample(at_ms, 20 * place..20 * place + 20, to, Sample::SYN, 60);
        }
        for router in 0..ROUTERS {
            if at_ms >= self.held[router].0 + LONGEST_HELD_MS {
                self.send(at_ms, router);
            }
        }
    }

    fn draw(&mut self, per_s: f64) -> usize {
        Poisson::new(per_s / 1e3).map_or(0, |it| self.rng.sample(it) as usize)
    }

    fn sample(&mut self, at_ms: u64, routers: Range<usize>, to: u32, flags: u8, length: u16) {
        let router = self.rng.random_range(routers);
        self.held[router].1.push(Sample {
            destination: if to == 0 { 0 } else { Sample::ipv4(to) },
            source: Sample::ipv4(self.rng.random()),
            weight: WEIGHT,
            length,
            source_port: self.rng.random_range(1024..=u16::MAX),
            destination_port: 443,
            protocol: Sample::TCP,
            flags,
            ..Sample::default()
        });
        if self.held[router].1.len() == DATAGRAM_SAMPLES {
            self.send(at_ms, router);
        }
    }

    fn send(&mut self, at_ms: u64, router: usize) {
        let (sent_at, samples) = &mut self.held[router];
        let delivery = Delivery { from: at(*sent_at), to: at(at_ms), samples, is_slow: false };
        self.stream.push_delivery(&mut self.intake, router, at(at_ms), &delivery);
        samples.clear();
        *sent_at = at_ms;
    }
}

/// A run's last form, and when it was first and last reported.
struct Record {
    run: Run,
    reported_ms: Range<u64>,
}

fn at(millis: u64) -> Mono {
    Mono(Duration::from_millis(millis))
}

fn resident_mb() -> u64 {
    let pages =
        std::fs::read_to_string("/proc/self/statm").ok().and_then(|it| it.split(' ').nth(1)?.parse().ok());
    pages.unwrap_or(0) / 256
}

fn spread(mut job: Job) {
    std::thread::spawn(move || while job().has_more {});
}

fn new_tracker() -> Tracker {
    let (routers, tolerance) =
        ((0..ROUTERS as u32).map(VantageId).collect(), Tolerance { share: 0.25, most: Some(1) });
    let settings = Settings {
        cell: Default::default(),
        roster: Roster { routers, tolerance },
        prefixes: Arc::default(),
        memory_bytes: Tracker::DEFAULT_MEMORY_BYTES,
        seed: 1,
        clock: OwnerClock::new(Now::default()),
    };
    Tracker::with_shards(settings, SHARDS)
}

fn main() {
    let mut arguments = Vec::from_iter(std::env::args().skip(1));
    let is_live = arguments.pop_if(|last| last == "live").is_some();
    let numbers: Result<Vec<u32>, _> = arguments.iter().map(|argument| argument.parse()).collect();
    let Ok(&[victims @ 1..=500_000, addresses @ 1..=4096, per_s]) = numbers.as_deref() else {
        return eprintln!(
            "give the victims, the addresses and the samples a second of each, and perhaps `live`"
        );
    };
    let mut traffic = Traffic {
        victims,
        addresses,
        per_s: per_s.into(),
        rng: SmallRng::seed_from_u64(1),
        held: vec![(0, Vec::new()); ROUTERS],
        intake: Intake::new(Arc::default(), 1),
        stream: Stream::default(),
    };
    let mut playback = Playback::new(at(0));
    let (mut tracker, mut records) = (new_tracker(), BTreeMap::<u64, Record>::new());
    let mut ids = RunIds::new(Incarnation { owner: Owner::Judge(JudgeId(0)), boot: Boot(0) });
    let (mut now_ms, mut covered_ms, mut storm_began) = (0, vec![0; ROUTERS], None::<Instant>);

    println!(
        "| phase | s in polls | µs a victim | and second | work a victim and second | keys | floods | MB | runs reported | longest turn, ms |"
    );
    for (phase, until_ms) in PHASES {
        let (mut cpu, mut reported, mut longest_ms) = (Duration::ZERO, 0, 0);
        let (length_s, work_before) = ((until_ms - now_ms) as f64 / 1e3, tracker.statistics().work);
        if is_live && now_ms >= STORM_MS.start && storm_began.is_none() {
            tracker.set_spread(Some(spread));
            storm_began = Some(Instant::now());
        }
        let real_ms = || storm_began.map(|it| STORM_MS.start + it.elapsed().as_millis() as u64);
        while now_ms < until_ms {
            let early_ms = real_ms().map_or(0, |real_ms| (now_ms + SHORTEST_TURN_MS).saturating_sub(real_ms));
            std::thread::sleep(Duration::from_millis(early_ms));
            let turn_ms = real_ms().map_or(0, |real_ms| real_ms.saturating_sub(now_ms)).max(SHORTEST_TURN_MS);
            (now_ms..now_ms + turn_ms).for_each(|at_ms| traffic.play_millisecond(at_ms));
            now_ms += turn_ms;
            for router in (0..ROUTERS).filter(|_| now_ms % TICK_MS < turn_ms) {
                let sent_at = traffic.held[router].0;
                let from = at(std::mem::replace(&mut covered_ms[router], sent_at));
                let coverage =
                    Coverage { from, complete_until: at(sent_at), share: 1.0, ..Coverage::default() };
                traffic.stream.push(router, at(now_ms), Event::Coverage(coverage));
            }
            playback.take(&mut traffic.stream);
            let (mut runs, started) = (Vec::new(), Instant::now());
            loop {
                playback.turn(at(now_ms), tracker.has_backlog(), |now, told, samples, _| match told.event {
                    Event::Delivery { summary, .. } => tracker.on_thinned(now, told.router, summary, samples),
                    Event::Coverage(coverage) => tracker.on_coverage(told.router, coverage),
                    Event::Grown => {}
                });
                tracker.poll(playback.clock(), &mut ids, |report| {
                    if let Report::Run(run) = report {
                        runs.push(run);
                    }
                });
                if !tracker.has_backlog() {
                    break;
                }
            }
            cpu += started.elapsed();
            longest_ms = longest_ms.max(turn_ms);
            reported += runs.len();
            for run in runs {
                let until_ms = real_ms().unwrap_or(now_ms);
                let from_ms = records.get(&run.id.number).map_or(until_ms, |it| it.reported_ms.start);
                records.insert(run.id.number, Record { run, reported_ms: from_ms..until_ms });
            }
        }
        let (state, each_us) = (tracker.statistics(), cpu.as_secs_f64() * 1e6 / f64::from(victims));
        let work = (state.work - work_before) as f64 / f64::from(victims) / length_s;
        println!(
            "| {phase} | {:.2} | {each_us:.0} | {:.1} | {work:.0} | {} | {} | {} | {reported} | {longest_ms} |",
            cpu.as_secs_f64(),
            each_us / length_s,
            state.keys,
            state.floods,
            resident_mb()
        );
    }
    summarize(&traffic, &Vec::from_iter(records.into_values()));
}

fn summarize(traffic: &Traffic, records: &[Record]) {
    let victim = |record: &Record| record.run.victim.map(Prefix::from).unwrap_or_default();
    let (many, large): (Vec<_>, Vec<_>) =
        records.iter().partition(|it| victim(it).first() as u32 >= FIRST_VICTIM);
    let print = |name: &str, records: &[&Record], figure: &dyn Fn(&Record) -> i64| {
        let mut each = Vec::from_iter(records.iter().map(|&it| figure(it)));
        each.sort_unstable();
        let at =
            |percent: usize| each.get(each.len().saturating_sub(1) * percent / 100).copied().unwrap_or(0);
        println!("{name}: least, 1%, median, 99%, most: {:?}", [0, 1, 50, 99, 100].map(at));
    };
    let wrong = many.iter().filter(|it| victim(it).addresses() != f64::from(traffic.addresses)).count();
    let open = records.iter().filter(|it| it.run.is_active()).count();
    println!(
        "{} runs and {} large ones, {wrong} of another width, {open} still open",
        many.len(),
        large.len()
    );
    print("ms until named", &many, &|it| it.reported_ms.start as i64 - STORM_MS.start as i64);
    print("ms until a large one was named", &large, &|it| {
        let place = u64::from((victim(it).first() as u32).saturating_sub(FIRST_LARGE_VICTIM) >> 16);
        it.reported_ms.start as i64 - (STORM_MS.start + place * LARGE_MS) as i64
    });
    print("ms until ended", &many, &|it| it.reported_ms.end as i64 - STORM_MS.end as i64);
    print("ms of error in the start", &many, &|it| it.run.first_seen_at.0 as i64 - STORM_MS.start as i64);
    print("ms of error in the end", &many, &|it| it.run.last_seen_at.0 as i64 - STORM_MS.end as i64);
    let pps = traffic.per_s * f64::from(WEIGHT);
    print("peak in % of the truth", &many, &|it| (100.0 * it.run.sizes.peak().sure.pps as f64 / pps) as i64);
    let mut digest = DefaultHasher::new();
    records.iter().for_each(|it| format!("{:?} {:?}", it.run, it.reported_ms).hash(&mut digest));
    println!("digest {:016x}", digest.finish());
}
