//! One reader's way through the regions' histories, with no gap but what every server has lost.
//!
//! Only its place is stored. The next verdicts are kept here as they come, and the ledger has the rest.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use floodwatch_model::controller_report::Delivered;
use floodwatch_model::names::RegionName;
use floodwatch_model::time::Epoch;
use floodwatch_model::verdict::Verdict;
use smol_str::SmolStr;

use crate::effects::Effects;
use crate::state::{Fact, Mark};

const MOST_KEPT: usize = 1_000;
/// A region has at most 20 verdicts a second, so these span over three default holds at worst, and mostly months.
const RECENT_VERDICTS: u64 = 20_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// So far back that it meets whatever a run that left no record can still have had in force.
    Recent,
    /// After the verdict that is the latest at its first start. A region that is added later is read whole.
    Next,
    /// With that verdict.
    Latest,
    /// With that verdict, and each newer one takes the place of all before it.
    AlwaysLatest,
}

#[derive(Debug)]
pub struct Trail {
    reader: Option<SmolStr>,
    pub start: Start,
    regions: BTreeMap<RegionName, Lane>,
    /// Whether it knows which regions there were at its first start.
    has_started: bool,
}

#[derive(Debug, Default)]
struct Lane {
    mark: Mark,
    /// Starts right after the mark.
    kept: VecDeque<Arc<Verdict>>,
    /// What it had of a ledger that may be another, until it has found where the two part.
    had: Option<Delivered>,
}

impl Lane {
    fn delivered(&self) -> Option<Delivered> {
        let epoch = self.mark.head.map(|(_, epoch)| epoch).unwrap_or_default();
        self.had.or((!self.mark.waits).then_some(Delivered { seq: self.mark.done, epoch }))
    }
}

impl Trail {
    pub fn new(reader: Option<SmolStr>, start: Start) -> Self {
        Self { reader, start, regions: BTreeMap::new(), has_started: false }
    }

    pub fn restore(&mut self, region: RegionName, mark: Mark) {
        if self.start != Start::AlwaysLatest {
            self.regions.insert(region, Lane { mark, ..Lane::default() });
            self.has_started = true;
        }
    }

    pub fn delivered(&self) -> BTreeMap<RegionName, Delivered> {
        let lanes = self.regions.iter().filter(|_| self.start == Start::Latest);
        lanes.filter_map(|(region, lane)| Some((region.clone(), lane.delivered()?))).collect()
    }

    /// Whether it is owed every verdict, and the state folder had no place for it.
    pub fn is_blank(&self) -> bool {
        self.start == Start::Latest && self.regions.is_empty()
    }

    /// Goes on from what the last run reported.
    pub fn resume(&mut self, delivered: &BTreeMap<RegionName, Delivered>) {
        for (region, &had) in delivered {
            let mark = Mark { done: had.seq, head: None, waits: true };
            self.regions.insert(region.clone(), Lane { mark, kept: VecDeque::new(), had: Some(had) });
            self.has_started = true;
        }
    }

    pub fn marks(&self) -> impl Iterator<Item = (&RegionName, Mark)> {
        self.regions.iter().map(|(region, lane)| (region, lane.mark))
    }

