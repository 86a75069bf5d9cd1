//! Routers, their senders and one owner, on a clock that jumps from step to step.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use floodwatch_model::groups::PrefixList;
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::{Coverage, Delivery, Sample};
use floodwatch_relay::{GuardFilter, Outgoing, Receiver, Sender, SenderSettings, Source};
use floodwatch_stream::time::{Ms, millis, mono};
use floodwatch_stream::{Event, Intake, Stream, Survivor};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub const START: Ms = 1_000_000;
const STEP: Ms = 5;
/// The senders' monotonic clocks read this much more than the owner's.
const AHEAD: Ms = 77_777;
pub const WEIGHT: u32 = 1000;

/// The intake keeps each of these for its host.
pub fn syn(destination: u32) -> Sample {
    let (protocol, flags) = (Sample::TCP, Sample::SYN);
    Sample {
        destination: Sample::ipv4(destination),
        weight: WEIGHT,
        length: 64,
        protocol,
        flags,
        ..Sample::default()
    }
}

pub struct End {
    pub sender: Sender,
    intake: Intake,
    /// The share of its pages and acks that is lost.
    pub loss: f64,
    /// It hears only these routers.
    pub hears: Range<usize>,
    pub filter: Option<GuardFilter>,
    /// Each with the time at which it arrives.
    acks: VecDeque<(Ms, Vec<u8>)>,
}

pub struct Path {
    pub now: Ms,
    pub ends: Vec<End>,
    pub receiver: Receiver,
    routers: usize,
    pub rng: SmallRng,
    /// What the owner was given, each with its router and the time at which it was.
    pub samples: Vec<(usize, Ms, Survivor)>,
    pub coverage: Vec<(usize, Coverage)>,
    /// What the first sender's intake kept.
    pub offered: Vec<Survivor>,
    /// For how long the owner was told to wait.
    pub waited_ms: Ms,
    /// For how long each page seems to have waited in the owner's socket.
    pub queue_ms: Ms,
    /// For how long each ack is on its way.
    pub round_trip_ms: Ms,
    /// Whether the owner's judge sends notes, none of which is lost.
    pub has_notes: bool,
    /// The share of pages that is read only after those of the next step, and the pages that wait for that.
    pub overtaken_share: f64,
    overtaken: Vec<(usize, Ms, Vec<u8>)>,
}

pub fn vantages(routers: usize) -> Vec<VantageId> {
    (1..=routers as u32).map(VantageId).collect()
}

pub fn sender(now: Ms, routers: usize, pages_per_s: f64, boot: u64) -> Sender {
    let settings = SenderSettings { routers: vantages(routers), owners: 1, pages_per_s, boot, seed: boot };
    Sender::new(mono(now + AHEAD), settings)
}

impl Path {
    /// Each twin hears all routers.
    pub fn new(routers: usize, twins: u64, pages_per_s: f64) -> Self {
        Self::listing(routers, twins, pages_per_s, Arc::default())
    }

    pub fn listing(routers: usize, twins: u64, pages_per_s: f64, list: Arc<PrefixList>) -> Self {
        let end = |twin| End {
            sender: sender(START, routers, pages_per_s, twin),
            intake: Intake::new(list.clone(), twin),
            loss: 0.0,
            hears: 0..routers,
            filter: None,
            acks: VecDeque::new(),
        };
        let sources = Vec::from_iter((0..twins).map(|_| Source { routers: vantages(routers), pages_per_s }));
        Self {
            now: START,
            ends: (1..=twins).map(end).collect(),
            receiver: Receiver::new(&vantages(routers), 0, &sources, 9),
            routers,
            rng: SmallRng::seed_from_u64(1),
            samples: Vec::new(),
            coverage: Vec::new(),
            offered: Vec::new(),
            waited_ms: 0,
            queue_ms: 0,
            round_trip_ms: 0,
            has_notes: false,
            overtaken_share: 0.0,
            overtaken: Vec::new(),
        }
    }

