//! Starts and ends faults, and in a storm adds more where they should hurt most.

use std::mem;
use std::time::Duration;

use floodwatch_audit::Span;
use floodwatch_ledger::LedgerId;
use floodwatch_model::time::{LEASE, TICK};
use floodwatch_node::{Node, Start};
use rand::Rng;
use tracing::debug;

use super::disks::SNAPSHOT_EVERY;
use super::{Cluster, Event};
use crate::Sabotage;
use crate::checks::Observer;
use crate::fault::{Damage, Fault, Harm, RESYNC};
use crate::machine::{Input, Own};
use crate::plan::Weather;
use crate::process::Process;
use crate::time::{draw_ms, ms};

/// A storm stops striking at this many faults, so that commits get their turn.
const MAX_FAULTS: usize = 60;
/// The longest pause that a server need not notice, beyond a round trip.
const UNNOTICED: Duration = ms(250);
const TOKEN: LedgerId = LedgerId([7; 16]);

impl Cluster {
    pub(super) fn start(&mut self, server: usize) {
        let machine = &mut self.machines[server];
        let is_listed = machine.config.servers().iter().any(|it| it.name == machine.name);
        if machine.process.is_some() || machine.harms().any(Harm::stops_the_process) || !is_listed {
            return;
        }
        (machine.life, machine.origin, machine.frozen) = (machine.life + 1, self.now, self.now);
        let start = Start {
            stored: machine.disk.store.stored(),
            kept: Some(machine.disk.kept.to_vec())
                .filter(|_| self.sabotage != Some(Sabotage::NothingKept))
                .unwrap_or_default(),
            token: machine.has_token.then_some(TOKEN),
            nonce: self.rng.random(),
        };
        let mut node = Node::new(machine.config.clone(), machine.name.clone(), start, machine.now(self.now));
        node.checkpoint_every(self.plan.slots_per_checkpoint);
        if let Some(Sabotage::Planted(bug)) = self.sabotage {
            node.plant(bug);
        }
        machine.process = Some(Process::new(node, &machine.name, self.sites.baselines()));
        machine.deluded = None;
        self.resume(server);
    }

    /// Sets a new or restored process going.
    pub(super) fn resume(&mut self, server: usize) {
        let (life, is_writing) = (self.machines[server].life, self.machines[server].disk.is_writing());
        if let Some(revision) = self.node(server).and_then(|node| node.revision().cloned()) {
            self.on_revision(server, &revision);
        }
        for own in is_writing.then_some(Own::Synced).into_iter().chain([Own::Timer]) {
            self.deliver(server, Input::Own(life, own));
        }
    }

    pub(super) fn crash(&mut self, server: usize) {
        let machine = &mut self.machines[server];
        let was_running = machine.process.take().is_some();
        machine.timer = None;
        machine.disk.lose_power(&mut self.rng);
        for input in mem::take(&mut machine.backlog) {
            self.refuse(server, input);
        }
        self.readers.on_lost(self.now, server);
        if was_running {
            // What it saw has reached its disk, unless it was stopped or the disk was slow in the meantime.
            let stalls = |it: &&Fault| {
                it.server == server
                    && (it.harm.halts_the_process()
                        || matches!(it.harm, Harm::SlowDisk(_) | Harm::FailingSync))
            };
            let mut stalls: Vec<_> = self.faults.iter().filter(stalls).map(|fault| fault.span).collect();
            stalls.sort_unstable();
            let sound = stalls.iter().rfold(self.now, |until, it| {
                if it.extended(LEASE).contains(until) { it.start } else { until }
            });
            self.insider.on_amnesia(Observer::Server(server), Some(sound));
        }
    }

    pub(super) fn start_fault(&mut self, fault: Fault) {
        let Fault { server, harm, span } = fault;
        if !self.may_suffer(fault) {
            return;
        }
        debug!("{} suffers {harm:?} for {:?}", self.stamp(server), span.length());
        let machine = &mut self.machines[server];
        if !machine.is_frozen() {
            machine.frozen = self.now;
        }
        machine.faults.push(fault);
        self.faults.push(fault);
        self.agenda.add(span.end.max(self.now), Event::FaultEnds(fault));
        if !self.most_clocks_are_right() {
            self.insider.on_time_lost(self.now);
        }
        if harm.stops_the_process() {
            self.crash(server);
        }
        match harm {
            Harm::Crash(damage) => self.damage(server, damage),
            Harm::Rot => self.rot(server),
            Harm::Restore(age) => self.restore(server, age),
            Harm::Upgrade => self.machines[server].config = self.plan.revisions[1].clone(),
            Harm::Isolate => self.readers.on_lost(self.now, server),
            _ => {}
        }
    }