    /// All the regions that the cluster has.
    pub fn on_regions<'a>(&mut self, regions: impl Iterator<Item = &'a RegionName>, effects: &mut Effects) {
        if !self.has_started {
            for region in Vec::from_iter(regions.filter(|&region| !self.regions.contains_key(region))) {
                self.rewind(region, effects);
            }
            self.has_started = !self.regions.is_empty();
        }
    }

    /// The region's newest verdict, or that it has none.
    pub fn on_head(&mut self, region: &RegionName, head: Option<(u64, Epoch)>, effects: &mut Effects) {
        let (seq, known) = (head.map_or(0, |(seq, _)| seq), self.regions.get_mut(region));
        let is_added = known.is_none() && self.has_started && self.start != Start::AlwaysLatest;
        let Some(lane) = known.filter(|lane| !lane.mark.waits) else {
            let owed_after = self.regions.get(region).map_or(u64::MAX, |lane| lane.mark.done);
            let had = self.regions.get(region).and_then(|lane| lane.had);
            let done = match self.start {
                _ if is_added => 0,
                _ if had.is_some() => seq.min(owed_after).saturating_sub(RECENT_VERDICTS),
                Start::Recent => seq.saturating_sub(RECENT_VERDICTS),
                Start::Next => seq,
                Start::Latest | Start::AlwaysLatest => seq.saturating_sub(1),
            };
            let mark = Mark { done: done.min(owed_after), head, waits: false };
            let had = had.filter(|_| mark.done < seq);
            self.regions.insert(region.clone(), Lane { mark, kept: VecDeque::new(), had });
            return self.save(region, effects);
        };
        lane.mark.head = lane.mark.head.max(head);
        if self.start == Start::AlwaysLatest && lane.mark.done < seq.saturating_sub(1) {
            lane.mark.done = seq - 1;
            lane.kept.clear();
        }
    }

    /// A verdict from the history. It may have been read for another, so it does not say where this one starts.
    pub fn offer_old(&mut self, verdict: &Arc<Verdict>, effects: &mut Effects) {
        let has_place = self.regions.get(&verdict.region).is_some_and(|lane| !lane.mark.waits);
        if has_place || self.start == Start::AlwaysLatest {
            self.offer(verdict, effects);
        }
    }

    pub fn offer(&mut self, verdict: &Arc<Verdict>, effects: &mut Effects) {
        self.on_head(&verdict.region, Some((verdict.seq, verdict.epoch)), effects);
        let lane = self.regions.get_mut(&verdict.region).expect("it was just met");
        if lane.kept.len() < MOST_KEPT
            && verdict.seq.checked_sub(lane.mark.done) == Some(lane.kept.len() as u64 + 1)
        {
            if lane.had.is_some_and(|had| verdict.seq <= had.seq && verdict.epoch <= had.epoch) {
                lane.mark.done = verdict.seq;
            } else {
                lane.kept.push_back(verdict.clone());
            }
            let is_placed =
                !lane.kept.is_empty() || lane.mark.head.is_some_and(|(seq, _)| seq == verdict.seq);
            if lane.had.take_if(|_| is_placed).is_some() {
                self.save(&verdict.region, effects);
            }
        }
    }

    /// Each region's next verdict, if it is at hand.
    pub fn next(&self) -> impl Iterator<Item = &Arc<Verdict>> {
        self.regions.values().filter_map(|lane| lane.kept.front())
    }

    /// The regions whose next verdict must be read from the history, and after which `seq`.
    pub fn missing(&self) -> impl Iterator<Item = (&RegionName, u64)> {
        let lacks =
            |lane: &Lane| lane.kept.is_empty() && lane.mark.head.is_some_and(|(seq, _)| seq > lane.mark.done);
        self.regions
            .iter()
            .filter(move |(_, lane)| lacks(lane))
            .map(|(region, lane)| (region, lane.mark.done))
    }

    /// Whether it has verdicts to go through, or has yet to learn the head of a `listed` region.
    pub fn is_behind<'a>(&self, mut listed: impl Iterator<Item = &'a RegionName>) -> bool {
        listed.any(|region| self.regions.get(region).is_some_and(|lane| lane.mark.waits))
            || self.marks().any(|(_, mark)| mark.head.is_some_and(|(seq, _)| seq > mark.done))
    }

    /// Moves past `verdict`, if that is its region's next.
    pub fn pass(&mut self, verdict: &Arc<Verdict>, effects: &mut Effects) {
        let Some(lane) = self.regions.get_mut(&verdict.region) else { return };
        if lane.kept.pop_front_if(|next| Arc::ptr_eq(next, verdict)).is_some() {
            lane.mark.done = verdict.seq;
            self.save(&verdict.region, effects);
        }
    }

    /// Moves past verdicts that no server has, if its next is among them.
    pub fn skip(&mut self, region: &RegionName, lost: &RangeInclusive<u64>, effects: &mut Effects) {
        let is_stuck =
            |lane: &&mut Lane| lane.kept.is_empty() && lost.contains(&lane.mark.done.saturating_add(1));
        if let Some(lane) = self.regions.get_mut(region).filter(is_stuck) {
            lane.mark.done = *lost.end();
            self.save(region, effects);
        }
    }

    /// Has it start afresh, or from the first verdict that it was still owed if that is earlier. An output that
    /// gets every verdict is also owed all that the old ledger lacked.
    pub fn rewind(&mut self, region: &RegionName, effects: &mut Effects) {
        let done =
            self.regions.get(region).filter(|_| self.start != Start::AlwaysLatest).map(|lane| lane.mark.done);
        let mark = Mark { done: done.unwrap_or(u64::MAX), head: None, waits: true };
        let old = self.regions.get(region).filter(|_| self.start == Start::Latest);
        let had = old.and_then(Lane::delivered);
        self.regions.insert(region.clone(), Lane { mark, kept: VecDeque::new(), had });
        self.save(region, effects);
    }

    /// After `rewind`: no later verdict counts as one that it has had.
    pub fn owe_after(&mut self, region: &RegionName, epoch: Epoch) {
        if let Some(had) = self.regions.get_mut(region).and_then(|lane| lane.had.as_mut()) {
            had.epoch = had.epoch.min(epoch);
        }
    }

    pub fn rename(&mut self, reader: SmolStr, effects: &mut Effects) {
        if self.reader.as_ref() != Some(&reader) {
            self.erase(effects);
            self.reader = Some(reader);
            for region in self.regions.keys() {
                self.save(region, effects);
            }
        }
    }

    /// Takes its marks out of the state.
    pub fn erase(&self, effects: &mut Effects) {
        effects
            .facts
            .extend(self.regions.keys().map(|region| Fact::Mark(self.reader.clone(), region.clone(), None)));
    }

    fn save(&self, region: &RegionName, effects: &mut Effects) {
        let is_seeking = self.regions.get(region).is_some_and(|lane| lane.had.is_some());
        if self.start != Start::AlwaysLatest && !is_seeking {
            let mark = self.regions.get(region).map(|lane| lane.mark);
            effects.facts.push(Fact::Mark(self.reader.clone(), region.clone(), mark));
        }
    }
}
