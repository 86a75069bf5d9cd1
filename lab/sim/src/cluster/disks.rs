//! Harms disks and restores machines, as far as the promises allow.

use std::time::Duration;

use floodwatch_ledger::{Members, Slot, Standing};
use rand::Rng;
use rand::seq::IteratorRandom;
use tracing::debug;

use super::Cluster;
use crate::Sabotage;
use crate::checks::Observer;
use crate::disk::Disk;
use crate::fault::{Damage, Harm, RESYNC, YOUNGEST_SNAPSHOT};
use crate::machine::{Machine, Snapshot};
use crate::plan::Weather;
use crate::time::{T0, ms};

pub(super) const SNAPSHOT_EVERY: Duration = ms(400);
const SNAPSHOTS_KEPT: usize = 8;

impl Cluster {
    pub(super) fn damage(&mut self, server: usize, damage: Damage) {
        let disk = &self.machines[server].disk;
        let harmed = match damage {
            Damage::None => return,
            Damage::Rot => return self.rot(server),
            Damage::Emptied => Disk::new(),
            Damage::RolledBack => disk.rolled_back(&mut self.rng),
            Damage::NoCheckpoint => {
                let mut disk = disk.clone();
                (disk.store.checkpoint, disk.harmed) = (None, true);
                disk
            }
        };
        if self.may_lose_disk(server) {
            debug!("{} has its disk harmed", self.stamp(server));
            self.machines[server].disk = harmed;
            self.insider.on_amnesia(Observer::Server(server), None);
        }
    }

    pub(super) fn rot(&mut self, server: usize) {
        let slot = self.machines[server].disk.store.slots.values().choose(&mut self.rng);
        if let Some(number) = slot.filter(|slot| self.has_spare(server, slot)).map(Slot::number) {
            debug!("{} has slot {number} damaged", self.stamp(server));
            self.machines[server].disk.rot(number);
        }
    }

    /// Whether another server that will stay has a readable copy.
    fn has_spare(&self, server: usize, slot: &Slot) -> bool {
        let keepers = if self.plan.revisions.len() > 1 { self.plan.lasting() } else { self.machines.len() };
        let others = self.machines[..keepers].iter().enumerate().filter(|&(other, _)| other != server);
        let is_dead = |machine: &Machine| machine.suffers(Harm::Death);
        others.into_iter().any(|(_, it)| !is_dead(it) && it.disk.store.slots.contains_key(&slot.number()))
    }

    /// Nothing is promised once a majority of the members have forgotten, or a damaged slot has no copy left. While the
    /// members may change, one disk at a time is all that every step can bear.
    fn may_lose_disk(&self, server: usize) -> bool {
        let others = || self.machines.iter().enumerate().filter(|&(other, _)| other != server).map(|it| it.1);
        let can_bear = |members: &Members| {
            let intact = others().filter(|it| members.voters.contains(&it.name) && !it.disk.harmed);
            !members.voters.contains(&self.machines[server].name) || intact.count() >= members.overlap()
        };
        let metas = || self.machines.iter().filter_map(|machine| machine.disk.store.meta.as_ref());
        let latest = metas().map(|meta| meta.head()).max();
        let current = metas().filter(|meta| Some(meta.head()) == latest);
        let mut memberships =
            current.flat_map(|meta| meta.members().into_iter().chain(meta.voted().and_then(Slot::members)));
        let is_changing = matches!(self.plan.weather, Weather::Orders | Weather::Bereaved);
        let is_rotting = others().any(|machine| !machine.disk.is_whole());
        let own = &self.machines[server].disk.store.slots;
        !self.plan.has_waivers
            && latest.is_some()
            && memberships.all(can_bear)
            && !(is_changing && others().any(|it| it.life > 0 && it.disk.harmed))
            && (!is_rotting || own.values().all(|slot| self.has_spare(server, slot)))
    }

    /// Called after each sync.
    pub(super) fn note_recovery(&mut self, server: usize) {
        let machine = &mut self.machines[server];
        let Some(process) = &machine.process else { return };
        let is_ready = process.node.standing() == Standing::Ready;
        let is_voter = process.node.members().is_some_and(|members| members.voters.contains(&machine.name));
        let is_behind =
            machine.disk.store.meta.as_ref().is_none_or(|meta| meta.head().number < self.insider.last_shown);
        machine.deluded.take_if(|(_, nonce)| *nonce != process.node.nonce() || !(is_voter || is_behind));
        let is_sound = is_ready
            && machine.deluded.is_none()
            && (is_voter || !is_behind)
            && machine.disk.store.checkpoint.is_some();
        if is_sound && machine.disk.on_recovered() {
            self.insider.on_disks(self.now, &self.machines);
        }
    }

    /// Scrubs now and then, tells the node of damage, and takes snapshots.
    pub(super) fn tend_disk(&mut self, server: usize) {
        let may_be_restored = self.plan.script.is_some() && self.now < self.plan.run.end;
        let is_near = self.plan.weather != Weather::Bereaved || self.now > T0 + ms(55_000);
        let machine = &mut self.machines[server];
        let (mono, is_halted) = (machine.now(self.now).mono, machine.harms().any(Harm::halts_the_process));
        let Some(process) = machine.process.as_mut().filter(|_| !is_halted) else { return };
        if self.rng.random_ratio(1, 4) {
            machine.disk.scrub();
        }
        if self.sabotage != Some(Sabotage::NoRepair) {
            machine.disk.damaged().into_iter().for_each(|gap| process.node.on_damaged(gap));
        }
        let is_due = machine.snapshots.back().is_none_or(|last| self.now >= last.taken + SNAPSHOT_EVERY);
        if may_be_restored && is_near && is_due && !machine.has_token {
            let (disk, config) = (machine.disk.clone(), machine.config.clone());
            let taken =
                process.snapshot().map(|process| Snapshot { taken: self.now, mono, process, disk, config });
            machine.snapshots.extend(taken);
            machine.snapshots.drain(..machine.snapshots.len().saturating_sub(SNAPSHOTS_KEPT));
        }
    }

    /// It stands still until its fault ends. With no snapshot to go back to, that is all.
    pub(super) fn restore(&mut self, server: usize, age: Duration) {
        let is_allowed =
            self.may_lose_disk(server) && !self.machines[server].harms().any(Harm::stops_the_process);
        let machine = &self.machines[server];
        let fits =
            |it: &&Snapshot| (YOUNGEST_SNAPSHOT..age + SNAPSHOT_EVERY).contains(&self.now.since(it.taken));
        let Some(snapshot) = machine.snapshots.iter().find(fits).filter(|_| is_allowed) else { return };
        let Snapshot { taken, mono, .. } = *snapshot;
        let (process, disk, config) =
            (snapshot.process.snapshot(), snapshot.disk.clone(), snapshot.config.clone());
        debug!("{} goes back to {:.4}", self.stamp(server), taken.seconds_from(T0));
        self.crash(server);
        self.insider.on_amnesia(Observer::Server(server), None);
        let machine = &mut self.machines[server];
        (machine.process, machine.disk, machine.config) = (process, disk, config);
        let deluded = machine.process.as_ref().map(|process| (taken, process.node.nonce()));
        (machine.disk.harmed, machine.deluded, machine.life) = (true, deluded, machine.life + 1);
        (machine.origin, machine.lag) = (self.now - mono.0, (self.now.since(taken), self.now + RESYNC));
        machine.frozen = self.now;
        machine.losses.retain(|(woke, _)| *woke <= taken);
        machine.losses.push((self.now, self.now.since(taken)));
        self.resume(server);
    }
}
