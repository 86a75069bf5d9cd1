//! The judges' gauges. They inform operators and word a reason, and decide nothing.

use std::cmp::{Reverse, max_by_key};
use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use floodwatch_model::attack::Unconfirmed;
use floodwatch_model::names::{CellName, RegionName, ServerName, VantageId};
use floodwatch_model::time::Mono;
use floodwatch_model::topology::{MAX_REGIONS, Topology};
use floodwatch_model::unconfirmed::UnconfirmedSighting;
use floodwatch_model::view::{CellView, Doubt, VantageState, VantageView};
use serde::{Deserialize, Serialize};

use crate::status::Reason;

/// How long a gauge is shown. A judge should give one at least twice as often.
const VIEW_LIFE: Duration = Duration::from_secs(1);
const STATES_LIFE: Duration = Duration::from_secs(3);
/// How many vantages' states one message carries. Each takes a byte at most.
pub(crate) const STATES_PER_PART: usize = 900;
/// The most unconfirmed floods that a status lists.
pub(crate) const MAX_UNCONFIRMED: usize = 16;
/// A list from each of several judges of every region.
const MAX_SHARED_SIGHTINGS: usize = 8 * MAX_UNCONFIRMED * MAX_REGIONS;
/// The most links that a reason names.
const NAMED_LINKS: usize = 3;

/// Some vantages' states. Every judge tells every server of all of them, and few kinds occur at once. So each
/// is only its place among `kinds`, in as few bits as divide a byte.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct States {
    len: u16,
    heard: u16,
    kinds: Vec<VantageView>,
    places: Bytes,
}

impl States {
    pub(crate) fn pack(views: &[VantageView]) -> Self {
        let mut kinds = Vec::new();
        let place_of = |view: &VantageView| {
            kinds.iter().position(|kind| kind == view).unwrap_or_else(|| {
                kinds.push(*view);
                kinds.len() - 1
            }) as u8
        };
        let places: Vec<_> = views.iter().map(place_of).collect();
        let bits = Self::bits(kinds.len());
        let byte = |some: &[u8]| some.iter().zip((0..).step_by(bits)).map(|(place, at)| place << at).sum();
        let heard = views.iter().filter(|view| view.state != VantageState::Silent).count();
        let places = places.chunks(8 / bits).map(byte).collect();
        Self { len: views.len() as u16, heard: heard as u16, kinds, places }
    }

    fn unpack(&self, views: &mut [VantageView]) {
        let bits = Self::bits(self.kinds.len());
        let of = |&byte: &u8| (0..8).step_by(bits).map(move |at| usize::from(byte >> at) % (1 << bits));
        for (view, place) in views.iter_mut().zip(self.places.iter().flat_map(of)) {
            *view = self.kinds.get(place).copied().unwrap_or(*view);
        }
    }

    fn bits(kinds: usize) -> usize {
        [1, 2, 4].into_iter().find(|bits| kinds <= 1 << bits).unwrap_or(8)
    }
}

#[derive(Clone, Debug)]
struct Held<T> {
    judge: ServerName,
    expires: Mono,
    heard: usize,
    gauge: T,
}

/// For each key, the newest gauge of the judge that hears the most.
#[derive(Clone, Debug)]
struct Gauges<K, T> {
    held: BTreeMap<K, Held<T>>,
    life: Duration,
}

impl<K: Ord, T> Gauges<K, T> {
    fn new(life: Duration) -> Self {
        Self { held: BTreeMap::new(), life }
    }

    fn add(&mut self, now: Mono, judge: &ServerName, key: K, heard: usize, gauge: T) {
        let is_outranked = self.held.get(&key).is_some_and(|held| {
            held.judge != *judge && held.heard >= heard && now + self.life / 2 < held.expires
        });
        if !is_outranked {
            self.held.insert(key, Held { judge: judge.clone(), expires: now + self.life, heard, gauge });
        }
    }

