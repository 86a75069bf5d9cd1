//! What must hold once the faults are over.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_audit::{Promise, Truth};
use floodwatch_ledger::Slot;
use floodwatch_model::status::Status;
use floodwatch_model::time::LEASE;
use floodwatch_model::topology::Topology;
use floodwatch_model::verdict::Verdict;
use floodwatch_record::Entry;

use super::Cluster;
use crate::machine::Machine;
use crate::plan::Weather;
use crate::script::Owner;
use crate::time::{T0, ms};

/// After the last fault, for every server.
const READY_WITHIN: Duration = ms(2000);

/// A healed cluster must stay so for this long, so that what was held up can do its harm.
const PROBATION: Duration = ms(500);
/// By now every region must be clear: late reports and restarted vantages take up to 2 s, and the calm before a
/// clear 2 s more.
const LONGEST_HEALING: Duration = ms(5000);

const LACKS_SLOTS: &str = "lacks slots";
const IS_OUT_OF_STEP: &str = "is not where the streams are";

impl Cluster {
    pub(super) fn is_over(&mut self) -> bool {
        if self.now < self.plan.run.end {
            return false;
        }
        let ailment = self.unhealed();
        let Some(what) = ailment.clone().or_else(|| self.open_attack()) else {
            self.last_healed = self.now;
            // A flood that was only just told of has yet to be recorded.
            let sighted = self.insider.last_sighting().min(self.plan.run.end + LONGEST_HEALING);
            return self.now >= sighted.max(*self.healed_since.get_or_insert(self.now)) + PROBATION;
        };
        self.healed_since = None;
        // Only an open attack gets the longer calm. Its end, or any further slot, needs a moment to reach every disk and stream.
        match &ailment {
            None => self.lingered = self.now,
            Some(what) if [LACKS_SLOTS, IS_OUT_OF_STEP].iter().any(|it| what.ends_with(it)) => {
                self.lingered = self.lingered.max(self.last_healed)
            }
            Some(_) => {}
        }
        let due = self.plan.run.end + LONGEST_HEALING;
        let is_late =
            self.now >= (self.lingered + PROBATION).clamp(due, due + self.plan.longer_calm(&self.faults));
        if is_late {
            self.insider.breach(
                Promise::Progress,
                self.now,
                format_args!("the cluster did not heal: {what}"),
            );
        }
        is_late
    }

    /// The revision that must be in force at the end. Of commands in any order, the log decides.
    pub(super) fn in_force(&self) -> &Arc<Topology> {
        match self.plan.weather {
            Weather::Change(_) => &self.plan.revisions[1],
            Weather::Members(_) if self.now >= self.plan.run.end => {
                &self.plan.revisions[self.plan.revisions.len() - 1]
            }
            _ => &self.plan.revisions[self.logged_revision().unwrap_or(0)],
        }
    }

    /// Newcomers that were started for a revision that was never applied, and so know the wrong servers.
    pub(super) fn with_stray_files(&self) -> impl Iterator<Item = usize> {
        let in_force = self.in_force().revision();
        let is_stray =
            move |it: &Machine| self.plan.weather == Weather::Orders && it.config.revision() > in_force;
        self.serving().filter(move |(_, machine)| is_stray(machine)).map(|(server, _)| server)
    }

    fn serving(&self) -> impl Iterator<Item = (usize, &Machine)> {
        let servers = self.in_force().servers();
        self.machines
            .iter()
            .enumerate()
            .filter(|(_, machine)| servers.iter().any(|it| it.name == machine.name))
    }

    pub(super) fn check_readiness(&mut self) {
        let last_fault = self.faults.iter().map(|fault| fault.span.end).max().unwrap_or(T0);
        if self.now < last_fault.max(self.commanded) + READY_WITHIN
            || self.with_stray_files().next().is_some()
        {
            return;
        }
        let is_ready =
            |it: &Machine| it.process.as_ref().is_some_and(|process| process.node.is_ready(it.now(self.now)));
        let unready = self.serving().find(|(_, machine)| !is_ready(machine)).map(|(server, _)| server);
        if let Some(server) = unready {
            self.insider.breach(Promise::Progress, self.now, format_args!("server {server} is not ready"));
        }
    }

    fn open_attack(&self) -> Option<String> {
        self.serving()
            .find_map(|(server, machine)| {
                let statuses = machine.process.as_ref()?.feed.as_ref()?.statuses();
                let is_open = statuses.regions.iter().any(|status| status.status == Status::Attack);
                is_open.then(|| format!("server {server} still reads attack"))
            })
            .or_else(|| {
                let is_listed =
                    |owner: &Owner| self.in_force().cells().iter().any(|cell| cell.name == owner.cell.name);
                let owner = self.owners.iter().position(|owner| owner.has_runs() && is_listed(owner))?;
                Some(format!("collector {owner} still holds a run"))
            })
    }

    /// None if the members are as wanted, and every server knows every region's status at the end of the log, has all
    /// of it on disk, and has told every stream.
    fn unhealed(&self) -> Option<String> {
        let wanted: BTreeSet<_> = self.in_force().members().cloned().collect();
        let ailment = |machine: &Machine| {
            let Some((process, feed)) = machine.process.as_ref().and_then(|it| Some((it, it.feed.as_ref()?)))
            else {
                return Some("is down");
            };
            let ailments = [
                (
                    feed.statuses().regions.iter().any(|status| status.status == Status::Unknown),
                    "reads unknown",
                ),
                (process.node.members().is_none_or(|members| members.voters != wanted), "has other members"),
                (process.node.topology() != self.in_force(), "has another revision"),
                (
                    machine.disk.store.slots.len() as u64 != feed.last_slot() || !machine.disk.is_whole(),
                    LACKS_SLOTS,
                ),
                (!self.readers.have_caught_up(feed), IS_OUT_OF_STEP),
            ];
            ailments.into_iter().find_map(|(ails, what)| ails.then_some(what))
        };
        self.serving().find_map(|(server, machine)| Some(format!("server {server} {}", ailment(machine)?)))
    }

    pub(super) fn read_histories(&mut self, truth: &Truth) {
        let slack = self.slack_of_dates();
        let servers: Vec<_> = self.serving().map(|(server, _)| server).collect();
        for region in self.in_force().clone().regions() {
            let read = |slots: &mut dyn Iterator<Item = &Slot>| -> Vec<Verdict> {
                let records =
                    slots.flat_map(Slot::entries).filter_map(|it| Entry::decode(it).ok()?.into_verdict());
                records.filter(|record| record.region == *region).map(|record| record.to_verdict()).collect()
            };
            let history = read(&mut self.insider.chosen());
            self.insider.on_attacks(self.now, region, &history, truth, slack, self.plan.script.as_ref());
            for &server in &servers {
                let history = read(&mut self.machines[server].disk.store.slots.values());
                self.insider.on_history(self.now, region, &history);
                self.readers.record.read_history(server, region.clone(), self.now, Some(history));
            }
        }
    }

    /// Real liars' reports from before an onset may date it. A judge whose clock is slow dates a report by its arrival.
    fn slack_of_dates(&self) -> Duration {
        match self.plan.script {
            None => LEASE + ms(100),
            Some(_) if self.faults.iter().any(|fault| fault.harm.moves_clocks()) => ms(250),
            Some(_) => ms(150),
        }
    }
}
