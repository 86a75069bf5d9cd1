//! The simulator's disks take a write whole or not at all. This shows that the real store earns that.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::sync::{Arc, Mutex};

use floodwatch_store::{Folder, Store, StoreError};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use redb::{BackendError, StorageBackend};
use tempfile::{TempDir, tempdir};

use crate::server::{REGIONS, Server, cluster, expected, history, keep_up, open};

const SECTOR: u64 = 512;

/// Fails from some operation on.
#[derive(Debug, Default)]
struct Machine {
    operations_left: u32,
    failure: Option<ErrorKind>,
    /// Each open file, with its length and the old bytes of each sector that was written since its last sync.
    files: Vec<(File, u64, std::collections::BTreeMap<u64, Vec<u8>>)>,
}

impl Machine {
    /// The disk keeps any subset of the unsynced sectors, and perhaps not a file's new length.
    fn lose_power(&mut self, rng: &mut impl Rng) {
        for (file, synced_len, old) in self.files.drain(..) {
            let (lost, len) = (rng.random(), file.metadata().unwrap().len());
            for (sector, bytes) in old.into_iter().filter(|_| rng.random_bool(lost)) {
                file.write_all_at(&bytes, sector * SECTOR).unwrap();
            }
            file.set_len(if rng.random() { len } else { len.min(synced_len) }).unwrap();
        }
    }
}

#[derive(Debug)]
struct Disk(Arc<Mutex<Machine>>, usize);

impl Disk {
    fn folder(machine: &Arc<Mutex<Machine>>, dir: &TempDir) -> Folder {
        let machine = machine.clone();
        let disk = move |file: File| {
            let files = &mut machine.lock().unwrap().files;
            let len = file.metadata().unwrap().len();
            files.push((file, len, Default::default()));
            Self(machine.clone(), files.len() - 1)
        };
        Folder::writable_on(dir.path(), disk).unwrap()
    }

    fn change(&self, machine: &mut Machine) -> io::Result<()> {
        machine.operations_left = machine.operations_left.saturating_sub(1);
        machine.failure.filter(|_| machine.operations_left == 0).map_or(Ok(()), |kind| Err(kind.into()))
    }
}

impl StorageBackend for Disk {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.lock().unwrap().files[self.1].0.metadata()?.len())
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        Ok(self.0.lock().unwrap().files[self.1].0.read_exact_at(out, offset)?)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        Ok(self.0.lock().unwrap().files[self.1].0.set_len(len)?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        let mut machine = self.0.lock().unwrap();
        if machine.failure != Some(ErrorKind::StorageFull) {
            self.change(&mut machine)?;
        }
        let (file, synced_len, old) = &mut machine.files[self.1];
        *synced_len = file.metadata()?.len();
        old.clear();
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let mut machine = self.0.lock().unwrap();
        self.change(&mut machine)?;
        let (file, _, old) = &mut machine.files[self.1];
        for sector in offset / SECTOR..(offset + data.len() as u64).div_ceil(SECTOR) {
            let mut bytes = vec![0; SECTOR as usize];
            _ = file.read_at(&mut bytes, sector * SECTOR)?;
            old.entry(sector).or_insert(bytes);
        }
        Ok(file.write_all_at(data, offset)?)
    }
}

#[test]
fn no_power_cut_loses_a_verdict_that_was_shown_or_looks_like_damage() {
    for seed in 0..4 {
        let (dir, mut rng, mut shown) = (tempdir().unwrap(), SmallRng::seed_from_u64(seed), 0);
        drop(Server::with(dir.path(), 0));
        let machine = Arc::new(Mutex::new(Machine { failure: Some(ErrorKind::Other), ..Machine::default() }));
        for _ in 0..30 {
            // Some cuts come during the start, and some after both journal files were filled.
            machine.lock().unwrap().operations_left =
                1 + rng.random_range(0..8192) / (1 << rng.random_range(0..10));
            let mut run = || -> Result<(), StoreError> {
                let mut server = Server::start(Store::open(Disk::folder(&machine, &dir), &cluster())?)?;
                assert!(server.seq() >= shown, "seed {seed}: {} of {shown} verdicts are left", server.seq());
                loop {
                    let committed = server.commit();
                    shown = server.seq();
                    committed?;
                    if rng.random_ratio(1, 400) {
                        keep_up(&server.store)?;
                        assert_eq!(server.store.damage().found(), 0, "seed {seed}");
                    }
                }
            };
            assert!(run().is_err());
            machine.lock().unwrap().lose_power(&mut rng);
        }
        let server = Server::with(dir.path(), 1);
        keep_up(&server.store).unwrap();
        assert!(server.seq() > shown && shown > 1000);
        REGIONS
            .iter()
            .for_each(|name| assert!(history(&server.store, name).unwrap() == expected(name, server.seq())));
        assert_eq!(server.store.damage().found(), 0);
    }
}

