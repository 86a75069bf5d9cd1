//! One cell behind one collector, and a ledger that holds each batch as soon as it comes.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use floodwatch_collector::tracking::{CellPlan, Collector, Plan, Saved};
use floodwatch_judge::{Judges, Output};
use floodwatch_model::groups::Tolerance;
use floodwatch_model::ids::CellId;
use floodwatch_model::keys::{CollectorId, FleetSecret};
use floodwatch_model::link::Alarm;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{BatchId, Incarnation, Marks, Period, Receipt, Run, RunId};
use floodwatch_model::sample::{Delivery, Sample};
use floodwatch_model::time::{LEASE, Mono, Now, UnixMs};
use floodwatch_model::topology::{self, Cell, Parts, Seat, Server};
use floodwatch_model::verdict::Ruling;
use floodwatch_model::wire::budget::Budget;
use floodwatch_model::wire::runs::{News, ReceiptPage, RunsPage};
use floodwatch_model::wire::{self, CellTag, DropReason, Envelope, Kind};
use rand::prelude::*;

pub const SECRET: FleetSecret = FleetSecret([9; 32]);
const TOLERANCE: Tolerance = Tolerance { share: 0.25, most: None };
pub const STEP: Duration = Duration::from_millis(10);
pub const START: Now = Now { wall: UnixMs(1_800_000_000_000), mono: Mono(Duration::from_secs(1000)) };

pub struct Bench {
    pub plan: Plan,
    pub collector: Collector,
    pub judges: Judges,
    /// Another server's, whose notes come last.
    pub last_judges: Option<Judges>,
    pub ledger: Ledger,
    pub now: Now,
    pub rng: SmallRng,
    /// The share of datagrams that is lost, each way.
    pub loss: f64,
    /// Whether every page but those of links is lost too.
    pub loses_runs: bool,
    pub loses_samples: bool,
    /// Whether the collector gets no answer at all, and how many notes it must get before any ack.
    pub is_deaf: bool,
    pub notes_before_acks: u32,
    /// How long the judge's owners wait for each turn, and when the next is.
    pub owners_wait: Duration,
    pub next_turn: Mono,
    /// How many routers a flood comes through, and its TCP flags.
    pub entrances: usize,
    pub flags: u8,
    /// Its protocol, and the packets that each of its samples stands for.
    pub protocol: u8,
    pub flood_weight: u32,
    /// How far apart its victims' addresses are.
    pub apart: u32,
    /// Those of the last play.
    pub sent: Vec<Vec<u8>>,
    pub answers: Vec<Vec<u8>>,
    /// Each with its lease, unless the ledger held an active run.
    pub findings: Vec<(Ruling, Option<UnixMs>)>,
}

#[derive(Default)]
pub struct Ledger {
    marks: HashMap<Incarnation, Marks>,
    pub active: HashSet<RunId>,
    /// Those of the last play.
    pub runs: Vec<Run>,
    pub watched: Vec<Period>,
}

pub fn plan(routers: u32, budget: Budget) -> Plan {
    let name = "edge".parse().unwrap();
    let cell = CellPlan {
        id: CellId::first_named(&name),
        tag: CellTag::of(&name),
        region: "r0".parse().ok(),
        roster: routers as usize,
        routers: (0..routers).map(VantageId).collect(),
        exports: vec![Default::default(); routers as usize],
        judges: vec![0],
    };
    Plan {
        version: 1,
        key: SECRET.collector_key(CollectorId(1), 0).into(),
        budget,
        tolerance: TOLERANCE,
        prefixes: Arc::default(),
        expected: Default::default(),
        tunnel_ends: Arc::default(),
        ring_bytes: None,
        lockstep_seed: None,
        threads: Default::default(),
        cells: vec![cell],
    }
}

pub fn judges(routers: u32) -> Judges {
    judges_of_a_part(routers, routers)
}

/// Only the first `heard` routers send to the collector.
pub fn judges_of_a_part(heard: u32, routers: u32) -> Judges {
    judges_tolerating(TOLERANCE, heard, routers)
}

