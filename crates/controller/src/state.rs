//! What a worker remembers through a crash, and the folder that holds it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use floodwatch_config::{Version, make_private_folder, read_text, replace_durably};
use floodwatch_model::names::RegionName;
use floodwatch_model::status::RegionStatus;
use floodwatch_model::verdict::Verdict;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::event::{Cause, Route};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    pub version: Version,
    pub cursors: BTreeMap<RegionName, Cursor>,
    pub claims: BTreeMap<IpNet, Claim>,
}

/// The last verdict of a region that was taken in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub verdict: Verdict,
    pub delivered: bool,
    /// How many of the verdicts just before it have not been delivered either.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub owed: u64,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

/// A prefix that an attack named, and that has not been released since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub cause: Cause,
    /// All of these must be seen to leave it alone before it is released.
    pub regions: BTreeSet<RegionName>,
    /// Set before the output is told, so it may be true of a route that is not in force, never the reverse.
    pub diverted: bool,
}

impl Claim {
    pub fn route(&self, prefix: IpNet) -> Route {
        Route { prefix, cause: self.cause.clone() }
    }
}

impl State {
    /// No file is a first start. A damaged file is an error, since it may list routes that are in force.
    pub fn load(path: &Path) -> Result<Self> {
        if !path.try_exists().with_context(|| format!("cannot read {}", path.display()))? {
            return Ok(Self::default());
        }
        serde_json::from_str(&read_text(path)?).with_context(|| {
            format!("cannot use {}; to start afresh, withdraw its routes and delete it", path.display())
        })
    }

    /// The verdict that `status` rests on, if its region's cursor is at that very one.
    pub fn verdict_of(&self, status: &RegionStatus) -> Option<&Verdict> {
        let verdict = &self.cursors.get(&status.region)?.verdict;
        ((status.seq, status.epoch) == (Some(verdict.seq), Some(verdict.epoch))).then_some(verdict)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        replace_durably(path, &serde_json::to_vec(self)?)
    }
}

/// Held by one controller at a time.
pub struct StateDir {
    path: PathBuf,
    _lock: File,
}

impl StateDir {
    /// Waits while another controller has the folder, which makes this one its standby.
    pub fn lock(path: &Path) -> Result<Self> {
        make_private_folder(path)?;
        let open = || {
            let lock = File::create(path.join("lock"))?;
            match lock.try_lock() {
                Err(TryLockError::WouldBlock) => {
                    tracing::info!("another controller is using {}; standing by", path.display());
                    lock.lock()?;
                }
                other => other?,
            }
            std::io::Result::Ok(lock)
        };
        let lock = open().with_context(|| format!("cannot use {}", path.display()))?;
        Ok(Self { path: path.to_owned(), _lock: lock })
    }

    pub fn file(&self, output: &str) -> PathBuf {
        self.path.join(format!("{output}.json"))
    }

    /// Renaming or removing an output must not strand its routes.
    pub fn check_no_orphans<'a>(&self, outputs: impl Iterator<Item = &'a String>) -> Result<()> {
        let in_use: Vec<_> = outputs.map(|name| self.file(name)).collect();
        for entry in fs::read_dir(&self.path)? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == "json") && !in_use.contains(&path) {
                let diverted = State::load(&path)?.claims.values().filter(|claim| claim.diverted).count();
                ensure!(
                    diverted == 0,
                    "{} lists {diverted} diverted prefixes, but no output has that name: put the output back, \
                     or rename the file with it, or withdraw the routes yourself and delete the file",
                    path.display()
                );
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const VERSION_1: &str = include_str!("../tests/fixtures/state-v1.json");
    const VERSION_1_OWING: &str = include_str!("../tests/fixtures/state-v1-owing.json");

    #[test]
    fn opens_and_writes_version_1() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("bgp.json");
        for (text, owed) in [(VERSION_1, 0), (VERSION_1_OWING, 3)] {
            fs::write(&path, text).unwrap();
            let state = State::load(&path).unwrap();
            assert!(state.claims[&"203.0.113.0/24".parse().unwrap()].diverted);
            assert_eq!(state.cursors[&"r3".parse::<RegionName>().unwrap()].owed, owed);
            state.save(&path).unwrap();
            assert_eq!(fs::read_to_string(&path).unwrap(), text.trim_end());
        }
    }

    proptest! {
        #[test]
        fn a_cut_off_file_is_never_taken_for_an_empty_one(len in 0..VERSION_1.trim_end().len()) {
            let file = tempfile::NamedTempFile::new().unwrap();
            fs::write(&file, &VERSION_1[..len]).unwrap();
            prop_assert!(State::load(file.path()).is_err());
        }
    }
}
