//! Plays a scenario's fleet to its judges. There is no ledger here, and no server ever fails.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_detect::Judge;
use floodwatch_model::keys::FleetSecret;
use floodwatch_model::report::{Authenticator, Report, Verified};
use floodwatch_model::time::{LEASE, UnixMs};
use floodwatch_model::view::CellView;
use floodwatch_synth::{Fleet, Scenario, WARM_UP, World, true_clocks};

use crate::trace::Trace;

const FIRST_START: UnixMs = UnixMs(1_800_000_000_000);
/// Each seed starts this much later: at another hour of the day, and another phase of the tick.
const START_STRIDE_MS: u64 = 31_415_927;
const SECRET: FleetSecret = FleetSecret([7; 32]);

pub struct Rig {
    pub world: World,
    pub courts: Vec<Court>,
    fleet: Fleet,
    authenticator: Authenticator,
    one_way: Duration,
    in_flight: BTreeMap<UnixMs, Vec<(usize, Verified)>>,
    t0: UnixMs,
    time: UnixMs,
}

/// One cell's judges, and what they have heard and found.
pub struct Court {
    seats: Vec<JudgeSeat>,
    newest: Vec<Report>,
    pub trace: Trace,
}

struct JudgeSeat {
    server: usize,
    judge: Judge,
    has_news: bool,
}

impl Court {
    fn hear(&mut self, time: UnixMs, server: usize, verified: &Verified) {
        let seat = self.seats.iter_mut().find(|seat| seat.server == server).expect("sent to a judge");
        if seat.judge.on_report(true_clocks(time), verified).is_ok() {
            seat.has_news = true;
            self.newest[verified.seat()] = *verified.report();
        }
    }
}

impl Rig {
    /// How long before t0 the vantages start.
    pub const LEAD: Duration = WARM_UP.saturating_add(LEASE);

    /// When the vantages start.
    pub fn start(seed: u64) -> UnixMs {
        UnixMs(FIRST_START.0 + seed % 100_000 * START_STRIDE_MS)
    }

    pub fn new(scenario: &Scenario) -> Self {
        let world = World::new(scenario);
        let topology = world.topology(1).expect("a checked scenario has a valid topology");
        let start = Self::start(scenario.seed);
        let t0 = start + Self::LEAD;
        let mut fleet = Fleet::new(&world, &topology, &SECRET, 0..scenario.fleet.vantages, start);
        fleet.set_t0(t0);
        let courts = topology.cells().iter().map(|cell| {
            let servers =
                topology.servers().iter().enumerate().filter(|(_, it)| cell.judges.contains(&it.name));
            let judge = Judge::new(cell, topology.tolerated_liars());
            Court {
                seats: servers
                    .map(|(server, _)| JudgeSeat { server, judge: judge.clone(), has_news: false })
                    .collect(),
                newest: vec![Report::default(); cell.roster.len()],
                trace: Trace::new(t0),
            }
        });
        Self {
            courts: courts.collect(),
            authenticator: Authenticator::new(topology.cells(), &SECRET),
            one_way: Duration::from_secs_f64(scenario.network.rtt_ms / 2000.0),
            in_flight: BTreeMap::new(),
            world,
            fleet,
            t0,
            time: start,
        }
    }

    /// Plays the whole scenario.
    pub fn play(scenario: &Scenario) -> Self {
        let mut rig = Self::new(scenario);
        rig.run_until(scenario.duration_s);
        rig
    }

    pub fn run_until(&mut self, at_s: f64) {
        let end = self.t0 + Duration::from_secs_f64(at_s);
        while self.time < end {
            self.time.0 += 1;
            self.deliver();
            self.judge();
        }
    }

    /// The first judge's gauges.
    pub fn view(&mut self, cell: usize) -> CellView {
        self.courts[cell].seats[0].judge.view(true_clocks(self.time))
    }

    /// Each vantage's newest report to any judge, if it is within its lease.
    pub fn fresh(&self, cell: usize) -> impl Iterator<Item = &Report> {
        self.courts[cell].newest.iter().filter(|report| self.time.since(report.end) < LEASE)
    }

    fn deliver(&mut self) {
        let Self { fleet, authenticator, courts, in_flight, time, one_way, .. } = self;
        fleet.step(*time, |datagram| {
            let Ok(verified) = authenticator.open(datagram.bytes) else { return };
            match *time + (*one_way + datagram.delay) {
                arrives if arrives == *time => {
                    courts[verified.cell()].hear(arrives, datagram.server, &verified)
                }
                arrives => in_flight.entry(arrives).or_default().push((datagram.server, verified)),
            }
        });
        for (server, verified) in in_flight.remove(time).into_iter().flatten() {
            courts[verified.cell()].hear(*time, server, &verified);
        }
    }

    /// As a server does: after each millisecond's batch of reports, and when a judge asks to be woken.
    fn judge(&mut self) {
        let now = true_clocks(self.time);
        for Court { seats, trace, .. } in &mut self.courts {
            for (rank, JudgeSeat { server, judge, has_news }) in seats.iter_mut().enumerate() {
                if !std::mem::take(has_news) && now.mono < judge.next_poll() {
                    continue;
                }
                if let Some(finding) = judge.poll(now) {
                    trace.on_finding(now.wall, rank, finding);
                }
                judge.notes(now, false, |_, note| {
                    if let Some(bytes) = self.authenticator.seal_note(&note) {
                        self.fleet.on_note(*server, &bytes);
                    }
                });
            }
            trace.expire(now.wall);
        }
    }
}
