//! The disks of three servers that ran 0.3.0. s2 stopped first, and the others under an open alarm.

use std::fs;
use std::path::{Path, PathBuf};

use floodwatch_model::status::Status;
use floodwatch_model::verdict::Verdict;

use crate::site::{Site, TRIO};

fn fixture(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/ledgers-v1").join(name)
}

/// What 0.3.0 served.
fn served() -> Vec<Verdict> {
    serde_json::from_slice(&fs::read(fixture("history.json")).unwrap()).unwrap()
}

fn give(site: &Site, k: usize, file: &str) {
    _ = fs::remove_dir_all(site.data(k));
    fs::create_dir_all(site.data(k)).unwrap();
    fs::copy(fixture(file), site.data(k).join("ledger.redb")).unwrap();
}

fn old_site() -> Site {
    let site = Site::write("http");
    TRIO.iter().for_each(|&k| give(&site, k, &format!("s{k}.redb")));
    site
}

#[test]
fn an_upgrade_waits_for_every_member_keeps_every_verdict_and_changes_no_old_file() {
    let mut site = old_site();
    site.start(&[0, 1]);
    site.wait_until_logged(0, "waiting for ledger members s2");
    site.start(&[2]);
    let past = site.alarm_after(&served());
    let (last, next) = (&past[served().len() - 1], &past[served().len()]);
    let victims: Vec<_> = next.began.iter().flat_map(|attack| attack.victim).collect();
    assert!(!victims.is_empty() && victims == last.evidence.targets, "the open alarm became attacks");

    // A disk that is rolled back to before the upgrade joins, and founds nothing.
    site.kill(&[0]);
    give(&site, 0, "s0.redb");
    site.start(&[0]);
    site.alarm_after(&past);
    for k in TRIO {
        assert!(
            fs::read(site.data(k).join("ledger.redb")).unwrap()
                == fs::read(fixture(&format!("s{k}.redb"))).unwrap()
        );
    }
}

#[test]
fn a_damaged_old_disk_counts_as_a_lost_one() {
    let mut site = old_site();
    fs::write(site.data(0).join("ledger.redb"), &fs::read(fixture("s0.redb")).unwrap()[..9000]).unwrap();
    site.start(&TRIO);
    site.alarm_after(&served());
    site.wait_until_logged(0, "is damaged");
}

#[test]
fn with_most_old_disks_lost_an_operator_recovers_from_the_last() {
    let mut site = old_site();
    site.wipe(&[0, 2]);
    site.start(&TRIO);
    site.wait_until_logged(1, "lost their disks");
    assert_eq!(site.status(0).map(|now| now.status).unwrap_or(Status::Unknown), Status::Unknown);
    site.kill(&TRIO);
    assert!(site.ledger(1, "show", 0).contains("not yet upgraded"));
    site.ledger(1, "recover --accept-risk", 0);
    site.start(&TRIO);
    site.alarm_after(&served());
}

#[test]
fn an_old_backup_founds_an_empty_cluster() {
    let mut site = old_site();
    site.ledger(1, "backup old", 0);
    site.wipe(&TRIO);
    site.ledger(2, "restore old", 0);
    site.start(&TRIO);
    site.alarm_after(&served());
    site.kill(&[0]);
    assert!(site.ledger(0, "restore old", 0).contains("added 0"));
}

#[test]
fn an_old_disk_of_another_history_is_refused() {
    let (mut site, past) = Site::with_history();
    let past = site.alarm_after(&past);
    site.kill(&[2]);
    give(&site, 2, "s2.redb");
    assert!(site.run("server --config server-s2.toml", 2).contains("have different histories"));
    site.alarm_after(&past);
}

#[test]
fn every_member_holds_the_whole_history_before_it_joins_the_upgraded_ledger() {
    let mut site = old_site();
    site.start(&TRIO);
    // s2 lacks the last verdicts. It has converted its own, and fetched the rest.
    site.wait_until_logged(2, "is no longer used");
    site.wipe(&[0, 1]);
    site.kill(&[2]);
    site.ledger(2, "backup all", 0);
    let exported = site.run("ledger export all", 0);
    let held: Vec<Verdict> = exported.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(held.starts_with(&served()));
}
