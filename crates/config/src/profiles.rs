//! The `[profiles]` table of `cluster.toml`.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct ProfileSettings {
    /// For how long an attack's profile and chart are kept.
    pub days: u16,
    /// The most that they take of each server's disk.
    pub disk_mib: u32,
    /// An MRT table dump or an MMDB file on each server, for the sources that the exports put in no autonomous system.
    /// A relative path starts from the folder of the server's own file.
    pub asn_file: Option<PathBuf>,
}

impl Default for ProfileSettings {
    fn default() -> Self {
        Self { days: 366, disk_mib: 4096, asn_file: None }
    }
}

impl ProfileSettings {
    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}
