//! Who is in the cluster: servers, regions, cells and rosters. It holds no address and no secret.

use std::collections::HashSet;
use std::hash::Hash;

use crate::names::{CellName, ClusterName, RegionName, ServerName, VantageId};
use crate::placement;

pub const JUDGES_PER_CELL: usize = 3;
pub const MAX_SERVERS: usize = 256;
pub const MAX_REGIONS: usize = 256;
pub const MAX_CELLS: usize = 4096;
pub const MAX_VANTAGES: usize = 2_000_000;
pub const DEFAULT_TOLERATED_LIARS: f64 = 0.25;
pub const MAX_TOLERATED_LIARS: f64 = 0.4;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Server {
    pub name: ServerName,
    /// Servers that can fail together share a domain. One named like a region is inside that region.
    pub domain: String,
    /// Whether it votes in the ledger.
    pub member: bool,
}

/// A vantage's place on a roster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seat {
    pub vantage: VantageId,
    /// The generations of its key that count: one, two during a rotation, or none once revoked.
    pub keys: Vec<u16>,
}

impl Seat {
    pub fn new(vantage: VantageId) -> Self {
        Self { vantage, keys: vec![0] }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cell {
    pub name: CellName,
    pub region: RegionName,
    /// Sorted by vantage once in a topology.
    pub roster: Vec<Seat>,
    /// Left empty, it is filled by placement.
    pub judges: Vec<ServerName>,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum TopologyError {
    #[error("tolerated_liars is {0}: set it between 0 and {MAX_TOLERATED_LIARS}")]
    Liars(f64),
    #[error(
        "{0} servers have member = true: the ledger needs 3 or 5 (or 1 or 2, and then it stops when one fails)"
    )]
    Members(usize),
    #[error("there are {count} {what}: use between 1 and {most}")]
    Count { what: &'static str, count: usize, most: usize },
    #[error("{what} {name} is listed twice, or in two letter cases: remove or rename one")]
    Twice { what: &'static str, name: String },
    #[error("cell {0} has no vantages: add some, or remove the cell")]
    EmptyCell(CellName),
    #[error("judges of cell {0} must name up to {JUDGES_PER_CELL} different servers of this cluster")]
    Judges(CellName),
}

/// A validated cluster, with every cell placed.
#[derive(Clone, Debug, PartialEq)]
pub struct Topology {
    cluster: ClusterName,
    revision: u64,
    tolerated_liars: f64,
    servers: Vec<Server>,
    regions: Vec<RegionName>,
    cells: Vec<Cell>,
}

impl Topology {
    pub fn new(
        cluster: ClusterName,
        revision: u64,
        tolerated_liars: f64,
        servers: Vec<Server>,
        mut cells: Vec<Cell>,
    ) -> Result<Self, TopologyError> {
        if !(0.0..=MAX_TOLERATED_LIARS).contains(&tolerated_liars) {
            return Err(TopologyError::Liars(tolerated_liars));
        }
        let mut seen = HashSet::new();
        let regions: Vec<_> =
            cells.iter().map(|c| c.region.clone()).filter(|r| seen.insert(r.clone())).collect();
        distinct("server", "servers", MAX_SERVERS, servers.iter().map(|s| s.name.as_str().to_lowercase()))?;
        distinct("cell", "cells", MAX_CELLS, cells.iter().map(|c| c.name.as_str().to_lowercase()))?;
        distinct("region", "regions", MAX_REGIONS, regions.iter().map(|r| r.as_str().to_lowercase()))?;
        for cell in &mut cells {
            cell.roster.sort_by_key(|seat| seat.vantage);
            check_cell(cell, &servers)?;
        }
        distinct(
            "vantage",
            "vantages",
            MAX_VANTAGES,
            cells.iter().flat_map(|c| &c.roster).map(|s| s.vantage),
        )?;
        let members = servers.iter().filter(|s| s.member).count();
        if ![1, 2, 3, 5].contains(&members) {
            return Err(TopologyError::Members(members));
        }
        placement::place(&servers, &mut cells);
        Ok(Self { cluster, revision, tolerated_liars, servers, regions, cells })
    }

    pub fn cluster(&self) -> &ClusterName {
        &self.cluster
    }

    /// Rises with each change of the configuration, so that a rolling change is told from a mistake.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    pub fn tolerated_liars(&self) -> f64 {
        self.tolerated_liars
    }

    pub fn servers(&self) -> &[Server] {
        &self.servers
    }

    /// The ledger's members, in the order of their ranks.
    pub fn members(&self) -> impl Iterator<Item = &ServerName> {
        self.servers.iter().filter(|s| s.member).map(|s| &s.name)
    }

    /// In the order in which cells first name them.
    pub fn regions(&self) -> &[RegionName] {
        &self.regions
    }

    pub fn cells(&self) -> &[Cell] {
        &self.cells
    }

    pub fn cells_of(&self, region: &RegionName) -> impl Iterator<Item = &Cell> {
        self.cells.iter().filter(move |cell| cell.region == *region)
    }

    pub fn cells_judged_by(&self, server: &ServerName) -> impl Iterator<Item = &Cell> {
        self.cells.iter().filter(move |cell| cell.judges.contains(server))
    }

    /// Equal for two topologies only if they agree in everything.
    pub fn digest(&self) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new();
        hasher.update(format!("{} {} {}\n", self.cluster, self.revision, self.tolerated_liars).as_bytes());
        for server in &self.servers {
            hasher.update(format!("server {} {}\n", server.name, server.member).as_bytes());
        }
        for cell in &self.cells {
            let judges: Vec<_> = cell.judges.iter().map(ServerName::as_str).collect();
            hasher.update(format!("cell {} {} {}\n", cell.name, cell.region, judges.join(" ")).as_bytes());
            for seat in &cell.roster {
                hasher.update(&seat.vantage.0.to_le_bytes()).update(&[seat.keys.len() as u8]);
                for key in &seat.keys {
                    hasher.update(&key.to_le_bytes());
                }
            }
        }
        hasher.finalize().into()
    }
}

fn check_cell(cell: &Cell, servers: &[Server]) -> Result<(), TopologyError> {
    if cell.roster.is_empty() {
        return Err(TopologyError::EmptyCell(cell.name.clone()));
    }
    let known = servers.iter().filter(|s| cell.judges.contains(&s.name)).count();
    if known != cell.judges.len() || known > JUDGES_PER_CELL {
        return Err(TopologyError::Judges(cell.name.clone()));
    }
    Ok(())
}

fn distinct<T: Eq + Hash + ToString>(
    one: &'static str,
    many: &'static str,
    most: usize,
    items: impl Iterator<Item = T>,
) -> Result<(), TopologyError> {
    let mut seen = HashSet::new();
    for item in items {
        if let Some(twin) = seen.replace(item) {
            return Err(TopologyError::Twice { what: one, name: twin.to_string() });
        }
    }
    match seen.len() {
        count if (1..=most).contains(&count) => Ok(()),
        count => Err(TopologyError::Count { what: many, count, most }),
    }
}
