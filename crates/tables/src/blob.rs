//! Bytes that are named by their hash.

use std::collections::{HashMap, HashSet};

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// A BLAKE3 hash.
pub type Digest = [u8; 32];

/// A blob is stored and sent without its digest, so damaged bytes can never pass for the blob that was meant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Bytes", into = "Bytes")]
pub struct Blob {
    digest: Digest,
    bytes: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LoadError {
    #[error("a part of the configuration is missing")]
    Missing,
    #[error("a part of the configuration is malformed, or a later release wrote it")]
    Malformed,
}

impl Blob {
    pub fn encode(value: &impl Serialize) -> Self {
        postcard::to_stdvec(value).expect("plain data fits a vector").into()
    }

    pub fn decode<T: DeserializeOwned>(&self) -> Result<T, LoadError> {
        match postcard::take_from_bytes(&self.bytes) {
            Ok((value, [])) => Ok(value),
            _ => Err(LoadError::Malformed),
        }
    }

    pub fn digest(&self) -> Digest {
        self.digest
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}

impl From<Bytes> for Blob {
    fn from(bytes: Bytes) -> Self {
        Self { digest: blake3::hash(&bytes).into(), bytes }
    }
}

impl From<Vec<u8>> for Blob {
    fn from(bytes: Vec<u8>) -> Self {
        Bytes::from(bytes.into_boxed_slice()).into()
    }
}

impl From<Blob> for Bytes {
    fn from(blob: Blob) -> Self {
        blob.bytes
    }
}

/// A set of blobs, from which trees and tables are loaded.
#[derive(Clone, Debug, Default)]
pub struct Blobs(HashMap<Digest, Blob>);

impl Blobs {
    pub fn get(&self, digest: &Digest) -> Result<&Blob, LoadError> {
        self.0.get(digest).ok_or(LoadError::Missing)
    }

    pub fn contains(&self, digest: &Digest) -> bool {
        self.0.contains_key(digest)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Blob> {
        self.0.values()
    }

    pub fn keep_only(&mut self, wanted: &HashSet<Digest>) {
        self.0.retain(|digest, _| wanted.contains(digest));
    }
}

impl Extend<Blob> for Blobs {
    fn extend<I: IntoIterator<Item = Blob>>(&mut self, blobs: I) {
        self.0.extend(blobs.into_iter().map(|blob| (blob.digest, blob)));
    }
}

impl FromIterator<Blob> for Blobs {
    fn from_iter<I: IntoIterator<Item = Blob>>(blobs: I) -> Self {
        let mut all = Self::default();
        all.extend(blobs);
        all
    }
}
