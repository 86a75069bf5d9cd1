//! Plays a scenario's fleet to its judges. No server ever fails here, and what the judges say is recorded at once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwatch_judge::{Judges, Output, RegionJudge};
use floodwatch_model::finding::Finding;
use floodwatch_model::keys::FleetSecret;
use floodwatch_model::link::{Alarm, LinkReport};
use floodwatch_model::names::{RegionName, ServerName};
use floodwatch_model::run::{Run, RunId, TrackerNews};
use floodwatch_model::time::{CALM_BEFORE_CLEAR, LEASE, UnixMs};
use floodwatch_model::topology::Topology;
use floodwatch_model::verdict::Ruling;
use floodwatch_model::view::CellView;
use floodwatch_model::wire::{self, Envelope, Kind};
use floodwatch_synth::{Fleet, Scenario, WARM_UP, World, body_of, parts_of_link_page, true_clocks};
use ipnet::IpNet;

use crate::ledger::Ledger;
use crate::trace::Trace;

const FIRST_START: UnixMs = UnixMs(1_800_000_000_000);
/// Each seed starts this much later: at another hour of the day, and another phase of the tick.
const START_STRIDE_MS: u64 = 31_415_927;
const SECRET: FleetSecret = FleetSecret([7; 32]);
/// A server polls its judges this often, and when a page is urgent.
const POLL_MS: u64 = 10;

/// Which of the judges' tests can find a flood.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tests {
    /// No packet is described, so that the test of whole links is measured alone.
    Links,
    Both,
}

pub struct Rig {
    pub world: World,
    pub courts: Vec<Court>,
    topology: Topology,
    fleet: Fleet,
    servers: Vec<Judges>,
    ledger: Ledger,
    one_way: Duration,
    in_flight: BTreeMap<UnixMs, Vec<(usize, Vec<u8>)>>,
    open: BTreeMap<(RegionName, IpNet), Attack>,
    /// Each vantage's last report to the first server.
    heard: Vec<(UnixMs, Option<u32>)>,
    t0: UnixMs,
    time: UnixMs,
}

/// What one cell's judges have found.
pub struct Court {
    /// As places among the servers.
    judges: Vec<usize>,
    alarm: Alarm,
    pub trace: Trace,
}

/// One that is open.
#[derive(Default)]
struct Attack {
    cells: BTreeSet<usize>,
    /// Its active runs. A judge's is known by its server too.
    runs: BTreeSet<(Option<usize>, RunId)>,
}

impl Rig {
    /// How long before t0 the vantages start. A quiet one learns, and then watches for up to 2 s.
    pub const LEAD: Duration = WARM_UP.saturating_add(LEASE).saturating_add(LEASE);

    /// When the vantages start.
    pub fn start(seed: u64) -> UnixMs {
        UnixMs(FIRST_START.0 + seed % 100_000 * START_STRIDE_MS)
    }

    pub fn new(scenario: &Scenario, tests: Tests) -> Self {
        let world = World::new(scenario);
        let topology = world.topology(1).expect("a checked scenario has a valid topology");
        let t0 = Self::start(scenario.seed) + Self::LEAD;
        let start =
            t0 - Self::LEAD - if tests == Tests::Both { world.learning_time() } else { Duration::ZERO };
        let new = if tests == Tests::Both { Fleet::with_a_past } else { Fleet::new };
        let mut fleet = new(&world, &topology, &SECRET, 0..scenario.fleet.vantages, start);
        fleet.set_t0(t0);
        if tests == Tests::Links {
            fleet.count_only();
        }
        let courts = topology.cells().iter().map(|cell| {
            let place = |name: &ServerName| topology.servers().iter().position(|server| server.name == *name);
            Court {
                judges: cell.judges.iter().filter_map(place).collect(),
                alarm: Alarm::Closed,
                trace: Trace::new(t0),
            }
        });
        let mut servers: Vec<_> =
            topology.servers().iter().map(|it| Judges::new(&topology, &it.name, &SECRET)).collect();
        servers.iter_mut().flat_map(Judges::regions).for_each(|judge| judge.set_alarm(Alarm::Closed));
        Self {
            courts: courts.collect(),
            one_way: Duration::from_secs_f64(scenario.network.rtt_ms / 2000.0),
            ledger: Ledger::default(),
            in_flight: BTreeMap::new(),
            open: BTreeMap::new(),
            heard: vec![(UnixMs(0), None); scenario.fleet.vantages],
            world,
            topology,
            fleet,
            servers,
            t0,
            time: start,
        }
    }

    /// Plays the whole scenario.
    pub fn play(scenario: &Scenario, tests: Tests) -> Self {
        let mut rig = Self::new(scenario, tests);
        rig.run_until(scenario.duration_s);
        rig
    }

    pub fn run_until(&mut self, at_s: f64) {
        let end = self.t0 + Duration::from_secs_f64(at_s);
        while self.time < end {
            self.time.0 += 1;
            if self.deliver() || self.time.0.is_multiple_of(POLL_MS) {
                self.judge();
            }
        }
    }

    /// The first judge's gauges.
    pub fn view(&mut self, cell: usize) -> CellView {
        let (server, cell) = (self.courts[cell].judges[0], &self.topology.cells()[cell]);
        let judge = self.servers[server].region(&cell.region).expect("it is a judge");
        judge.views(true_clocks(self.time)).find(|view| view.cell == cell.name).expect("it judges the cell")
    }