#[test]
fn a_store_opens_on_a_full_disk_unless_a_slot_must_be_written_again() {
    let dir = tempdir().unwrap();
    drop(Server::with(dir.path(), 9));
    let full = Arc::new(Mutex::new(Machine { failure: Some(ErrorKind::StorageFull), ..Machine::default() }));
    let (store, stored) = Store::open(Disk::folder(&full, &dir), &cluster()).unwrap();
    assert_eq!(stored.tail.last().unwrap().link(), store.head());
    drop(store);

    File::create(dir.path().join("log/slots")).unwrap();
    assert!(Store::open(Disk::folder(&full, &dir), &cluster()).is_err_and(|error| error.is_full()));
}

#[test]
fn slots_that_a_full_disk_cannot_index_are_read_meanwhile_and_indexed_later() {
    let (dir, machine) = (tempdir().unwrap(), Arc::<Mutex<Machine>>::default());
    let mut server = Server::start(Store::open(Disk::folder(&machine, &dir), &cluster()).unwrap()).unwrap();
    (0..9).for_each(|_| server.commit().unwrap());
    let ended = |store: &Store| store.attack(&"r0-7-1".parse().unwrap()).unwrap().unwrap().ended_ms.is_some();
    machine.lock().unwrap().failure = Some(ErrorKind::StorageFull);
    assert!(history(&server.store, "r0").unwrap() == expected("r0", 9) && ended(&server.store));
    assert!(keep_up(&server.store).is_err_and(|error| error.is_full()));

    machine.lock().unwrap().failure = None;
    server.commit().unwrap();
    keep_up(&server.store).unwrap();
    drop(server);
    let (store, _) = open(dir.path());
    assert!(history(&store, "r0").unwrap() == expected("r0", 10) && ended(&store));
    assert_eq!(store.damage().found(), 0);
}

#[test]
fn a_write_that_finds_the_disk_full_can_be_repeated_and_history_is_read_meanwhile() {
    let (source, dir) = (tempdir().unwrap(), tempdir().unwrap());
    drop(Server::with(source.path(), 9));
    let (source, stored) = open(source.path());
    let write = floodwatch_ledger::Write {
        meta: stored.meta.unwrap(),
        checkpoint: stored.checkpoint,
        slots: source.slots(0).unwrap(),
    };
    let machine = Arc::<Mutex<Machine>>::default();
    let (store, _) = Store::open(Disk::folder(&machine, &dir), &cluster()).unwrap();
    let fill_after = |operations| {
        let mut machine = machine.lock().unwrap();
        (machine.operations_left, machine.failure) = (operations, Some(ErrorKind::StorageFull));
    };
    let tries = (1..).find(|&operations| {
        fill_after(operations);
        store
            .write(&write)
            .and_then(|()| keep_up(&store))
            .inspect_err(|error| assert!(error.is_full()))
            .is_ok()
    });
    assert!(tries > Some(4));
    fill_after(0);
    assert_eq!(history(&store, "r0").unwrap(), expected("r0", 9));
    drop(store);
    assert_eq!(Server::with(dir.path(), 1).seq(), 10);
}

/// An ext4 disk in a sparse file. While the room around that file is full, writes to fresh blocks fail.
/// Without `dioread_lock`, some kernels also refuse to read those blocks until the next mount.
struct ThinDisk(TempDir);

impl ThinDisk {
    fn run(&self, script: &str) -> bool {
        Command::new("sh").args(["-c", script]).current_dir(&self.0).output().unwrap().status.success()
    }
}

impl Drop for ThinDisk {
    fn drop(&mut self) {
        self.run("umount disk; umount --lazy room");
    }
}

/// Linux calls the pages of a failed sync clean, and goes on serving them from its cache.
#[test]
#[ignore = "needs root and loop devices"]
fn what_is_synced_after_a_failed_sync_and_a_restart_is_on_the_disk() {
    let disk = ThinDisk(tempdir().unwrap());
    assert!(disk.run(
        "mkdir room disk && mount -t tmpfs -o size=32m tmpfs room && truncate -s 64M room/image &&
         mkfs.ext4 -q -b 4096 room/image && fallocate -l 8500K room/image &&
         mount -o loop,dioread_lock room/image disk"
    ));
    let dir = disk.0.path().join("disk");
    let mut server = Server::with(&dir, 5);
    assert!(!disk.run("cat /dev/zero > room/filler"));
    let failure = (0..20_000).find_map(|_| server.commit().err());
    assert!(matches!(failure, Some(StoreError::Sync(_))), "{failure:?}");
    let shown = server.seq();
    drop(server);
    assert!(disk.run("rm room/filler"));

    // Enough to overwrite the journal's copies.
    let seq = Server::with(&dir, 1000).seq();
    assert!(disk.run("umount disk && mount -o loop room/image disk"));
    let (store, _) = open(&dir);
    keep_up(&store).unwrap();
    assert!(seq >= shown + 1000 && history(&store, "r0").unwrap() == expected("r0", seq));
}
