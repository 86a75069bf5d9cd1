//! What the released 0.6.0 wrote, but for the zeros that end its journals.

use std::fs;

use floodwatch_ledger::Stored;
use floodwatch_model::time::UnixMs;
use floodwatch_record::State;
use floodwatch_store::{Backup, Folder, Founding, SavedVersions, Store, StoreError};
use serde_json::{Value, json};
use tempfile::{TempDir, tempdir};

use crate::formats::fixture;
use crate::server::{copy_of, history, keep_up, me};

fn open(dir: &TempDir, cluster: &str) -> Result<(Store, Stored), StoreError> {
    Store::open(Folder::writable(dir.path())?, &cluster.parse().unwrap())
}

fn served(field: &str) -> Value {
    fs::read_to_string(fixture("served-0.6.0.json")).unwrap().parse::<Value>().unwrap()[field].take()
}

fn assert_is_whole(state: &State) {
    assert_eq!((state.version(), state.maintenance().windows.len()), (Some(5), 1));
    assert_eq!(json!(state.orders().standing(UnixMs(0), |id| state.is_open(id)).orders), served("orders"));
}

/// It had changes by `apply` and by API, orders, maintenance, and an ended and an open attack. The first folder has all
/// that in slots, and the second in a checkpoint.
#[test]
fn a_servers_folder_opens_whole() {
    for name in ["data-0.6.0", "data-0.6.0-recovered"] {
        let dir = copy_of(&fixture(name));
        let (store, stored) = open(&dir, "floodwatch").unwrap();
        store.check_contents().and(keep_up(&store)).unwrap();
        assert_is_whole(Founding::on_what_is_left(&store, &stored).unwrap().state());
        assert_eq!(json!(history(&store, "r0").unwrap()), served("verdicts"));
        assert_eq!(SavedVersions::open(&store).in_force().unwrap().version(), 5);
        assert_eq!(store.damage().found(), 0);
    }
}

#[test]
fn a_kept_flood_is_read() {
    let dir = copy_of(&fixture("data-0.6.0"));
    let kept = floodwatch_migrate::kept::read(&open(&dir, "floodwatch").unwrap().0.kept()).unwrap();
    assert!(kept.floods.iter().any(|(_, it)| it.begin.victim == "203.0.113.3/32".parse().ok() && it.is_calm));
}

#[test]
fn a_backup_is_restored_whole() {
    let dir = tempdir().unwrap();
    let (store, _) = open(&dir, "floodwatch").unwrap();
    let founding = Backup::open(&fixture("backup-v5.jsonl")).unwrap().found(&store).unwrap();
    assert_is_whole(founding.state());
    founding.finish([me()]).unwrap();
    assert_eq!(json!(history(&store, "r0").unwrap()), served("verdicts"));
}

#[test]
fn a_hubs_copy_opens_whole() {
    let dir = copy_of(&fixture("data-0.6.0-hub"));
    let (store, stored) = open(&dir, "floodwatch-eu").unwrap();
    assert_eq!(Founding::on_what_is_left(&store, &stored).unwrap().state().version(), Some(2));
    assert_eq!(history(&store, "reu").unwrap().len(), 3);
}

#[test]
fn a_folder_of_the_trial_of_runs_is_refused_by_name_and_keeps_its_label() {
    let dir = copy_of(&fixture("data-0.6.0-runs"));
    let refusal = open(&dir, "floodwatch-eu").err().unwrap().to_string();
    assert!(refusal.starts_with("slot ") && refusal.contains("FLOODWATCH_PIPELINE=runs"), "{refusal}");
    assert_eq!(fs::read(dir.path().join("log/format")).unwrap()[16], 5);

    let (store, stored) =
        Store::open(Folder::read_only(dir.path()).unwrap(), &"floodwatch-eu".parse().unwrap()).unwrap();
    let (recovery, backup) =
        (Founding::on_what_is_left(&store, &stored), store.backup_for_recovery(&stored, [], Vec::new()));
    for outcome in [store.check_contents(), recovery.map(drop), backup.map(drop)] {
        assert!(matches!(outcome, Err(StoreError::UnreadableSlot(_))));
    }
}
