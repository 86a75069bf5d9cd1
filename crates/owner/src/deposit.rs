//! Baselines as collectors keep them, and leave them with the servers. A cell's owners are its collectors or its judges,
//! as its routers move, so each kind can take what the other has learned.

use floodwatch_flow::Habits;
use floodwatch_model::ids::CellId;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::UnixMs;
use floodwatch_score::Baseline;
use floodwatch_tracker::Snapshot;
use serde::{Deserialize, Serialize};

use crate::Saved;

/// What has been learned of one cell in one place.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Baselines {
    pub cell: CellId,
    /// Each of its routers, and how new that which it knows of the router is.
    pub routers: Vec<(VantageId, UnixMs)>,
    pub normals: Normals,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Normals {
    pub links: Vec<(VantageId, Baseline)>,
    pub habits: Vec<(VantageId, Habits)>,
    /// The bytes of a tracker's [`Snapshot`]. A sender that relays the cell has none.
    #[serde(with = "serde_bytes")]
    pub destinations: Option<Vec<u8>>,
}

impl Normals {
    /// Baselines that cannot be read are learned afresh.
    pub fn snapshot(&self) -> Option<Snapshot> {
        Snapshot::from_bytes(self.destinations.as_ref()?).ok()
    }
}

impl Baselines {
    /// None for an owner of guards, which hears only some prefixes.
    pub fn of_owner(saved: &Saved) -> Option<Self> {
        let cell = saved.cell?;
        let normals = Normals { destinations: Some(saved.snapshot.to_bytes()), ..Normals::default() };
        Some(Self { cell, routers: saved.dates.clone(), normals })
    }

    /// They tell of no time that an owner has weighed.
    pub fn for_owner(&self) -> Option<Saved> {
        Some(Saved::of_baselines(self.cell, self.routers.clone(), self.normals.snapshot()?))
    }
}
