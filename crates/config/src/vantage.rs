//! What a vantage is issued: its key, and where its judges are.

use std::path::Path;

use anyhow::{Result, ensure};
use floodwatch_model::keys::VantageKey;
use floodwatch_model::topology::JUDGES_PER_CELL;
use serde::{Deserialize, Serialize};

use crate::{Address, Version, read_toml};

/// Nothing here is local to the vantage's host, so a new issue can always overwrite the old one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VantageFile {
    #[serde(default)]
    pub version: Version,
    /// In the order of the cell's `judges`.
    pub judges: Vec<Address>,
    pub key: VantageKey,
}

impl VantageFile {
    pub fn load(path: &Path) -> Result<Self> {
        let file: Self = read_toml(path)?;
        ensure!(
            (1..=JUDGES_PER_CELL).contains(&file.judges.len()),
            "judges in {} must list 1 to {JUDGES_PER_CELL} addresses",
            path.display()
        );
        Ok(file)
    }
}
