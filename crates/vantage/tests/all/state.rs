use std::fs;
use std::path::PathBuf;

use floodwatch_model::names::VantageId;
use floodwatch_vantage::state::Saved;
use proptest::prelude::*;
use tempfile::TempDir;

use crate::build::damaged;

const VERSION_1: &[u8] = include_bytes!("../fixtures/v1.baseline");
const OWNER: VantageId = VantageId(1);

fn file_with(bytes: &[u8]) -> (TempDir, PathBuf) {
    let dir = TempDir::new().unwrap();
    let path = dir.path().join("state");
    fs::write(&path, bytes).unwrap();
    (dir, path)
}

#[test]
fn opens_version_1_and_writes_it_back() {
    let (_dir, path) = file_with(VERSION_1);
    let saved = Saved::load(&path, OWNER).unwrap();
    assert!(saved.baseline.is_some());
    saved.save(&path).unwrap();
    assert_eq!(fs::read(&path).unwrap(), VERSION_1);
}

#[test]
fn a_missing_file_is_a_first_start() {
    let dir = TempDir::new().unwrap();
    assert_eq!(Saved::load(&dir.path().join("state"), OWNER).unwrap().baseline, None);
}

#[test]
fn a_torn_or_later_file_is_set_aside() {
    for bytes in [&VERSION_1[..100], &[0; 100], &[b"FWB\x02", &VERSION_1[4..]].concat()] {
        let (dir, path) = file_with(bytes);
        assert_eq!(Saved::load(&path, OWNER).unwrap().baseline, None);
        assert_eq!(fs::read(dir.path().join("state.unreadable")).unwrap(), bytes);
    }
}

#[test]
fn another_file_is_refused_and_left_alone() {
    for (bytes, expected) in [(VERSION_1, "belongs to vantage 1"), (b"judges = []", "is not a baseline")] {
        let (_dir, path) = file_with(bytes);
        assert!(Saved::load(&path, VantageId(2)).unwrap_err().to_string().contains(expected));
        assert_eq!(fs::read(&path).unwrap(), bytes);
    }
}

proptest! {
    #[test]
    fn damage_never_gives_a_baseline(bytes in damaged(VERSION_1.to_vec())) {
        let (_dir, path) = file_with(&bytes);
        let loaded = Saved::load(&path, OWNER).is_ok_and(|saved| saved.baseline.is_some());
        prop_assert_eq!(loaded, bytes == VERSION_1);
    }
}
