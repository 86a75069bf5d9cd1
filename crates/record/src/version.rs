//! The versions of the configuration, which the log numbers.

use std::collections::BTreeMap;

use floodwatch_model::names::RegionName;
use serde::{Deserialize, Serialize};

use crate::entry::Revision;

/// Each `apply`, and each change by the API, makes the next version. The log takes only one version for each number.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ConfigVersion {
    pub number: u64,
    /// Its number is that of the `cluster.toml` that was applied last. Its digest covers the later changes too.
    pub revision: Revision,
    /// The requests that made this version from the one before.
    pub changes: Vec<ConfigChange>,
    /// The regions whose cells differ from those of the version before. None if the tokens may differ, which touches all.
    pub touched: Option<Vec<RegionName>>,
}

/// Who changed the configuration, and how.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ConfigChange {
    pub by: String,
    /// One line for each kind of change, for people.
    pub summary: Vec<String>,
}

/// A version that follows no other, or that a release up to 0.5.0 recorded, has the number of its revision.
impl From<Revision> for ConfigVersion {
    fn from(revision: Revision) -> Self {
        Self { number: revision.number, revision, changes: Vec::new(), touched: None }
    }
}

/// The last versions that have touched every region, and each one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Touched {
    all: u64,
    each: BTreeMap<RegionName, u64>,
}

impl Touched {
    pub(crate) fn after(before: Option<Self>, last_version: u64, next: &ConfigVersion) -> Option<Self> {
        let regions = next.touched.as_ref().filter(|_| last_version > 0)?;
        let mut touched = before.unwrap_or(Self { all: last_version, each: BTreeMap::new() });
        touched.each.extend(regions.iter().map(|region| (region.clone(), next.number)));
        Some(touched)
    }

    pub(crate) fn last(&self, region: Option<&RegionName>) -> u64 {
        region.and_then(|region| self.each.get(region).copied()).unwrap_or(self.all)
    }
}
