//! Operators' commands, taken or refused as the API and the command line do.

use std::collections::BTreeSet;

use floodwatch_audit::Span;
use floodwatch_ledger::Slot;
use floodwatch_model::names::ServerName;
use floodwatch_model::time::Now;
use floodwatch_record::{Entry, Revision};
use tracing::debug;

use super::{Cluster, Event};
use crate::fault::{Damage, Harm};
use crate::machine::{Input, Own};
use crate::plan::Command;
use crate::time::{draw_ms, ms};

impl Cluster {
    pub(super) fn on_command(&mut self, server: usize, now: Now, command: Command) {
        debug!("{} is told {command:?}", self.stamp(server));
        match command {
            Command::Apply(place) => _ = self.apply(server, now, place),
            Command::Relearn => {
                let cell = self.plan.topology.cells()[0].name.clone();
                self.node(server).into_iter().for_each(|node| _ = node.relearn(now, &cell, true));
            }
            Command::StartWithout(dead) => {
                let span = Span::new(self.now, self.now + ms(1));
                self.start_fault(self.plan.fault(server, Harm::Crash(Damage::None), span));
                let named = self.machines.iter().zip(0..).filter(|&(_, k)| k != server && dead >> k & 1 == 1);
                let named: Vec<_> = named.map(|(machine, _)| machine.name.clone()).collect();
                let disk = &mut self.machines[server].disk;
                let members = disk.store.meta.as_ref().and_then(|meta| meta.members());
                if members.is_some_and(|members| members.voters.len() > 2) {
                    disk.excuse(named);
                }
            }
        }
    }

    /// None if it is refused. The operator first starts the new servers, with the new file.
    fn apply(&mut self, server: usize, now: Now, place: usize) -> Option<()> {
        let topology = self.plan.revisions[place].clone();
        let node = &self.machines[server].process.as_ref()?.node;
        let members: BTreeSet<_> = node.members()?.all().cloned().collect();
        let (number, wanted) = (topology.revision(), topology.members().cloned().collect());
        let in_force = node.topology().clone();
        let is_current = node.revision().is_none_or(|logged| logged.number == in_force.revision());
        (node.is_ready(now) && members.contains(&self.machines[server].name) && is_current).then_some(())?;
        (number > in_force.revision()).then_some(())?;

        let names = topology.servers().iter().map(|server| &server.name);
        let new: Vec<_> =
            names.filter(|&name| in_force.servers().iter().all(|old| old.name != *name)).collect();
        for k in new.iter().map(|name| self.number(name)).collect::<Vec<_>>() {
            if self.machines[k].config.revision() < number || self.machines[k].life == 0 {
                self.machines[k].config = topology.clone();
                self.restart(k);
            }
        }
        // One that runs with another file of the same number refuses to hold this one.
        let holds = |name: &ServerName| {
            let machine = &self.machines[self.number(name)];
            let is_reached = !machine.harms().any(|harm| harm.halts_the_process() || harm == Harm::Isolate);
            machine.process.is_some()
                && is_reached
                && (machine.config.revision() != number || machine.config == topology)
        };
        let most_hold =
            |set: &BTreeSet<ServerName>| 2 * set.iter().filter(|name| holds(name)).count() > set.len();
        let all_new_hold = new.into_iter().chain((&wanted - &members).iter()).all(holds);
        (all_new_hold && most_hold(&members) && most_hold(&wanted)).then_some(())?;
        debug!("{} proposes revision {number}", self.stamp(server));
        self.commanded = self.now;
        self.node(server)?
            .propose_version(Revision { number, digest: [place as u8; 32], members: wanted }.into());
        Some(())
    }

    /// In the end the operator takes back the files that were never applied.
    pub(super) fn withdraw_files(&mut self) {
        if self.now >= self.plan.run.end {
            for server in self.with_stray_files().collect::<Vec<_>>() {
                (self.machines[server].config, self.commanded) = (self.in_force().clone(), self.now);
                self.restart(server);
            }
        }
    }

    fn restart(&mut self, server: usize) {
        if self.machines[server].process.is_some() {
            self.crash(server);
        }
        self.start(server);
    }

    /// The server fetches the file from a peer, or from its own disk.
    pub(super) fn on_revision(&mut self, server: usize, revision: &Revision) {
        let fetched = self.now + 4 * self.plan.delay() + draw_ms(&mut self.rng, 1..30);
        let own = Input::Own(self.machines[server].life, Own::Revised(revision.digest[0].into()));
        self.agenda.add(fetched, Event::Input(server, own));
    }

    pub(super) fn on_revised(&mut self, server: usize, now: Now, place: usize) {
        let (machine, topology) = (&mut self.machines[server], &self.plan.revisions[place]);
        let is_listed = topology.servers().iter().any(|it| it.name == machine.name);
        let Some(process) = machine.process.as_mut() else { return };
        // Two fetches may end in either order, but a server takes only the last that its log has named.
        let is_named = process.node.revision().is_some_and(|named| usize::from(named.digest[0]) == place);
        if is_listed && topology.revision() >= machine.config.revision() {
            machine.config = topology.clone();
            process.reconfigure(now, topology.clone(), &machine.name);
        } else if !is_listed && is_named && topology.revision() < machine.config.revision() {
            // A guest judges by the revision in force, and meets its peers by its own file.
            process.reconfigure(now, topology.clone(), &machine.name);
        }
    }

    /// Whether the ledger has gone on without it. A real server then exits. Here it runs on, to harm the others if it can.
    pub(super) fn is_removed(&self, server: usize) -> bool {
        let name = &self.machines[server].name;
        let members = || self.insider.chosen().rev().find_map(Slot::members);
        self.logged_revision()
            .is_some_and(|place| self.plan.revisions[place].servers().iter().all(|it| it.name != *name))
            && members().is_some_and(|members| members.all().all(|member| member != name))
    }

    /// Its place in the plan.
    pub(super) fn logged_revision(&self) -> Option<usize> {
        if self.plan.commands.is_empty() {
            return None;
        }
        self.insider.chosen().flat_map(Slot::entries).rev().find_map(|bytes| match Entry::decode(bytes) {
            Ok(Entry::Configured(version, _)) => Some(version.revision.digest[0].into()),
            _ => None,
        })
    }
}
