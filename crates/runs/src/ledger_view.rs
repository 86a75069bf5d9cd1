//! What a server's owners must know of its ledger, to tell which time they owe and by which configuration.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwatch_model::ids::CellId;
use floodwatch_model::names::RegionName;
use floodwatch_model::run::{Boot, Period};
use floodwatch_model::time::UnixMs;
use floodwatch_model::topology::Topology;
use floodwatch_record::State;

use crate::Roster;

/// A server gives one only while it has a quorum. Its dates are by the members' time.
#[derive(Clone, Debug)]
pub struct LedgerView {
    pub region: RegionName,
    /// That of the owners who asked.
    pub to: Boot,
    /// Stands for the ledger's identity, as in a receipt.
    pub ledger: u64,
    /// The question's `played_at_ms`, once the ledger has every run that the owners had given out by then.
    pub holds_runs_of: Option<u64>,
    /// For each cell, the times that nobody is known to have watched since it was first watched. The last one ends now.
    pub unwatched: BTreeMap<CellId, Vec<Period>>,
    /// The versions of the configuration, oldest first, each with the date until which it was in force.
    pub versions: Vec<(Arc<Topology>, UnixMs)>,
}

impl LedgerView {
    pub fn new(
        state: &State,
        roster: &Roster,
        region: &RegionName,
        to: Boot,
        ledger: u64,
        now: UnixMs,
    ) -> Self {
        let topology = roster.topology();
        let unwatched_in = |cell, log: &floodwatch_record::folded::WatchLog| {
            let last = Period { from: log.extent(cell)?.until, until: now };
            Some(Vec::from_iter(log.gaps(cell).chain([last])))
        };
        // A cell that has just come here was last watched in another region.
        let of_cell = |cell| {
            let each = state.regions().filter_map(|(_, region)| unwatched_in(cell, region.folds().watched()));
            Some((cell, each.max_by_key(|times| times.last().map(|last| last.from))?))
        };
        let cells = topology.cells_of(region).map(|cell| topology.cell_id(&cell.name)).filter_map(of_cell);
        let guards = unwatched_in(CellId::default(), state.region(region).folds().watched());
        Self {
            region: region.clone(),
            to,
            ledger,
            holds_runs_of: None,
            unwatched: cells.chain(guards.map(|times| (CellId::default(), times))).collect(),
            versions: roster.former_versions().chain([(topology.clone(), now)]).collect(),
        }
    }
}
