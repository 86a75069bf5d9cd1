//! What the whole log adds up to, and its checkpoint.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use floodwatch_model::names::RegionName;
use serde::{Deserialize, Serialize};

use crate::entry::{self, BadBytes, Entry, Revision};
use crate::maintenance::Schedule;
use crate::orders::Orders;
use crate::region::{Core, RegionState};

/// Equal logs give equal checkpoints, byte for byte.
#[derive(Clone, Debug, Default)]
pub struct State {
    revision: Option<Revision>,
    regions: BTreeMap<RegionName, RegionState>,
    orders: Orders,
    maintenance: Schedule,
}

/// A checkpoint is a list of these, so that a later release can add a kind and still read the old.
#[derive(Serialize, Deserialize)]
enum Part<C> {
    Region(RegionName, C),
    Revision(Revision),
    Orders(Orders),
    Maintenance(Schedule),
}

impl State {
    pub fn apply(&mut self, entry: &Entry) {
        match entry {
            Entry::Verdict(record) => self.regions.entry(record.region.clone()).or_default().apply(record),
            Entry::Order(given) => self.orders.apply(given),
            Entry::Maintenance(schedule) if schedule.number > self.maintenance.number => {
                self.maintenance = schedule.clone()
            }
            Entry::Maintenance(_) => {}
            Entry::Revision(revision) => {
                if self.revision().is_none_or(|last| revision.number > last.number) {
                    self.revision = Some(revision.clone());
                }
            }
        }
    }

    /// The configuration in force. None until one has been applied.
    pub fn revision(&self) -> Option<&Revision> {
        self.revision.as_ref()
    }

    pub fn orders(&self) -> &Orders {
        &self.orders
    }

    pub fn maintenance(&self) -> &Schedule {
        &self.maintenance
    }

    /// An empty one if the region has no verdict.
    pub fn region(&self, name: &RegionName) -> &RegionState {
        static EMPTY: LazyLock<RegionState> = LazyLock::new(RegionState::default);
        self.regions.get(name).unwrap_or(&EMPTY)
    }

    /// Those that have a verdict.
    pub fn regions(&self) -> impl Iterator<Item = (&RegionName, &RegionState)> {
        self.regions.iter()
    }

    pub fn checkpoint(&self) -> Vec<u8> {
        let regions = self.regions.iter().map(|(name, region)| Part::Region(name.clone(), &region.core));
        let orders = (!self.orders.is_empty()).then(|| Part::Orders(self.orders.clone()));
        let maintenance = (self.maintenance.number > 0).then(|| Part::Maintenance(self.maintenance.clone()));
        entry::encode(
            &regions
                .chain(self.revision.clone().map(Part::Revision))
                .chain(orders)
                .chain(maintenance)
                .collect::<Vec<_>>(),
        )
    }

    /// No bytes are the state before the first entry.
    pub fn restore(checkpoint: &[u8]) -> Result<Self, BadBytes> {
        let mut state = Self::default();
        let parts: Vec<Part<Core>> =
            if checkpoint.is_empty() { Vec::new() } else { entry::decode(checkpoint)? };
        for part in parts {
            match part {
                Part::Region(name, core) => _ = state.regions.insert(name, core.into()),
                Part::Orders(orders) => state.orders = orders,
                Part::Maintenance(schedule) => state.maintenance = schedule,
                Part::Revision(revision) => state.revision = Some(revision),
            }
        }
        Ok(state)
    }
}
