//! What a deployment's folder knows of the revision in force. Those that were made since may still be corrected, and
//! `apply` sends what differs from it.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use floodwatch_tables::Blob;
use serde::{Deserialize, Serialize};

use crate::{ClusterFile, Outline, TableDigests, read_text, read_toml, replace_durably};

/// Names the ledger from which an export comes.
pub const LEDGER_HEADER: &str = "floodwatch-ledger";

const IN_FORCE: &str = ".in-force";
/// It exists from `init --update --prefixes` until the next `apply` or `export`.
const WHOLE_LIST: &str = ".whole-prefix-list";
const EXPORTED: &str = "# Exported from ledger ";

/// The `cluster.toml` that was last applied from a folder, or exported to it.
pub struct Base {
    pub text: String,
    path: PathBuf,
    /// The ledger's identity, if it was exported.
    pub exported_from: Option<String>,
}

/// What `floodwatch apply` sends.
#[derive(Serialize, Deserialize)]
pub struct Submission {
    pub file: TableDigests,
    /// The folder's base, and its ledger, if that is an export. The servers know every other base themselves.
    pub export: Option<(String, TableDigests)>,
    pub whole_list: Option<WholeList>,
    /// The file undoes every change that the API has made.
    pub replaces_all: bool,
    /// Those of the blobs that the servers are thought to lack.
    pub blobs: Vec<Blob>,
}

/// The folder was given a whole prefix list, which replaces the API's rows too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WholeList {
    /// The folder's revision before that. If a later one is in force, the list has been replaced already.
    pub after_revision: u64,
}

impl Base {
    pub fn read(deployment: &Path) -> Result<Option<Self>> {
        let path = deployment.join(IN_FORCE);
        if !path.exists() {
            return Ok(None);
        }
        let text = read_text(&path)?;
        let exported_from =
            text.lines().next().and_then(|line| line.strip_prefix(EXPORTED)).map(String::from);
        Ok(Some(Self { text, path, exported_from }))
    }

    pub fn file(&self, outline: &Outline) -> Result<ClusterFile> {
        outline.parse(&self.text).with_context(|| format!("in {}", self.path.display()))
    }

    /// `text` is that of a `cluster.toml`.
    pub fn note(deployment: &Path, text: &str, exported_from: Option<&str>) -> Result<()> {
        let heading = exported_from.map_or("# Applied".into(), |ledger| format!("{EXPORTED}{ledger}"));
        let text = text.trim_start_matches('\u{feff}');
        replace_durably(&deployment.join(IN_FORCE), format!("{heading}\n{text}").as_bytes())
    }
}

impl WholeList {
    pub fn read(deployment: &Path) -> Result<Option<Self>> {
        let path = deployment.join(WHOLE_LIST);
        path.exists().then(|| read_toml(&path)).transpose()
    }

    pub fn note(self, deployment: &Path) -> Result<()> {
        replace_durably(&deployment.join(WHOLE_LIST), toml::to_string(&self)?.as_bytes())
    }

    pub fn forget(deployment: &Path) -> Result<()> {
        let path = deployment.join(WHOLE_LIST);
        if path.exists() {
            fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
        }
        Ok(())
    }
}
