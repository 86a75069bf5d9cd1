//! What readers get.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use floodwatch_ledger::{Gap, LedgerId, Link, Slot, Write};
use floodwatch_model::attack::AttackId;
use floodwatch_record::Entry;
use floodwatch_store::{Folder, Founding, Store, StoreError, Upkeep};
use redb::backends::FileBackend;
use redb::{BackendError, StorageBackend};
use tempfile::tempdir;

use crate::server::{REGIONS, Server, cluster, expected, history, keep_up, me, open, record, region};

fn id(text: &str) -> AttackId {
    text.parse().unwrap()
}

#[test]
fn verdicts_and_attacks_are_found_at_once_and_after_a_restart() {
    let dir = tempdir().unwrap();
    let check = |store: &Store| {
        REGIONS.iter().for_each(|name| assert_eq!(history(store, name).unwrap(), expected(name, 301)));
        assert_eq!(store.verdicts(&region("r1"), 7, 2).unwrap(), expected("r1", 9)[7..]);
        let few = store.few_slots(7, 1000).unwrap();
        assert!((4..12).contains(&few.len()) && store.slots(7).unwrap().starts_with(&few));
        assert!(store.verdicts(&region("r9"), 0, 9).unwrap().is_empty());
        assert!(store.verdicts(&region("r0"), u64::MAX, 9).unwrap().is_empty());

        let ended = store.attack(&id("r1-7-2")).unwrap().unwrap();
        assert_eq!((ended.victim.unwrap().to_string(), ended.peak_pps), ("192.0.2.2/32".into(), 8));
        assert_eq!(ended.ended_ms.unwrap().0, ended.began_ms.0 + 50);
        assert_eq!(store.attack(&id("r0-301-1")).unwrap().unwrap().ended_ms, None);
        for absent in ["r0-8-1", "r0-7-3", "r0-7-4000000000", "r0-302-1", "r9-1-1"] {
            assert_eq!(store.attack(&id(absent)).unwrap(), None, "{absent}");
        }
        let ids = |before: Option<&AttackId>, limit| -> Vec<_> {
            store
                .search(&Default::default(), before, limit)
                .unwrap()
                .attacks
                .iter()
                .map(|attack| attack.id.to_string())
                .collect()
        };
        assert_eq!(ids(None, 3), ["r1-301-2", "r1-301-1", "r0-301-2"]);
        assert_eq!(ids(Some(&id("r0-3-2")), 9), ["r0-3-1", "r1-1-2", "r1-1-1", "r0-1-2", "r0-1-1"]);
        assert_eq!(store.damage().found(), 0);
    };
    check(&Server::with(dir.path(), 301).store);
    let (store, _) = open(dir.path());
    keep_up(&store).unwrap();
    drop(store);
    check(&open(dir.path()).0);
}

#[test]
fn a_history_with_a_gap_is_not_vouched_for_until_it_is_filled_from_the_end() {
    let (full, wiped) = (tempdir().unwrap(), tempdir().unwrap());
    let source = Server::with(full.path(), 3000);
    let (store, head) = (open(wiped.path()).0, source.store.head());
    let gap = Gap { first: 1, last: head };
    let mut write = Write::found(LedgerId([1; 16]), [me()], (head, source.state.checkpoint().into()), &[gap]);
    store.write(&write).unwrap();
    keep_up(&store).unwrap();
    assert!(matches!(history(&store, "r0"), Err(StoreError::Incomplete)));
    assert!(matches!(store.search(&Default::default(), None, 1), Err(StoreError::Incomplete)));
    assert!(store.backup(&[], u64::MAX, [], Vec::new()).is_err() && store.load(1..=head.number).is_empty());
    assert_eq!((store.missing(), store.damage().found()), (head.number, 0));

    let (mut last, mut pages) = (head, 0);
    while last != Link::default() {
        write.slots = source.store.load(1..=last.number);
        assert_eq!(write.slots.last().map(Slot::link), Some(last));
        (last, pages) = (write.slots[0].prev(), pages + 1);
        store.write(&write).unwrap();
    }
    write.meta.fill_up_to(head.number, &[]);
    store.write(&write).unwrap();
    keep_up(&store).unwrap();
    assert!(pages > 1);
    assert_eq!(history(&store, "r1").unwrap(), expected("r1", 3000));
}

#[derive(Debug, Default)]
struct Tally {
    bytes_read: AtomicUsize,
    syncs: AtomicUsize,
}

#[derive(Debug)]
struct Counted(FileBackend, Arc<Tally>);

impl StorageBackend for Counted {
    fn len(&self) -> Result<u64, BackendError> {
        self.0.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.1.bytes_read.fetch_add(out.len(), Relaxed);
        self.0.read(offset, out)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.0.set_len(len)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.1.syncs.fetch_add(1, Relaxed);
        self.0.sync_data()
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.0.write(offset, data)
    }
}

#[test]
fn a_start_reads_no_more_of_a_long_history_and_a_write_is_one_sync() {
    let read_by_a_start = [10, 100_000].map(|count| {
        let (dir, tally) = (tempdir().unwrap(), Arc::<Tally>::default());
        let (store, _) = open(dir.path());
        let mut founding = Founding::anew(&store).unwrap();
        // Without attacks, whose last few thousand a checkpoint remembers.
        let plain =
            |seq| floodwatch_record::Record { began: Vec::new(), ended: Vec::new(), ..record("r0", seq) };
        (1..=count).for_each(|seq| founding.push(&Entry::Verdict(plain(seq))).unwrap());
        let meta = founding.finish([me()]).unwrap().meta.unwrap();
        Upkeep::finish(&store).unwrap();
        drop(store);

        let counted = tally.clone();
        let folder =
            Folder::writable_on(dir.path(), move |file| Counted(FileBackend::new(file), counted.clone()));
        let (store, _) = Store::open(folder.unwrap(), &cluster()).unwrap();
        assert_eq!(store.verdicts(&region("r0"), count - 1, 9).unwrap(), [plain(count).to_verdict()]);
        let (read, before) = (tally.bytes_read.load(Relaxed), tally.syncs.load(Relaxed));
        let write = Write { meta, checkpoint: None, slots: store.load(1..=1) };
        (0..100).for_each(|_| store.write(&write).unwrap());
        assert_eq!(tally.syncs.load(Relaxed) - before, 100);
        read
    });
    assert!(read_by_a_start[1] < read_by_a_start[0] + 8192, "{read_by_a_start:?}");
}
