//! The log's record, and the hashes that chain it.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::members::Members;

/// The most that the entries of one proposal may weigh, counting [`ENTRY_OVERHEAD`] for each.
pub const MAX_BATCH: usize = 1 << 20;
pub const ENTRY_OVERHEAD: usize = 3;

/// BLAKE3 of a slot's bytes.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Hash(pub [u8; 32]);

impl fmt::Display for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{self:.8}")
    }
}

/// Names a slot, and so the whole history up to it. The default stands before the first slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Link {
    pub number: u64,
    pub hash: Hash,
}

/// A slot's bytes are this, in postcard. Hashes depend on it, so it never changes.
#[derive(Serialize, Deserialize)]
struct Layout<'a> {
    prev: Link,
    members: Option<Members>,
    #[serde(borrow)]
    entries: Vec<&'a [u8]>,
}

struct Sealed {
    bytes: Bytes,
    link: Link,
    prev: Link,
    members: Option<Members>,
    entries: Vec<Bytes>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("these bytes are not a slot of the ledger")]
pub struct BadSlot;

/// A batch of entries at its place in the chain. It is cheap to clone.
#[derive(Clone)]
pub struct Slot(Arc<Sealed>);

impl Slot {
    /// `members` are given only if they change.
    pub fn after(prev: Link, members: Option<&Members>, entries: &[Bytes]) -> Self {
        let entries = entries.iter().map(|entry| &entry[..]).collect();
        let bytes = postcard::to_stdvec(&Layout { prev, members: members.cloned(), entries });
        Self::decode(bytes.expect("a vector has room").into()).expect("it was just encoded")
    }

    /// Damage can leave bytes that decode. Only the next slot's [`Slot::prev`] vouches for them.
    pub fn decode(bytes: Bytes) -> Result<Self, BadSlot> {
        let Layout { prev, members, entries } = postcard::from_bytes(&bytes).map_err(|_| BadSlot)?;
        let number = prev.number.checked_add(1).ok_or(BadSlot)?;
        let link = Link { number, hash: Hash(blake3::hash(&bytes).into()) };
        let entries = entries.into_iter().map(|entry| bytes.slice_ref(entry)).collect();
        Ok(Self(Arc::new(Sealed { bytes, link, prev, members, entries })))
    }

    pub fn bytes(&self) -> &Bytes {
        &self.0.bytes
    }

    /// Counts 1, 2, 3, ... with no gap.
    pub fn number(&self) -> u64 {
        self.0.link.number
    }

    pub fn link(&self) -> Link {
        self.0.link
    }

    pub fn prev(&self) -> Link {
        self.0.prev
    }

    /// Those of the next slot, if they differ from this one's.
    pub fn members(&self) -> Option<&Members> {
        self.0.members.as_ref()
    }

    pub fn entries(&self) -> &[Bytes] {
        &self.0.entries
    }
}

impl PartialEq for Slot {
    fn eq(&self, other: &Self) -> bool {
        self.link() == other.link()
    }
}

impl Eq for Slot {}

impl std::hash::Hash for Slot {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.link().hash(state);
    }
}

impl fmt::Debug for Slot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "slot {} {:?}", self.number(), self.link().hash)
    }
}

impl Serialize for Slot {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.bytes().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Slot {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::decode(Bytes::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}
