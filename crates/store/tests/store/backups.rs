//! Backups, and what is done to a stopped server's folder.

use std::fs;

use floodwatch_ledger::Proposal;
use floodwatch_store::{Backup, Folder, Founding, Store, StoreError};
use tempfile::{NamedTempFile, tempdir};

use crate::formats::fixture;
use crate::server::{REGIONS, Server, cluster, copy_of, expected, files, history, keep_up, me, open};

pub fn backup_of(store: &Store) -> Backup {
    let file = NamedTempFile::new().unwrap();
    store.backup(&[], u64::MAX, [], file.as_file()).unwrap();
    Backup::open(file.path()).unwrap()
}

#[test]
fn a_backup_founds_a_new_ledger_that_goes_on() {
    let (source, dir) = (tempdir().unwrap(), tempdir().unwrap());
    let source = Server::with(source.path(), 51).store;
    let mut backup = backup_of(&source);
    assert_eq!(backup.verdicts().unwrap().count(), 102);
    backup.found(&open(dir.path()).0).unwrap().finish([me()]).unwrap();
    let store = Server::with(dir.path(), 1).store;
    assert_eq!(history(&store, "r0").unwrap(), expected("r0", 52));
    assert!(
        store.search(&Default::default(), None, 1).unwrap().attacks[0].ended_ms.is_some()
            && store.ledger() != source.ledger()
    );
    assert_eq!(backup.mend(&store).unwrap().0, 0, "it is the beginning of this history");
}

#[test]
fn a_backup_mends_a_disk_and_extends_it_for_a_recovery() {
    let dir = tempdir().unwrap();
    let mut server = Server::with(dir.path(), 20);
    keep_up(&server.store).unwrap();
    server.commit().unwrap();
    let behind = copy_of(dir.path());
    (0..9).for_each(|_| server.commit().unwrap());
    let mut bytes = fs::read(behind.path().join("log/slots")).unwrap();
    bytes[500] ^= 1;
    fs::write(behind.path().join("log/slots"), bytes).unwrap();

    let (store, stored) = open(behind.path());
    assert_eq!(backup_of(&server.store).mend(&store).unwrap().0, 10);
    Founding::on_what_is_left(&store, &stored).unwrap().finish([me()]).unwrap();
    assert_eq!(history(&store, "r1").unwrap(), expected("r1", 30));
    assert_ne!(store.ledger(), server.store.ledger());
}

#[test]
fn attacks_that_a_recovery_gave_up_leave_nothing_in_the_index() {
    let dir = tempdir().unwrap();
    let mut server = Server::with(dir.path(), 0);
    for _ in 0..20 {
        // With these, the ends that are given up lie in slots that the new history does not have yet.
        for _ in 0..3 {
            server.ledger.propose(Proposal { after: server.ledger.head(), rank: 0, entries: Vec::new() });
            server.tick().unwrap();
        }
        server.commit().unwrap();
    }
    for _ in 0..2 {
        keep_up(&server.store).and_then(|()| server.commit()).unwrap();
    }
    drop(server);
    let mut bytes = fs::read(dir.path().join("log/slots")).unwrap();
    let middle = bytes.len() / 4;
    bytes[middle] ^= 1;
    fs::write(dir.path().join("log/slots"), bytes).unwrap();
    ["a", "b"].iter().for_each(|half| fs::write(dir.path().join(format!("log/journal-{half}")), "").unwrap());
    let (store, stored) = open(dir.path());
    Founding::on_what_is_left(&store, &stored).unwrap().finish([me()]).unwrap();
    drop(store);

    let mut server = Server::with(dir.path(), 1);
    assert!(server.seq() < 20);
    for _ in 0..2 {
        server.commit().and_then(|()| keep_up(&server.store)).unwrap();
        let newest = server.store.search(&Default::default(), None, 1).unwrap().attacks.remove(0);
        assert_eq!(newest.ended_ms.is_none(), server.seq() % 2 == 1);
    }
}

#[test]
fn a_stopped_servers_backup_keeps_its_vote_for_a_recovery_and_for_nothing_else() {
    let (dead, file) = (tempdir().unwrap(), NamedTempFile::new().unwrap());
    let server = Server::with(dead.path(), 5);
    let [behind, ahead] = [(); 2].map(|()| copy_of(dead.path()));
    server.show_and_die();
    let (store, stored) = open(dead.path());
    assert_eq!(store.backup_for_recovery(&stored, [], file.as_file()).unwrap(), 10);
    let mut backup = Backup::open(file.path()).unwrap();

    let empty = tempdir().unwrap();
    let (store, _) = open(empty.path());
    backup.found(&store).unwrap().finish([me()]).unwrap();
    assert_eq!(history(&store, "r0").unwrap(), expected("r0", 6));

    let (store, stored) = open(behind.path());
    assert_eq!(backup.mend(&store).unwrap(), (1, store.head().number));
    Founding::on_what_is_left(&store, &stored).unwrap().finish([me()]).unwrap();
    assert_eq!(history(&store, "r0").unwrap(), expected("r0", 6));

    // Here another slot won.
    let mut server = Server::with(ahead.path(), 0);
    server.ledger.propose(Proposal { after: server.ledger.head(), rank: 1, entries: Vec::new() });
    server.tick().and_then(|()| server.commit()).unwrap();
    assert_eq!(backup.mend(&server.store).unwrap().0, 0);
}

