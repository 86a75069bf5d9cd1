//! Keeps each cell's judges from one revision to the next. A judge that moves needs a way through the
//! firewalls from the cell's collectors, so that is the operator's choice.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::Result;
use floodwatch_config::ClusterFile;
use floodwatch_model::names::ServerName;
use floodwatch_model::topology::{Cell, Topology};

/// Only places that have fallen empty are filled. With `rebalance`, placement chooses all. Of two cells in `before`
/// with one name, the later counts.
pub fn keep<'a>(
    before: impl Iterator<Item = &'a Cell>,
    cluster: &mut ClusterFile,
    rebalance: bool,
) -> Result<()> {
    cluster.kept_judges.clear();
    if rebalance {
        return Ok(());
    }
    let ideal = cluster.topology()?;
    let old: HashMap<_, _> = before.map(|cell| (&cell.name, cell)).collect();
    let cells = || ideal.cells().iter().zip(ideal.joined());
    let pins = cluster.cells.iter().zip(ideal.joined()).filter(|(entry, _)| !entry.judges.is_empty());
    let pinned: HashSet<_> = pins.map(|(_, group)| group).collect();
    // Cells that a new guard joins take the judges of the largest.
    let mut largest = HashMap::<_, &Cell>::new();
    for (had, group) in cells().filter_map(|(cell, group)| Some((*old.get(&cell.name)?, group))) {
        let known = largest.entry(group).or_insert(had);
        *known = if had.roster.len() > known.roster.len() { had } else { known };
    }
    let mut kept = BTreeMap::new();
    for (cell, group) in cells().filter(|(_, group)| !pinned.contains(group)) {
        let had = largest.get(group).map_or(&[][..], |had| &had.judges);
        kept.insert(cell.name.clone(), next_judges(&ideal, had, &cell.judges));
    }
    // All or none, since keeping some would shift the loads by which the others are placed.
    if ideal.cells().iter().any(|cell| kept.get(&cell.name).is_some_and(|judges| *judges != cell.judges)) {
        cluster.kept_judges = kept;
    }
    Ok(())
}

fn next_judges(topology: &Topology, had: &[ServerName], ideal: &[ServerName]) -> Vec<ServerName> {
    let domain = |name: &ServerName| topology.servers().iter().find(|s| s.name == *name).map(|s| &s.domain);
    let mut judges: Vec<_> = had.iter().filter(|judge| domain(judge).is_some()).cloned().collect();
    while judges.len() < ideal.len() {
        let shares_fate = |new: &&ServerName| judges.iter().any(|judge| domain(judge) == domain(new));
        judges.extend(ideal.iter().filter(|new| !judges.contains(new)).min_by_key(shares_fate).cloned());
    }
    let is_ideal = judges.iter().all(|judge| ideal.contains(judge));
    if is_ideal && judges != had { ideal.to_vec() } else { judges }
}
