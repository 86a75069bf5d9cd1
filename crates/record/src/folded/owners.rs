//! Which owner has watched each cell when, and on what footing.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::ids::CellId;
use floodwatch_model::run::{Owner, Watch, Watches};
use floodwatch_model::time::UnixMs;
use serde::{Deserialize, Serialize};

/// No replay reaches further back.
const REMEMBER_FOR: Duration = Duration::from_hours(24);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnerLog(BTreeMap<CellId, BTreeMap<Owner, Watches>>);

impl OwnerLog {
    pub(super) fn add(&mut self, owner: Owner, watch: Watch) {
        let owners = self.0.entry(watch.cell).or_default();
        owners.entry(owner).or_default().add(watch);
        owners.retain(|_, watches| {
            watches.retain(|old| watch.weighed_at < old.weighed_at + REMEMBER_FOR);
            !watches.is_empty()
        });
    }

    pub fn of(&self, cell: CellId) -> impl Iterator<Item = (Owner, &Watches)> {
        self.0.get(&cell).into_iter().flatten().map(|(&owner, watches)| (owner, watches))
    }

    /// When an owner last weighed any of the cell's time. Behind flow caches, that time is a timeout earlier.
    pub fn last_weighed_at(&self, cell: CellId) -> Option<UnixMs> {
        self.of(cell).flat_map(|(_, watches)| watches.iter()).map(|it| it.weighed_at).max()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// After clocks were set back, what lies in the future has not been watched yet.
    pub(super) fn forget_after(&mut self, now: UnixMs) {
        self.0
            .values_mut()
            .flat_map(BTreeMap::values_mut)
            .for_each(|all| all.retain(|it| it.weighed_at <= now));
    }
}
