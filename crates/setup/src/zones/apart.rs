//! A hub finds a zone by a region's name, a cell's name or a router's number, so no two zones may share one.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use floodwatch_model::names::ZoneName;
use floodwatch_model::topology::{Cell, Topology};

pub fn names_in(topology: &Topology) -> BTreeSet<String> {
    let of_cell = |cell: &Cell| {
        let seats = cell.roster.iter().map(|seat| format!("vantage {}", seat.vantage));
        Vec::from_iter(seats.chain([format!("region {}", cell.region), format!("cell {}", cell.name)]))
    };
    topology.cells().iter().flat_map(of_cell).collect()
}

pub fn check_apart<'a>(zones: impl IntoIterator<Item = (&'a ZoneName, BTreeSet<String>)>) -> Result<()> {
    let mut homes = BTreeMap::new();
    for (zone, names) in zones {
        for name in names.into_iter().rev() {
            let home = *homes.entry(name.clone()).or_insert(zone);
            ensure!(home == zone, "{name} is in both the zones {home} and {zone}: rename or remove one");
        }
    }
    Ok(())
}
