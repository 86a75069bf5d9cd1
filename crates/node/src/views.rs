//! The judges' gauges. They inform operators and word a reason, and decide nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::attack::Unconfirmed;
use floodwatch_model::names::{CellName, RegionName, ServerName};
use floodwatch_model::time::Mono;
use floodwatch_model::topology::Topology;
use floodwatch_model::view::{CellView, VantageState, VantageView};

use crate::status::Reason;

/// How long a gauge is shown. A judge should give one at least twice as often.
const VIEW_LIFE: Duration = Duration::from_secs(1);
const STATES_LIFE: Duration = Duration::from_secs(3);
/// How many vantages' states one message carries.
pub(crate) const STATES_PER_PART: usize = 300;
/// The most unconfirmed floods that a status lists.
pub(crate) const MAX_UNCONFIRMED: usize = 16;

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
    states: Gauges<(CellName, u32), Vec<VantageView>>,
    unconfirmed: Gauges<RegionName, Vec<Unconfirmed>>,
}

impl Default for Views {
    fn default() -> Self {
        let (cells, unconfirmed) = (Gauges::new(VIEW_LIFE), Gauges::new(VIEW_LIFE));
        Self { cells, states: Gauges::new(STATES_LIFE), unconfirmed }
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
        states: &[VantageView],
    ) {
        let heard = states.iter().filter(|view| view.state != VantageState::Silent).count();
        self.states.add(now, judge, part, heard, states.to_vec());
    }

    pub(crate) fn add_unconfirmed(
        &mut self,
        now: Mono,
        judge: &ServerName,
        region: &RegionName,
        list: &[Unconfirmed],
    ) {
        self.unconfirmed.add(now, judge, region.clone(), list.len(), list.to_vec());
    }

    pub(crate) fn view(&self, now: Mono, cell: &CellName) -> Option<&CellView> {
        self.cells.get(now, cell)
    }

    /// In the order of the cell's roster. A vantage that no judge in reach tells of is silent.
    pub(crate) fn states(&self, now: Mono, cell: &CellName, roster: usize) -> Vec<VantageView> {
        let mut states = vec![VantageState::Silent.into(); roster];
        for (part, number) in states.chunks_mut(STATES_PER_PART).zip(0..) {
            if let Some(told) =
                self.states.get(now, &(cell.clone(), number)).filter(|told| told.len() == part.len())
            {
                part.copy_from_slice(told);
            }
        }
        states
    }

    pub(crate) fn unconfirmed(&self, now: Mono, region: &RegionName) -> &[Unconfirmed] {
        self.unconfirmed.get(now, region).map_or(&[], Vec::as_slice)
    }

    /// Why `cell` has no finding.
    pub(crate) fn explain(&self, now: Mono, topology: &Topology, cell: &CellName) -> Reason {
        match self.view(now, cell) {
            None => Reason::NoJudge(cell.clone()),
            Some(view) if heard(view) >= view.clear_quorum && view.calm < view.clear_quorum => {
                Reason::TooFewCalm(cell.clone())
            }
            // Under half of the missing votes are not the cause.
            Some(view @ CellView { abstaining: Some(some), .. })
                if some.count >= view.clear_quorum.saturating_sub(heard(view)) / 2 =>
            {
                let name = topology.seat(some.vantage).and_then(|(_, seat)| seat.name.as_ref());
                let router = name.map_or(format!("vantage {}", some.vantage), |name| {
                    format!("{name} (vantage {})", some.vantage)
                });
                Reason::Abstaining(cell.clone(), some.why, router)
            }
            Some(_) => Reason::TooFewHeard(cell.clone()),
        }
    }
}

fn heard(view: &CellView) -> u32 {
    view.calm.saturating_add(view.anomalous)
}
