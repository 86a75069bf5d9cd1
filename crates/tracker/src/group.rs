//! The sets of routers whose samples are added up.

use std::sync::Arc;

use floodwatch_model::groups::Guard;
use floodwatch_model::ids::{CellId, GroupId, GuardId};
use floodwatch_model::names::VantageId;
use floodwatch_rule::trim::Sharing;

use crate::coverage::Caches;
use crate::routers::{Router, Routers};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Group {
    Cell,
    /// Its routers, sorted. Those that are not in this cell count as showing nothing.
    Guard(Arc<[VantageId]>),
}

impl Group {
    pub fn of(guard: &Guard) -> Self {
        Self::Guard(guard.vantages.as_slice().into())
    }

    pub fn id(&self, cell: CellId) -> GroupId {
        match self {
            Self::Cell => GroupId::Cell(cell),
            Self::Guard(vantages) => GroupId::Guard(GuardId::of(vantages)),
        }
    }

    pub fn is_guard(&self) -> bool {
        matches!(self, Self::Guard(_))
    }

    /// A guard's routers. The cell has none of these.
    pub fn guarding(&self) -> &[VantageId] {
        match self {
            Self::Cell => &[],
            Self::Guard(vantages) => vantages,
        }
    }

    /// Whether the router's samples count for the group now.
    #[inline]
    pub fn counts(&self, router: &Router) -> bool {
        router.is_in_service() && self.has(router)
    }

    /// Whether it does while it is in service.
    #[inline]
    pub fn has(&self, router: &Router) -> bool {
        match self {
            Self::Cell => true,
            Self::Guard(vantages) => vantages.binary_search(&router.vantage).is_ok(),
        }
    }

    /// Whether any of its routers is in this tracker's cell.
    pub fn is_in_cell(&self, routers: &Routers) -> bool {
        !self.is_guard() || self.guarding().iter().any(|&vantage| routers.index_of(vantage).is_some())
    }

    pub fn caches(&self, routers: &Routers) -> Caches {
        let Self::Guard(vantages) = self else { return routers.caches };
        let own = vantages.iter().filter_map(|&vantage| Some(&routers[routers.index_of(vantage)?]));
        Caches::of(own.filter(|it| it.is_in_service()).map(|it| &it.coverage), self.liars(routers))
    }

    pub fn sharing(&self, routers: &Routers) -> Sharing {
        if self.is_guard() { Sharing::Even } else { Sharing::Among(routers.roster) }
    }

    /// How many of its routers may lie.
    pub fn liars(&self, routers: &Routers) -> usize {
        match self {
            Self::Cell => routers.liars(),
            Self::Guard(vantages) => routers.tolerance.liars(vantages.len()),
        }
    }
}
