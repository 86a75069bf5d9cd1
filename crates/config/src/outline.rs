//! Lets a folder's commands pass over a long prefix list that they do not change.
//!
//! The list is the end of `cluster.toml`, and takes a second for each million rows to read or to write. The rest of the
//! configuration depends only on the list's guards. So the folder keeps a note of those, under the hash of the list's
//! text. An edit of the list changes that hash, and the whole file is read again.

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use floodwatch_model::groups::PrefixList;
use floodwatch_tables::Digest;
use serde::{Deserialize, Serialize};

use crate::{ClusterFile, parse_toml, prefixes, read_toml, write_toml};

const NOTE: &str = ".outline";
const FIRST_TABLE: &str = "\n[[customer]]\n";
/// A shorter list is read in a few milliseconds.
const LONG_LIST_ROWS: usize = 10_000;

/// How a command reads and writes a folder's `cluster.toml`, and the copies of that. By default it takes all of it.
#[derive(Clone, Debug, Default)]
pub struct Outline {
    /// The text that is passed over.
    list: Arc<str>,
    note: Option<Note>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Note {
    #[serde(with = "hex")]
    text: Digest,
    #[serde(with = "hex")]
    table: Digest,
    /// One row for each set of guards. These stand in for the list.
    #[serde(rename = "customer", with = "prefixes")]
    rows: Arc<PrefixList>,
}

impl Outline {
    /// `text` is what [`ClusterFile::to_toml`] has made of a file with that list.
    pub fn note(deployment: &Path, text: &str, list: &PrefixList) -> Result<()> {
        let Some(start) = text.find(FIRST_TABLE).filter(|_| list.len() >= LONG_LIST_ROWS) else {
            return Ok(());
        };
        let mut seen = HashSet::new();
        let rows =
            list.iter().filter(|row| seen.insert((&row.guards, row.limits.is_exempt))).cloned().collect();
        let (text, rows) =
            (blake3::hash(&text.as_bytes()[start..]).into(), PrefixList::of_rows(rows)?.into());
        write_toml(&deployment.join(NOTE), &Note { text, table: list.digest(), rows })
    }

    /// It passes over the list only if all of these texts end with the one that was noted.
    pub fn of(deployment: &Path, texts: &[&str]) -> Self {
        let fitting = || {
            let note: Note = read_toml(&deployment.join(NOTE)).ok()?;
            let list = &texts.first()?[texts[0].find(FIRST_TABLE)?..];
            let outline = Self { list: list.into(), note: Some(note.clone()) };
            let fits = blake3::hash(list.as_bytes()) == note.text
                && texts.iter().all(|it| outline.parse(it).is_ok());
            fits.then_some(outline)
        };
        fitting().unwrap_or_default()
    }

    /// How much of a text by [`ClusterFile::to_toml`] comes before its list.
    pub fn head_bytes(text: &str) -> usize {
        text.find(FIRST_TABLE).unwrap_or(text.len())
    }

    /// The digest of the list that is passed over, if one is.
    pub fn list_digest(&self) -> Option<Digest> {
        self.note.as_ref().map(|note| note.table)
    }

    /// The text before the list.
    pub fn head<'a>(&self, text: &'a str) -> Result<&'a str> {
        text.strip_suffix(&*self.list).context("its prefix list has changed")
    }

    pub fn with_list(&self, head: String) -> String {
        head + &self.list
    }

    pub fn parse(&self, text: &str) -> Result<ClusterFile> {
        let file: ClusterFile = parse_toml(self.head(text)?)?;
        let Some(note) = &self.note else { return Ok(file) };
        ensure!(file.prefixes.is_empty(), "it has more prefixes before the list");
        Ok(ClusterFile { prefixes: note.rows.clone(), ..file })
    }

    /// As [`ClusterFile::to_toml`], up to the list.
    pub fn head_of(&self, file: &ClusterFile) -> Result<String> {
        let Some(note) = &self.note else { return file.to_toml() };
        assert!(file.prefixes == note.rows, "a command that changes prefixes must read them all");
        ClusterFile { prefixes: Arc::default(), ..file.clone() }.to_toml()
    }
}