pub fn judges_tolerating(tolerance: Tolerance, heard: u32, routers: u32) -> Judges {
    let seat =
        |n| Seat { exporter: Some([10, 0, (n >> 8) as u8, n as u8].into()), ..Seat::new(VantageId(n)) };
    let cell = Cell {
        name: "edge".parse().unwrap(),
        region: "r0".parse().unwrap(),
        roster: (0..routers).map(seat).collect(),
        judges: Vec::new(),
    };
    let collector = topology::Collector {
        id: CollectorId(1),
        keys: vec![0],
        address: "127.0.0.1:6343".parse().unwrap(),
        vantages: (0..heard).map(VantageId).collect(),
    };
    let parts = Parts {
        cluster: "test".parse().unwrap(),
        revision: 1,
        tolerance,
        servers: vec![Server { name: "s0".parse().unwrap(), domain: "d".into(), member: true }],
        cells: vec![cell],
        collectors: vec![collector],
        prefixes: Arc::default(),
    };
    let mut judges = Judges::new(&parts.try_into().unwrap(), &"s0".parse().unwrap(), &SECRET);
    judges.regions()[0].set_alarm(Alarm::Closed);
    judges
}

impl Ledger {
    /// Gives a page to the judges, and returns their answers.
    pub fn take(
        &mut self,
        judges: &mut Judges,
        now: Now,
        datagram: &[u8],
    ) -> Result<Vec<Vec<u8>>, DropReason> {
        let ((page, judge), mut answers) = (judges.open(datagram)?, Vec::new());
        let is_held = |id: BatchId| self.marks.get(&id.sender).is_some_and(|it| it.of(id.lane) >= id.number);
        let runs = judge.on_page(now, &page, is_held, |note| answers.push(note.to_vec()))?;
        if let Some((to, RunsPage { region, news: news @ (News::Batch(_) | News::Idle(_)) })) =
            runs.map(|page| (page.sender(), page))
        {
            let marks = self.marks.entry(to).or_default();
            if let News::Batch(batch) = news
                && marks.of(batch.id.lane) + 1 == batch.id.number
            {
                *marks.of_mut(batch.id.lane) += 1;
                for run in &batch.runs {
                    _ = if run.is_active() {
                        self.active.insert(run.id)
                    } else {
                        self.active.remove(&run.id)
                    };
                }
                self.runs.extend(batch.runs);
                self.watched.extend(batch.heartbeat.watched.iter().map(|it| it.period));
            }
            let receipt =
                Receipt { to, ledger: 1, folds: 1, marks: *marks, time: None, wants_heartbeats: false };
            let answer = ReceiptPage { region, receipt, handovers: Vec::new() };
            answers.push(
                page.reply().seal(Kind::Receipt, &mut [0; wire::MAX_LEN], |it| answer.write(it)).into(),
            );
        }
        Ok(answers)
    }
}

impl Bench {
    /// The collector's file lists `at_collector` routers, and the server's `at_server`.
    pub fn new(at_collector: u32, at_server: u32, budget: Budget) -> Self {
        let plan = plan(at_collector, budget);
        Self {
            collector: Collector::new(&plan, START, 1),
            plan,
            judges: judges(at_server),
            last_judges: None,
            ledger: Ledger::default(),
            now: START,
            rng: SmallRng::seed_from_u64(1),
            loss: 0.0,
            loses_runs: false,
            loses_samples: false,
            is_deaf: false,
            notes_before_acks: 0,
            owners_wait: Duration::ZERO,
            next_turn: START.mono,
            entrances: usize::MAX,
            flags: Sample::SYN,
            protocol: Sample::TCP,
            flood_weight: 1000,
            apart: 1 << 12,
            sent: Vec::new(),
            answers: Vec::new(),
            findings: Vec::new(),
        }
    }

    /// The collector hears only the first `heard` routers.
    pub fn split(heard: u32, routers: u32, budget: Budget) -> Self {
        let mut bench =
            Self { judges: judges_of_a_part(heard, routers), ..Self::new(heard, routers, budget) };
        bench.plan.cells[0].roster = routers as usize;
        Self { collector: Collector::new(&bench.plan, START, 1), ..bench }
    }

    /// A flood through 12 of 40 routers, which is too few for the test of whole links.
    pub fn narrow() -> Self {
        Self { entrances: 12, ..Self::new(40, 40, Budget::MOST) }
    }

    /// Each router takes 200 samples a second of calm traffic, and each entrance 400 of a flood on `victims` addresses.
    pub fn play(&mut self, seconds: u32, victims: u32) {
        self.play_steps(100 * seconds, victims);
    }

    pub fn play_steps(&mut self, steps: u32, victims: u32) {
        (self.sent, self.answers, self.findings, self.ledger.runs) = Default::default();
        for _ in 0..steps {
            let (from, to) = (self.now.mono, self.now.mono + STEP);
            for router in 0..self.plan.cells[0].routers.len() {
                let count = if victims == 0 || router >= self.entrances { 2 } else { 6 };
                let samples: Vec<_> =
                    (0..count).map(|it| self.sample(if it < 2 { 0 } else { victims })).collect();
                self.collector.on_counted(
                    0,
                    &[(router, Delivery { from, to, samples: &samples, is_slow: false }, None)],
                );
            }
            self.step();
        }
    }

