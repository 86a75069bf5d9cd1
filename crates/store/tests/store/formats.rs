//! What earlier releases stored opens whole, and what a later one stored is left alone.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use floodwatch_config::Rows;
use floodwatch_migrate::ledger::{self as format1, Ballot, Ruling, Summary, Unsettled, Vote};
use floodwatch_model::names::VantageId;
use floodwatch_model::verdict::Verdict;
use floodwatch_store::{Backup, Folder, Store, StoreError};
use floodwatch_store::{back_up_old_ledger, open_old_ledger};
use tempfile::{TempDir, tempdir};

use crate::server::{REGIONS, Server, cluster, copy_of, expected, files, history, keep_up, me, open, region};

pub fn fixture(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name)
}

fn old_disk() -> TempDir {
    let dir = tempdir().unwrap();
    fs::copy(fixture("ledger-v1.redb"), dir.path().join("ledger.redb")).unwrap();
    dir
}

fn old_summary() -> Summary {
    open_old_ledger(old_disk().path()).unwrap().unwrap().summary().clone()
}

#[test]
fn format_1_reads_as_its_own_backup_does_and_its_file_never_changes() {
    let dir = old_disk();
    let (store, _) = open(dir.path());
    let (old, mut backup) = (open_old_ledger(dir.path()).unwrap().unwrap(), Vec::new());
    assert_eq!(back_up_old_ledger(&old, &mut backup).unwrap(), 6);
    assert!(backup == fs::read(fixture("backup-v1.jsonl")).unwrap());

    Backup::open(&fixture("backup-v1.jsonl")).unwrap().found(&store).unwrap().finish([me()]).unwrap();
    let converted = REGIONS.map(|name| history(&store, name).unwrap()).concat();
    assert_eq!(converted, old.verdicts().map(|verdict| Verdict::from(verdict.unwrap())).collect::<Vec<_>>());
    for (verdict, line) in converted.iter().zip(String::from_utf8(backup).unwrap().lines().skip(1)) {
        let (now, then) =
            (serde_json::to_value(verdict).unwrap(), line.parse::<serde_json::Value>().unwrap());
        assert!(
            then.as_object().unwrap().iter().all(|(field, value)| now[field] == *value),
            "{now} was {then}"
        );
    }
    assert!(
        fs::read(dir.path().join("ledger.redb")).unwrap() == fs::read(fixture("ledger-v1.redb")).unwrap()
    );
}

/// Of three members that each start from the fixture, which has a vote for verdict 4 of r0.
fn settle(change: impl FnOnce(&mut [Option<Summary>; 3])) -> Result<format1::Plan, Unsettled> {
    let names = ["a", "b", "c"].map(|name| name.parse().unwrap());
    let mut disk = old_summary();
    disk.owner.members = names.clone().into();
    let mut disks = [(); 3].map(|()| Some(disk.clone()));
    change(&mut disks);
    format1::settle(&BTreeMap::from_iter(names.into_iter().zip(disks)))
}

fn tip(disk: &mut Option<Summary>) -> &mut format1::Tip {
    disk.as_mut().unwrap().tips.get_mut(&region("r0")).unwrap()
}

#[test]
fn pending_votes_are_settled_in_the_order_of_format_1() {
    let Ballot { round, verdict } = tip(&mut Some(old_summary())).vote.clone().unwrap().ballot;
    let vote = |round, status, epoch| {
        Some(Vote {
            ballot: Ballot { round, verdict: format1::Verdict { status, epoch, ..verdict.clone() } },
            cast: true,
        })
    };
    let winner = |votes: [Option<Vote>; 3]| {
        let plan = settle(|disks| disks.iter_mut().zip(votes).for_each(|(disk, vote)| tip(disk).vote = vote));
        plan.unwrap().ends[&region("r0")].voted.as_ref().map(|voted| voted.epoch)
    };
    let (attack, clear) = (Ruling::Attack, Ruling::Clear);
    assert_eq!(winner([None, None, None]), None);
    assert_eq!(winner([None, vote(round, clear, 2000), None]), Some(2000));
    assert_eq!(winner([vote(0, attack, 2001), vote(0, clear, 2002), vote(0, attack, 2000)]), Some(2001));
    assert_eq!(winner([vote(0, attack, 2001), vote(1, clear, 2000), None]), Some(2000));

    // One member has learned the choice, so the others' votes are past.
    let plan =
        settle(|[_, b, _]| *tip(b) = format1::Tip { head: Some(verdict.clone()), ..Default::default() })
            .unwrap();
    let end = &plan.ends[&region("r0")];
    assert_eq!((plan.founder.as_str(), end.holder.as_str(), end.seq, &end.voted), ("b", "b", 4, &None));
}

