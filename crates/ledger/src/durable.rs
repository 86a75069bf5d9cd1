//! What the ledger keeps on disk, whatever the disk is.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodwatch_model::names::{RegionName, ServerName};
use floodwatch_model::verdict::Verdict;
use serde::{Deserialize, Serialize};

use crate::incarnations::Incarnations;
use crate::run::Run;
use crate::slot::Tip;

/// What a disk knows about the members, its own included.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tenure {
    pub lives: Incarnations,
    /// Whether a recovery has ever finished on this disk, or an operator has vouched for it.
    pub joined: bool,
    /// Members that an operator has declared dead. The next recovery does not wait for them, unless this disk is an old copy.
    pub excused: BTreeSet<ServerName>,
}

/// Everything on a disk but the history. The default is an empty disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stored {
    pub(crate) tenure: Tenure,
    pub(crate) regions: BTreeMap<RegionName, Tip>,
}

impl Stored {
    /// The latest verdict of each region that has one.
    pub fn heads(&self) -> impl Iterator<Item = &Verdict> {
        self.regions.values().filter_map(|tip| tip.head.as_deref())
    }

    pub(crate) fn update(&mut self, changes: Self) {
        self.tenure = changes.tenure;
        self.regions.extend(changes.regions);
    }
}

/// One write. It must reach the disk whole or not at all.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Batch {
    pub(crate) changes: Stored,
    /// They continue each region's history with no gap.
    pub(crate) runs: Vec<Run>,
}

/// A disk for simulations: clone it to roll it back later.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct MemoryStore {
    stored: Stored,
    history: BTreeMap<RegionName, Vec<Arc<Verdict>>>,
}

impl MemoryStore {
    pub fn stored(&self) -> Stored {
        self.stored.clone()
    }

    /// The heads, promises and votes, by which a search tells one situation from another.
    #[cfg(feature = "planted")]
    pub fn tips(&self) -> impl std::hash::Hash {
        &self.stored.regions
    }

    /// Whether it would bring `verdict` to a recovery, in its history or as a vote.
    pub fn holds(&self, verdict: &Verdict) -> bool {
        let vote = self.stored.regions.get(&verdict.region).and_then(|tip| tip.slot.voted());
        vote.is_some_and(|ballot| *ballot.verdict == *verdict)
            || self
                .history
                .get(&verdict.region)
                .is_some_and(|history| history.iter().any(|v| **v == *verdict))
    }

    /// Whether it holds a vote that was cast, not merged, in a slot not yet known to be decided.
    pub fn has_open_vote(&self) -> bool {
        self.stored.regions.values().any(|tip| tip.slot.vote.as_ref().is_some_and(|vote| vote.cast))
    }

    pub fn write(&mut self, batch: &Batch) {
        self.stored.update(batch.changes.clone());
        for verdict in batch.runs.iter().flat_map(|run| run.iter()) {
            self.history.entry(verdict.region.clone()).or_default().push(Arc::new(verdict.clone()));
        }
    }

    pub fn page(&self, region: &RegionName, after: u64, limit: usize) -> Vec<Verdict> {
        let history = self.history.get(region).into_iter().flatten();
        history.skip(after as usize).take(limit).map(|verdict| Verdict::clone(verdict)).collect()
    }
}
