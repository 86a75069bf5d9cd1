//! Damage anywhere is found, gives no wrong answer, and is repaired from this disk or by a few slots from a peer.

use std::fs;
use std::path::Path;

use floodwatch_ledger::{Gap, Meta, Slot, Write};
use floodwatch_store::{Founding, Store, StoreError};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::{TempDir, tempdir};

use crate::server::{REGIONS, Server, copy_of, expected, files, history, keep_up, me, open, region};

const VERDICTS: u64 = 200;

/// With all of it settled, so that the journal repairs nothing.
fn whole() -> TempDir {
    let dir = tempdir().unwrap();
    let mut server = Server::with(dir.path(), VERDICTS - 1);
    server.store.keep(b"floods").unwrap();
    keep_up(&server.store).unwrap();
    server.commit().unwrap();
    keep_up(&server.store).unwrap();
    dir
}

fn edit(dir: &Path, name: &str, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(dir.join(name)).unwrap();
    edit(&mut bytes);
    fs::write(dir.join(name), bytes).unwrap();
}

/// Does what the log does, and returns how many slots it fetched.
fn repair(store: &Store, meta: &Meta, peer: &Store) -> usize {
    let mut fetched = 0;
    loop {
        keep_up(store).unwrap();
        let gaps = store.damaged();
        if gaps.is_empty() {
            return fetched;
        }
        for gap in gaps {
            let slots = peer.load(gap.first..=gap.last.number);
            assert_eq!(slots.last().unwrap().link(), gap.last);
            fetched += slots.len();
            store.write(&Write { meta: meta.clone(), checkpoint: None, slots }).unwrap();
        }
    }
}

fn assert_whole(store: &Store, peer: &Store, what: &str) {
    for name in REGIONS {
        assert!(history(store, name).expect(what) == expected(name, VERDICTS), "{what}");
    }
    assert!(
        store.search(&Default::default(), None, usize::MAX).expect(what)
            == peer.search(&Default::default(), None, usize::MAX).unwrap(),
        "{what}"
    );
}

#[test]
fn a_flipped_bit_in_any_file_costs_one_slot_at_most() {
    let (original, mut rng) = (whole(), SmallRng::seed_from_u64(7));
    let peer = copy_of(original.path());
    let (peer, intact) = open(peer.path());
    for (name, bytes) in
        files(original.path()).into_iter().filter(|(_, bytes)| bytes.iter().any(|&byte| byte != 0))
    {
        let used: Vec<_> = (0..bytes.len()).filter(|&at| bytes[at] != 0).collect();
        // The last bytes are the newest record, slot or row.
        for at in [used[0], used[used.len() - 1]]
            .into_iter()
            .chain((0..6).map(|_| used[rng.random_range(0..used.len())]))
        {
            let (dir, what) = (copy_of(original.path()), format!("byte {at} of {name}"));
            edit(dir.path(), &name, |bytes| bytes[at] ^= 1 << (at % 8));
            let (store, stored) = open(dir.path());
            assert_eq!((&stored.meta, &stored.checkpoint), (&intact.meta, &intact.checkpoint), "{what}");
            assert_eq!((store.kept(), store.ledger()), (b"floods".into(), peer.ledger()), "{what}");
            match history(&store, "r0") {
                Ok(verdicts) => assert!(verdicts == expected("r0", VERDICTS), "{what}"),
                Err(error) => assert!(matches!(error, StoreError::Incomplete), "{what}: {error}"),
            }
            assert!(repair(&store, &stored.meta.unwrap(), &peer) <= 1, "{what}");
            assert_whole(&store, &peer, &what);
            assert_eq!(store.damage().found(), store.damage().repaired(), "{what}");
        }
    }
}

#[test]
fn the_scrub_finds_damage_that_nobody_asks_for() {
    let original = whole();
    let peer = copy_of(original.path());
    let (peer, _) = open(peer.path());
    type Harm = fn(&mut Vec<u8>);
    let harms: [(_, Harm); 3] = [
        ("a flip", |bytes| bytes[40] ^= 1),
        ("zeros", |bytes| bytes[..1024].fill(0)),
        ("a cut", |bytes| bytes.truncate(bytes.len() / 2)),
    ];
    for name in ["slots", "places", "index-of-r1", "index-begins", "index-ends", "index-keys"] {
        for (harm, apply) in harms {
            let (dir, what) = (copy_of(original.path()), format!("{harm} in {name}"));
            edit(dir.path(), &format!("log/{name}"), apply);
            let (store, stored) = open(dir.path());
            repair(&store, &stored.meta.unwrap(), &peer);
            assert!(store.damage().found() > 0, "{what}");
            assert_whole(&store, &peer, &what);
        }
    }
}

