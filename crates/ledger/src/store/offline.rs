//! What can be done to the ledger of a stopped server.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::path::Path;
use std::{mem, slice};

use floodwatch_model::names::{RegionName, ServerName};
use floodwatch_model::topology::Topology;
use floodwatch_model::verdict::Verdict;
use redb::backends::FileBackend;

use super::tables::Owner;
use super::{Backup, FILE_NAME, Store, StoreError};
use crate::catch_up::BUDGET;
use crate::durable::{Batch, Stored};
use crate::run::{Run, weight};

/// Unlike a server's start, opening it never sets a corrupt file aside, and allows other members.
pub struct Offline {
    store: Store,
    owner: Owner,
    stored: Stored,
}

impl Offline {
    pub fn open(dir: &Path, topology: &Topology) -> Result<Self, StoreError> {
        if !dir.join(FILE_NAME).try_exists()? {
            return Err(StoreError::Missing(dir.into()));
        }
        Self::open_or_create(dir, topology)
    }

    pub fn open_or_create(dir: &Path, topology: &Topology) -> Result<Self, StoreError> {
        let (store, owner, stored) = Store::open_as_found(dir, &Owner::of(topology), FileBackend::new)?;
        Ok(Self { store, owner, stored })
    }

    pub fn heads(&self) -> impl Iterator<Item = &Verdict> {
        self.stored.heads()
    }

    /// The members that this disk last ran with.
    pub fn members(&self) -> &BTreeSet<ServerName> {
        &self.owner.members
    }

    /// Whether it counts as a disk that has held the history, when all members start together.
    pub fn joined(&self) -> bool {
        self.stored.tenure.joined
    }

    pub fn backup(&self, out: impl Write) -> Result<u64, StoreError> {
        self.store.backup(out)
    }

    /// Adds the backup's verdicts that are past the stored heads, and returns how many. Nothing is
    /// removed, and nothing is added from a backup that contradicts a head.
    pub fn restore(&mut self, backup: &mut Backup) -> Result<u64, StoreError> {
        self.store.check_cluster(&backup.cluster)?;
        let before = self.stored.clone();
        let head_of = |verdict: &Verdict| before.regions.get(&verdict.region)?.head.as_deref();
        if before.heads().next().is_some() {
            for verdict in backup.verdicts()? {
                let verdict = verdict?;
                if head_of(&verdict).is_some_and(|head| head.seq == verdict.seq && *head != verdict) {
                    return Err(StoreError::Misfit { region: verdict.region, seq: verdict.seq });
                }
            }
        }
        let is_known = |verdict: &Verdict| head_of(verdict).is_some_and(|head| verdict.seq <= head.seq);
        self.append(backup.verdicts()?.filter(|verdict| !verdict.as_ref().is_ok_and(is_known)))
    }

    /// Makes this a disk of the topology's members. `joined` vouches for it: see [`Self::joined`].
    pub fn enrol(&mut self, topology: &Topology, joined: bool) -> Result<(), StoreError> {
        self.owner = Owner::of(topology);
        self.stored.tenure.joined = joined;
        self.store.rewrite(&self.owner, &self.stored)
    }

    /// Lets the next start finish without these members.
    pub fn excuse(&mut self, members: BTreeSet<ServerName>) -> Result<(), StoreError> {
        self.stored.tenure.excused = members;
        self.store.rewrite(&self.owner, &self.stored)
    }

    fn append(
        &mut self,
        verdicts: impl Iterator<Item = Result<Verdict, StoreError>>,
    ) -> Result<u64, StoreError> {
        let (mut unwritten, mut held, mut count) = (BTreeMap::<_, Vec<_>>::new(), 0, 0);
        for verdict in verdicts {
            let verdict = verdict?;
            held += weight(slice::from_ref(&verdict));
            count += 1;
            unwritten.entry(verdict.region.clone()).or_default().push(verdict);
            if held >= BUDGET / 4 {
                self.write(mem::take(&mut unwritten))?;
                held = 0;
            }
        }
        self.write(unwritten)?;
        Ok(count)
    }

    fn write(&mut self, histories: BTreeMap<RegionName, Vec<Verdict>>) -> Result<(), StoreError> {
        let mut batch = Batch { changes: self.stored.clone(), runs: Vec::new() };
        for (region, verdicts) in histories {
            let (tip, count) = (batch.changes.regions.entry(region.clone()).or_default(), verdicts.len());
            let run = Run::after(tip, verdicts);
            let fitting = run.as_ref().map_or(0, |run| run.len());
            let Some(run) = run.filter(|_| fitting == count) else {
                return Err(StoreError::Misfit { region, seq: tip.seq() + fitting as u64 + 1 });
            };
            *tip = run.tip();
            batch.runs.push(run);
        }
        self.store.write(&batch)?;
        self.stored = batch.changes;
        Ok(())
    }
}

/// Gives a stopped server a history, as if it had been there when it was made. Every member must be
/// given the same one. Regions may be interleaved; within each, seqs count from 1 and epochs rise.
pub fn preload(
    dir: &Path,
    topology: &Topology,
    verdicts: impl Iterator<Item = Verdict>,
) -> Result<(), StoreError> {
    let mut ledger = Offline::open_or_create(dir, topology)?;
    ledger.append(verdicts.map(Ok))?;
    ledger.enrol(topology, true)
}
