//! The sizes of the active runs now.
//!
//! Tens of thousands can come in a second. So the node's thread only keeps the pages as they came, and
//! whoever reads a list of attacks looks into them.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use floodwatch_model::attack::{Entrance, MAX_ENTRANCES, Rate};
use floodwatch_model::names::RegionName;
use floodwatch_model::run::{Incarnation, Run, RunId, Size, SizeNow};
use floodwatch_model::time::{Mono, UnixMs};
use floodwatch_record::folded::VictimState;
use floodwatch_runs::add_up;

/// Owners repeat a size every second at least, so one that is older than this is not the size now.
const SIZE_LIFE: Duration = Duration::from_millis(1250);
/// About half a million sizes.
const MAX_PAGES: usize = 8192;

#[derive(Clone, Debug, Default)]
pub struct SizesNow(BTreeMap<RegionName, Arc<RunSizes>>);

#[derive(Debug, Default)]
struct RunSizes {
    /// Oldest first.
    pages: VecDeque<(Mono, Incarnation, Arc<[SizeNow]>)>,
    index: OnceLock<Index>,
}

#[derive(Clone, Debug, Default)]
struct Index {
    senders: BTreeSet<Incarnation>,
    sizes: HashMap<RunId, SizeNow>,
}

pub(crate) struct SizeOfAttack {
    pub size: Size,
    /// Of the runs whose sizes have come.
    pub trimmed: Rate,
    /// Their shares are as the runs last told them.
    pub entrances: Vec<Entrance>,
}

impl SizesNow {
    pub(crate) fn add(&mut self, now: Mono, region: &RegionName, sender: Incarnation, sizes: &[SizeNow]) {
        let own = self.0.entry(region.clone()).or_default();
        if own.pages.len() < MAX_PAGES {
            RunSizes::to_change(own).pages.push_back((now, sender, sizes.into()));
        }
    }

    pub(crate) fn expire(&mut self, now: Mono) {
        for own in self.0.values_mut() {
            if let stale @ 1.. = own.pages.partition_point(|&(at, ..)| now.since(at) >= SIZE_LIFE) {
                RunSizes::to_change(own).pages.drain(..stale);
            }
        }
    }

    /// The owners that are heard to follow floods.
    pub fn senders(&self) -> BTreeSet<(&RegionName, Incarnation)> {
        let pages =
            self.0.iter().flat_map(|(region, own)| own.pages.iter().map(move |page| (region, page.1)));
        pages.collect()
    }

    /// Of the runs whose sizes have come lately. The others have the ledger's rough ones.
    pub fn run_numbers(&self) -> impl Iterator<Item = u64> {
        let pages = self.0.values().flat_map(|own| &own.pages);
        pages.flat_map(|(.., sizes)| sizes.iter()).map(|now| now.number)
    }

    /// None if no owner is heard to follow the flood.
    pub(crate) fn of(&self, region: &RegionName, victim: &VictimState) -> Option<SizeOfAttack> {
        self.0.get(region)?.of(victim)
    }
}

/// A copy is made only to be changed, so it has no index.
impl Clone for RunSizes {
    fn clone(&self) -> Self {
        Self { pages: self.pages.clone(), index: OnceLock::new() }
    }
}

impl RunSizes {
    fn to_change(shared: &mut Arc<Self>) -> &mut Self {
        let own = Arc::make_mut(shared);
        own.index.take();
        own
    }

    fn of(&self, victim: &VictimState) -> Option<SizeOfAttack> {
        let index = self.index.get_or_init(|| self.to_index());
        let runs = victim
            .runs
            .iter()
            .map(|held| &held.run)
            .filter(|run| run.is_active() && index.senders.contains(&run.id.by));
        // Under load an owner sends only some of its sizes. The ledger has a rough one for the others.
        let size = |run: &Run| {
            index.sizes.get(&run.id).map_or_else(|| run.sizes.at(UnixMs(u64::MAX)), |now| now.size)
        };
        let trimmed = |&(run, _): &(&Run, Size)| {
            let sure = index.sizes.get(&run.id).map(|now| now.trimmed.of(now.size.sure));
            Size { sure: sure.unwrap_or_default(), ..Size::default() }
        };
        let mut parts: Vec<_> = runs.map(|run| (run, size(run))).collect();
        parts.sort_by_key(|(run, _)| (run.group, run.id));
        (!parts.is_empty()).then(|| SizeOfAttack {
            size: add_up(&parts, |&(_, size)| size),
            trimmed: add_up(&parts, trimmed).sure,
            entrances: entrances(&parts),
        })
    }

    fn to_index(&self) -> Index {
        let mut index = Index::default();
        for &(_, by, ref sizes) in &self.pages {
            index.senders.insert(by);
            index.sizes.extend(sizes.iter().map(|now| (RunId { by, number: now.number }, *now)));
        }
        index
    }
}

/// A router's parts in one owner's runs of a group add up. Twins and guards see the same packets again.
fn entrances(parts: &[(&Run, Size)]) -> Vec<Entrance> {
    let mut all = Vec::new();
    for own in parts.chunk_by(|(one, _), (other, _)| (one.group, one.id.by) == (other.group, other.id.by)) {
        let shares = own.iter().flat_map(|&(run, size)| shares(run, size));
        all.extend(by_router(shares.collect(), u64::saturating_add));
    }
    let mut all = by_router(all, u64::max);
    all.sort_unstable_by_key(|entrance| (std::cmp::Reverse(entrance.pps), entrance.vantage));
    all.truncate(MAX_ENTRANCES);
    all
}

fn by_router(mut entrances: Vec<Entrance>, combine: fn(u64, u64) -> u64) -> Vec<Entrance> {
    entrances.sort_unstable_by_key(|entrance| entrance.vantage);
    entrances.dedup_by(|next, kept| {
        let is_same = next.vantage == kept.vantage;
        if is_same {
            (kept.pps, kept.bps) = (combine(kept.pps, next.pps), combine(kept.bps, next.bps));
        }
        is_same
    });
    entrances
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
