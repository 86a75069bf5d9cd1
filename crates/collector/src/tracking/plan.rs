//! A sender's part of the configuration.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwatch_flow::TunnelEnds;
use floodwatch_model::expected::ExpectedList;
use floodwatch_model::export::ExportSettings;
use floodwatch_model::groups::{PrefixList, Tolerance};
use floodwatch_model::ids::CellId;
use floodwatch_model::keys::{CollectorId, Sender, SenderKey};
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::run::{Boot, Incarnation, Owner};
use floodwatch_model::wire::CellTag;
use floodwatch_model::wire::budget::Budget;
use floodwatch_tracker::Spread;

/// What one thread surely decodes. Shared among the routers, it gives each its own part.
const SAMPLES_PER_THREAD_S: usize = 1_000_000;
/// More than a calm router sends, and enough to show a flood.
const LEAST_SHARE_PER_S: usize = 7000;
/// A day of a router with up to 60 samples a second. A larger sender has less for each, so that it fits a small disk.
const RING_BYTES_EACH: u64 = 128 << 20;
const MOST_RING_BYTES: u64 = 4 << 30;

#[derive(Clone)]
pub struct Plan {
    /// The number of the configuration.
    pub version: u64,
    pub key: SenderKey,
    pub budget: Budget,
    pub tolerance: Tolerance,
    pub prefixes: Arc<PrefixList>,
    pub expected: ExpectedList,
    pub tunnel_ends: Arc<TunnelEnds>,
    pub threads: Threads,
    /// The most that the ring holds. None is the default for its routers.
    pub ring_bytes: Option<u64>,
    pub cells: Vec<CellPlan>,
    /// The trackers' seed, for comparing two layouts' records exactly. Intakes then thin alike, and watermarks are relayed
    /// unrounded. The daemons give none: a seed must be secret, and such marks take more room than calm samples.
    pub lockstep_seed: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
pub struct Threads {
    /// So many can read one cell at once, and as many can weigh it.
    pub count: usize,
    /// None in a shell with one thread.
    pub spread: Option<Spread>,
}

impl Default for Threads {
    fn default() -> Self {
        Self { count: 1, spread: None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CellPlan {
    pub id: CellId,
    pub tag: CellTag,
    /// None for a lone vantage, which sends no runs. A collector's file of 0.5.0 does not name it either, and its
    /// runs wait until a server has.
    pub region: Option<RegionName>,
    /// The size of the whole cell.
    pub roster: usize,
    /// Those that this sender hears, sorted.
    pub routers: Vec<VantageId>,
    /// What the roster says of their exports, in the same order.
    pub exports: Vec<ExportSettings>,
    /// By whatever numbers the shell knows them.
    pub judges: Vec<usize>,
}

impl Plan {
    pub(super) fn incarnation(&self, boot: u64) -> Incarnation {
        let id = match self.key.sender {
            Sender::Collector(id) => id,
            // It tracks no cell, so it never owns a run.
            Sender::Vantage(_) => CollectorId::default(),
        };
        Incarnation { owner: Owner::Collector(id), boot: Boot(boot) }
    }

    /// Whether all of the cell's samples meet here, at a sender that is trusted with them.
    pub fn decides(&self, cell: &CellPlan) -> bool {
        matches!(self.key.sender, Sender::Collector(_)) && cell.routers.len() == cell.roster
    }

    pub(super) fn ring_size(&self) -> u64 {
        let routers: usize = self.cells.iter().map(|cell| cell.routers.len()).sum();
        self.ring_bytes.unwrap_or((RING_BYTES_EACH * routers as u64).min(MOST_RING_BYTES))
    }

    /// How many samples are each router's own while reading is behind.
    pub(super) fn router_share_per_s(&self) -> u32 {
        let routers: usize = self.cells.iter().map(|cell| cell.routers.len()).sum();
        let sharers = (routers / self.threads.count).max(1);
        (SAMPLES_PER_THREAD_S / sharers).max(LEAST_SHARE_PER_S) as u32
    }

    pub(super) fn places(&self) -> BTreeMap<VantageId, (usize, usize)> {
        let mut places = BTreeMap::new();
        for (cell, CellPlan { routers, .. }) in self.cells.iter().enumerate() {
            places.extend(routers.iter().enumerate().map(|(place, &vantage)| (vantage, (cell, place))));
        }
        places
    }
}

impl CellPlan {
    /// A run stays in its region, so a cell that changes its region starts its runs anew.
    pub(super) fn is_continued_by(&self, next: &Self) -> bool {
        self.id == next.id && (self.region.is_none() || self.region == next.region)
    }

    pub(super) fn shares_a_router_with(&self, other: &Self) -> bool {
        other.routers.iter().any(|it| self.routers.binary_search(it).is_ok())
    }
}
