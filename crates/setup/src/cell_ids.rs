//! Keeps each cell's id from one revision to the next.

use std::collections::{HashMap, HashSet};

use floodwatch_config::{CellEntry, ClusterFile};
use floodwatch_model::ids::CellId;
use floodwatch_model::topology::Topology;

/// A cell keeps the id of its name. A new name that has most of the routers of a name that is gone is that cell,
/// renamed. Of two topologies in `before` that have one name, the later counts.
pub fn keep(before: &[&Topology], cluster: &mut ClusterFile) {
    let cells = before.iter().flat_map(|topology| topology.cells().iter().map(move |cell| (topology, cell)));
    let known: HashMap<_, _> =
        cells.map(|(topology, cell)| (&cell.name, topology.cell_id(&cell.name))).collect();
    let (staying, new): (Vec<_>, Vec<_>) =
        cluster.cells.iter().partition(|cell| known.contains_key(&cell.name));
    let mut taken = HashSet::new();
    cluster.cell_ids.clear();
    for cell in staying.into_iter().chain(new) {
        let own = CellId::first_named(&cell.name);
        let inherited = before.iter().rev().filter_map(|topology| predecessor(topology, cell));
        // A renamed cell may still have the id that this name would get.
        let fresh = (0..).map(|step| CellId(u64::from_le_bytes(own.0).wrapping_add(step).to_le_bytes()));
        let mut candidates = known.get(&cell.name).copied().into_iter().chain(inherited).chain(fresh);
        let id = candidates.find(|&id| taken.insert(id)).expect("there is no end of fresh ids");
        cluster.cell_ids.extend((id != own).then(|| (cell.name.clone(), id.into())));
    }
    cluster.fit_version();
}

/// The id of the cell that most of this one's routers come from, if they were most of that one's too.
fn predecessor(topology: &Topology, cell: &CellEntry) -> Option<CellId> {
    let mut counts = HashMap::<usize, u64>::new();
    for (home, _) in cell.vantages.iter().filter_map(|vantage| topology.place_of(vantage)) {
        *counts.entry(home).or_default() += 1;
    }
    let (home, count) = counts.into_iter().find(|&(_, count)| 2 * count > cell.vantages.count())?;
    let home = &topology.cells()[home];
    (2 * count > home.roster.len() as u64).then(|| topology.cell_id(&home.name))
}
