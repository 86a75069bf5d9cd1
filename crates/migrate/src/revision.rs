//! Revisions as 0.4.0 and 0.5.0 stored them: all of `cluster.toml` in one file, whose hash the log names.
//!
//! That file takes the place of a manifest, so the log's digest still fits, and the next change stores the tables.

use std::collections::BTreeMap;

use floodwatch_model::names::ServerName;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct RevisionFile {
    /// The text of `cluster.toml`.
    pub cluster: String,
    /// The peer address of each member that it no longer lists.
    pub leaving: BTreeMap<ServerName, String>,
}

impl RevisionFile {
    /// A manifest begins with the byte 0, 1 or 2, and this with the length of its text.
    pub fn is_one(bytes: &[u8]) -> bool {
        !matches!(bytes.first(), Some(0..=2))
    }
}