    fn get(&self, now: Mono, key: &K) -> Option<&T> {
        self.held.get(key).filter(|held| now < held.expires).map(|held| &held.gauge)
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Views {
    cells: Gauges<CellName, CellView>,
    states: Gauges<(CellName, u32), States>,
    /// Each judge's, since each lists only the cells that it judges.
    unconfirmed: BTreeMap<RegionName, Gauges<ServerName, Vec<Unconfirmed>>>,
    pub(crate) shared_sightings: Vec<(RegionName, UnconfirmedSighting)>,
}

impl Default for Views {
    fn default() -> Self {
        let (cells, unconfirmed) = (Gauges::new(VIEW_LIFE), BTreeMap::new());
        Self { cells, states: Gauges::new(STATES_LIFE), unconfirmed, shared_sightings: Vec::new() }
    }
}

impl Views {
    pub(crate) fn add_view(&mut self, now: Mono, judge: &ServerName, view: &CellView) {
        self.cells.add(now, judge, view.cell.clone(), heard(view) as usize, view.clone());
    }

    pub(crate) fn add_states(
        &mut self,
        now: Mono,
        judge: &ServerName,
        part: (CellName, u32),
        states: &States,
    ) {
        self.states.add(now, judge, part, states.heard.into(), states.clone());
    }

    pub(crate) fn add_unconfirmed(
        &mut self,
        now: Mono,
        judge: &ServerName,
        region: &RegionName,
        list: &[Unconfirmed],
    ) {
        let lists = self.unconfirmed.entry(region.clone()).or_insert_with(|| Gauges::new(VIEW_LIFE));
        lists.add(now, judge, judge.clone(), list.len(), list.to_vec());
    }

    pub(crate) fn add_shared_sighting(&mut self, region: &RegionName, sighting: &UnconfirmedSighting) {
        if self.shared_sightings.len() < MAX_SHARED_SIGHTINGS {
            self.shared_sightings.push((region.clone(), sighting.clone()));
        }
    }

    pub(crate) fn view(&self, now: Mono, cell: &CellName) -> Option<&CellView> {
        self.cells.get(now, cell)
    }

    /// In the order of the cell's roster. A vantage that no judge in reach tells of is silent.
    pub(crate) fn states(&self, now: Mono, cell: &CellName, roster: usize) -> Vec<VantageView> {
        let mut states = vec![VantageState::Silent.into(); roster];
        for (part, number) in states.chunks_mut(STATES_PER_PART).zip(0..) {
            if let Some(told) = self
                .states
                .get(now, &(cell.clone(), number))
                .filter(|told| usize::from(told.len) == part.len())
            {
                told.unpack(part);
            }
        }
        states
    }

    /// Each victim once. Judges take turns, as routers do in each one's list, so a liar crowds out no other cell's flood.
    pub(crate) fn unconfirmed(&self, now: Mono, region: &RegionName) -> Vec<&Unconfirmed> {
        let lists = self.unconfirmed.get(region).into_iter().flat_map(|lists| lists.held.values());
        let all = lists.filter(|held| now < held.expires).flat_map(|held| held.gauge.iter().enumerate());
        let mut all = Vec::from_iter(all);
        all.sort_by_key(|&(turn, flood)| (turn, Reverse((flood.vantages, flood.bps))));
        let mut best = BTreeMap::<_, &Unconfirmed>::new();
        for &(_, flood) in &all {
            let known = best.entry(flood.victim).or_insert(flood);
            *known = max_by_key(*known, flood, |own| (own.vantages, own.bps));
        }
        all.into_iter().filter_map(|(_, flood)| best.remove(&flood.victim)).collect()
    }

    /// Why `cell` has no finding.
    pub(crate) fn explain(&self, now: Mono, topology: &Topology, cell: &CellName) -> Reason {
        let router =
            |vantage: VantageId| match topology.seat(vantage).and_then(|(_, seat)| seat.name.as_ref()) {
                Some(name) => format!("{name} (vantage {vantage})"),
                None => format!("vantage {vantage}"),
            };
        match self.view(now, cell) {
            None => Reason::NoJudge(cell.clone()),
            Some(CellView { doubt: Some(Doubt::Links(rise)), .. }) => {
                let loudest = rise.vantages.iter().take(NAMED_LINKS).copied().map(router).collect();
                Reason::LinksInDoubt(cell.clone(), rise.kind, rise.count, loudest)
            }
            Some(CellView { doubt: Some(Doubt::Block { prefix }), .. }) => {
                Reason::Unnamed(cell.clone(), prefix.to_string())
            }
            Some(view) if heard(view) >= view.clear_quorum && view.calm < view.clear_quorum => {
                Reason::TooFewCalm(cell.clone())
            }
            // Under half of the missing votes are not the cause.
            Some(view @ CellView { abstaining: Some(some), .. })
                if some.count >= view.clear_quorum.saturating_sub(heard(view)) / 2 =>
            {
                Reason::Abstaining(cell.clone(), some.why, router(some.vantage))
            }
            Some(CellView { doubt: Some(Doubt::Late { vantage }), .. }) => {
                Reason::Late(cell.clone(), router(*vantage))
            }
            Some(_) => Reason::TooFewHeard(cell.clone()),
        }
    }
}

fn heard(view: &CellView) -> u32 {
    view.calm.saturating_add(view.anomalous)
}

#[test]
fn states_are_unpacked_as_they_were_however_many_kinds_there_are() {
    use VantageState::*;
    let kind = |k: usize| VantageView {
        state: [Calm, Witness, Late, Silent, Abstaining, Maintenance][k % 6],
        why: (k >= 12).then_some(floodwatch_model::link::Abstention::Slow),
        is_suspect: k / 6 % 2 == 1,
    };
    for kinds in 1..=24 {
        let views: Vec<_> = (0..STATES_PER_PART - 1).map(|k| kind(k * 29 % kinds)).collect();
        let (states, mut read) = (States::pack(&views), vec![Late.into(); views.len()]);
        states.unpack(&mut read);
        assert_eq!(read, views);
        assert!(kinds > 2 || states.places.len() == views.len().div_ceil(8));
    }
}