#[test]
fn a_backup_of_another_ledger_with_the_same_name_is_refused() {
    let dirs = [(); 2].map(|()| tempdir().unwrap());
    let (ours, theirs) = (Server::with(dirs[0].path(), 5).store, Server::with(dirs[1].path(), 9).store);
    let before = files(dirs[0].path())["log/slots"].clone();
    for mut backup in [backup_of(&theirs), Backup::open(&fixture("backup-v1.jsonl")).unwrap()] {
        assert!(matches!(backup.mend(&ours), Err(StoreError::Foreign(_))));
    }
    assert!(files(dirs[0].path())["log/slots"] == before);
}

/// As 0.3.0 wrote it, once each region had that many verdicts.
fn old_backup(count: u64) -> Backup {
    let lines = fs::read_to_string(fixture("backup-v1.jsonl")).unwrap();
    let mut lines = lines.split_inclusive('\n');
    let mut text = lines.next().unwrap().to_owned();
    let mut verdict: serde_json::Value = lines.next().unwrap().parse().unwrap();
    for (region, seq) in REGIONS.into_iter().flat_map(|region| (1..=count).map(move |seq| (region, seq))) {
        (verdict["region"], verdict["seq"], verdict["epoch"]) = (region.into(), seq.into(), (9 * seq).into());
        text += &format!("{verdict}\n");
    }
    let file = NamedTempFile::new().unwrap();
    fs::write(&file, format!("{text}{{\"blake3\":\"{}\"}}\n", blake3::hash(text.as_bytes()))).unwrap();
    Backup::open(file.path()).unwrap()
}

#[test]
fn a_backup_from_before_the_upgrade_supplies_the_slots_that_were_made_of_its_verdicts() {
    let dir = tempdir().unwrap();
    let (store, _) = open(dir.path());
    old_backup(900).found(&store).unwrap().finish([me()]).unwrap();
    let whole = REGIONS.map(|name| history(&store, name).unwrap());
    drop(store);
    let mut bytes = fs::read(dir.path().join("log/slots")).unwrap();
    let half = bytes.len() / 2;
    bytes[..half].fill(0);
    fs::write(dir.path().join("log/slots"), bytes).unwrap();

    let (store, _) = open(dir.path());
    assert!(old_backup(800).mend(&store).unwrap().0 > 0);
    assert!(REGIONS.map(|name| history(&store, name).unwrap()) == whole);
}

#[test]
fn a_backup_that_is_cut_short_changed_or_of_a_later_format_is_refused() {
    let (whole, file) =
        (fs::read_to_string(fixture("backup-v2.jsonl")).unwrap(), NamedTempFile::new().unwrap());
    let open = |text: &str| fs::write(&file, text).map(|()| Backup::open(file.path())).unwrap();
    for end in whole.match_indices('\n').map(|(at, _)| at + 1).chain([0, 50]).filter(|&end| end < whole.len())
    {
        assert!(matches!(open(&whole[..end]), Err(StoreError::BadBackup(_))));
    }
    assert!(matches!(open(&whole.replace("acme", "acmf")), Err(StoreError::BadBackup(_))));
    assert!(matches!(open(r#"{"floodwatch_backup":9}"#), Err(StoreError::LaterFormat)));
}

#[test]
fn reading_a_crashed_folder_replays_its_journal_and_writes_nothing() {
    let dir = copy_of(&fixture("data-v2"));
    let before = files(dir.path());
    let (store, _) = Store::open(Folder::read_only(dir.path()).unwrap(), &cluster()).unwrap();
    assert_eq!(backup_of(&store).verdicts().unwrap().count(), 18);
    store.scrub().unwrap();
    assert!(store.damage().found() == 0 && files(dir.path()) == before);
}

#[test]
fn a_running_servers_folder_stays_locked_when_its_lock_file_is_removed() {
    let dir = tempdir().unwrap();
    let _server = Server::with(dir.path(), 1);
    fs::remove_file(dir.path().join("ledger.lock")).unwrap();
    assert!(matches!(Folder::read_only(dir.path()), Err(StoreError::InUse(_))));
    assert!(matches!(Folder::writable(dir.path()), Err(StoreError::InUse(_))));
}

#[test]
fn a_backup_ends_at_the_slot_whose_configuration_it_was_given() {
    let dir = tempfile::tempdir().unwrap();
    // Slot n + 1 has verdict n of two regions.
    assert_eq!(Server::with(dir.path(), 9).store.backup(&[], 5, [], Vec::new()).unwrap(), 8);
}

#[test]
fn files_of_any_size_come_back_whole_and_are_not_taken_for_verdicts() {
    let (dir, out) = (tempfile::tempdir().unwrap(), tempfile::NamedTempFile::new().unwrap());
    let file = |len: usize| floodwatch_store::BackedUpFile {
        name: format!("of {len} bytes"),
        bytes: (0..len).map(|place| (place % 251) as u8).collect(),
    };
    let files = [1, 1 << 20, 17 << 20, 5].map(file);
    let verdicts = Server::with(dir.path(), 9).store.backup(&[], u64::MAX, files.clone(), out.as_file());
    let mut backup = Backup::open(out.path()).unwrap();
    assert!(backup.files().unwrap().map(Result::unwrap).eq(files));
    assert_eq!(backup.verdicts().unwrap().map(Result::unwrap).count() as u64, verdicts.unwrap());
}
