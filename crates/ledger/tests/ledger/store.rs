//! The store, through real files: what it keeps, what it refuses, and what it does with damage.

use std::fs;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use floodwatch_ledger::{Action, Backup, Ledger, Offline, Roles, Store, StoreError, Stored, preload};
use floodwatch_model::verdict::Verdict;
use proptest::prelude::*;
use redb::backends::FileBackend;
use redb::{BackendError, StorageBackend};
use tempfile::{TempDir, tempdir};

use crate::made_up::{history, topology, verdict};

pub fn open(dir: &Path) -> Result<(Store, Stored), StoreError> {
    Store::open(dir, &topology("test", "a"), FileBackend::new)
}

pub fn preloaded(count: u64) -> TempDir {
    let dir = tempdir().unwrap();
    preload(dir.path(), &topology("test", "a"), history(count)).unwrap();
    dir
}

pub fn whole(store: &Store) -> Vec<Verdict> {
    let mut all = Vec::new();
    for region in ["r0", "r1"] {
        let start = all.len();
        while let page @ [_, ..] =
            &store.page(&region.parse().unwrap(), (all.len() - start) as u64, usize::MAX).unwrap()[..]
        {
            all.extend_from_slice(page);
        }
    }
    all
}

pub fn backup_of(dir: &Path) -> Vec<u8> {
    let mut bytes = Vec::new();
    open(dir).unwrap().0.backup(&mut bytes).unwrap();
    bytes
}

pub fn restore(dir: &Path, cluster: &str, bytes: &[u8]) -> Result<u64, StoreError> {
    fs::write(dir.join("backup"), bytes).unwrap();
    Offline::open_or_create(dir, &topology(cluster, "a"))?.restore(&mut Backup::open(&dir.join("backup"))?)
}

/// Runs a one-member ledger until it has nothing to do, and returns what it showed.
pub fn commit(store: &Store, stored: Stored, next: Verdict) -> Result<Vec<Verdict>, StoreError> {
    let mut ledger = Ledger::new(Roles::of(&topology("test", "a"), &"a".parse().unwrap()), stored, 1);
    ledger.propose(next);
    let mut shown = Vec::new();
    while let Some(action) = ledger.poll() {
        match action {
            Action::Write(batch) => store.write(&batch).map(|()| ledger.on_synced())?,
            Action::Chosen(verdicts) => shown.extend_from_slice(&verdicts),
            _ => {}
        }
    }
    Ok(shown)
}

#[test]
fn a_commit_continues_a_long_history_and_outlasts_a_restart() {
    let dir = preloaded(20_000);
    let (store, stored) = open(dir.path()).unwrap();
    assert_eq!(commit(&store, stored, verdict("r1", 20_001)).unwrap(), [verdict("r1", 20_001)]);
    drop(store);

    let (store, stored) = open(dir.path()).unwrap();
    assert!(stored.heads().eq(&[verdict("r0", 20_000), verdict("r1", 20_001)]));
    assert!(whole(&store).into_iter().eq(history(20_000).chain([verdict("r1", 20_001)])));
    assert_eq!(store.page(&"r0".parse().unwrap(), 6, 2).unwrap(), [verdict("r0", 7), verdict("r0", 8)]);
    assert_eq!(store.page(&"r0".parse().unwrap(), u64::MAX, 1).unwrap(), []);
    assert_eq!(store.page(&"other".parse().unwrap(), 0, 1).unwrap(), []);
}

#[test]
fn a_proposal_that_does_not_follow_the_head_is_ignored() {
    let dir = preloaded(5);
    let stale_epoch = Verdict { epoch: verdict("r0", 5).epoch, ..verdict("r0", 6) };
    for proposal in [verdict("r0", 5), verdict("r0", 7), stale_epoch] {
        let (store, stored) = open(dir.path()).unwrap();
        assert_eq!(commit(&store, stored, proposal).unwrap(), []);
    }
}

#[derive(Debug)]
struct FailingSyncs(FileBackend, Arc<AtomicBool>);

impl StorageBackend for FailingSyncs {
    fn len(&self) -> Result<u64, BackendError> {
        self.0.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.0.read(offset, out)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.0.set_len(len)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        if self.1.swap(false, Ordering::Relaxed) { Err(io::Error::other("no sync").into()) } else { Ok(()) }
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.0.write(offset, data)
    }
}

#[test]
fn after_one_failed_sync_no_write_succeeds() {
    let (dir, fail_next) = (preloaded(5), Arc::new(AtomicBool::new(false)));
    let disk = |file| FailingSyncs(FileBackend::new(file), fail_next.clone());
    let (store, stored) = Store::open(dir.path(), &topology("test", "a"), disk).unwrap();
    fail_next.store(true, Ordering::Relaxed);
    for _ in 0..2 {
        assert!(matches!(commit(&store, stored.clone(), verdict("r0", 6)), Err(StoreError::Storage(_))));
    }
    drop(store);
    assert!(whole(&open(dir.path()).unwrap().0).into_iter().eq(history(5)));
}

#[test]
fn a_store_that_is_not_ours_is_refused_and_kept() {
    let dir = preloaded(5);
    let open_as = |cluster, members| Store::open(dir.path(), &topology(cluster, members), FileBackend::new);
    assert!(matches!(open_as("other", "a"), Err(StoreError::OtherCluster { .. })));
    assert!(matches!(open_as("test", "a b c"), Err(StoreError::OtherMembers { .. })));
    let (store, _) = open(dir.path()).unwrap();
    assert!(matches!(open(dir.path()), Err(StoreError::InUse(_))));
    assert!(whole(&store).into_iter().eq(history(5)));
}

