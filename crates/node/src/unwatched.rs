//! The times in which nobody watched some of a region's routers. The lack of an attack means nothing there.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwatch_model::attack::Unwatched;
use floodwatch_model::ids::CellId;
use floodwatch_model::names::{CellName, RegionName};
use floodwatch_model::run::Period;
use floodwatch_model::time::{LEASE, UnixMs};
use floodwatch_model::topology::{Cell, Topology};
use floodwatch_record::State;
use floodwatch_record::folded::{FoldState, WatchLog};
use floodwatch_runs::{IDLE_HEARTBEAT, LIVE_FOR};

/// An owner with no flood says only now and then that it is watching. A longer silence is a gap that still lasts.
const SILENCE: Duration = IDLE_HEARTBEAT.saturating_add(LIVE_FOR);

/// Whether an idle owner may have watched a gap, and not yet have said so. It is then asked, and has [`LIVE_FOR`] to answer.
pub(crate) fn has_recent_gap(log: &WatchLog, now: UnixMs) -> bool {
    log.last_gap_end().is_some_and(|until| now.since(until) < IDLE_HEARTBEAT)
}

/// Oldest first. Gaps of several cells are one if they overlap. None lies before a cell was first watched.
/// No idle owner is waited for in a cell that `is_unheard`, since its routers are silent or its judges are gone.
pub(crate) fn gaps(
    topology: &Topology,
    region: &RegionName,
    folds: &FoldState,
    now: UnixMs,
    is_unheard: impl Fn(&Cell) -> bool,
) -> Vec<Unwatched> {
    let log = folds.watched();
    let mut of_cells: Vec<(UnixMs, Option<UnixMs>, &CellName)> = Vec::new();
    for cell in topology.cells_of(region) {
        let id = topology.cell_id(&cell.name);
        let unfilled = log.gaps(id).filter(|gap| now.since(gap.until) > LIVE_FOR);
        of_cells.extend(unfilled.map(|gap| (gap.from, Some(gap.until), &cell.name)));
        let patience = if is_unheard(cell) { LIVE_FOR } else { SILENCE };
        let is_silent = folds.last_heard_at(id).is_some_and(|at| now.since(at) > patience);
        let silent_since = log.extent(id).filter(|_| is_silent).map(|extent| extent.until);
        of_cells.extend(silent_since.map(|since| (since, None, &cell.name)));
    }
    // The guards that span cells have an owner of their own, and rings of their own where a collector hears a whole cell.
    let families =
        || topology.cells().iter().zip(topology.joined()).filter(|(cell, _)| cell.region == *region);
    for gap in log.gaps(CellId::default()).filter(|gap| now.since(gap.until) > LIVE_FOR) {
        let joined =
            families().filter(|(_, own)| families().filter(|(_, other)| other == own).nth(1).is_some());
        of_cells.extend(joined.map(|(cell, _)| (gap.from, Some(gap.until), &cell.name)));
    }
    of_cells.sort_unstable();
    let mut gaps: Vec<Unwatched> = Vec::new();
    for (from_ms, until_ms, cell) in of_cells {
        match gaps.last_mut().filter(|last| last.until_ms.is_none_or(|until| from_ms <= until)) {
            Some(last) => {
                last.until_ms = last.until_ms.zip(until_ms).map(|(one, other)| one.max(other));
                last.cells.insert(cell.clone());
            }
            None => gaps.push(Unwatched {
                region: region.clone(),
                cells: [cell.clone()].into(),
                from_ms,
                until_ms,
            }),
        }
    }
    gaps
}

/// The gaps of the cells that have since left their regions, until the next region began to watch them. The ledger has no
/// name for a cell that was removed, so such a gap lists none.
pub(crate) fn gaps_of_former_cells(topology: &Topology, state: &State) -> Vec<Unwatched> {
    let listed =
        BTreeMap::from_iter(topology.cells().iter().map(|cell| (topology.cell_id(&cell.name), cell)));
    let mut gaps = BTreeMap::<_, BTreeSet<CellName>>::new();
    for (region, own) in state.regions() {
        let log = own.folds().watched();
        for id in log.cells().filter(|&id| id != CellId::default()) {
            let cell = listed.get(&id);
            let Some(extent) = log.extent(id).filter(|_| cell.is_none_or(|it| it.region != *region)) else {
                continue;
            };
            let elsewhere = state.regions().filter_map(|(_, other)| other.folds().watched().extent(id));
            let next = elsewhere.filter(|it| it.until > extent.until).map(|it| it.from).min();
            let between = next.map(|until| Period { from: extent.until, until });
            for gap in log.gaps(id).chain(between.filter(|it| it.length() > LEASE)) {
                gaps.entry((region, gap)).or_default().extend(cell.map(|it| it.name.clone()));
            }
        }
    }
    let unwatched = |((region, gap), cells): ((&RegionName, Period), _)| Unwatched {
        region: region.clone(),
        cells,
        from_ms: gap.from,
        until_ms: Some(gap.until),
    };
    gaps.into_iter().map(unwatched).collect()
}
