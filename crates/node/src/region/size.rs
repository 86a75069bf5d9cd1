//! A flood's size now. With over three servers, each judge knows only the part of its own cells.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::attack::{CellSize, Flood, MAX_ENTRANCES};
use floodwatch_model::time::UnixMs;
use floodwatch_record::Profile;

use super::episode::Episode;
use super::watch::VETO;
use crate::clock::Time;

/// A judge repeats a flood twice a second, so a size that is older than this is not the size now.
const SIZE_LIFE: Duration = Duration::from_millis(1250);

#[derive(Clone, Debug, Default)]
pub(super) struct Size {
    /// The newest word on each set of cells, and when it was said.
    words: Vec<(Arc<Flood>, UnixMs)>,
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

    /// Takes a judge's word, and gives its `news` the other judges' parts.
    pub(super) fn complete(&mut self, flood: &Flood, news: &mut Episode) {
        // The other words may be of the flood before a pause.
        self.retain(|held, _| held.seen + VETO > flood.seen || flood.is_slow);
        self.add(flood, news.said);
        if let Some(whole) = self.get().filter(|whole| whole.rate > flood.rate && !flood.cells.is_empty()) {
            news.begin.profile.merge(&Profile::of(whole));
        }
    }

    pub(super) fn retain(&mut self, keeps: impl Fn(&Flood, UnixMs) -> bool) {
        if self.words.extract_if(.., |(flood, said)| !keeps(flood, *said)).count() > 0 {
            self.add_up();
        }
    }

    pub(super) fn expire(&mut self, time: Time) {
        self.retain(|_, said| said + SIZE_LIFE > time.best && !time.is_future(said));
    }

    /// Cells share no packet, so the newest figure of each is added. A guard's may still be larger.
    fn add_up(&mut self) {
        self.words.sort_by_key(|(flood, _)| flood.seen);
        let floods = || self.words.iter().map(|(flood, _)| flood);
        self.whole = floods().max_by_key(|flood| flood.rate).cloned();
        let Some(whole) = self.whole.as_mut().filter(|_| self.words.len() > 1).map(Arc::make_mut) else {
            return;
        };
        // For a moment after a revision, judges speak of the cells before it and after it.
        let mut divisions = BTreeMap::<_, BTreeMap<_, _>>::new();
        for part in floods().flat_map(|it| &it.cells) {
            divisions.entry(part.division).or_default().insert(part.cell, *part);
        }
        let (rate, routers) =
            divisions.values().map(|cells| CellSize::sum(cells.values())).max().unwrap_or_default();
        let entrances: BTreeMap<_, _> =
            floods().flat_map(|it| &it.entrances).map(|it| (it.vantage, *it)).collect();
        (whole.rate, whole.routers) = (whole.rate.max(rate), whole.routers.max(routers));
        whole.entrances = entrances.into_values().collect();
        whole.entrances.sort_by_key(|entrance| Reverse(entrance.pps));
        whole.entrances.truncate(MAX_ENTRANCES);
    }
}
