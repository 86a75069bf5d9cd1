//! The orders in which an outbox's runs wait. All of them follow from the entries.

use std::collections::BTreeSet;

use floodwatch_model::run::RunId;
use floodwatch_model::time::Mono;
use floodwatch_record::folded::Victim;

use super::entry::{Entry, Queued};
use super::sizes::SizeError;
use crate::Priority;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Queues {
    pub new: BTreeSet<(Priority, RunId)>,
    pub changes: BTreeSet<(Mono, RunId)>,
    /// The changes that give way to new runs.
    pub refinements: BTreeSet<(Mono, RunId)>,
    pub overstated_by_time: BTreeSet<(Mono, RunId)>,
    pub unsent_ends: BTreeSet<(Mono, RunId)>,
    pub sizes: BTreeSet<(SizeError, RunId)>,
    /// The runs that the ledger lacks, or believes too much of.
    untold: BTreeSet<(Victim, RunId)>,
}

/// One run's place in each queue that it is in.
#[derive(Clone, Copy, Default)]
pub(super) struct Places {
    new: Option<Priority>,
    change: Option<Mono>,
    refinement: Option<Mono>,
    overstated: Option<Mono>,
    unsent_end: Option<Mono>,
    size: Option<SizeError>,
    untold: Option<Victim>,
}

impl Places {
    pub(super) fn of(entry: &Entry) -> Self {
        let due = if let Queued::AsChange { due } = entry.queued { Some(due) } else { None };
        let (change, refinement) = if entry.is_refinement() { (None, due) } else { (due, None) };
        Self {
            new: if let Queued::AsNew(priority) = entry.queued { Some(priority) } else { None },
            change,
            refinement,
            overstated: entry.overstated_since,
            unsent_end: entry.overstated_since.filter(|_| entry.has_unsent_end()),
            size: entry.unsent_size.map(|(error, _)| error),
            untold: (entry.overstated_since.is_some() || entry.is_lacked()).then_some(entry.run.victim),
        }
    }
}

impl Queues {
    /// Among 100,000 runs each search misses the cache many times, so only the places that differ are touched.
    pub(super) fn move_run(&mut self, id: RunId, from: Places, to: Places) {
        move_in(&mut self.new, id, from.new, to.new);
        move_in(&mut self.changes, id, from.change, to.change);
        move_in(&mut self.refinements, id, from.refinement, to.refinement);
        move_in(&mut self.overstated_by_time, id, from.overstated, to.overstated);
        move_in(&mut self.unsent_ends, id, from.unsent_end, to.unsent_end);
        move_in(&mut self.sizes, id, from.size, to.size);
        move_in(&mut self.untold, id, from.untold, to.untold);
    }

    /// Those on the victim of that untold run, in the order of their ids.
    pub(super) fn untold_beside(&self, victim: Victim, id: RunId) -> Vec<RunId> {
        let is_on_it = |place: &&(Victim, RunId)| place.0 == victim;
        let first = self.untold.range(..(victim, id)).rev().take_while(is_on_it).last();
        let from = first.copied().unwrap_or((victim, id));
        self.untold.range(from..).take_while(is_on_it).map(|&(_, id)| id).collect()
    }
}

fn move_in<K: Ord>(queue: &mut BTreeSet<(K, RunId)>, id: RunId, from: Option<K>, to: Option<K>) {
    if from != to {
        from.map(|key| queue.remove(&(key, id)));
        queue.extend(to.map(|key| (key, id)));
    }
}