#[test]
fn an_upgrade_needs_the_disks_that_a_start_needed() {
    assert_eq!(settle(|disks| disks[0] = None).unwrap().founder.as_str(), "b");
    assert_eq!(settle(|disks| disks[..2].fill(None)), Err(Unsettled::LostMajority));
    let other_members = settle(|[a, ..]| _ = a.as_mut().unwrap().owner.members.pop_last());
    assert!(matches!(other_members, Err(Unsettled::OtherMembers { .. })));
}

fn refusal(dir: &Path) -> StoreError {
    let before = files(dir);
    let error = Store::open(Folder::writable(dir).unwrap(), &cluster()).err().unwrap();
    assert!(files(dir).iter().all(|(name, bytes)| before.get(name).unwrap_or(&Vec::new()) == bytes));
    error
}

#[test]
fn a_later_format_and_another_clusters_folder_are_refused_untouched() {
    let new = tempdir().unwrap();
    drop(Server::with(new.path(), 3));
    for dir in [old_disk(), copy_of(new.path())] {
        let other = Store::open(Folder::read_only(dir.path()).unwrap(), &"other".parse().unwrap());
        assert!(matches!(other, Err(StoreError::OtherCluster { .. })));
        let mut bytes = fs::read(dir.path().join("ledger.redb")).unwrap();
        (bytes[64], bytes[192]) = (4, 4);
        fs::write(dir.path().join("ledger.redb"), bytes).unwrap();
        assert!(matches!(refusal(dir.path()), StoreError::LaterFormat));
    }
    fs::copy(fixture("format-9"), new.path().join("log/format")).unwrap();
    assert!(matches!(refusal(new.path()), StoreError::LaterFormat));
}

/// The files were taken as after a crash: 9 verdicts in each region, of which the last 4 are only in the journal.
#[test]
fn format_2_still_opens() {
    let dir = copy_of(&fixture("data-v2"));
    let server = Server::with(dir.path(), 1);
    keep_up(&server.store).unwrap();
    REGIONS.iter().for_each(|name| assert_eq!(history(&server.store, name).unwrap(), expected(name, 10)));
    assert_eq!((server.store.kept(), server.store.damage().found()), (b"floods".into(), 0));
    assert_eq!(server.store.search(&Default::default(), None, 99).unwrap().attacks.len(), 20);

    let dir = tempdir().unwrap();
    let (store, _) = open(dir.path());
    Backup::open(&fixture("backup-v2.jsonl")).unwrap().found(&store).unwrap().finish([me()]).unwrap();
    assert_eq!(history(&store, "r1").unwrap(), expected("r1", 9));
}

#[test]
fn a_folder_of_format_2_is_labelled_8_at_its_first_write() {
    let dir = copy_of(&fixture("data-v2"));
    let format = || fs::read(dir.path().join("log/format")).unwrap()[16];
    drop(Store::open(Folder::read_only(dir.path()).unwrap(), &cluster()).unwrap());
    assert_eq!(format(), 2);
    drop(open(dir.path()));
    assert_eq!(format(), 8);
}

/// An IPv6 address can spell an empty frame. It is laid bare when the head of its record is overwritten.
#[test]
fn a_journal_of_format_2_opens_though_what_it_held_spells_frames() {
    let dir = copy_of(&fixture("data-v2"));
    let mut crc = crc32fast::Hasher::new_with_initial(2);
    crc.update(&[0; 4]);
    let address = [&b"\xf1FLOOD2\n\0\0\0\0"[..], &crc.finalize().to_le_bytes()].concat();
    fs::write(dir.path().join("log/journal-b"), address.repeat(1000)).unwrap();
    for count in [10, 11] {
        let server = Server::with(dir.path(), 1);
        assert_eq!(history(&server.store, "r0").unwrap(), expected("r0", count));
    }
}

/// Taken as those of format 2 were. The log begins with the entry that turns on the rules of format 3.
#[test]
fn format_3_still_opens() {
    let dir = copy_of(&fixture("data-v3"));
    let server = Server::with(dir.path(), 1);
    keep_up(&server.store).unwrap();
    REGIONS.iter().for_each(|name| assert_eq!(history(&server.store, name).unwrap(), expected(name, 10)));
    assert_eq!((server.store.kept(), server.store.damage().found()), (b"floods".into(), 0));

    let dir = tempdir().unwrap();
    let (store, _) = open(dir.path());
    Backup::open(&fixture("backup-v3.jsonl")).unwrap().found(&store).unwrap().finish([me()]).unwrap();
    assert_eq!(history(&store, "r1").unwrap(), expected("r1", 9));
}

