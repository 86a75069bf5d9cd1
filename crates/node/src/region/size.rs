//! A flood's size now. With over three servers, each judge knows only the part of its own cells.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::attack::{CellSize, Flood, MAX_ENTRANCES, Rate};
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{LEASE, UnixMs};
use floodwatch_record::Profile;
use ipnet::IpNet;

use super::episode::Episode;
use super::watch::VETO;
use crate::clock::Time;

/// A judge repeats a flood twice a second, so a size that is older than this is not the size now.
const SIZE_LIFE: Duration = Duration::from_millis(1250);
/// More floods than this inside a carpet would be a carpet in their own cell too.
const MAX_INNER: usize = 256;

#[derive(Clone, Debug, Default)]
pub(super) struct Size {
    /// The newest word on each set of cells, and when it was said.
    words: Vec<(Arc<Flood>, UnixMs)>,
    /// Of a carpet, the floods inside it, by cell. They count where no judge sees the carpet itself.
    inner: BTreeMap<(VantageId, IpNet), (CellSize, UnixMs)>,
    whole: Option<Arc<Flood>>,
}

impl Size {
    /// None once no judge sees the flood.
    pub(super) fn get(&self) -> Option<&Arc<Flood>> {
        self.whole.as_ref()
    }

    pub(super) fn add(&mut self, flood: &Flood, said: UnixMs) {
        let replaces = |new: &Flood, old: &Flood| {
            let is_told = |part: &CellSize| new.cells.iter().any(|own| own.cell == part.cell);
            new.seen >= old.seen && old.cells.iter().all(is_told)
        };
        self.words.retain(|(held, _)| !replaces(flood, held));
        if !self.words.iter().any(|(held, _)| replaces(held, flood)) {
            self.words.push((Arc::new(flood.clone()), said));
        }
        self.add_up();
    }

    pub(super) fn add_inner(&mut self, flood: &Flood, said: UnixMs) {
        for (&part, victim) in flood.cells.iter().filter_map(|part| Some((part, flood.victim?))) {
            if self.inner.len() < MAX_INNER || self.inner.contains_key(&(part.cell, victim)) {
                self.inner.insert((part.cell, victim), (CellSize { routers: 0, ..part }, said));
            }
        }
    }

    /// Takes a judge's word, and gives its `news` the other judges' parts.
    pub(super) fn complete(&mut self, flood: &Flood, news: &mut Episode) {
        // The other words may be of the flood before a pause.
        self.retain(|held, _| held.seen + VETO > flood.seen || flood.is_slow);
        // Or this one is, and has been long on its way.
        let is_late = self.words.iter().any(|(held, said)| match flood.is_slow {
            true => *said >= news.said + VETO,
            false => held.seen >= flood.seen + VETO,
        });
        self.add(flood, news.said);
        if let Some(whole) =
            self.get().filter(|whole| whole.rate > flood.rate && !flood.cells.is_empty() && !is_late)
        {
            news.begin.profile.merge(&Profile::of(whole));
        }
    }

    pub(super) fn retain(&mut self, keeps: impl Fn(&Flood, UnixMs) -> bool) {
        if self.words.extract_if(.., |(flood, said)| !keeps(flood, *said)).count() > 0 {
            self.add_up();
        }
    }

    pub(super) fn expire(&mut self, time: Time) {
        let is_fresh = |said| said + SIZE_LIFE > time.best && !time.is_future(said);
        self.inner.retain(|_, &mut (_, said)| is_fresh(said));
        self.retain(|_, said| is_fresh(said));
    }

    /// Cells share no packet, so the newest figure of each is added. A guard's may still be larger.
    fn add_up(&mut self) {
        self.words.sort_by_key(|(flood, _)| flood.seen);
        let floods = || self.words.iter().map(|(flood, _)| flood);
        self.whole = floods().max_by_key(|flood| flood.rate).cloned();
        let has_parts = self.words.len() > 1 || !self.inner.is_empty();
        let Some(whole) = self.whole.as_mut().filter(|_| has_parts).map(Arc::make_mut) else { return };
        let cells: BTreeMap<_, _> =
            floods().flat_map(|it| &it.cells).map(|part| ((part.division, part.cell), *part)).collect();
        let mut inner: Vec<_> =
            self.inner.iter().filter(|(_, (it, _))| !cells.contains_key(&(it.division, it.cell))).collect();
        // A prefix comes before what it contains.
        inner.dedup_by(|((cell, victim), _), (wider, _)| wider.0 == *cell && wider.1.contains(victim));
        let parts: Vec<_> =
            cells.into_values().chain(inner.into_iter().map(|(_, &(part, _))| part)).collect();
        let (rate, routers) = sum_of(&parts);
        let entrances: BTreeMap<_, _> =
            floods().flat_map(|it| &it.entrances).map(|it| (it.vantage, *it)).collect();
        (whole.rate, whole.routers) = (whole.rate.max(rate), whole.routers.max(routers));
        whole.entrances = entrances.into_values().collect();
        whole.entrances.sort_by_key(|entrance| Reverse(entrance.pps));
        whole.entrances.truncate(MAX_ENTRANCES);
    }
}

/// Of each figure.
pub(super) fn higher(one: Rate, other: Rate) -> Rate {
    Rate { pps: one.pps.max(other.pps), bps: one.bps.max(other.bps) }
}

/// For a moment after a revision, judges speak of the cells before it and after it.
pub(super) fn sum_of(parts: &[CellSize]) -> (Rate, u32) {
    let divisions: BTreeSet<_> = parts.iter().map(|part| part.division).collect();
    let sum = |division| CellSize::sum(parts.iter().filter(move |part| part.division == division));
    divisions.into_iter().map(sum).max().unwrap_or_default()
}

/// Keeps each cell's largest part. One within a quarter of it that follows without a gap makes it last longer.
pub(super) fn add_plateau(plateaus: &mut Vec<CellSize>, part: CellSize) {
    let same = plateaus.iter_mut().find(|own| (own.division, own.cell) == (part.division, part.cell));
    let Some(own) = same else { return plateaus.push(part) };
    let exceeds = |one: &CellSize, other: &CellSize| one.rate.pps - one.rate.pps / 5 > other.rate.pps;
    if exceeds(&part, own) {
        *own = part;
    } else if !exceeds(own, &part) && part.since <= own.seen + LEASE / 2 && own.since <= part.seen + LEASE / 2
    {
        (own.since, own.seen) = (own.since.min(part.since), own.seen.max(part.seen));
    }
}
