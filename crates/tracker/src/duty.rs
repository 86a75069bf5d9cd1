//! What a tracker is for. That depends on whether all of a group's samples meet in it.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwatch_model::groups::Guard;
use floodwatch_model::ids::CellId;
use floodwatch_model::names::VantageId;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Duty {
    /// A collector hears the whole cell. It forwards only the keys of guards that reach into other cells.
    #[default]
    Decide,
    /// An owner hears all routers of these cells, and decides only the guards that have routers in several.
    DecideGuards { cells: Arc<BTreeMap<VantageId, CellId>> },
    /// A lone vantage, or a collector that hears a part of a cell. It forwards every key that rises, and names no flood.
    Forward { cell_routers: usize },
    /// A judge decides a cell from what so many senders forward. Twins count as one.
    JudgeCell { senders: usize },
    /// A judge decides the guards that have routers in several of these cells.
    JudgeGuards { senders: usize, cells: Arc<BTreeMap<VantageId, CellId>> },
}

impl Duty {
    #[inline]
    pub fn names_floods(&self) -> bool {
        !matches!(self, Self::Forward { .. })
    }

    /// How many senders forward to it. None if it reads the routers itself, and so learns its own baselines.
    pub fn senders(&self) -> Option<usize> {
        match *self {
            Self::Decide | Self::DecideGuards { .. } | Self::Forward { .. } => None,
            Self::JudgeCell { senders } | Self::JudgeGuards { senders, .. } => Some(senders),
        }
    }

    pub fn decides_cell(&self) -> bool {
        !matches!(self, Self::DecideGuards { .. } | Self::JudgeGuards { .. })
    }

    pub fn decides_guard(&self, guard: &Guard) -> bool {
        let (Self::DecideGuards { cells } | Self::JudgeGuards { cells, .. }) = self else { return true };
        guard.vantages.windows(2).any(|pair| cells.get(&pair[0]) != cells.get(&pair[1]))
    }

    /// The least share of a group that its `routers` are, for a prefix with these guards. None unless it must forward.
    pub fn forwarded_share(&self, routers: &[VantageId], guards: &[Guard]) -> Option<f32> {
        let share_of = |guard: &Guard| {
            let here = guard.vantages.iter().filter(|it| routers.binary_search(it).is_ok()).count();
            (1..guard.vantages.len()).contains(&here).then(|| here as f32 / guard.vantages.len() as f32)
        };
        let shares = guards.iter().filter_map(share_of);
        match *self {
            Self::Decide => shares.reduce(f32::min),
            Self::Forward { cell_routers } => {
                Some(shares.fold(routers.len() as f32 / cell_routers as f32, f32::min))
            }
            Self::DecideGuards { .. } | Self::JudgeCell { .. } | Self::JudgeGuards { .. } => None,
        }
    }
}
