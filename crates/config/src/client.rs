//! A reader's or an administrator's file: how to reach the cluster.

use std::path::Path;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use url::Url;

use crate::{Secret, Version, read_toml};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientFile {
    #[serde(default)]
    pub version: Version,
    pub servers: Vec<Url>,
    /// The read token, or the admin token, which reads too.
    pub token: Option<Secret>,
    /// PEM text of an authority to trust besides the system's.
    pub ca: Option<String>,
}

impl ClientFile {
    pub fn load(path: &Path) -> Result<Self> {
        let file: Self = read_toml(path)?;
        ensure!(
            !file.servers.is_empty(),
            "servers in {} is empty: list the servers' API URLs",
            path.display()
        );
        Ok(file)
    }
}