    /// With no victims, it is calm.
    fn sample(&mut self, victims: u32) -> Sample {
        let calm = Sample {
            destination: Sample::ipv4(0xc612_0000 + self.rng.random_range(0..1 << 17)),
            source: Sample::ipv4(self.rng.random()),
            weight: 1000,
            length: self.rng.random_range(64..1500),
            source_port: self.rng.random(),
            destination_port: 443,
            protocol: Sample::TCP,
            flags: Sample::ACK,
            ..Sample::default()
        };
        if victims == 0 {
            return calm;
        }
        let destination = Sample::ipv4(0x0a00_0001 + self.rng.random_range(0..victims) * self.apart);
        Sample {
            destination,
            weight: self.flood_weight,
            length: 64,
            protocol: self.protocol,
            flags: self.flags,
            ..calm
        }
    }

    pub fn step(&mut self) {
        self.now = self.now + STEP;
        let (now, first) = (self.now, self.sent.len());
        self.collector.poll(now, |_, datagram| self.sent.push(datagram.to_vec()));
        for datagram in &self.sent[first..] {
            let kind = Envelope::parse(datagram).unwrap().header.kind;
            let is_lost =
                self.loses_runs && kind != Kind::Links || self.loses_samples && kind == Kind::Relayed;
            if self.rng.random_bool(self.loss) || is_lost {
                continue;
            }
            for judges in [&mut self.judges].into_iter().chain(&mut self.last_judges) {
                for answer in self.ledger.take(judges, now, datagram).unwrap() {
                    let kind = Envelope::parse(&answer).unwrap().header.kind;
                    if self.is_deaf || kind == Kind::RelayAck && self.notes_before_acks > 0 {
                        continue;
                    }
                    self.notes_before_acks =
                        self.notes_before_acks.saturating_sub((kind == Kind::Note).into());
                    assert!(
                        self.rng.random_bool(self.loss) || self.collector.on_answer(now, 0, &answer).is_ok()
                    );
                    self.answers.push(answer);
                }
            }
        }
        let judge = &mut self.judges.regions()[0];
        let recall = |_, recall: &[u8]| self.collector.on_answer(now, 0, recall).unwrap();
        let turn = judge.owners().filter(|_| now.mono >= self.next_turn).map(|it| it.weigh(now, recall));
        turn.iter().for_each(|_| self.next_turn = now.mono + self.owners_wait);
        let tracked = [turn.and_then(|turn| judge.on_turn(now, turn)), judge.poll_runs(now.mono)];
        for news in tracked.iter().flatten().filter(|news| news.played_at_ms.is_some()) {
            judge.on_ledger(&floodwatch_owner::LedgerView {
                region: news.region.clone(),
                to: news.boot,
                ledger: 1,
                holds_runs_of: news.played_at_ms,
                unwatched: Default::default(),
                versions: Vec::new(),
            });
        }
        self.ledger.runs.extend(tracked.into_iter().flatten().flat_map(|news| news.runs));
        self.judges.poll(now, |output| {
            if let Output::Finding(finding) = output {
                self.findings
                    .push((finding.ruling, self.ledger.active.is_empty().then_some(finding.valid_until)));
            }
        });
    }

    /// How far the findings of the last play would let a clear stand.
    pub fn clear_until(&self) -> Option<UnixMs> {
        self.findings
            .iter()
            .filter(|(ruling, _)| *ruling == Ruling::Clear)
            .filter_map(|&(_, until)| until)
            .max()
    }

    pub fn rulings(&self) -> Vec<Ruling> {
        self.findings.iter().map(|&(ruling, _)| ruling).collect()
    }

    /// The first active run that the ledger took in the last play.
    pub fn flood(&self) -> Option<&Run> {
        self.ledger.runs.iter().find(|run| run.is_active())
    }

    pub fn restart_judge(&mut self) {
        self.judges = judges(self.plan.cells[0].roster as u32);
    }

    pub fn restart_collector(&mut self, has_state: bool) {
        let saved = if has_state { self.collector.save(self.now.mono) } else { Saved::default() };
        self.now = self.now + 2 * LEASE;
        self.ledger.active.clear();
        self.collector = Collector::new(&self.plan, self.now, self.rng.random());
        self.collector.restore(self.now.mono, &saved);
    }
}
