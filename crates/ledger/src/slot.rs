//! What one member has promised and voted for in a region's open slot.

use std::cmp::Ordering;
use std::sync::Arc;

use floodwatch_model::verdict::{Ruling, Verdict};
use serde::{Deserialize, Serialize};

/// A ballot includes the one verdict that it can carry. So nobody owns it, and no member, however
/// much it has forgotten, can use it for a second verdict.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ballot {
    pub round: u32,
    pub verdict: Arc<Verdict>,
}

impl Ballot {
    pub fn is_attack(&self) -> bool {
        self.verdict.status == Ruling::Attack
    }
}

/// Within a round an attack outbids a clear, and then a later epoch an earlier one. Stored promises
/// depend on this order, so changing it, or the order of verdicts, changes the format.
impl Ord for Ballot {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.round, self.is_attack(), &self.verdict).cmp(&(other.round, other.is_attack(), &other.verdict))
    }
}

impl PartialOrd for Ballot {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Vote {
    pub ballot: Ballot,
    /// False if it was found on a disk or at a peer. Such a vote binds later ballots, but is no proof
    /// of a choice: its holder may once have promised not to cast it.
    pub cast: bool,
}

/// In one life of its member a slot only rises, so of two copies the greater is the newer.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot {
    pub promised: Option<Ballot>,
    pub vote: Option<Vote>,
}

impl Slot {
    pub fn voted(&self) -> Option<&Ballot> {
        self.vote.as_ref().map(|vote| &vote.ballot)
    }

    /// Takes over the obligations of `other`.
    pub fn merge(&mut self, other: &Self, cast: bool) {
        let inherited = other.vote.as_ref().map(|vote| Vote { ballot: vote.ballot.clone(), cast });
        self.promised = self.promised.take().max(other.promised.clone());
        self.vote = self.vote.take().max(inherited);
    }
}

/// A region's latest verdict, and the slot after it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tip {
    pub head: Option<Arc<Verdict>>,
    pub slot: Slot,
}

impl Tip {
    /// Zero before the first verdict.
    pub fn seq(&self) -> u64 {
        self.head.as_ref().map_or(0, |head| head.seq)
    }

    /// The highest slot that this member can have helped to decide.
    pub fn reach(&self) -> u64 {
        self.seq().saturating_add(self.slot.vote.is_some().into())
    }

    pub fn is_followed_by(&self, verdict: &Verdict) -> bool {
        self.head.as_ref().map_or(verdict.seq == 1, |head| follows(head, verdict))
    }
}

pub fn follows(earlier: &Verdict, later: &Verdict) -> bool {
    later.seq.checked_sub(1) == Some(earlier.seq)
        && earlier.epoch < later.epoch
        && earlier.region == later.region
}
