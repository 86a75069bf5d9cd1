//! A slot that is lost everywhere costs a recovery only what it held.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use floodwatch_ledger::{Gap, Slot};
use floodwatch_model::mitigation::OrderKind;
use floodwatch_model::verdict::Ruling;
use floodwatch_record::{Entry, Given, Record};
use floodwatch_store::{Backup, Founding, Store, Upkeep};
use tempfile::{NamedTempFile, TempDir, tempdir};

use crate::backups::backup_of;
use crate::server::{Server, copy_of, expected, keep_up, me, open, record, region};

/// Stops it with nothing left in the journal but an empty slot.
pub fn stop(mut server: Server) {
    for _ in 0..2 {
        keep_up(&server.store).unwrap();
        server.commit_these([]);
    }
}

/// Damages that slot in a stopped server's folder.
pub fn lose(dir: &Path, number: u64) -> Gap {
    let slot = slot(&open(dir).0, number);
    let mut bytes = fs::read(dir.join("log/slots")).unwrap();
    while let Some(at) = bytes.windows(slot.bytes().len()).position(|it| it == slot.bytes()) {
        bytes[at + 40] ^= 1;
    }
    fs::write(dir.join("log/slots"), bytes).unwrap();
    Gap { first: number, last: slot.link() }
}

fn slot(store: &Store, number: u64) -> Slot {
    store.load(number..=number).remove(0)
}

pub fn recover(dir: &Path) -> Server {
    let (store, stored) = open(dir);
    Founding::on_what_is_left(&store, &stored).unwrap().finish([me()]).unwrap();
    drop(store);
    let server = Server::with(dir, 0);
    keep_up(&server.store).unwrap();
    server
}

fn backup_for_recovery(dir: &Path) -> Backup {
    let ((store, stored), file) = (open(dir), NamedTempFile::new().unwrap());
    store.backup_for_recovery(&stored, [], file.as_file()).unwrap();
    Backup::open(file.path()).unwrap()
}

/// Slot n + 1 has verdict n.
#[track_caller]
fn assert_lacks_only(server: &Server, lost: &[u64], count: u64) {
    assert_eq!(server.seq(), count);
    for verdict in expected("r0", count) {
        let own = server.store.verdicts(&region("r0"), verdict.seq - 1, 1).ok();
        assert_eq!(own, (!lost.contains(&verdict.seq)).then(|| vec![verdict]));
    }
    assert_eq!(server.store.missing(), lost.len() as u64);
    assert!(server.state.region(&region("r0")).open().is_empty());
}

#[test]
fn a_recovery_keeps_all_after_lost_slots_that_no_checkpoint_covers() {
    let dir = tempdir().unwrap();
    stop(Server::with(dir.path(), 30));
    // An end, and a begin with its end.
    [11, 20, 21].into_iter().for_each(|number| _ = lose(dir.path(), number));
    let (empty, mut backup) = (tempdir().unwrap(), backup_for_recovery(dir.path()));
    assert_lacks_only(&recover(dir.path()), &[10, 19, 20], 30);

    backup.found(&open(empty.path()).0).unwrap().finish([me()]).unwrap();
    let server = Server::with(empty.path(), 0);
    keep_up(&server.store).unwrap();
    assert_lacks_only(&server, &[10, 19, 20], 30);
}

#[test]
fn an_attack_whose_end_is_lost_is_not_open_beside_a_later_one_on_its_victim() {
    let dir = tempdir().unwrap();
    let mut server = Server::with(dir.path(), 2);
    let mut third = record("r0", 3);
    third.began.truncate(1);
    server.commit_these([third]);
    stop(server);
    lose(dir.path(), 3);
    let state = recover(dir.path()).state;
    let open: Vec<_> = state.region(&region("r0")).open().keys().map(|key| (key.seq, key.place)).collect();
    assert_eq!(open, [(1, 2), (3, 1)], "nothing says that the second is over");
    assert!(state.region(&region("r1")).is_alarm_open());
}

#[test]
fn an_alarm_whose_attacks_all_began_in_a_hole_is_closed() {
    let dir = tempdir().unwrap();
    let mut server = Server::with(dir.path(), 3);
    server.commit_these([Record { status: Ruling::Attack, ended: Vec::new(), ..record("r0", 4) }]);
    stop(server);
    lose(dir.path(), 4);
    let server = recover(dir.path());
    assert!(server.seq() == 5 && !server.state.region(&region("r0")).is_alarm_open());
    assert_eq!(server.store.verdicts(&region("r0"), 3, 9).unwrap().len(), 2);
}

#[test]
fn no_later_attack_takes_the_id_of_a_lost_one_that_an_order_names() {
    let dir = tempdir().unwrap();
    let mut server = Server::with(dir.path(), 3);
    server.propose_entries([Entry::Order(Given {
        nonce: [1; 16],
        kind: OrderKind::Confirm,
        prefix: None,
        attack: "r0-3-1".parse().ok(),
        by: "alice".into(),
        note: None,
        at: record("r0", 3).epoch.start(),
        expires: None,
        up_to: Default::default(),
        only: None,
        approves: None,
        seen: None,
        shown: None,
        is_old_release: false,
    })]);
    server.tick().and_then(|()| server.tick()).unwrap();
    stop(server);
    lose(dir.path(), 4);
    let server = recover(dir.path());
    assert_eq!(server.seq(), 4);
    assert!(server.store.verdicts(&region("r0"), 2, 1).is_err());
    assert_eq!(server.store.verdicts(&region("r0"), 3, 1).unwrap()[0].status, Ruling::Clear);
}

