//! The simulator's disks take a write whole or not at all. This shows that the real store earns that, on
//! a disk that loses power at any operation and keeps any subset of its unsynced sectors.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use floodwatch_ledger::{Action, Ledger, MemoryStore, Roles, Store};
use floodwatch_model::time::Epoch;
use floodwatch_model::topology::Topology;
use floodwatch_model::verdict::{Evidence, Ruling, Verdict};
use floodwatch_synth::{Scenario, World};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use redb::{BackendError, StorageBackend};

const SECTOR: usize = 512;
const SEEDS: u64 = 40;
const CUTS: usize = 25;

#[derive(Debug, Default)]
struct Platter {
    synced: Vec<u8>,
    cached: Vec<u8>,
    operations_left: u32,
}

impl Platter {
    fn lose_power(&mut self, rng: &mut impl Rng) {
        if rng.random() {
            self.synced.resize(self.cached.len(), 0);
        }
        let kept = rng.random();
        for (synced, cached) in self.synced.chunks_mut(SECTOR).zip(self.cached.chunks(SECTOR)) {
            if synced != cached && rng.random_bool(kept) {
                synced.copy_from_slice(cached);
            }
        }
        self.cached.clone_from(&self.synced);
    }
}

#[derive(Clone, Debug, Default)]
struct Disk(Arc<Mutex<Platter>>);

impl Disk {
    fn platter(&self) -> MutexGuard<'_, Platter> {
        self.0.lock().unwrap()
    }

    fn change(&self, change: impl FnOnce(&mut Platter)) -> Result<(), BackendError> {
        let mut platter = self.platter();
        platter.operations_left =
            platter.operations_left.checked_sub(1).ok_or(io::Error::other("no power"))?;
        change(&mut platter);
        Ok(())
    }
}

impl StorageBackend for Disk {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.platter().cached.len() as u64)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let platter = self.platter();
        let bytes = platter.cached.get(offset as usize..offset as usize + out.len());
        out.copy_from_slice(bytes.ok_or(io::Error::from(io::ErrorKind::UnexpectedEof))?);
        Ok(())
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.change(|platter| platter.cached.resize(len as usize, 0))
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.change(|platter| platter.synced.clone_from(&platter.cached))
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.change(|platter| platter.cached[offset as usize..][..data.len()].copy_from_slice(data))
    }
}

/// Commits verdicts until the power fails. Returns the disk without the failed write, and with it.
fn commit_until_cut(store: &Store, topology: &Topology, mut model: MemoryStore) -> [MemoryStore; 2] {
    let mut ledger = Ledger::new(Roles::of(topology, &topology.servers()[0].name), model.stored(), 1);
    let region = &topology.regions()[0];
    loop {
        match ledger.poll() {
            Some(Action::Write(batch)) => {
                let before = model.clone();
                model.write(&batch);
                if store.write(&batch).is_err() {
                    return [before, model];
                }
                ledger.on_synced();
            }
            Some(_) => {}
            None => {
                let seq = ledger.head(region).map_or(1, |head| head.seq + 1);
                let targets = (0..seq % 200).map(|k| format!("10.0.{k}.0/24").parse().unwrap()).collect();
                let evidence = Evidence { targets, ..Evidence::default() };
                ledger.propose(Verdict {
                    region: region.clone(),
                    seq,
                    epoch: Epoch(seq),
                    status: Ruling::Attack,
                    evidence,
                });
            }
        }
    }
}

/// Returns how many verdicts came through all the cuts.
fn cut_again_and_again(seed: u64, topology: &Topology) -> usize {
    let (mut rng, dir, disk) = (SmallRng::seed_from_u64(seed), tempfile::tempdir().unwrap(), Disk::default());
    let open = || Store::open(dir.path(), topology, |_| disk.clone());
    disk.platter().operations_left = u32::MAX;
    drop(open().unwrap());
    let (mut allowed, mut kept) = (<[MemoryStore; 2]>::default(), 0);
    for cut in 0..CUTS {
        disk.platter().lose_power(&mut rng);
        // Few enough that the power often fails again while the store is repairing itself.
        disk.platter().operations_left = rng.random_range(0..120);
        let (store, stored) = match open() {
            Ok(opened) => opened,
            Err(_) if disk.platter().operations_left == 0 => continue,
            Err(error) => panic!("seed {seed}, cut {cut}: {error}"),
        };
        let region = &topology.regions()[0];
        let history = store.page(region, 0, 1000).unwrap();
        let found =
            allowed.iter().find(|model| model.stored() == stored && model.page(region, 0, 1000) == history);
        let found = found.unwrap_or_else(|| panic!("seed {seed}, cut {cut}: a write was lost or half kept"));
        (allowed, kept) = (commit_until_cut(&store, topology, found.clone()), history.len());
    }
    assert!(!dir.path().join("ledger.redb.corrupt-1").exists(), "seed {seed}: the store was set aside");
    kept
}

#[test]
fn a_power_cut_keeps_each_synced_write_and_all_or_none_of_the_next() {
    let scenario =
        Scenario::parse("duration_s = 1\n[fleet]\nregions = 1\nvantages = 1\nservers = 1").unwrap();
    let topology = World::new(&scenario).topology(1).unwrap();
    let kept: usize = (0..SEEDS).into_par_iter().map(|seed| cut_again_and_again(seed, &topology)).sum();
    assert!(kept > SEEDS as usize * CUTS, "too little was written to show anything");
}
