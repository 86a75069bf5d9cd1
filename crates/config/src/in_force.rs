//! What a deployment's folder knows of the revision in force. Those that were made since may still be corrected, and
//! `apply` sends what differs from it.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use floodwatch_tables::{Blob, Digest};
use serde::{Deserialize, Serialize};

use crate::{ClusterFile, Outline, Stamps, TableDigests, Tables, read_text, replace_durably};

/// Names the ledger from which an export comes.
pub const LEDGER_HEADER: &str = "floodwatch-ledger";
/// On an export: the `base` for a request that sends the file back.
pub const BASE_HEADER: &str = "floodwatch-base";

const IN_FORCE: &str = ".in-force";
const LINEAGE: &str = ".lineage";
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
    pub lineage: Lineage,
    pub undoes: Undoes,
    pub stamps: Stamps,
    /// Those of the blobs that the servers are thought to lack.
    pub blobs: Vec<Blob>,
}

/// Which of the changes that it did not know of a file may undo.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Undoes {
    Nothing,
    /// Those of the rows that it changes itself.
    Conflicts,
    Everything,
}

/// The revisions that a folder's `cluster.toml` descends from, by their fingerprints. Numbers would not do, since every
/// copy of a folder counts by itself. It is empty if the folder has only ever been a place for that file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lineage(Vec<String>);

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

    /// Whether that is the text of its `cluster.toml`.
    pub fn has_text(&self, text: &str) -> bool {
        self.text.split_once('\n').is_some_and(|(_, own)| own == text)
    }

    /// `text` is that of a `cluster.toml`.
    pub fn note(deployment: &Path, text: &str, exported_from: Option<&str>) -> Result<()> {
        let heading = exported_from.map_or("# Applied".into(), |ledger| format!("{EXPORTED}{ledger}"));
        replace_durably(&deployment.join(IN_FORCE), format!("{heading}\n{text}").as_bytes())
    }
}

impl Lineage {
    pub fn read(deployment: &Path) -> Result<Self> {
        let path = deployment.join(LINEAGE);
        let text = if path.exists() { read_text(&path)? } else { String::new() };
        Ok(Self(text.lines().map(String::from).collect()))
    }

    /// `list` is the digest of the files' prefix list, if they have only its [`Outline`].
    pub fn with<'a>(
        mut self,
        files: impl IntoIterator<Item = &'a ClusterFile>,
        list: Option<Digest>,
    ) -> Result<Self> {
        for file in files {
            let own = fingerprint(file, list)?;
            self.0.extend((!self.0.contains(&own)).then_some(own));
        }
        Ok(self)
    }

    /// The last export stands for its own revision, whatever rows the API had changed, and for all before it.
    pub fn with_export(mut self, export: Option<&ClusterFile>) -> Result<Self> {
        if let Some(file) = export {
            self.0.retain(|line| !line.contains(' '));
            self.0.push(format!("{} {}", file.revision, fingerprint(&file.without_rows(), None)?));
        }
        Ok(self)
    }

    pub fn note(&self, deployment: &Path) -> Result<()> {
        replace_durably(&deployment.join(LINEAGE), self.0.join("\n").as_bytes())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Every folder descends from the first revision, which may have been edited by hand before the servers started.
    ///
    /// An export is ahead of the servers only after a recovery. So it knows a lower revision only if that `is_recovered`.
    pub fn descends_from(&self, file: &ClusterFile, is_recovered: bool) -> bool {
        let covers = |(revision, export): (&str, &str)| {
            is_recovered && revision.parse().is_ok_and(|revision: u64| revision > file.revision)
                || fingerprint(&file.without_rows(), None).is_ok_and(|own| own == export)
        };
        file.revision == 1
            || file.is_seeds()
            || fingerprint(file, None).is_ok_and(|own| self.0.contains(&own))
            || self.0.iter().find_map(|line| line.split_once(' ')).is_some_and(covers)
    }
}

fn fingerprint(file: &ClusterFile, list: Option<Digest>) -> Result<String> {
    let digests = Tables::new(file.clone())?.digests();
    Ok(hex::encode(&Blob::encode(&list.map_or(digests, |list| digests.with_prefixes(list))).digest()[..16]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_export_stands_for_its_revision_and_all_before_it() {
        let file = |revision, name: &str| ClusterFile {
            revision,
            ..ClusterFile::new(name.parse().unwrap(), Vec::new(), Vec::new())
        };
        let exported = Lineage::default().with_export(Some(&file(4, "a"))).unwrap();
        let later = exported.with([&file(6, "a")], None).unwrap().with_export(None).unwrap();
        let files = [file(3, "a"), file(4, "a"), file(4, "b"), file(5, "a"), file(6, "a")];
        assert_eq!(
            files.each_ref().map(|file| later.descends_from(file, false)),
            [false, true, false, false, true]
        );
        assert_eq!(files.map(|file| later.descends_from(&file, true)), [true, true, false, false, true]);
    }
}