/// A copy after 5 verdicts, and the server after 30, which has lost the slot of verdict 10.
fn behind_and_ahead() -> (TempDir, TempDir, Server) {
    let dir = tempdir().unwrap();
    let mut server = Server::with(dir.path(), 5);
    let behind = copy_of(dir.path());
    (5..30).for_each(|_| server.commit().unwrap());
    let hole = Gap { first: 11, last: slot(&server.store, 11).link() };
    server.ledger.on_damaged(hole);
    server.tick().unwrap();
    server.store.on_lost(&[hole]);
    (behind, dir, server)
}

#[test]
fn a_backup_with_a_hole_takes_a_disk_from_before_the_hole_to_its_end() {
    let (behind, _dir, ahead) = behind_and_ahead();
    let further = copy_of(behind.path());
    backup_of(&ahead.store).mend(&open(behind.path()).0).unwrap();
    {
        let (store, stored) = open(behind.path());
        let left = Founding::on_what_is_left(&store, &stored).unwrap();
        assert_eq!(left.skipped(), [], "the backup's checkpoint covers it");
        assert_eq!(left.state().checkpoint(), ahead.state.checkpoint());
    }
    backup_for_recovery(behind.path()).mend(&open(further.path()).0).unwrap();
    [behind, further].iter().for_each(|dir| assert_lacks_only(&recover(dir.path()), &[10], 30));
}

#[test]
fn a_vote_fills_the_hole_of_a_backup_only_if_it_won() {
    for has_won in [true, false] {
        let (behind, _dir, ahead) = behind_and_ahead();
        let mut server = Server::with(behind.path(), 4);
        let number = server.ledger.head().number + 1;
        assert_eq!((number, server.ledger.head()), (11, slot(&ahead.store, 10).link()));
        if !has_won {
            server.state.apply(&Entry::Verdict(record("r0", 11)));
        }
        server.show_and_die();
        backup_of(&ahead.store).mend(&open(behind.path()).0).unwrap();
        assert_lacks_only(&recover(behind.path()), if has_won { &[] } else { &[10] }, 30);
    }
}

#[test]
fn a_lost_slot_that_turns_up_is_taken_unless_its_numbers_were_given_up() {
    let (dir, empty) = (tempdir().unwrap(), tempdir().unwrap());
    let mut server = Server::with(dir.path(), 4);
    // No log puts two in a slot. Without an index, one of these numbers is used again, as by a recovery of 0.6.0.
    server.commit_these([record("r1", 5), record("r1", 6)]);
    server.commit_these([record("r0", 5)]);
    server.commit_these([record("r0", 6)]);
    let mut backup = backup_of(&server.store);
    stop(server);
    let [_, last_of_r1] = [3, 6].map(|number| lose(dir.path(), number));
    backup_for_recovery(dir.path()).found(&open(empty.path()).0).unwrap().finish([me()]).unwrap();
    assert_eq!(backup.mend(&recover(dir.path()).store).unwrap().0, 2);

    let mut server = Server::with(empty.path(), 0);
    assert_eq!(backup.mend(&server.store).unwrap().0, 1);
    assert_eq!(backup.given_up, [last_of_r1]);
    server.commit_these([record("r1", 7)]);
    backup.mend(&server.store).unwrap();
    assert_eq!(backup.given_up, [last_of_r1]);
}

#[test]
fn a_search_goes_past_a_slot_that_was_lost_after_it_was_indexed_and_says_so() {
    let dir = tempdir().unwrap();
    stop(Server::with(dir.path(), 30));
    let mut server = Server::with(dir.path(), 0);
    // A begin, and the end of other attacks.
    let holes = [12, 21].map(|first| Gap { first, last: slot(&server.store, first).link() });
    holes.into_iter().for_each(|hole| server.ledger.on_damaged(hole));
    server.tick().unwrap();
    let (store, began) = (&server.store, Instant::now());
    store.on_lost(&holes);
    let (mut upkeep, mut now) = (Upkeep::new(store.clone(), began), began);
    while now < began + Duration::from_secs(10) {
        let pages = [4, 36, 100].map(|limit| store.search(&Default::default(), None, limit).unwrap());
        let sizes = pages.each_ref().map(|found| (found.attacks.len(), found.is_incomplete));
        assert_eq!(sizes, [(4, false), (36, false), (56, true)]);
        assert_eq!(
            store.search(&Default::default(), pages[1].next.as_ref(), 100).unwrap().attacks,
            pages[2].attacks[36..]
        );
        assert_eq!(pages[2].attacks.iter().filter(|attack| attack.ended_ms.is_none()).count(), 4);
        let lost = [9, 10, 19].map(|after| store.lost_verdicts(&region("r0"), after, (30, 0)).unwrap());
        assert_eq!(lost, [0, 1, 1]);
        now = upkeep.step(now).unwrap();
    }
}

#[test]
#[should_panic(expected = "left: Damaged")]
fn limit_a_lost_slot_that_no_checkpoint_covers_stops_a_start_until_a_recovery() {
    let dir = tempdir().unwrap();
    stop(Server::with(dir.path(), 4));
    lose(dir.path(), 3);
    Server::with(dir.path(), 0);
}

#[test]
fn a_recovery_never_frees_the_number_of_a_regions_last_verdict_with_or_without_an_index() {
    let (dir, empty) = (tempdir().unwrap(), tempdir().unwrap());
    stop(Server::with(dir.path(), 4));
    lose(dir.path(), 5);
    backup_for_recovery(dir.path()).found(&open(empty.path()).0).unwrap().finish([me()]).unwrap();
    for server in [recover(dir.path()), Server::with(empty.path(), 0)] {
        keep_up(&server.store).unwrap();
        assert_eq!(server.seq(), 5);
        assert!(server.store.verdicts(&region("r0"), 3, 1).is_err());
    }
}
