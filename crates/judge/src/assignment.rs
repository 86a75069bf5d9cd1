//! What one server judges of one region, and who reports on it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use floodwatch_model::expected::ExpectedList;
use floodwatch_model::groups::{PrefixList, Tolerance};
use floodwatch_model::ids::CellId;
use floodwatch_model::keys::Sender;
use floodwatch_model::names::{RegionName, ServerName, VantageId};
use floodwatch_model::topology::{Cell, Topology};
use floodwatch_model::wire::budget::Budget;

#[derive(Clone, Debug, PartialEq)]
pub struct Assignment {
    pub region: RegionName,
    /// The number of the configuration.
    pub(crate) version: u64,
    pub(crate) cells: Vec<Cell>,
    /// In the same order.
    pub(crate) cell_ids: Vec<CellId>,
    /// The cells that share a guard with another.
    pub(crate) joined: BTreeSet<CellId>,
    pub(crate) sources: Vec<Source>,
    pub(crate) tolerance: Tolerance,
    pub(crate) prefixes: Arc<PrefixList>,
    pub(crate) expected: ExpectedList,
    pub(crate) budget: Budget,
}

/// One sender's part of one cell.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Source {
    pub(crate) sender: Sender,
    pub(crate) generations: Vec<u16>,
    pub(crate) cell: usize,
    /// Sorted.
    pub(crate) vantages: Arc<Vec<VantageId>>,
    /// The same vantages, in the same order.
    spans: Vec<Span>,
}

/// Vantages whose numbers follow each other, as their places on the roster then do.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Span {
    first: u32,
    len: u32,
    first_seat: u32,
    /// Which of their two copies the sender has.
    pub(crate) copy: u8,
}

impl Span {
    #[inline]
    pub(crate) fn seat(&self, vantage: VantageId) -> Option<usize> {
        let offset = vantage.0.wrapping_sub(self.first);
        (offset < self.len).then(|| (self.first_seat + offset) as usize)
    }
}

impl Source {
    /// The span that holds the vantage, if any does.
    pub(crate) fn span_near(&self, vantage: VantageId) -> Span {
        self.spans[self.spans.partition_point(|span| span.first <= vantage.0).saturating_sub(1)]
    }

    fn push(&mut self, vantage: VantageId, seat: u32, copy: u8) {
        Arc::make_mut(&mut self.vantages).push(vantage);
        match self.spans.last_mut() {
            Some(span) if (vantage.0 - span.first, span.copy) == (span.len, copy) => span.len += 1,
            _ => self.spans.push(Span { first: vantage.0, len: 1, first_seat: seat, copy }),
        }
    }
}

impl Assignment {
    /// One for each region in which the server judges a cell.
    pub fn all(topology: &Topology, server: &ServerName) -> Vec<Self> {
        let mut collectors: HashMap<VantageId, Vec<usize>> = HashMap::new();
        for (place, collector) in topology.collectors().iter().enumerate() {
            collector.vantages.iter().for_each(|&vantage| collectors.entry(vantage).or_default().push(place));
        }
        let mut families = BTreeMap::<_, Vec<_>>::new();
        for (cell, family) in topology.cells().iter().zip(topology.joined()) {
            families.entry(family).or_default().push(topology.cell_id(&cell.name));
        }
        let joined: BTreeSet<_> = families.into_values().filter(|cells| cells.len() > 1).flatten().collect();
        let assignment = |region: &RegionName| {
            let cells = topology.cells_of(region).filter(|cell| cell.judges.contains(server));
            let cells: Vec<_> = cells.cloned().collect();
            let cell_ids: Vec<_> = cells.iter().map(|cell| topology.cell_id(&cell.name)).collect();
            let sources =
                cells.iter().enumerate().flat_map(|cell| sources(topology, &collectors, cell)).collect();
            let (tolerance, prefixes) = (topology.tolerance(), topology.prefixes().clone());
            (!cells.is_empty()).then(|| Self {
                region: region.clone(),
                version: topology.version(),
                joined: cell_ids.iter().copied().filter(|id| joined.contains(id)).collect(),
                cells,
                cell_ids,
                sources,
                tolerance,
                prefixes,
                expected: topology.expected().clone(),
                budget: topology.budget(),
            })
        };
        topology.regions().iter().filter_map(assignment).collect()
    }
}

/// A router that sends to a collector has no word of its own.
fn sources(
    topology: &Topology,
    collectors: &HashMap<VantageId, Vec<usize>>,
    (cell, Cell { roster, .. }): (usize, &Cell),
) -> Vec<Source> {
    let mut sources = BTreeMap::new();
    for (place, seat) in (0..).zip(roster) {
        let mut add = |sender, generations: &[u16], copy| {
            let source = sources.entry(sender).or_insert_with(|| {
                let generations = generations.to_vec();
                Source { sender, generations, cell, vantages: Arc::default(), spans: Vec::new() }
            });
            source.push(seat.vantage, place, copy);
        };
        match collectors.get(&seat.vantage) {
            None => add(Sender::Vantage(seat.vantage), &seat.keys, 0),
            Some(places) => {
                for (copy, collector) in (0..).zip(places.iter().map(|&place| &topology.collectors()[place]))
                {
                    add(Sender::Collector(collector.id), &collector.keys, copy);
                }
            }
        }
    }
    sources.into_values().collect()
}