/// A server of that release was killed with two attacks open, and two floods kept. Its API had given these verdicts.
#[test]
fn the_verdicts_of_0_5_are_served_byte_for_byte() {
    let dir = copy_of(&fixture("data-0.5.0"));
    let (store, _) =
        Store::open(Folder::writable(dir.path()).unwrap(), &"floodwatch".parse().unwrap()).unwrap();
    keep_up(&store).unwrap();
    let verdicts = serde_json::to_string(&history(&store, "east").unwrap()).unwrap();
    let served = fs::read_to_string(fixture("verdicts-0.5.0.json")).unwrap();
    assert_eq!(format!(r#"{{"verdicts":{verdicts}}}"#), served);
    assert!(!store.kept().is_empty() && store.damage().found() == 0);
}

/// A server of that release was backed up and then killed, with one attack ended and one open.
#[test]
fn the_folds_of_format_6_open_with_their_runs() {
    let (folder, restored) = (copy_of(&fixture("data-0.7.0")), tempdir().unwrap());
    let [kept, founded] = [&folder, &restored].map(|dir| {
        Store::open(Folder::writable(dir.path()).unwrap(), &"floodwatch".parse().unwrap()).unwrap().0
    });
    Backup::open(&fixture("backup-v6.jsonl")).unwrap().found(&founded).unwrap().finish([me()]).unwrap();
    for store in [kept, founded] {
        keep_up(&store).unwrap();
        let attacks = store.search(&Default::default(), None, 99).unwrap().attacks;
        assert_eq!(attacks.iter().filter(|attack| attack.victim.is_some()).count(), 2);
        assert_eq!(store.damage().found(), 0);
    }
}

/// It lacks the slot of each region's verdict 3.
#[test]
fn a_backup_of_format_4_is_restored_with_its_hole() {
    let dir = tempdir().unwrap();
    let (store, _) = open(dir.path());
    Backup::open(&fixture("backup-v4.jsonl")).unwrap().found(&store).unwrap().finish([me()]).unwrap();
    keep_up(&store).unwrap();
    let (r1, all) = (region("r1"), expected("r1", 9));
    assert_eq!(store.verdicts(&r1, 0, 9).unwrap(), all[..2]);
    assert_eq!(store.verdicts(&r1, 3, 9).unwrap(), all[3..]);
}

#[test]
#[should_panic(expected = "no label is left that 0.3.0 refuses")]
fn known_bug_deleting_the_log_does_not_take_an_empty_folder_back_to_0_3() {
    let dir = tempdir().unwrap();
    drop(open(dir.path()));
    fs::remove_dir_all(dir.path().join("log")).unwrap();
    assert!(!dir.path().join("ledger.redb").exists(), "no label is left that 0.3.0 refuses");
}

/// 0.4.0 restored the first backup, and then wrote the second.
#[test]
fn an_old_backup_mends_a_history_that_0_4_converted_region_by_region() {
    let (dir, [old, converted]) =
        (tempdir().unwrap(), ["backup-v1-long.jsonl", "backup-v2-converted.jsonl"].map(fixture));
    let (store, _) = open(dir.path());
    Backup::open(&converted).unwrap().found(&store).unwrap().finish([me()]).unwrap();
    let whole = history(&store, "r1").unwrap();
    let mut slots = fs::read(dir.path().join("log/slots")).unwrap();
    slots[100] ^= 1;
    fs::write(dir.path().join("log/slots"), slots).unwrap();
    assert_eq!(Backup::open(&old).unwrap().mend(&store).unwrap(), (1, 1));
    assert_eq!(history(&store, "r1").unwrap(), whole);
}

/// It was founded with 10.0.0.0/24, 10.1.0.0/24 and the routers 1 to 12. The API then removed 10.1.0.0/24 and router 12,
/// added 10.2.0.0/24, and added and removed 10.3.0.0/24 and router 13.
#[test]
fn a_row_that_the_api_of_format_6_has_removed_is_not_taken_for_new() {
    let last = Backup::open(&fixture("backup-v6-provisioned.jsonl")).unwrap().versions().unwrap().remove(0);
    let is_new = |prefixes, routers| {
        last.writes().are_new(&Rows { prefixes, routers, ..Rows::default() }, last.in_force())
    };
    let prefix = |k| is_new([format!("10.{k}.0.0/24").parse().unwrap()].into(), [].into());
    assert_eq!([0, 1, 2, 3, 4].map(prefix), [false, false, false, false, true]);
    assert_eq!(
        [11, 12, 13, 14].map(|k| is_new([].into(), [VantageId(k)].into())),
        [false, false, false, true]
    );
}
