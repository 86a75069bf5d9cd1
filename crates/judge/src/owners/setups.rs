//! Which groups a judge owns, and who relays to each.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwatch_model::ids::CellId;
use floodwatch_model::keys::Sender;
use floodwatch_model::names::VantageId;
use floodwatch_owner::{Charge, Setup};
use floodwatch_tracker::{Decided, Roster};

use crate::Assignment;
use crate::assignment::Source;

impl Assignment {
    /// Whether the source relays all its samples. A collector that hears a whole cell is that cell's owner itself.
    pub(crate) fn relays_cell(&self, source: &Source) -> bool {
        let hears_all = source.vantages.len() == self.cells[source.cell].roster.len();
        !(hears_all && matches!(source.sender, Sender::Collector(_)))
    }

    /// Whether it relays those of the guards that span cells.
    pub(crate) fn relays_guards(&self, source: &Source) -> bool {
        self.joined.contains(&self.cell_ids[source.cell])
    }

    pub(crate) fn has_owners(&self) -> bool {
        self.sources.iter().any(|source| self.relays_cell(source) || self.relays_guards(source))
    }

    pub(super) fn setups(&self, seed: u64) -> Vec<Setup> {
        let (mut setups, mut joined) = (Vec::new(), BTreeMap::new());
        for sources in self.sources.chunk_by(|one, next| one.cell == next.cell) {
            let (cell, id) = (&self.cells[sources[0].cell], self.cell_ids[sources[0].cell]);
            let routers = cell.roster.iter().map(|seat| seat.vantage);
            let relaying = sources.iter().filter(|source| self.relays_cell(source));
            setups.extend(self.setup(id, routers.clone().collect(), Decided::Cell, relaying, seed));
            joined.extend(routers.filter(|_| self.joined.contains(&id)).map(|vantage| (vantage, id)));
        }
        let (routers, decided) =
            (joined.keys().copied().collect(), Decided::SpanningGuards { cells: Arc::new(joined) });
        let relaying = self.sources.iter().filter(|source| self.relays_guards(source));
        setups.extend(self.setup(CellId::default(), routers, decided, relaying, seed));
        setups
    }

    /// None for a group that nobody relays.
    fn setup<'a>(
        &self,
        cell: CellId,
        routers: Vec<VantageId>,
        decided: Decided,
        sources: impl Iterator<Item = &'a Source>,
        seed: u64,
    ) -> Option<Setup> {
        let source = |Source { sender, cell, vantages, .. }: &Source| {
            let source = floodwatch_relay::Source {
                routers: vantages.to_vec(),
                pages_per_s: self.budget.spare_per_s(vantages),
            };
            ((self.cell_ids[*cell], *sender), source)
        };
        let sources = Vec::from_iter(BTreeMap::from_iter(sources.map(source)));
        let charge = Charge {
            cell,
            roster: Roster { routers, tolerance: self.tolerance },
            decided,
            version: self.version,
            prefixes: self.prefixes.clone(),
            expected: self.expected.clone(),
            shards: 1,
            spread: None,
        };
        (!sources.is_empty()).then_some(Setup { charge, sources, seed })
    }
}
