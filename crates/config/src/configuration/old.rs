//! Revisions as 0.4.0 and 0.5.0 stored them: all of `cluster.toml` in one file, whose hash the log names.
//!
//! That file takes the place of a manifest, so the log's digest still fits, and the next change stores the tables.

use std::collections::BTreeMap;

use anyhow::Result;
use floodwatch_model::names::ServerName;
use floodwatch_tables::Blob;
use serde::{Deserialize, Serialize};

use super::{Configuration, Tables};
use crate::{Address, ClusterFile, parse_toml};

#[derive(Serialize, Deserialize)]
struct RevisionFile {
    cluster: String,
    leaving: BTreeMap<ServerName, Address>,
}

pub(super) fn load(version: u64, manifest: Blob) -> Result<Configuration> {
    let RevisionFile { cluster, leaving } = manifest.decode()?;
    let tables = Tables::new(parse_toml(&cluster)?)?;
    Ok(Configuration { version, in_force: tables.clone(), applied: tables, leaving, manifest })
}

impl Configuration {
    /// The version that an earlier release would have recorded for this file, if it dropped no member.
    pub fn of_old_file(file: &ClusterFile) -> Result<Self> {
        load(
            file.revision,
            Blob::encode(&RevisionFile { cluster: file.to_toml()?, leaving: BTreeMap::new() }),
        )
    }
}
