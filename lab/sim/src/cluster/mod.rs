//! The event loop: it boots the cluster, plays the plan, lets the cluster heal, and gives the verdict.

mod faults;
mod serve;
mod siege;

use std::time::Duration;

use floodwatch_audit::{Promise, UnixUs, audit};
use floodwatch_model::status::Status;
use floodwatch_model::time::{LEASE, TICK};
use floodwatch_node::Node;
use floodwatch_synth::{Fleet, WARM_UP};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tracing::debug;

use crate::fault::Fault;
use crate::insider::Insider;
use crate::machine::{Input, Machine};
use crate::network::Network;
use crate::plan::{Plan, Weather};
use crate::process::SECRET;
use crate::readers::{Readers, Request};
use crate::time::{Agenda, T0, draw_ms, ms, unix_ms};
use crate::{Breach, Outcome, Sabotage};

/// How long before t0 the servers start.
const BOOT: Duration = ms(900);
/// How far ahead of the servers the vantages are played. A note may take this much longer to act.
const FLEET_STEP: Duration = ms(20);
/// The healing lasts at least this long, so that what was held up can do its harm.
const SHORTEST_HEALING: Duration = ms(500);
/// By now every server must be ready and every region clear: late reports and restarted vantages
/// take up to 2 s, and the calm before a clear 2 s more.
const LONGEST_HEALING: Duration = ms(5000);

enum Event {
    StepFleet,
    /// Readers reconnect, poll and look at their screens.
    Look,
    Start(usize),
    FaultStarts(Fault),
    FaultEnds(Fault),
    SiegeShifts,
    Ambushed(usize),
    Input(usize, Input),
}

pub struct Cluster {
    plan: Plan,
    sabotage: Option<Sabotage>,
    rng: SmallRng,
    now: UnixUs,
    agenda: Agenda<Event>,
    fleet: Fleet,
    network: Network,
    machines: Vec<Machine>,
    readers: Readers,
    insider: Insider,
    /// Every fault so far, planned or not.
    faults: Vec<Fault>,
    siege_shifts: UnixUs,
}

