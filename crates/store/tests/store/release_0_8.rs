//! What the released 0.8.0 wrote, but for the zeros that end its journals. It had an ended attack with a note, two open
//! ones of which one was dismissed, an order of each kind, expected traffic, maintenance and a change by the API.

use std::fs;

use floodwatch_ledger::Stored;
use floodwatch_model::time::UnixMs;
use floodwatch_record::State;
use floodwatch_store::{Backup, Folder, Founding, SavedVersions, Store};
use serde_json::{Value, json};
use tempfile::{TempDir, tempdir};

use crate::formats::fixture;
use crate::server::{copy_of, history, keep_up, me};

fn open(dir: &TempDir) -> (Store, Stored) {
    Store::open(Folder::writable(dir.path()).unwrap(), &"floodwatch".parse().unwrap()).unwrap()
}

fn served(field: &str) -> Value {
    fs::read_to_string(fixture("served-0.8.0.json")).unwrap().parse::<Value>().unwrap()[field].take()
}

fn assert_is_whole(state: &State) {
    assert_eq!((state.version(), state.maintenance().windows.len()), (Some(3), 1));
    assert_eq!(json!(state.orders().standing(UnixMs(0), |id| state.is_open(id)).orders), served("orders"));
    assert_eq!(state.dismissals().count(), 1);
    assert_eq!(
        ["r0-2-1", "r0-4-1", "r0-5-1"].map(|id| state.is_open(&id.parse().unwrap())),
        [false, true, true]
    );
}

/// The first folder has its state in slots, and the second in a checkpoint.
#[test]
fn a_servers_folder_opens_whole() {
    for name in ["data-0.8.0", "data-0.8.0-recovered"] {
        let dir = copy_of(&fixture(name));
        let (store, stored) = open(&dir);
        store.check_contents().and(keep_up(&store)).unwrap();
        assert_is_whole(Founding::on_what_is_left(&store, &stored).unwrap().state());
        assert_eq!(json!(history(&store, "r0").unwrap()), served("verdicts"));
        let versions = SavedVersions::open(&store);
        let configuration = versions.in_force().unwrap();
        assert_eq!((configuration.version(), configuration.expected().entries().len()), (3, 1));
        assert_eq!(store.damage().found(), 0);
    }
}

#[test]
fn a_backup_is_restored_whole() {
    let dir = tempdir().unwrap();
    let (store, _) = open(&dir);
    let founding = Backup::open(&fixture("backup-v7.jsonl")).unwrap().found(&store).unwrap();
    assert_is_whole(founding.state());
    founding.finish([me()]).unwrap();
    assert_eq!(json!(history(&store, "r0").unwrap()), served("verdicts"));
}
