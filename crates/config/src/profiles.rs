//! The `[profiles]` table of `cluster.toml`.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct ProfileSettings {
    /// For how long after its beginning an attack's profile is kept. With 0, no server asks for a sample.
    pub days: u16,
    /// The most that they take of each member's disk.
    pub disk_mib: u32,
    /// Whether servers keep and show only the /24 or /48 of each source, and of each host in a carpet.
    pub mask_addresses: bool,
    /// An MRT table dump or an MMDB file on each server, for the sources that the exports put in no autonomous system.
    /// A relative path starts from the folder of the server's own file.
    pub asn_file: Option<PathBuf>,
}

impl Default for ProfileSettings {
    fn default() -> Self {
        Self { days: 90, disk_mib: 4096, mask_addresses: false, asn_file: None }
    }
}

impl ProfileSettings {
    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}
