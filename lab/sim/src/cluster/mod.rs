//! The event loop: it boots the cluster, plays the plan, lets the cluster heal, and gives the verdict.

mod disks;
mod faults;
mod healing;
mod operator;
mod owners;
mod serve;
mod siege;
pub mod sight;
mod wakes;

use std::time::Duration;

use floodwatch_audit::{Expect, Span, UnixUs, audit};
use floodwatch_model::names::RegionName;
use floodwatch_model::time::{LEASE, TICK};
use floodwatch_model::wire::runs::ReceiptPage;
use floodwatch_node::Node;
use rand::Rng;
use rand::rngs::SmallRng;
use tracing::debug;

use crate::checks::{Doubt, Insider};
use crate::fault::Fault;
use crate::machine::{Input, Machine};
use crate::network::Network;
use crate::plan::{Plan, Weather};
use crate::readers::{Readers, Request};
use crate::script::Owner;
use crate::sites::{self, Sites};
use crate::time::{Agenda, BOOT, T0, draw_ms, ms};
use crate::{Breach, Outcome, Sabotage};

#[expect(clippy::large_enum_variant, reason = "most events are messages")]
enum Event {
    StepSites,
    /// Readers reconnect, poll and look at their screens, and the machines do their chores.
    Look,
    Start(usize),
    FaultStarts(Fault),
    FaultEnds(Fault),
    SiegeShifts,
    Ambushed(usize),
    Raided,
    Input(usize, Input),
    OwnerTicks(usize),
    OwnerWakes(usize),
    Receipt(usize, ReceiptPage),
}

pub struct Cluster {
    plan: Plan,
    sabotage: Option<Sabotage>,
    rng: SmallRng,
    now: UnixUs,
    agenda: Agenda<Event>,
    sites: Sites,
    owners: Vec<Owner>,
    network: Network,
    machines: Vec<Machine>,
    readers: Readers,
    insider: Insider,
    /// Every fault so far, planned or not.
    faults: Vec<Fault>,
    siege_shifts: UnixUs,
    /// When an operator's command was last taken.
    commanded: UnixUs,
    healed_since: Option<UnixUs>,
    /// When an open attack was last all that kept the cluster from being healed.
    lingered: UnixUs,
    last_healed: UnixUs,
}

impl Cluster {
    pub fn new(plan: Plan, mut rng: SmallRng, sabotage: Option<Sabotage>) -> Self {
        debug!("{plan}");
        let now = T0 - BOOT;
        let mut agenda = Agenda::default();
        agenda.add(now, Event::StepSites);
        agenda.add(now + ms(100), Event::Look);
        let mut machines = Vec::new();
        for (k, server) in plan.topology.servers().iter().enumerate() {
            let config = plan.revisions[0].clone();
            let has_token = config.members().any(|member| *member == server.name);
            machines.push(Machine::new(server.name.clone(), config, has_token));
            agenda.add(now + draw_ms(&mut rng, 0..50), Event::Start(k));
        }
        plan.faults.iter().for_each(|&fault| agenda.add(fault.span.start, Event::FaultStarts(fault)));
        plan.commands
            .iter()
            .for_each(|&(at, k, command)| agenda.add(at, Event::Input(k, Input::Command(command))));
        if plan.weather == Weather::Siege {
            agenda.add(T0, Event::SiegeShifts);
        }
        let mut readers = Readers::new(plan.lasting(), plan.delay(), &mut rng);
        readers.loses_cursors = sabotage == Some(Sabotage::LostCursor);
        Self {
            network: Network::new(plan.delay(), plan.links_share_queues),
            sites: Sites::new(&plan, now),
            owners: Vec::new(),
            insider: Insider::default(),
            faults: Vec::new(),
            siege_shifts: T0,
            commanded: now,
            healed_since: None,
            lingered: now,
            last_healed: now,
            machines,
            readers,
            plan,
            sabotage,
            rng,
            now,
            agenda,
        }
    }

    pub fn run(self) -> Outcome {
        self.run_observed(|_| {})
    }

