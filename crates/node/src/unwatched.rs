//! The times in which nobody watched some of a region's routers. The lack of an attack means nothing there.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwatch_model::attack::Unwatched;
use floodwatch_model::ids::CellId;
use floodwatch_model::names::{CellName, RegionName};
use floodwatch_model::run::Period;
use floodwatch_model::time::UnixMs;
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

/// No idle owner is waited for in a cell that `is_unheard`, since its routers are silent or its judges are gone.
pub(crate) fn gaps(
    topology: &Topology,
    state: &State,
    now: UnixMs,
    is_unheard: impl Fn(&Cell) -> bool,
) -> Vec<Unwatched> {
    let watches = Watches::of(state);
    let of_region = |name| gaps_in(topology, name, state.region(name).folds(), &watches, now, &is_unheard);
    let former = gaps_of_former_cells(topology, state, &watches, now);
    topology.regions().iter().flat_map(of_region).chain(former).collect()
}

/// The watches of all regions together, since a cell may have moved between them.
#[derive(Default)]
struct Watches<'a> {
    log: WatchLog,
    /// Whose watch of a cell ended at that time.
    ends: BTreeMap<(CellId, UnixMs), &'a RegionName>,
}

impl<'a> Watches<'a> {
    fn of(state: &'a State) -> Self {
        let mut all = Self::default();
        for (region, own) in state.regions() {
            for watched in own.folds().watched().iter().filter(|it| it.cell != CellId::default()) {
                all.ends.insert((watched.cell, watched.period.until), region);
                all.log.add(watched);
            }
        }
        all
    }

    /// A gap belongs to the region that watched the cell last before it. Its owners have had their time to fill it.
    fn gaps(&self, region: &RegionName, cell: CellId, now: UnixMs) -> impl Iterator<Item = Period> {
        let is_own = move |gap: &Period| self.ends.get(&(cell, gap.from)) == Some(&region);
        self.log.gaps(cell).filter(is_own).filter(move |gap| now.since(gap.until) > LIVE_FOR)
    }
}

/// Oldest first. Gaps of several cells are one if they overlap. None lies before a cell was first watched.
fn gaps_in(
    topology: &Topology,
    region: &RegionName,
    folds: &FoldState,
    watches: &Watches,
    now: UnixMs,
    is_unheard: impl Fn(&Cell) -> bool,
) -> Vec<Unwatched> {
    let log = folds.watched();
    let mut of_cells: Vec<(UnixMs, Option<UnixMs>, &CellName)> = Vec::new();
    for cell in topology.cells_of(region) {
        let id = topology.cell_id(&cell.name);
        of_cells.extend(watches.gaps(region, id, now).map(|gap| (gap.from, Some(gap.until), &cell.name)));
        let patience = if is_unheard(cell) { LIVE_FOR } else { SILENCE };
        let is_silent = folds.last_heard_at(id).is_some_and(|at| now.since(at) > patience);
        let silent_since = watches.log.extent(id).filter(|_| is_silent).map(|extent| extent.until);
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
fn gaps_of_former_cells(
    topology: &Topology,
    state: &State,
    watches: &Watches,
    now: UnixMs,
) -> Vec<Unwatched> {
    let listed =
        BTreeMap::from_iter(topology.cells().iter().map(|cell| (topology.cell_id(&cell.name), cell)));
    let mut gaps = BTreeMap::<_, BTreeSet<CellName>>::new();
    for (region, own) in state.regions() {
        for id in own.folds().watched().cells() {
            let cell = listed.get(&id);
            if cell.is_some_and(|it| it.region == *region) {
                continue;
            }
            for gap in watches.gaps(region, id, now) {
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
