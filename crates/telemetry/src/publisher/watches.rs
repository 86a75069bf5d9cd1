//! One server's watch on one victim, and what is found for it in the past.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use floodwatch_model::run::Period;
use floodwatch_model::time::{Mono, Now, UnixMs};
use ipnet::IpNet;
use rand::rngs::SmallRng;

use super::Setup;
use crate::load::{Load, STEP_MS};
use crate::thinning::thin;
use crate::wire::{
    CALM_HEADERS, Item, ONSET_MARGIN, PRELUDE_STEPS, REACH, RouterSet, Sighting, Watch, headers_per_s,
};

/// A watch holds no more than twice this many headers between two reports.
pub(super) const MOST_CLOSE_HEADERS: usize = 384;
pub(super) const MOST_HEADERS: usize = 128;
const MOST_FLOODS: usize = 4096;

pub(super) struct Watching {
    pub watch: Watch,
    pub renewed_at: Mono,
    /// None until its first headers have been reported.
    pub reported_at: Option<Mono>,
    /// When the past was last searched for it.
    pub searched_at: Option<Mono>,
    pub headers: Vec<Sighting>,
}

impl Watching {
    pub fn new(now: Mono, watch: Watch) -> Self {
        Self { watch, renewed_at: now, reported_at: None, searched_at: None, headers: Vec::new() }
    }

    pub fn add(&mut self, sighting: Sighting, rng: &mut SmallRng) {
        let most = if self.watch.is_close { MOST_CLOSE_HEADERS } else { MOST_HEADERS };
        if self.watch.ended.is_none_or(|ended| sighting.header.at_ms <= ended + ONSET_MARGIN) {
            push_bounded(&mut self.headers, sighting, most, rng);
        }
    }
}

fn push_bounded(sightings: &mut Vec<Sighting>, sighting: Sighting, most: usize, rng: &mut SmallRng) {
    if sightings.len() >= 2 * most {
        thin(sightings, most, rng);
    }
    sightings.push(sighting);
}

/// The attacks that have been watched lately, by their victims and their beginnings. An earlier pulse of a flood must not
/// pass for the victim's calm traffic, or no rule could drop the next.
#[derive(Default)]
pub(super) struct Floods(BTreeMap<(IpNet, UnixMs), UnixMs>);

impl Floods {
    pub fn note(&mut self, now: UnixMs, watch: &Watch) {
        if self.0.len() < MOST_FLOODS || watch.is_close || self.0.contains_key(&(watch.victim, watch.began)) {
            self.0.insert((watch.victim, watch.began), watch.ended.unwrap_or(now));
        }
    }

    pub fn forget_old(&mut self, now: UnixMs) {
        self.0.retain(|_, until| now.since(*until) < REACH);
    }

    /// The times in which some of the victim was flooded, in order and apart.
    fn on(&self, victim: IpNet) -> Vec<Period> {
        let own = self.0.iter().filter(|((other, _), _)| other.contains(&victim) || victim.contains(other));
        let widened = |(&(_, from), &until): (&(_, UnixMs), &UnixMs)| Period {
            from: from - ONSET_MARGIN,
            until: until + ONSET_MARGIN,
        };
        let mut periods = Vec::from_iter(own.map(widened));
        periods.sort_unstable();
        periods.dedup_by(|next, kept| kept.overlaps(*next).then(|| *kept = kept.hull(*next)).is_some());
        periods
    }
}

/// Gathers a victim's traffic from before its attack.
pub(super) struct Before {
    watch: Watch,
    /// As far as the sender was running.
    period: Period,
    flooded: Vec<Period>,
    calm: Vec<Sighting>,
    steps: BTreeMap<RouterSet, Vec<Load>>,
}

impl Before {
    pub fn new(now: Now, watch: Watch, heard_since: Option<Mono>, floods: &Floods) -> Self {
        let (until, heard_for) =
            (watch.began - ONSET_MARGIN, now.mono.since(heard_since.unwrap_or(now.mono)));
        let from =
            (until - Duration::from_millis(PRELUDE_STEPS * STEP_MS)).max(now.wall - heard_for.min(REACH));
        let flooded = if watch.lacks_calm { floods.on(watch.victim) } else { Vec::new() };
        Self { watch, period: Period { from, until }, flooded, calm: Vec::new(), steps: BTreeMap::new() }
    }

    /// Under a second is too little for a step of its own.
    fn step_count(&self) -> usize {
        (self.period.length().as_millis() as u64).saturating_sub(1000).div_ceil(STEP_MS) as usize
    }

    pub fn add(&mut self, setup: &Setup, sighting: Sighting, rng: &mut SmallRng) {
        let (at, steps) = (sighting.header.at_ms, self.step_count());
        if !(self.period.from..self.period.until).contains(&at) {
            return;
        }
        let step = (self.period.until.0 - 1 - at.0) / STEP_MS;
        let length_ms = STEP_MS.min(self.period.length().as_millis() as u64 - step * STEP_MS);
        let loads = self.steps.entry(sighting.set).or_insert_with(|| vec![Load::default(); steps]);
        if let Some((sum, (_, load))) = loads.get_mut(step as usize).zip(setup.protected(&sighting)) {
            *sum += load * (1000.0 / length_ms as f32);
        }
        if self.watch.lacks_calm && !self.flooded.iter().any(|it| (it.from..=it.until).contains(&at)) {
            push_bounded(&mut self.calm, sighting, CALM_HEADERS, rng);
        }
    }

    pub fn report(mut self, setup: &Setup, rng: &mut SmallRng, queue: &mut VecDeque<Item>) {
        let (watch, steps) = (self.watch.id, self.step_count());
        if self.watch.lacks_calm {
            // Recent headers wait behind these, so they take half a second of the budget at most.
            thin(&mut self.calm, CALM_HEADERS.min((headers_per_s(setup.budget) / 2.0) as usize), rng);
            let inside = |it: &Period| it.until.min(self.period.until).since(it.from.max(self.period.from));
            let calm_for = self.period.length().saturating_sub(self.flooded.iter().map(inside).sum());
            queue.push_back(Item::Calm {
                watch,
                count: self.calm.len() as u16,
                seconds: calm_for.as_secs_f32(),
            });
            queue.extend(self.calm.into_iter().map(|sighting| Item::CalmHeader(watch, sighting)));
        }
        if self.watch.lacks_prelude {
            // A victim that had no traffic has a chart too.
            if let Some(&set) = setup.sets.values().next().filter(|_| self.steps.is_empty()) {
                self.steps.insert(set, vec![Load::default(); steps]);
            }
            queue.extend(self.steps.into_iter().map(|(set, loads)| Item::Prelude { watch, set, loads }));
        }
    }
}