    /// While the sites' clocks are wrong, so is one server's. With any more, nothing could tell the time.
    fn may_suffer(&self, fault: Fault) -> bool {
        let wrong = self.plan.script.as_ref().and_then(|script| script.wrong_clock);
        !fault.harm.moves_clocks()
            || wrong.is_none_or(|(span, ms)| (fault.span, fault.harm) == (span, Harm::ClockStep { ms }))
    }

    pub(super) fn end_fault(&mut self, fault: Fault) {
        let Fault { server, harm, .. } = fault;
        // A member that is being replaced never comes back.
        if harm == Harm::Death && self.plan.weather != Weather::Bereaved {
            return;
        }
        debug!("{} is over {harm:?}", self.stamp(server));
        let machine = &mut self.machines[server];
        let was_frozen = machine.is_frozen();
        machine.faults.retain(|other| *other != fault);
        if was_frozen && !machine.is_frozen() {
            let lost = self.now.since(machine.frozen);
            let behind = if machine.frozen < machine.lag.1 { machine.lag.0 } else { Duration::ZERO };
            (machine.origin, machine.lag) = (machine.origin + lost, (behind + lost, self.now + RESYNC));
            self.on_wake(server, lost);
        }
        self.start(server);
        if harm == Harm::Upgrade && self.faults.iter().filter(|it| it.harm == harm).count() == 1 {
            self.sites.revise(&self.plan);
        }
        for input in mem::take(&mut self.machines[server].backlog) {
            self.deliver(server, input);
        }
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
                _ => self.plan.draw_harm(&mut self.rng),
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

    /// Whether fewer than half of the members have had a wrong clock within a lease.
    pub(super) fn most_clocks_are_right(&self) -> bool {
        let is_recent = |fault: &&Fault| {
            fault.harm.moves_clocks() && fault.span.extended(RESYNC + LEASE).contains(self.now)
        };
        let wrong = self.faults.iter().filter(is_recent).fold(0_u8, |set, fault| set | 1 << fault.server);
        wrong == 0 || 2 * (wrong.count_ones() as usize) < self.plan.fewest_members()
    }

    /// When this machine has stood still, so lately that it may have had no message to tell it so.
    pub(super) fn stops(&self, server: usize) -> impl Iterator<Item = Span> {
        let has_stood =
            move |it: &&Fault| it.server == server && matches!(it.harm, Harm::Freeze | Harm::Restore(_));
        let spans = self.faults.iter().filter(has_stood).map(|fault| fault.span);
        spans.filter(|span| span.extended(RESYNC + LEASE).contains(self.now))
    }

    /// How far this machine's time may be behind: by what it has lost, until a peer tells it otherwise. With no other
    /// fault that takes a tick, and only a short pause goes unnoticed.
    pub(super) fn lag(&self, server: usize) -> Duration {
        let Some(last) = self.stops(server).last() else { return Duration::ZERO };
        let lost = self.faults.iter().filter(|it| it.server == server).map(|it| match it.harm {
            Harm::Freeze => it.span.length(),
            Harm::Restore(age) => it.span.length() + age + SNAPSHOT_EVERY,
            _ => Duration::ZERO,
        });
        let near = Span::new(last.start - LEASE, self.now);
        let is_alone = self.faults.iter().filter(|it| it.span.overlaps(near)).count() == 1;
        let is_told = is_alone && self.now > last.end + TICK + self.plan.delay();
        lost.sum::<Duration>().min(if is_told { UNNOTICED + 2 * self.plan.delay() } else { Duration::MAX })
    }

    fn may_strike(&self) -> bool {
        self.plan.storm.contains(self.now) && self.faults.len() < MAX_FAULTS
    }

    /// Crashes are mostly short, so that a server's former life still has messages on the way.
    fn strike(&mut self, server: usize, harm: Harm) {
        let longest_ms = if harm.stops_the_process() && self.rng.random_ratio(3, 4) { 10 } else { 600 };
        let span = Span::new(self.now, self.now + draw_ms(&mut self.rng, 1..longest_ms));
        self.agenda.add(self.now, Event::FaultStarts(self.plan.fault(server, harm, span)));
    }
}
