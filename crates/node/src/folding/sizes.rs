//! The sizes of the active runs now.
//!
//! A campaign sends tens of thousands of them each second. So the node's thread only keeps the pages as they came, and
//! whoever reads a list of attacks looks into them.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use floodwatch_model::attack::{Entrance, MAX_ENTRANCES};
use floodwatch_model::run::{Incarnation, Run, RunId, Size, SizeNow};
use floodwatch_model::time::{Mono, UnixMs};
use floodwatch_record::folded::VictimState;
use floodwatch_runs::add_up;

/// Owners repeat a size every second at least, so one that is older than this is not the size now.
const SIZE_LIFE: Duration = Duration::from_millis(1250);
/// About half a million sizes.
const MAX_PAGES: usize = 8192;

#[derive(Clone, Debug, Default)]
pub(crate) struct RunSizes {
    /// Oldest first.
    pages: VecDeque<(Mono, Incarnation, Arc<[SizeNow]>)>,
    index: OnceLock<Index>,
}

#[derive(Clone, Debug, Default)]
struct Index {
    senders: BTreeSet<Incarnation>,
    sizes: HashMap<RunId, Size>,
}

pub(crate) struct SizeOfAttack {
    pub size: Size,
    /// Their shares are as the runs last told them.
    pub entrances: Vec<Entrance>,
}

impl RunSizes {
    pub(super) fn add(&mut self, now: Mono, sender: Incarnation, sizes: Vec<SizeNow>) {
        if self.pages.len() < MAX_PAGES {
            self.pages.push_back((now, sender, sizes.into()));
        }
    }

    pub(super) fn expire(&mut self, now: Mono) {
        self.pages.drain(..self.pages.partition_point(|&(at, ..)| now.since(at) >= SIZE_LIFE));
    }

    /// None if no owner is heard to follow the flood. Call it on a copy, which then never changes.
    pub(crate) fn of(&self, victim: &VictimState) -> Option<SizeOfAttack> {
        let index = self.index.get_or_init(|| self.to_index());
        let runs = victim
            .runs
            .iter()
            .map(|held| &held.run)
            .filter(|run| run.is_active() && index.senders.contains(&run.id.by));
        // Under load an owner sends only some of its sizes. The ledger has a rough one for the others.
        let size =
            |run: &Run| index.sizes.get(&run.id).copied().unwrap_or_else(|| run.sizes.at(UnixMs(u64::MAX)));
        let mut parts: Vec<_> = runs.map(|run| (run, size(run))).collect();
        parts.sort_by_key(|(run, _)| (run.group, run.id));
        (!parts.is_empty())
            .then(|| SizeOfAttack { size: add_up(&parts, |&(_, size)| size), entrances: entrances(&parts) })
    }

    fn to_index(&self) -> Index {
        let mut index = Index::default();
        for &(_, by, ref sizes) in &self.pages {
            index.senders.insert(by);
            index.sizes.extend(sizes.iter().map(|now| (RunId { by, number: now.number }, now.size)));
        }
        index
    }
}

/// A router's parts in one owner's runs of a group add up. Twins and guards see the same packets again.
fn entrances(parts: &[(&Run, Size)]) -> Vec<Entrance> {
    let mut all = Vec::new();
    for own in parts.chunk_by(|(one, _), (other, _)| (one.group, one.id.by) == (other.group, other.id.by)) {
        let first = all.len();
        for part in own.iter().flat_map(|&(run, size)| shares(run, size)) {
            match all[first..].iter_mut().find(|entrance: &&mut Entrance| entrance.vantage == part.vantage) {
                Some(sum) => {
                    (sum.pps, sum.bps) = (sum.pps.saturating_add(part.pps), sum.bps.saturating_add(part.bps))
                }
                None => all.push(part),
            }
        }
    }
    all.sort_by_key(|entrance| std::cmp::Reverse(entrance.pps));
    let mut listed = BTreeSet::new();
    all.retain(|entrance| listed.len() < MAX_ENTRANCES && listed.insert(entrance.vantage));
    all
}

/// The routers that the run does not list are taken to be as loud as its quietest witness.
fn shares(run: &Run, size: Size) -> impl Iterator<Item = Entrance> {
    let unlisted = (run.routers as usize).saturating_sub(run.witnesses.len()) as f64;
    let loudness = || run.witnesses.iter().map(|witness| witness.pps as f64);
    let total = (loudness().sum::<f64>() + unlisted * loudness().next_back().unwrap_or(0.0)).max(1.0);
    run.witnesses.iter().map(move |witness| {
        let part = |figure: u64| (figure as f64 * witness.pps as f64 / total).round() as u64;
        Entrance { vantage: witness.vantage, pps: part(size.reported.pps), bps: part(size.reported.bps) }
    })
}
