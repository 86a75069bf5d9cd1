//! What one voter has promised and voted for in the open slot.

use serde::{Deserialize, Serialize};

use crate::slot::{Hash, Link};

/// A ballot names the one slot that it can carry. So nobody owns it, and no member, however much it has
/// forgotten, can use it for a second one. Stored promises depend on the order of these fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ballot {
    pub round: u32,
    pub rank: u32,
    pub hash: Hash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Vote {
    pub ballot: Ballot,
    /// False if it was found on a disk or at a peer. Such a vote binds later ballots, but is no proof
    /// of a choice: its holder may once have promised not to cast it.
    pub cast: bool,
}

/// A server's latest slot, and its part in the next. In one life of a member it only rises, so of two
/// copies the greater is the newer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tip {
    pub head: Link,
    pub promised: Option<Ballot>,
    pub vote: Option<Vote>,
}

impl Tip {
    pub fn at(head: Link) -> Self {
        Self { head, promised: None, vote: None }
    }

    pub fn voted(&self) -> Option<Ballot> {
        self.vote.map(|vote| vote.ballot)
    }

    /// The highest slot that this member can have helped to decide.
    pub fn reach(&self) -> u64 {
        self.head.number.saturating_add(self.vote.is_some().into())
    }

    /// The slots that it has promised or voted for. Their bodies are on its disk.
    pub fn named(&self) -> impl Iterator<Item = Hash> + use<> {
        let voted = self.voted().map(|ballot| ballot.hash);
        let promised = self.promised.map(|ballot| ballot.hash).filter(|hash| Some(*hash) != voted);
        promised.into_iter().chain(voted)
    }

    /// Takes over the obligations of `other`, which has the same head.
    pub fn merge(&mut self, other: &Self, cast: bool) {
        self.promised = self.promised.max(other.promised);
        self.vote = self.vote.max(other.voted().map(|ballot| Vote { ballot, cast }));
    }
}
