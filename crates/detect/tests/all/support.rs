//! One vantage on simple traffic, and one judge fed with hand-made reports.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use floodwatch_detect::{Baseline, Judge, Outgoing, Reporter};
use floodwatch_model::counters::{Counters, PICKS, Pick, SLOT};
use floodwatch_model::finding::Finding;
use floodwatch_model::keys::FleetSecret;
use floodwatch_model::names::VantageId;
use floodwatch_model::note::{Hearing, Note, Relearn};
use floodwatch_model::report::{Authenticator, Axes, Axis, DropReason, Report};
use floodwatch_model::target::Target;
use floodwatch_model::time::{Now, TICK, UnixMs};
use floodwatch_model::topology::{Cell, Seat};
use floodwatch_model::verdict::{FloodKind, Ruling};
use rand::rngs::SmallRng;
use rand::seq::index;
use rand::{Rng, SeedableRng};
use rand_distr::Poisson;

pub const START: UnixMs = UnixMs(1_800_000_000_000);
const SECRET: FleetSecret = FleetSecret([3; 32]);
/// In a slot.
pub const NORMAL_PACKETS: f64 = 2000.0;

pub fn target(prefix: &str) -> Target {
    Target::around(prefix.parse().unwrap())
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Packet {
    Data,
    Syn,
    Udp,
    /// UDP of the size that normal traffic has on average.
    Quic,
    Reflected,
}

impl Packet {
    fn bytes(self) -> u64 {
        match self {
            Self::Syn | Self::Udp => 100,
            Self::Quic => 840,
            Self::Data | Self::Reflected => 1200,
        }
    }

    fn kind(self) -> Option<FloodKind> {
        match self {
            Self::Data => None,
            Self::Syn => Some(FloodKind::Syn),
            Self::Udp | Self::Quic => Some(FloodKind::Udp),
            Self::Reflected => Some(FloodKind::Amplification),
        }
    }
}

/// Packets of one type to one prefix, as a multiple of the normal rate.
pub type Stream = (Packet, Target, f64);

/// `times` the normal traffic: a busy prefix, and a few quiet ones.
pub fn normal(times: f64) -> Vec<Stream> {
    let streams = [(Packet::Data, 0.3), (Packet::Data, 0.2), (Packet::Data, 0.17), (Packet::Udp, 0.3)];
    let streams = streams.into_iter().chain([(Packet::Syn, 0.03)]).zip(64..);
    let to = |k| Target::of([100, k, 0, 0].into());
    streams.map(|((packet, share), k)| (packet, to(k), share * times)).collect()
}

/// Normal traffic, and a flood split evenly over `prefixes`.
pub fn flood(packet: Packet, prefixes: impl IntoIterator<Item = Target>, size: f64) -> Vec<Stream> {
    let prefixes: Vec<_> = prefixes.into_iter().collect();
    let flood = prefixes.iter().map(|&prefix| (packet, prefix, size / prefixes.len() as f64));
    normal(1.0).into_iter().chain(flood).collect()
}

pub fn syn_flood(size: f64) -> Vec<Stream> {
    flood(Packet::Syn, [target("203.0.113.0/24")], size)
}

pub struct Vantage {
    pub reporter: Reporter,
    pub now: UnixMs,
    /// The newest that it sent.
    pub report: Report,
    sampling: u64,
    rng: SmallRng,
}

impl Vantage {
    pub fn new(sampling: u64, seed: u32, saved: Option<Baseline>) -> Self {
        Self {
            reporter: Reporter::new(VantageId(seed), 3, Duration::ZERO, saved),
            now: START,
            report: Report::default(),
            sampling,
            rng: SmallRng::seed_from_u64(seed.into()),
        }
    }

    pub fn warm(sampling: u64, seed: u32) -> Self {
        let mut vantage = Self::new(sampling, seed, None);
        vantage.play(4.0, &normal(1.0));
        vantage
    }

    pub fn slot(&mut self, streams: Option<&[Stream]>) -> Option<Outgoing> {
        let counters = streams.map(|streams| self.count(streams));
        self.now = self.now + SLOT;
        self.reporter.on_slot(self.now, counters.as_ref()).inspect(|outgoing| self.report = outgoing.report)
    }

    /// Gives the milliseconds until the first report of an anomaly.
    pub fn play(&mut self, seconds: f64, streams: &[Stream]) -> Option<u64> {
        let (start, mut first) = (self.now, None);
        for _ in 0..(seconds * 100.0).round() as u64 {
            if self.slot(Some(streams)).is_some_and(|outgoing| !outgoing.report.anomalous.is_empty()) {
                first.get_or_insert(self.now.0 - start.0);
            }
        }
        first
    }

    pub fn note(&self, hearing: Hearing, relearn: Relearn) -> Note {
        let cell_is_quiet = relearn == Relearn::IfLasting;
        // No judge asks for more before it has missed two reports.
        let newest = self.now - TICK * 6 * matches!(hearing, Hearing::Gaps | Hearing::Nothing).into();
        Note { vantage: VantageId(0), generation: 0, newest, hearing, relearn, cell_is_quiet }
    }

    pub fn tell(&mut self, relearn: Relearn) {
        self.reporter.on_note(0, &self.note(Hearing::Enough, relearn));
    }

    fn count(&mut self, streams: &[Stream]) -> Counters {
        let mut counters = Counters::default();
        let (mut prefixes, mut ends) = (BTreeMap::<Target, u64>::new(), Vec::new());
        for &(packet, to, size) in streams {
            let mean = NORMAL_PACKETS * size / self.sampling as f64;
            let samples = Poisson::new(mean).map_or(0, |poisson| self.rng.sample(poisson) as u64);
            let packets = samples * self.sampling;
            counters.samples += samples;
            counters.packets += packets;
            counters.bytes += packets * packet.bytes();
            counters.syn += if packet == Packet::Syn { packets } else { 0 };
            counters.udp += if matches!(packet, Packet::Data | Packet::Syn) { 0 } else { packets };
            counters.reflected += if packet == Packet::Reflected { packets } else { 0 };
            *prefixes.entry(to).or_default() += packets;
            ends.push(counters.samples as usize);
        }
        let mut busiest: Vec<_> = prefixes.into_iter().filter(|&(_, packets)| packets > 0).collect();
        busiest.sort_by_key(|&(prefix, packets)| {
            (u64::MAX - packets, prefix.to_bits().wrapping_mul(self.now.0 | 1))
        });
        let samples = counters.samples as usize;
        let picked = index::sample(&mut self.rng, samples, samples.min(PICKS));
        for (pick, number) in counters.picks.iter_mut().zip(picked) {
            let (packet, target, _) = streams[ends.partition_point(|&end| end <= number)];
            *pick = Some(Pick { target, kind: packet.kind() });
        }
        Counters { top: std::array::from_fn(|rank| busiest.get(rank).copied()), ..counters }
    }
}

/// A cell of 100 at 25%: 25 liars, 33 witnesses needed, a clear quorum of 65, and a budget of 10.
pub struct Court {
    pub judge: Judge,
    pub now: Now,
    authenticator: Authenticator,
}

impl Court {
    pub fn new() -> Self {
        let cell = Cell {
            name: "c".parse().unwrap(),
            region: "r".parse().unwrap(),
            roster: (0..100).map(VantageId).map(Seat::new).collect(),
            judges: Vec::new(),
        };
        Self {
            judge: Judge::new(&cell, 0.25),
            now: Now { wall: START, ..Now::default() },
            authenticator: Authenticator::new([&cell], &SECRET),
        }
    }

    pub fn deliver(&mut self, seat: u32, report: Report) -> Result<(), DropReason> {
        let verified = self.authenticator.open(&report.seal(&SECRET.key(VantageId(seat), 0)))?;
        self.judge.on_report(self.now, &verified)
    }

    /// After `span`, each range of seats sends its report, and the judge is polled.
    pub fn after(&mut self, span: Duration, words: &[(Range<u32>, Report)]) -> Option<Finding> {
        self.now = self.now + span;
        for (seats, report) in words {
            for seat in seats.clone() {
                self.deliver(seat, Report { end: self.now.wall, ..*report }).unwrap();
            }
        }
        self.judge.poll(self.now)
    }

    /// The ruling at the end of so many ticks.
    pub fn ruling(&mut self, ticks: usize, words: &[(Range<u32>, Report)]) -> Option<Ruling> {
        (0..ticks).fold(None, |_, _| self.after(TICK, words)).map(|finding| finding.ruling)
    }
}

pub fn calm() -> Report {
    Report::default()
}

pub fn witness(prefix: &str) -> Report {
    Report {
        anomalous: Axes::NONE.with(Axis::Syn),
        kind: Some(FloodKind::Syn),
        excess_pps: 1000,
        excess_kbps: 500,
        targets: [Some(target(prefix)), None, None, None, None, None],
        ..Report::default()
    }
}
