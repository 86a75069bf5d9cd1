//! One tracker and its routers, in virtual time.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::time::Duration;

use floodwatch_model::groups::Tolerance;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{Boot, Incarnation, JudgeId, Owner, OwnerClock, RunIds};
use floodwatch_model::sample::{Coverage, Delivery, Sample};
use floodwatch_model::time::{Mono, Now};
use floodwatch_stream::{Intake, Summary};
use floodwatch_tracker::{Prefix, Report, Roster, Settings, Snapshot, Tracker};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Poisson;

const STEP: Duration = Duration::from_millis(20);
const ROUTERS: usize = 8;
/// Room for 416 keys, of which half are for whoever asks first.
const MEMORY_BYTES: usize = 4 << 20;
pub const ALWAYS: Range<f64> = 0.0..f64::MAX;

/// Packets of one hostile shape, which some routers share evenly.
#[derive(Clone, Debug)]
pub struct Stream {
    pub first: Ipv4Addr,
    pub hosts: u32,
    /// How far apart their addresses are.
    pub spacing: u32,
    /// To each host.
    pub pps: f64,
    pub protocol: u8,
    pub length: u16,
    pub weight: u32,
    pub routers: Range<usize>,
    pub seconds: Range<f64>,
}

/// Through four routers that do not lie.
pub fn gre(first: Ipv4Addr, pps: f64, seconds: Range<f64>) -> Stream {
    Stream {
        first,
        hosts: 1,
        spacing: 256,
        pps,
        protocol: Sample::GRE,
        length: 600,
        weight: 4096,
        routers: 1..5,
        seconds,
    }
}

impl Stream {
    fn draw(&self, rng: &mut SmallRng, out: &mut Vec<Sample>) {
        let packets = self.pps * f64::from(self.hosts) * STEP.as_secs_f64() / self.routers.len() as f64;
        let count = rng.sample(Poisson::new(packets / f64::from(self.weight)).unwrap());
        out.extend((0..count as usize).map(|_| Sample {
            destination: Sample::ipv4(self.first.to_bits() + self.spacing * rng.random_range(0..self.hosts)),
            source: Sample::ipv4(rng.random()),
            weight: self.weight,
            length: self.length,
            protocol: self.protocol,
            ..Sample::default()
        }));
    }
}

/// The tracker has the time for only one poll in every so many steps.
#[derive(Clone, Debug)]
pub struct Overload {
    pub seconds: Range<f64>,
    pub steps_per_poll: u128,
    /// It is given one sample in so many.
    pub thinning: f32,
}

/// The exports of some routers get through for only a part of each period.
#[derive(Clone, Debug)]
pub struct Loss {
    pub seconds: Range<f64>,
    pub routers: Range<usize>,
    pub period_s: f64,
    pub heard_share: f64,
    /// Whether each router's periods begin at a time of its own.
    pub is_staggered: bool,
}

impl Loss {
    fn hits(&self, router: usize, at_s: f64) -> bool {
        let phase = if self.is_staggered { router as f64 * std::f64::consts::SQRT_2 } else { 0.0 };
        self.seconds.contains(&at_s)
            && self.routers.contains(&router)
            && (at_s / self.period_s + phase).fract() >= self.heard_share
    }
}

/// Eight routers or more, of which the first may lie.
pub struct Cell {
    pub tracker: Tracker,
    /// Each run's victim, and from when until when the run was active.
    runs: BTreeMap<u64, (Prefix, Range<f64>)>,
    /// The highest that any run has been sent with.
    pub trimmed_peak_pps: u64,
    /// The seconds up to which the tracker has vouched for calm, after each poll at which it did.
    pub vouched: Vec<f64>,
    /// The highest sure size of any run.
    pub most_pps: u64,
    streams: Vec<Stream>,
    /// Up to when each router has sent its samples.
    sent_until: Vec<Mono>,
    /// Whether a router's datagrams are held up at that second.
    pub is_stalled: fn(usize, f64) -> bool,
    /// The share of its traffic that its decoder vouches for then.
    pub heard_share: fn(usize, f64) -> f32,
    pub overload: Option<Overload>,
    pub loss: Option<Loss>,
    intake: Intake,
    ids: RunIds,
    now: Mono,
    pub rng: SmallRng,
}

impl Cell {
    pub fn new(streams: impl IntoIterator<Item = Stream>) -> Self {
        Self::of(ROUTERS, MEMORY_BYTES, streams)
    }

    pub fn of(routers: usize, memory_bytes: usize, streams: impl IntoIterator<Item = Stream>) -> Self {
        Self {
            tracker: new_tracker(routers, memory_bytes),
            sent_until: vec![Mono::default(); routers],
            is_stalled: |_, _| false,
            heard_share: |_, _| 1.0,
            overload: None,
            loss: None,
            intake: Intake::new(Default::default(), 1),
            runs: BTreeMap::new(),
            trimmed_peak_pps: 0,
            vouched: Vec::new(),
            most_pps: 0,
            streams: streams.into_iter().collect(),
            ids: RunIds::new(Incarnation { owner: Owner::Judge(JudgeId(0)), boot: Boot(0) }),
            now: Mono::default(),
            rng: SmallRng::seed_from_u64(1),
        }
    }

    pub fn run(&mut self, until_s: f64) -> &mut Self {
        while self.now.0.as_secs_f64() < until_s {
            self.step();
        }
        self.tracker.check_invariants();
        self
    }

