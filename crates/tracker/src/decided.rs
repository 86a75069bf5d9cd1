//! Which groups of its routers a tracker decides.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwatch_model::groups::Guard;
use floodwatch_model::ids::CellId;
use floodwatch_model::names::VantageId;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Decided {
    /// Its routers are one cell. It decides that, and the guards in it.
    #[default]
    Cell,
    /// Its routers are those of these cells. It decides only the guards that have routers in several.
    SpanningGuards { cells: Arc<BTreeMap<VantageId, CellId>> },
}

impl Decided {
    pub fn has_cell(&self) -> bool {
        *self == Self::Cell
    }

    /// None in a cell's own tracker.
    pub fn cell_of(&self, router: VantageId) -> Option<CellId> {
        let Self::SpanningGuards { cells } = self else { return None };
        cells.get(&router).copied()
    }

    pub fn has_guard(&self, guard: &Guard) -> bool {
        let Self::SpanningGuards { cells } = self else { return true };
        guard.vantages.windows(2).any(|pair| cells.get(&pair[0]) != cells.get(&pair[1]))
    }
}