impl Cluster {
    pub fn new(seed: u64, sabotage: Option<Sabotage>) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let plan = Plan::draw(seed, &mut rng);
        debug!("{plan}");
        let (now, vantages) = (T0 - BOOT, plan.world.scenario().fleet.vantages);
        let mut fleet = Fleet::new(&plan.world, &plan.topology, &SECRET, 0..vantages, unix_ms(now - WARM_UP));
        fleet.set_t0(unix_ms(T0));
        fleet.step(unix_ms(now), |_| {});
        let lasting = plan.revisions[0].servers().len().min(plan.revisions[1].servers().len());
        let mut agenda = Agenda::default();
        agenda.add(now, Event::StepFleet);
        agenda.add(now + ms(100), Event::Look);
        (0..plan.topology.servers().len())
            .for_each(|k| agenda.add(now + draw_ms(&mut rng, 0..50), Event::Start(k)));
        plan.faults.iter().for_each(|&fault| agenda.add(fault.span.start, Event::FaultStarts(fault)));
        if plan.weather == Weather::Siege {
            agenda.add(T0, Event::SiegeShifts);
        }
        Self {
            network: Network::new(plan.delay()),
            machines: plan
                .topology
                .servers()
                .iter()
                .map(|s| Machine::new(s.name.clone(), s.member))
                .collect(),
            readers: Readers::new(lasting, plan.delay(), &mut rng),
            insider: Insider::default(),
            faults: Vec::new(),
            siege_shifts: T0,
            plan,
            sabotage,
            rng,
            now,
            agenda,
            fleet,
        }
    }

    pub fn run(mut self) -> Outcome {
        while let Some((at, event)) = self.agenda.pop() {
            self.now = at;
            match event {
                Event::StepFleet => self.step_fleet(),
                Event::Look if at >= self.plan.run.end + SHORTEST_HEALING && self.has_healed() => break,
                Event::Look if at >= self.plan.run.end + LONGEST_HEALING => {
                    self.insider.breach(Promise::Progress, at, format_args!("the cluster did not heal"));
                    break;
                }
                Event::Look => self.look(),
                Event::Start(server) => self.start(server),
                Event::FaultStarts(fault) => self.start_fault(fault),
                Event::FaultEnds(fault) => self.end_fault(fault),
                Event::SiegeShifts => self.shift_siege(),
                Event::Ambushed(server) => self.rob(server),
                Event::Input(server, input) => self.deliver(server, input),
            }
        }
        self.read_histories();
        let report = audit(&self.readers.record, &self.plan.truth(&self.faults));
        let audited =
            report.broken.iter().map(|(&promise, cases)| Breach { promise, what: cases.examples[0].clone() });
        Outcome {
            breaches: audited.chain(self.insider.breaches).collect(),
            verdicts: report.verdicts,
            floods: report.onsets.len(),
            faults: self.faults.len(),
            simulated: self.now.since(T0 - BOOT),
            record: self.readers.record,
        }
    }

    fn step_fleet(&mut self) {
        self.fleet.step(unix_ms(self.now + FLEET_STEP), |datagram| {
            let arrives =
                UnixUs::from(datagram.sent) + datagram.delay + self.network.draw_delay(&mut self.rng);
            let report = Input::Report(datagram.bytes.try_into().expect("reports have one length"));
            self.agenda.add(arrives, Event::Input(datagram.server, report));
        });
        self.agenda.add(self.now + FLEET_STEP, Event::StepFleet);
    }

    fn look(&mut self) {
        for (server, request) in self.readers.reconnect(self.now) {
            self.ask(self.now, server, request);
        }
        if self.rng.random_ratio(1, 3) {
            let server = self.rng.random_range(0..self.machines.len());
            self.ask(self.now, server, Request::statuses(self.now));
        }
        // Boards are told of events as they are sent, so they run one network delay ahead.
        let at = self.now + self.plan.delay();
        let outvotable = self.plan.weather != Weather::Storm && self.machines.len() >= 3;
        let servers_know_the_time = outvotable || self.clocks_are_right();
        for (number, reader) in self.readers.readers.iter().enumerate() {
            let doubt = match (servers_know_the_time, reader.clock_error_ms) {
                (true, 0) => Duration::ZERO,
                (true, _) => 2 * self.plan.delay() + TICK,
                (false, _) => LEASE,
            };
            self.insider.on_screen(at, number, reader, doubt);
        }
        self.agenda.add(self.now + draw_ms(&mut self.rng, 50..150), Event::Look);
    }

    fn ask(&mut self, at: UnixUs, server: usize, request: Request) {
        self.agenda.add(at + self.plan.delay(), Event::Input(server, Input::Request(request)));
    }

    /// The servers of the final configuration.
    fn lasting(&self) -> &[Machine] {
        &self.machines[..self.plan.revisions[1].servers().len()]
    }

    /// Every server reads every region clear at one seq, has it on disk, and has told every stream.
    fn has_healed(&self) -> bool {
        let healed = |machine: &Machine| {
            let feed = machine.process.as_ref()?.feed.as_ref()?;
            let settled = feed.statuses().regions.iter().all(|status| {
                let stored =
                    machine.disk.store.page(&status.region, feed.head(&status.region).saturating_sub(1), 2);
                status.status == Status::Clear && stored.len() == 1
            });
            Some(settled && self.readers.have_caught_up(feed))
        };
        self.lasting().iter().all(|machine| healed(machine) == Some(true))
    }

    fn read_histories(&mut self) {
        for server in 0..self.lasting().len() {
            for region in self.plan.revisions[1].regions() {
                let history = self.machines[server].disk.store.page(region, 0, usize::MAX);
                self.insider.on_history(self.now, region, &history);
                self.readers.record.read_history(server, region.clone(), self.now, Some(history));
            }
        }
    }

    fn node(&mut self, server: usize) -> Option<&mut Node> {
        Some(&mut self.machines[server].process.as_mut()?.node)
    }

    /// For the trace.
    fn stamp(&self, server: usize) -> String {
        format!("{:8.4} s{server}", self.now.seconds_from(T0))
    }
}