    /// In each step, `traffic` gives each router's samples. Watermarks lag by 100 ms and a little.
    pub fn run(&mut self, length_ms: Ms, mut traffic: impl FnMut(&mut SmallRng, usize) -> Vec<Sample>) {
        for _ in 0..length_ms / STEP {
            self.now += STEP;
            let all = Vec::from_iter((0..self.routers).map(|router| traffic(&mut self.rng, router)));
            (0..self.ends.len()).for_each(|twin| self.step(twin, &all));
            let Some(stream) = self.receiver.poll(mono(self.now)) else {
                self.waited_ms += STEP;
                continue;
            };
            for (told, samples) in stream.iter() {
                self.samples.extend(samples.iter().map(|&it| (told.router, self.now, it)));
                if let Event::Coverage(coverage) = told.event {
                    self.coverage.push((told.router, coverage));
                }
            }
            stream.clear();
        }
    }

    pub fn idle(&mut self, length_ms: Ms) {
        self.run(length_ms, |_, _| Vec::new());
    }

    fn step(&mut self, twin: usize, traffic: &[Vec<Sample>]) {
        let (End { sender, intake, loss, hears, filter, acks: travelling }, own) =
            (&mut self.ends[twin], self.now + AHEAD);
        let (mut stream, mut acks) = (Stream::default(), Vec::new());
        for (router, samples) in traffic.iter().enumerate().filter(|(router, _)| hears.contains(router)) {
            let delivery = Delivery { from: mono(own - STEP), to: mono(own), samples, is_slow: false };
            stream.push_delivery(intake, router, mono(own), &delivery);
            if self.now % 50 == 0 {
                let until = own - 110 - router as Ms % 7;
                let coverage = Coverage {
                    from: mono(until - 50),
                    complete_until: mono(until),
                    share: 1.0,
                    ..Coverage::default()
                };
                stream.push(router, mono(own), Event::Coverage(coverage));
            }
        }
        self.offered.extend(stream.iter().flat_map(|(_, samples)| samples).filter(|_| twin == 0));
        filter.iter_mut().for_each(|it| it.copy(&std::mem::take(&mut stream), &mut stream));
        (self.has_notes && self.now % 250 == 0).then(|| sender.on_note(0, true));
        sender.take(mono(own), &mut stream, |_, _| {});
        let (late, mut pages) = (std::mem::take(&mut self.overtaken), Vec::new());
        sender.poll(mono(own), |Outgoing { body, owners, .. }| {
            if owners.contains(&0) && !self.rng.random_bool(*loss) {
                let is_overtaken = self.overtaken_share > 0.0 && self.rng.random_bool(self.overtaken_share);
                let list = if is_overtaken { &mut self.overtaken } else { &mut pages };
                list.push((twin, self.now - self.queue_ms, body.to_vec()));
            }
        });
        for (twin, at, page) in pages.into_iter().chain(late) {
            self.receiver.on_page(mono(at), twin, mono(at), &page, |ack| acks.push(ack.to_vec())).unwrap();
        }
        let kept = acks.into_iter().filter(|_| !self.rng.random_bool(*loss));
        travelling.extend(kept.map(|ack| (self.now + self.round_trip_ms, ack)));
        while let Some((_, ack)) = travelling.pop_front_if(|(due, _)| *due <= self.now) {
            sender.on_ack(0, &ack, |_| {}).unwrap();
        }
    }

    /// The packets that the owner was told of, in these milliseconds from the start.
    pub fn packets(&self, time: Range<Ms>, is_meant: impl Fn(usize, u32) -> bool) -> f64 {
        let during = self.samples.iter().filter(|(.., it)| time.contains(&(it.entry.passed_at() - START)));
        let meant = during.filter(|(router, _, it)| is_meant(*router, it.destination() as u32));
        meant.map(|(.., it)| f64::from(it.packets())).sum()
    }

    /// For how many of those milliseconds a router counts as heard.
    pub fn heard_ms(&self, router: usize, time: Range<Ms>) -> f64 {
        let own = self.coverage.iter().filter(|(of, _)| *of == router).map(|(_, it)| it);
        assert!(own.clone().is_sorted_by(|one, next| one.complete_until <= next.from));
        let overlap = |it: &Coverage| {
            (millis(it.complete_until).min(START + time.end) - millis(it.from).max(START + time.start)).max(0)
        };
        own.map(|it| overlap(it) as f64 * f64::from(it.share)).sum()
    }
}

/// One sample in each step, to any address.
pub fn steady(rng: &mut SmallRng, _: usize) -> Vec<Sample> {
    vec![syn(rng.random())]
}

#[track_caller]
pub fn assert_near(value: f64, expected: f64, tolerance: f64) {
    assert!((value / expected - 1.0).abs() <= tolerance, "{value} is not {expected}");
}
