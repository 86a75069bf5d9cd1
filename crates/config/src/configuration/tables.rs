//! A `cluster.toml` as blobs.

use std::ops::Deref;
use std::sync::Arc;

use anyhow::{Result, ensure};
use floodwatch_model::groups::PrefixList;
use floodwatch_tables::{Blob, Blobs, Digest, LoadError, Tree};
use serde::{Deserialize, Serialize};

use crate::{ClusterFile, parse_toml};

/// A few kilobytes of `[[router]]` tables.
const MEAN_TABLES_IN_A_CHUNK: u8 = 64;

/// It has the fields of its [`ClusterFile`]. A clone shares everything.
#[derive(Clone, Debug)]
pub struct Tables {
    file: Arc<ClusterFile>,
    text: Arc<Text>,
}

/// The servers, tokens and roster as TOML, which lets a later release add a key without a new format.
#[derive(Debug)]
struct Text {
    chunks: Vec<Blob>,
    tree: Tree,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableDigests {
    text: Digest,
    prefixes: Digest,
}

impl TableDigests {
    pub fn with_prefixes(self, prefixes: Digest) -> Self {
        Self { prefixes, ..self }
    }
}

impl Tables {
    pub fn new(file: ClusterFile) -> Result<Self> {
        let text = ClusterFile { prefixes: Arc::default(), ..file.clone() }.to_toml()?;
        let tables: Vec<_> = text.split_inclusive("\n\n").collect();
        let chunks = tables.chunk_by(|last, next| !begins_a_chunk(last, next));
        let chunks = chunks.map(|tables| Blob::encode(&tables.concat())).collect();
        Ok(Self { file: file.into(), text: Text::of(chunks).into() })
    }

    pub fn with_prefixes(&self, prefixes: PrefixList) -> Self {
        let file = ClusterFile { prefixes: prefixes.into(), ..self.to_file() };
        Self { file: file.into(), text: self.text.clone() }
    }

    /// What they share with `like` is not read again.
    pub fn load(digests: TableDigests, blobs: &Blobs, like: Option<&Self>) -> Result<Self> {
        let known = like.map(|like| like.prefixes.clone()).unwrap_or_default();
        let prefixes = PrefixList(known.load(&digests.prefixes, blobs)?);
        if let Some(like) = like.filter(|like| like.digests().text == digests.text) {
            return Ok(like.with_prefixes(prefixes));
        }
        let (mut text, mut chunks) = (String::new(), Vec::new());
        for leaf in Tree::leaves(&digests.text, blobs)? {
            let chunk = blobs.get(&leaf)?;
            text += &chunk.decode::<String>()?;
            ensure!(text.len() <= ClusterFile::MAX_BYTES, LoadError::Malformed);
            chunks.push(chunk.clone());
        }
        let file = ClusterFile { prefixes: prefixes.into(), ..parse_toml(&text)? };
        Ok(Self { file: file.into(), text: Text::of(chunks).into() })
    }

    pub fn differ_only_in_prefixes(&self, other: &Self) -> bool {
        self.text.tree.digest() == other.text.tree.digest()
    }

    pub fn to_file(&self) -> ClusterFile {
        ClusterFile::clone(&self.file)
    }

    pub fn digests(&self) -> TableDigests {
        TableDigests { text: self.text.tree.digest(), prefixes: self.prefixes.digest() }
    }

    pub fn blobs(&self) -> impl Iterator<Item = &Blob> {
        self.text.chunks.iter().chain(self.text.tree.blobs()).chain(self.prefixes.blobs())
    }
}

impl Deref for Tables {
    type Target = ClusterFile;

    fn deref(&self) -> &ClusterFile {
        &self.file
    }
}

impl PartialEq for Tables {
    fn eq(&self, other: &Self) -> bool {
        self.file == other.file
    }
}

impl Text {
    fn of(chunks: Vec<Blob>) -> Self {
        Self { tree: Tree::over(&Vec::from_iter(chunks.iter().map(Blob::digest))), chunks }
    }
}

/// Tables of different kinds never share a chunk, so a new token moves no router. Among many of one kind, each table's
/// own text decides, so a new one shifts no other chunk.
fn begins_a_chunk(last: &str, next: &str) -> bool {
    last.lines().next() != next.lines().next()
        || blake3::hash(next.as_bytes()).as_bytes()[0].is_multiple_of(MEAN_TABLES_IN_A_CHUNK)
}
