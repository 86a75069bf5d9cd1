//! The versions of the configuration, which the log numbers.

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
        Self { number: revision.number, revision, changes: Vec::new() }
    }
}