    fn step(&mut self) {
        let (now, at_s) = (self.now + STEP, self.now.0.as_secs_f64());
        let overload = self.overload.as_ref().filter(|it| it.seconds.contains(&at_s));
        for (router, sent_until) in self.sent_until.iter_mut().enumerate() {
            while *sent_until < now && !(self.is_stalled)(router, at_s) {
                let (from, to) = (*sent_until, *sent_until + STEP);
                *sent_until = to;
                let mut samples = Vec::new();
                let streams = self
                    .streams
                    .iter()
                    .filter(|it| it.routers.contains(&router) && it.seconds.contains(&at_s));
                streams.for_each(|stream| stream.draw(&mut self.rng, &mut samples));
                let is_lost = self.loss.as_ref().is_some_and(|it| it.hits(router, at_s));
                let delivery =
                    Delivery { from, to, samples: if is_lost { &[] } else { &samples }, is_slow: false };
                if let Some((&Overload { thinning, .. }, summary)) = overload.zip(Summary::of(&delivery)) {
                    let mut kept = Vec::new();
                    self.intake.thin(&delivery, &mut kept);
                    let kept = Vec::from_iter(kept.iter().filter_map(|it| it.coarser(thinning)));
                    self.tracker.on_thinned(now, router, summary.coarser(thinning), &kept);
                } else {
                    self.tracker.on_delivery(now, router, &delivery);
                }
                self.tracker.on_coverage(
                    router,
                    Coverage {
                        from,
                        complete_until: to,
                        share: if is_lost { 0.0 } else { (self.heard_share)(router, at_s) },
                        ..Coverage::default()
                    },
                );
            }
        }
        let step = now.0.as_millis() / STEP.as_millis();
        for _ in 0..overload.map_or(usize::MAX, |it| step.is_multiple_of(it.steps_per_poll).into()) {
            self.tracker.poll(now, &mut self.ids, |report| {
                if let Report::Size(now) = &report {
                    self.trimmed_peak_pps = self.trimmed_peak_pps.max(now.trimmed.of(now.size.sure).pps);
                }
                let Report::Run(run) = report else { return };
                self.most_pps = self.most_pps.max(run.sizes.peak().sure.pps);
                let begun = (run.victim.unwrap().into(), at_s..f64::INFINITY);
                let (_, active) = self.runs.entry(run.id.number).or_insert(begun);
                if !run.is_active() {
                    active.end = at_s;
                }
            });
            self.vouched.extend(self.tracker.calm_until().map(|until| until.0.as_secs_f64()));
            if !self.tracker.has_backlog() {
                break;
            }
        }
        self.now = now;
    }

    /// Each of the routers' caches exports these samples of the last seconds.
    pub fn export(&mut self, routers: Range<usize>, span_s: f64, samples: &[Sample]) -> &mut Self {
        let from = Mono(self.now.0 - Duration::from_secs_f64(span_s));
        let delivery = Delivery { from, to: self.now, samples, is_slow: true };
        routers.for_each(|router| self.tracker.on_delivery(self.now, router, &delivery));
        self
    }

    pub fn restart(&mut self) -> &mut Self {
        self.start_from(&Snapshot::from_bytes(&self.tracker.snapshot().to_bytes()).unwrap())
    }

    pub fn start_from(&mut self, snapshot: &Snapshot) -> &mut Self {
        self.tracker = new_tracker(ROUTERS, MEMORY_BYTES);
        self.tracker.restore(self.now, snapshot);
        self
    }

    pub fn runs(&self) -> Vec<(Prefix, Range<f64>)> {
        self.runs.values().cloned().collect()
    }

    #[track_caller]
    pub fn assert_calm(&self) {
        assert!(self.runs.is_empty(), "{} runs, such as {:?}", self.runs.len(), self.runs()[0]);
    }

    #[track_caller]
    pub fn assert_one(&self, victim: Ipv4Addr, began: Range<f64>, ended: Range<f64>) {
        let runs = self.runs();
        let is_right = matches!(&runs[..], [(named, active)]
            if *named == host(victim) && began.contains(&active.start) && ended.contains(&active.end));
        assert!(is_right, "{} runs: {:?}", runs.len(), &runs[..runs.len().min(5)]);
    }
}

pub fn host(address: Ipv4Addr) -> Prefix {
    Prefix::host(Sample::ipv4(address.to_bits()))
}

pub fn new_tracker(routers: usize, memory_bytes: usize) -> Tracker {
    tracker_tolerating(Some(1), routers, memory_bytes)
}

/// A quarter of its routers may lie, or the `most`.
pub fn tracker_tolerating(most: Option<u32>, routers: usize, memory_bytes: usize) -> Tracker {
    let tolerance = Tolerance { share: 0.25, most };
    let mut tracker = Tracker::with_shards(
        Settings {
            cell: Default::default(),
            roster: Roster { routers: (0..routers as u32).map(VantageId).collect(), tolerance },
            prefixes: Default::default(),
            memory_bytes,
            seed: 1,
            clock: OwnerClock::new(Now::default()),
        },
        3,
    );
    // The overloads that tests set need a poll's work to be bounded, and the same in each run.
    tracker.set_spread(Some(|mut job| _ = job().has_more && job().has_more));
    tracker
}