#[test]
fn a_store_of_a_later_format_is_refused_and_not_set_aside() {
    let dir = preloaded(5);
    let database = redb::Database::open(dir.path().join("ledger.redb")).unwrap();
    let txn = database.begin_write().unwrap();
    txn.open_table(redb::TableDefinition::<&str, &[u8]>::new("meta"))
        .unwrap()
        .insert("format", &[2][..])
        .unwrap();
    txn.commit().unwrap();
    drop(database);
    assert!(matches!(open(dir.path()), Err(StoreError::Format(2))));
}

#[test]
fn a_verdict_that_rots_under_a_running_server_is_not_served() {
    // Too long for the store's cache to hold its start.
    let (dir, rotten) = (preloaded(100_000), verdict("r0", 77));
    let (store, _) = open(dir.path()).unwrap();
    let (path, record) = (dir.path().join("ledger.redb"), postcard::to_stdvec(&rotten).unwrap());
    let at = fs::read(&path).unwrap().windows(record.len()).position(|bytes| bytes == record).unwrap();
    let last_byte_of_distance = (at + record.len() - 1) as u64;
    fs::File::options().write(true).open(path).unwrap().write_all_at(&[0x41], last_byte_of_distance).unwrap();
    assert!(matches!(store.page(&rotten.region, 70, 10), Err(StoreError::Corrupt(_))));
    assert!(store.backup(io::sink()).is_err());
}

#[test]
fn a_restore_adds_what_is_missing_and_refuses_a_different_past() {
    let bytes = backup_of(preloaded(50).path());
    let dir = preloaded(20);
    assert_eq!(restore(dir.path(), "test", &bytes).unwrap(), 60);
    assert_eq!(restore(dir.path(), "test", &backup_of(preloaded(10).path())).unwrap(), 0);
    assert_eq!(backup_of(dir.path()), bytes);

    let elsewhere = tempdir().unwrap();
    assert!(matches!(restore(elsewhere.path(), "other", &bytes), Err(StoreError::OtherCluster { .. })));

    let forked = tempdir().unwrap();
    let rival = Verdict { evidence: Default::default(), ..verdict("r1", 1) };
    preload(forked.path(), &topology("test", "a"), [rival.clone()].into_iter()).unwrap();
    assert!(matches!(restore(forked.path(), "test", &bytes), Err(StoreError::Misfit { seq: 1, .. })));
    assert_eq!(whole(&open(forked.path()).unwrap().0), [rival]);
}

#[test]
fn the_first_formats_still_open() {
    let dir = tempdir().unwrap();
    fs::write(dir.path().join("ledger.redb"), include_bytes!("../fixtures/ledger-v1.redb")).unwrap();
    let (store, stored) = open(dir.path()).unwrap();
    assert!(whole(&store).into_iter().eq(history(3)));
    // The file was taken between a vote for this verdict and the news of its choice.
    let rival = Verdict { evidence: Default::default(), ..verdict("r0", 4) };
    assert_eq!(commit(&store, stored, rival).unwrap(), [verdict("r0", 4)]);

    let dir = tempdir().unwrap();
    assert_eq!(restore(dir.path(), "test", include_bytes!("../fixtures/backup-v1.jsonl")).unwrap(), 6);
    assert!(whole(&open(dir.path()).unwrap().0).into_iter().eq(history(3)));
}

/// Overwrites a run of bytes, and perhaps cuts off the end.
fn damage(bytes: &mut Vec<u8>, at: prop::sample::Index, junk: &[u8], cut: bool) {
    let start = at.index(bytes.len());
    bytes[start..].iter_mut().zip(junk).for_each(|(byte, junk)| *byte ^= junk);
    if cut {
        bytes.truncate(start.max(1));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn a_damaged_store_is_whole_or_set_aside(at: prop::sample::Index, junk: Vec<u8>, cut: bool) {
        let dir = preloaded(500);
        let mut bytes = fs::read(dir.path().join("ledger.redb")).unwrap();
        damage(&mut bytes, at, &junk, cut);
        fs::write(dir.path().join("ledger.redb"), bytes).unwrap();
        let (store, stored) = open(dir.path()).unwrap();
        if dir.path().join("ledger.redb.corrupt-1").exists() {
            prop_assert_eq!((stored, whole(&store)), (Stored::default(), Vec::new()));
        } else {
            prop_assert!(whole(&store).into_iter().eq(history(500)));
        }
    }

    #[test]
    fn nothing_is_taken_from_a_damaged_backup(at: prop::sample::Index, junk: Vec<u8>, cut: bool) {
        let (dir, good) = (tempdir().unwrap(), include_bytes!("../fixtures/backup-v1.jsonl"));
        let mut bytes = good.to_vec();
        damage(&mut bytes, at, &junk, cut);
        let restored = restore(dir.path(), "test", &bytes);
        prop_assert_eq!(restored.is_ok(), bytes.trim_ascii_end() == good.trim_ascii_end());
        let expected = history(if restored.is_ok() { 3 } else { 0 });
        prop_assert!(whole(&open(dir.path()).unwrap().0).into_iter().eq(expected));
    }
}
