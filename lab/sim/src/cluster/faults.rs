//! Starts and ends faults, and in a storm adds more where they should hurt most.

use std::mem;

use floodwatch_audit::Span;
use floodwatch_model::time::LEASE;
use rand::Rng;
use tracing::debug;

use super::{Cluster, Event};
use crate::fault::{Damage, Fault, Harm};
use crate::machine::Input;
use crate::plan::Weather;
use crate::process::Process;
use crate::time::draw_ms;

/// A storm stops striking at this many faults, so that commits get their turn.
const MAX_FAULTS: usize = 60;

impl Cluster {
    pub(super) fn start(&mut self, server: usize) {
        let machine = &mut self.machines[server];
        let topology = self.plan.revisions[usize::from(machine.upgraded)].clone();
        if machine.process.is_some()
            || machine.harms().any(Harm::stops_the_process)
            || server >= topology.servers().len()
        {
            return;
        }
        let process = Process::new(topology, &machine.name, machine.disk.store.stored(), self.rng.random());
        machine.process = Some(process);
        #[cfg(feature = "planted")]
        if let Some((crate::Sabotage::Planted(bug), process)) = self.sabotage.zip(machine.process.as_mut()) {
            process.node.plant(bug);
        }
        machine.life += 1;
        machine.started = self.now;
        let life = machine.life;
        self.deliver(server, Input::Timer { life });
    }

    pub(super) fn crash(&mut self, server: usize) {
        let machine = &mut self.machines[server];
        (machine.process, machine.timer) = (None, None);
        machine.disk.lose_power(&mut self.rng);
        for input in mem::take(&mut machine.backlog) {
            self.refuse(server, input);
        }
        self.readers.on_lost(self.now, server);
        self.insider.on_crash(server);
    }

    pub(super) fn start_fault(&mut self, fault: Fault) {
        let Fault { server, harm, span } = fault;
        debug!("{} suffers {harm:?} for {:?}", self.stamp(server), span.length());
        self.faults.push(fault);
        self.machines[server].faults.push(fault);
        self.agenda.add(span.end, Event::FaultEnds(fault));
        if harm.stops_the_process() {
            self.crash(server);
        }
        match harm {
            Harm::Crash(damage) if self.may_lose_disk(server) => {
                self.machines[server].disk.damage(damage, &mut self.rng)
            }
            Harm::Upgrade => self.machines[server].upgraded = true,
            Harm::Isolate => self.readers.on_lost(self.now, server),
            _ => {}
        }
    }

    pub(super) fn end_fault(&mut self, fault: Fault) {
        debug!("{} is over {:?}", self.stamp(fault.server), fault.harm);
        self.machines[fault.server].faults.retain(|other| *other != fault);
        self.start(fault.server);
        for input in mem::take(&mut self.machines[fault.server].backlog) {
            self.deliver(fault.server, input);
        }
    }

    /// Nothing is promised once a majority of the members have forgotten.
    fn may_lose_disk(&self, server: usize) -> bool {
        let members = || self.machines.iter().enumerate().filter(|(_, machine)| machine.member);
        let intact = members().filter(|&(other, machine)| other != server && !machine.disk.harmed);
        !self.machines[server].member || intact.count() >= members().count().div_ceil(2)
    }

    /// Called when `server` starts or ends a write, which is when a vote is in few hands.
    pub(super) fn strike_at_write(&mut self, server: usize) {
        if self.may_strike() && self.rng.random_ratio(1, 8) {
            let victim =
                if self.rng.random() { server } else { self.rng.random_range(0..self.machines.len()) };
            let harm = match self.rng.random_range(0..5) {
                0 => Harm::Crash(Damage::Emptied),
                1 => Harm::Crash(Damage::RolledBack),
                2 => return self.partition(),
                _ => Harm::draw(&mut self.rng),
            };
            self.strike(victim, harm);
        }
    }

    /// Called when a verdict is first shown. Now and then every server loses power at that instant.
    pub(super) fn strike_at_verdict(&mut self) {
        if self.may_strike() && self.rng.random_ratio(1, 8) {
            for server in 0..self.machines.len() {
                let damage = if self.rng.random() { Damage::None } else { Damage::RolledBack };
                self.strike(server, Harm::Crash(damage));
            }
        }
    }

    /// Splits the servers into two sides, each of which still hears itself.
    fn partition(&mut self) {
        let (side, stalls): (u8, bool) = self.rng.random();
        for server in (0..self.machines.len()).filter(|server| side >> server & 1 == 1) {
            self.strike(server, Harm::Cut { to: !side, from: !side, stalls });
        }
    }

    /// Whether no server's clock is wrong, or has been within a lease.
    pub(super) fn clocks_are_right(&self) -> bool {
        let mut steps = self.faults.iter().filter(|fault| matches!(fault.harm, Harm::ClockStep { .. }));
        !steps.any(|step| step.span.extended(LEASE).contains(self.now))
    }

    fn may_strike(&self) -> bool {
        self.plan.weather == Weather::Storm
            && self.plan.run.contains(self.now)
            && self.faults.len() < MAX_FAULTS
    }

    /// Crashes are mostly short, so that a server's former life still has messages on the way.
    fn strike(&mut self, server: usize, harm: Harm) {
        let longest_ms = if harm.stops_the_process() && self.rng.random_ratio(3, 4) { 10 } else { 600 };
        let span = Span::new(self.now, self.now + draw_ms(&mut self.rng, 1..longest_ms));
        self.agenda.add(self.now, Event::FaultStarts(self.plan.fault(server, harm, span)));
    }
}
