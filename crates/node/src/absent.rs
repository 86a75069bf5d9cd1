//! Holds a flood against the maintenance that its judges did not know of, because their servers were cut off.

use std::collections::BTreeSet;

use floodwatch_model::attack::Basis;
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::topology::{Cell, Topology};
use floodwatch_record::State;

use crate::region::Episode;

/// Whether more routers in service show it than may lie. Those that it does not list may be any of their cell.
pub(crate) fn counts(topology: &Topology, state: &State, region: &RegionName, episode: &Episode) -> bool {
    let Episode { begin, seen, schedule, .. } = episode;
    if *schedule >= state.maintenance().number {
        return true;
    }
    let (routers, listed) = (begin.profile.routers as usize, &begin.profile.entrances);
    let cell_of = |vantage: VantageId| topology.seat(vantage).map(|(cell, _)| cell);
    let cells: BTreeSet<_> = listed.iter().filter_map(|&it| Some(&cell_of(it)?.name)).collect();
    let is_near = |cell: &Cell| cell.region == *region && (listed.is_empty() || cells.contains(&cell.name));
    let out = state.absences().unknown_to(*schedule, begin.began.min(*seen), *seen);
    let out: Vec<_> = out.filter(|&it| cell_of(it).is_some_and(is_near)).collect();
    let listed_out = out.iter().filter(|it| listed.contains(it)).count();
    let absent = listed_out + routers.saturating_sub(listed.len()).min(out.len() - listed_out);

    let list = topology.prefixes();
    let owner = list.prefixes.iter().rfind(|prefix| begin.victim.is_some_and(|it| prefix.net.contains(&it)));
    let guards = owner.into_iter().flat_map(|prefix| list.guards_of(prefix)).map(|guard| &guard.vantages);
    let roster = match begin.basis {
        Basis::Guard => guards.filter(|guard| listed.iter().any(|it| guard.contains(it))).map(Vec::len).min(),
        Basis::Cell | Basis::Links => out.iter().filter_map(|&it| Some(cell_of(it)?.roster.len())).min(),
    };
    absent == 0 || routers.saturating_sub(absent) > topology.tolerance().liars(roster.unwrap_or(0))
}