    /// The scores of a cell's voters that the first server has heard within a lease.
    pub fn fresh_scores(&self, cell: usize) -> Vec<u32> {
        let heard = self.topology.cells()[cell].roster.iter().map(|seat| self.heard[seat.vantage.0 as usize]);
        heard.filter(|&(end, _)| self.time.since(end) < LEASE).filter_map(|(_, scores)| scores).collect()
    }

    /// True if a page was urgent.
    fn deliver(&mut self) -> bool {
        let Self { fleet, servers, ledger, in_flight, heard, time, one_way, .. } = self;
        let (mut notes, mut is_urgent) = (Vec::new(), false);
        let mut hear = |server: usize, page: &[u8]| {
            let envelope @ Envelope { header, .. } =
                Envelope::parse(page).expect("even liars send whole pages");
            let (judges, answer) = (&mut servers[server], |note: &[u8]| notes.push((server, note.to_vec())));
            let taken = ledger.on_datagram(judges, true_clocks(*time), page, answer);
            is_urgent |= header.is_urgent;
            if server == 0 && header.kind == Kind::Links && taken.is_ok() {
                overhear(heard, header.stamp, parts_of_link_page(&body_of(&envelope, &SECRET)).1);
            }
        };
        fleet.step(*time, |datagram| match *time + (*one_way + datagram.delay) {
            arrives if arrives == *time => hear(datagram.server, datagram.bytes),
            arrives => in_flight.entry(arrives).or_default().push((datagram.server, datagram.bytes.to_vec())),
        });
        in_flight.remove(time).into_iter().flatten().for_each(|(server, page)| hear(server, &page));
        notes.iter().for_each(|(server, note)| fleet.on_note(*server, note));
        is_urgent
    }

    fn judge(&mut self) {
        let mut outputs = Vec::new();
        let mut runs: Vec<_> = self.ledger.runs.drain(..).map(|(region, run)| (None, region, run)).collect();
        for (server, judges) in self.servers.iter_mut().enumerate() {
            let weigh = |judge: &mut RegionJudge| {
                let turn = judge
                    .owners()?
                    .weigh(true_clocks(self.time), |_, recall| self.fleet.on_note(server, recall));
                judge.on_turn(true_clocks(self.time), turn)
            };
            for news in judges.regions().iter_mut().filter_map(weigh) {
                let now = TrackerNews::clock().date(true_clocks(self.time).mono);
                let dated = |run: Run| Run { last_seen_at: self.time - now.since(run.last_seen_at), ..run };
                runs.extend(news.runs.into_iter().map(|run| (Some(server), news.region.clone(), dated(run))));
            }
            judges.poll(true_clocks(self.time), |output| outputs.push((server, output)));
        }
        runs.into_iter().for_each(|(server, region, run)| self.on_run(server, region, &run));
        for (server, output) in outputs {
            match output {
                Output::Finding(finding) => self.on_finding(server, finding),
                Output::Unconfirmed(..) => {}
            }
        }
        self.courts.iter_mut().for_each(|court| court.trace.expire(self.time));
    }

    fn on_finding(&mut self, server: usize, finding: Finding) {
        let cell = self.topology.cells().iter().position(|cell| cell.name == finding.cell);
        let court = &mut self.courts[cell.expect("a cell of this world")];
        let alarm = match finding.ruling {
            Ruling::Attack => Alarm::of(finding.evidence.kind),
            Ruling::Clear if finding.seen.since(finding.since) >= CALM_BEFORE_CLEAR => Alarm::Closed,
            Ruling::Clear => court.alarm,
        };
        if std::mem::replace(&mut court.alarm, alarm) != alarm {
            self.servers
                .iter_mut()
                .filter_map(|it| it.region(&finding.region))
                .for_each(|it| it.set_alarm(alarm));
        }
        let rank = court.judges.iter().position(|&judge| judge == server).expect("it is a judge");
        court.trace.on_finding(self.time, rank, finding);
    }

    /// An attack is open while any of its runs is active.
    fn on_run(&mut self, server: Option<usize>, region: RegionName, run: &Run) {
        let Some(victim) = run.victim else { return };
        let key = (region, victim);
        let Some(mut attack) = self.open.remove(&key).or_else(|| run.is_active().then(Attack::default))
        else {
            return;
        };
        for (cell, _) in run.witnesses.iter().filter_map(|it| self.topology.place_of(it.vantage)) {
            self.courts[cell].trace.on_flood(self.time, victim, run.last_seen_at, attack.cells.insert(cell));
        }
        match run.is_active() {
            true => attack.runs.insert((server, run.id)),
            false => attack.runs.remove(&(server, run.id)),
        };
        match attack.runs.is_empty() {
            true => attack.cells.into_iter().for_each(|cell| self.courts[cell].trace.on_end(self.time)),
            false => _ = self.open.insert(key, attack),
        }
    }
}

fn overhear(heard: &mut [(UnixMs, Option<u32>)], stamp: UnixMs, body: &[u8]) {
    _ = wire::links::read(body, |vantage, age_ms, report| {
        let scores = if let LinkReport::Voting { scores, .. } = report { Some(scores) } else { None };
        heard[vantage.0 as usize] = (UnixMs(stamp.0 - age_ms), scores);
    });
}