    pub fn run_observed(mut self, mut observe: impl FnMut(sight::Sight)) -> Outcome {
        self.add_owners();
        while let Some((at, event)) = self.agenda.pop() {
            self.now = at;
            observe(sight::Sight(&self));
            match event {
                Event::StepSites => self.step_sites(),
                Event::Look if self.is_over() => break,
                Event::Look => self.look(),
                Event::Start(server) => self.start(server),
                Event::FaultStarts(fault) => self.start_fault(fault),
                Event::FaultEnds(fault) => self.end_fault(fault),
                Event::SiegeShifts => self.shift_siege(),
                Event::Ambushed(server) => self.rob(server),
                Event::Raided => self.rob_holders(),
                Event::Input(server, input) => self.deliver(server, input),
                Event::OwnerTicks(owner) => self.tick_owner(owner),
                Event::OwnerWakes(owner) => self.wake_owner(owner),
                Event::Receipt(owner, page) => self.on_receipt(owner, &page),
            }
        }
        let mut truth = self.plan.truth(&self.faults);
        // While most clocks are wrong, a flood may be misdated, or taken for over.
        let lost = self.insider.time_lost;
        truth.floods.iter_mut().filter(|it| it.span.start < lost).for_each(|it| it.expect = Expect::NotClear);
        truth.victims.iter_mut().filter(|it| it.span.start < lost).for_each(|it| it.is_plain = false);
        // Late reports may then be taken too. Their leases are true, and have run out by the time that they are told.
        let are_late = self.plan.world.scenario().drowning.iter().any(|it| it.loss < 1.0);
        if let Some(first) = self.insider.first_lost.filter(|_| are_late) {
            let around = [Span::new(UnixUs(0), first), Span::new(lost - LEASE, UnixUs(u64::MAX))];
            let parts =
                |(region, span): &(RegionName, Span)| around.map(|it| (region.clone(), span.overlap(it)));
            truth.blind = truth.blind.iter().flat_map(parts).collect();
        }
        self.read_histories(&truth);
        let report = audit(&self.readers.record, &truth);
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

    fn step_sites(&mut self) {
        for (leaves, server, report) in self.sites.step(self.now) {
            let arrives = leaves.max(self.now) + self.network.draw_delay(&mut self.rng);
            self.agenda.add(arrives, Event::Input(server, Input::Report(report)));
        }
        self.agenda.add(self.now + sites::STEP, Event::StepSites);
    }

    fn look(&mut self) {
        for (server, request) in self.readers.reconnect(self.now) {
            self.ask(self.now, server, request);
        }
        if self.rng.random_ratio(1, 3) {
            let server = self.rng.random_range(0..self.machines.len());
            self.ask(self.now, server, Request::statuses(self.now));
        }
        if self.rng.random_ratio(1, 50) {
            self.readers.readers[1].clock_error_ms =
                self.rng.random_range(-5000..5000) * self.rng.random_range(0..3_i64).pow(10);
        }
        // Boards are told of events as they are sent, so they run one network delay ahead.
        let at = self.now + self.plan.delay();
        let servers_know_the_time = self.most_clocks_are_right();
        let has_woken = (0..self.machines.len()).any(|server| self.stops(server).next().is_some());
        for (number, reader) in self.readers.readers.iter().enumerate() {
            let clear = match (servers_know_the_time, number) {
                (true, 0) => Some(Duration::ZERO),
                (true, _) => Some(2 * self.plan.delay() + TICK),
                (false, 0) => Some(LEASE),
                (false, _) => None,
            };
            // A board shows an alarm on its server's word alone, even if that server's clock is behind.
            let attack = clear.filter(|_| servers_know_the_time && !has_woken);
            self.insider.on_screen(at, number, reader, Doubt { clear, attack });
        }
        if !servers_know_the_time {
            self.insider.on_time_lost(self.now);
        }
        self.withdraw_files();
        (0..self.machines.len()).for_each(|server| self.tend_disk(server));
        self.check_readiness();
        self.agenda.add(self.now + draw_ms(&mut self.rng, 50..150), Event::Look);
    }

    fn ask(&mut self, at: UnixUs, server: usize, request: Request) {
        self.agenda.add(at + self.plan.delay(), Event::Input(server, Input::Request(request)));
    }

    fn node(&mut self, server: usize) -> Option<&mut Node> {
        Some(&mut self.machines[server].process.as_mut()?.node)
    }

    /// For the trace.
    fn stamp(&self, server: usize) -> String {
        format!("{:8.4} s{server}", self.now.seconds_from(T0))
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::Detector;
    use crate::fault::{Damage, Harm};

    /// The faults of seed 60484568 in release 0.3.0. One member restarts early, and waits to the end for another that
    /// is first paused and then hears nobody.
    #[test]
    fn a_restart_counts_as_a_fault_until_its_peers_can_answer() {
        let deaf = |to| Harm::Cut { to, from: u8::MAX, stalls: false };
        let schedule = [
            (1, Harm::Pause, 1, 1369),
            (2, Harm::Crash(Damage::Emptied), 178, 182),
            (1, deaf(226), 1146, 3188),
            (1, Harm::Crash(Damage::RolledBack), 1370, 1373),
            (1, deaf(115), 2543, 3309),
            (1, deaf(0), 2634, 4437),
            (1, Harm::FailingSync, 3413, 3512),
        ];
        let mut rng = SmallRng::seed_from_u64(60_484_568);
        let mut plan = Plan::draw(60_484_568, Detector::Real, &mut rng);
        let fault =
            |(server, harm, from, to)| plan.fault(server, harm, Span::new(T0 + ms(from), T0 + ms(to)));
        (plan.faults, plan.storm) = (schedule.map(fault).into(), Span::default());
        assert!(plan.truth(&plan.faults).outages.iter().any(|outage| outage.end == T0 + ms(4437)));
        assert_eq!(Cluster::new(plan, rng, None).run().breaches, []);
    }
}
