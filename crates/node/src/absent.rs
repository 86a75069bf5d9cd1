//! Holds a flood against the maintenance that its judges did not know of, because their servers were cut off.

use std::collections::BTreeSet;

use floodwatch_model::attack::{Basis, Flood};
use floodwatch_model::finding::Finding;
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::topology::{Cell, Topology};
use floodwatch_model::verdict::Ruling;
use floodwatch_record::State;

use crate::region::{Episode, Source, episode_of};

pub(crate) fn flood_counts(
    topology: &Topology,
    state: &State,
    region: &RegionName,
    flood: &Flood,
    source: Source,
) -> bool {
    state.maintenance().number == 0 || counts(topology, state, region, &Episode::of(flood, source))
}

pub(crate) fn finding_counts(topology: &Topology, state: &State, finding: &Finding, schedule: u64) -> bool {
    finding.ruling == Ruling::Clear
        || state.maintenance().number == 0
        || counts(topology, state, &finding.region, &episode_of(finding, schedule))
}

/// Whether more routers in service show it than may lie. Those that it does not list may be any of their cell whose
/// absence its judges did not know of.
pub(crate) fn counts(topology: &Topology, state: &State, region: &RegionName, episode: &Episode) -> bool {
    let Episode { begin, seen, schedule, .. } = episode;
    let (routers, listed) = (begin.profile.routers as usize, &begin.profile.entrances);
    let absence = |vantage| state.absences().of(vantage, begin.began.min(*seen), *seen);
    let cell_of = |vantage: VantageId| topology.seat(vantage).map(|(cell, _)| cell);
    let mut out: Vec<_> = listed.iter().copied().filter(|&it| absence(it).is_some()).collect();
    if routers > listed.len() && *schedule < state.maintenance().number {
        let cells: BTreeSet<_> = listed.iter().filter_map(|&it| Some(&cell_of(it)?.name)).collect();
        let is_near =
            |cell: &Cell| cell.region == *region && (listed.is_empty() || cells.contains(&cell.name));
        let unknown = state.absences().vantages().filter(|&it| absence(it) > Some(*schedule));
        let others = unknown.filter(|it| !listed.contains(it) && cell_of(*it).is_some_and(is_near));
        out.extend(others.take(routers - listed.len()));
    }
    if out.is_empty() {
        return true;
    }
    let guards = episode.guards(topology.prefixes()).map(|guard| &guard.vantages);
    let roster = match begin.basis {
        Basis::Guard => guards.filter(|guard| listed.iter().any(|it| guard.contains(it))).map(Vec::len).min(),
        Basis::Cell | Basis::Links => out.iter().filter_map(|&it| Some(cell_of(it)?.roster.len())).min(),
    };
    routers.saturating_sub(out.len()) > topology.tolerance().liars(roster.unwrap_or(0))
}