#[test]
fn a_disk_that_has_lost_its_journal_still_knows_that_it_is_not_new() {
    let dir = whole();
    let ledger = open(dir.path()).0.ledger();
    ["a", "b"].iter().for_each(|half| edit(dir.path(), &format!("log/journal-{half}"), Vec::clear));
    let (store, stored) = open(dir.path());
    assert_eq!((stored.meta, store.ledger(), store.damage().found()), (None, ledger, 1));
    assert!(ledger.is_some() && store.load(1..=9).is_empty());

    drop(store);
    edit(dir.path(), "log/ledger", Vec::clear);
    let (store, stored) = open(dir.path());
    assert!(store.ledger().is_some());
    Founding::on_what_is_left(&store, &stored).unwrap().finish([me()]).unwrap();
    assert!(history(&store, "r0").unwrap() == expected("r0", VERDICTS));
}

/// A server that lost the slot of verdict 101, which no peer has, before it had indexed it.
fn with_a_lost_slot(dir: &Path) -> (Server, Slot) {
    let mut server = Server::with(dir, VERDICTS);
    let lost = server.store.load(102..=102).remove(0);
    server.ledger.on_damaged(Gap { first: lost.number(), last: lost.link() });
    server.tick().and_then(|()| keep_up(&server.store)).unwrap();
    (server, lost)
}

#[test]
fn a_slot_that_is_lost_everywhere_costs_readers_only_its_own_verdicts() {
    let dir = tempdir().unwrap();
    let (server, lost) = with_a_lost_slot(dir.path());
    drop(server);
    let (store, stored) = open(dir.path());
    let (r0, all) = (region("r0"), expected("r0", VERDICTS));
    assert_eq!(store.verdicts(&r0, 0, 1000).unwrap(), all[..100]);
    assert!(matches!(store.verdicts(&r0, 100, 1000), Err(StoreError::Incomplete)));
    assert_eq!(store.verdicts(&r0, 101, 1000).unwrap(), all[101..]);

    let search = |before: Option<&str>| {
        store.search(&Default::default(), before.map(|id| id.parse().unwrap()).as_ref(), 1000)
    };
    let newest = search(None).unwrap();
    assert_eq!((newest.attacks.len(), newest.next), (196, "r0-103-1".parse().ok()));
    assert!(matches!(search(Some("r0-103-1")), Err(StoreError::Incomplete)));
    assert_eq!(search(Some("r1-99-2")).unwrap().attacks.len(), 199);
    assert!(matches!(store.attack(&"r0-101-1".parse().unwrap()), Err(StoreError::Incomplete)));
    keep_up(&store).unwrap();
    assert_eq!(store.damage().found(), 0);

    let mut meta = stored.meta.unwrap();
    meta.fill_up_to(lost.number(), &[]);
    store.write(&Write { meta, checkpoint: None, slots: vec![lost] }).and_then(|()| keep_up(&store)).unwrap();
    assert_eq!(history(&store, "r0").unwrap(), all);
    assert_eq!(search(None).unwrap().attacks.len(), 400);
}

#[test]
fn a_slot_that_is_lost_everywhere_stops_no_backup_and_no_search() {
    let (dir, restored) = (tempdir().unwrap(), tempdir().unwrap());
    let (server, lost) = with_a_lost_slot(dir.path());
    assert!(server.store.backup(&[], u64::MAX, [], Vec::new()).is_err(), "another server may have it");
    let hole = [Gap { first: lost.number(), last: lost.link() }];
    server.store.on_lost(&hole);
    let path = dir.path().join("backup");
    assert_eq!(
        server.store.backup(&[], u64::MAX, [], std::fs::File::create(&path).unwrap()).unwrap(),
        2 * VERDICTS - 2
    );

    let (store, _) = open(restored.path());
    let mut backup = floodwatch_store::Backup::open(&path).unwrap();
    assert_eq!(backup.verdicts().unwrap().flatten().count() as u64, 2 * VERDICTS - 2);
    let founding = backup.found(&store).unwrap();
    assert_eq!(founding.seq(&region("r0")), VERDICTS);
    assert_eq!(founding.finish([me()]).unwrap().meta.unwrap().missing(), hole);
    store.on_lost(&hole);
    keep_up(&store).unwrap();
    assert_eq!(store.verdicts(&region("r0"), 101, 1000).unwrap(), expected("r0", VERDICTS)[101..]);
    let all = store.search(&Default::default(), None, 1000).unwrap();
    assert_eq!((all.attacks.len(), all.next, all.is_incomplete), (396, None, true));
}

#[test]
fn what_was_added_to_the_kept_bytes_lasts_until_they_are_replaced() {
    let dir = tempdir().unwrap();
    let (store, _) = open(dir.path());
    store.keep(b"one").unwrap();
    [b" two", b" six"].into_iter().for_each(|more| store.keep_more(more).unwrap());
    assert_eq!(open(copy_of(dir.path()).path()).0.kept(), b"one two six");

    let path = dir.path().join("log/kept-sequel");
    let left_by_a_crash = fs::read(&path).unwrap();
    store.keep(b"ten").unwrap();
    fs::write(path, left_by_a_crash).unwrap();
    assert_eq!(store.kept(), b"ten");
}
