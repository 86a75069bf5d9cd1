//! What a topology is made of, and what can be wrong with it.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use ipnet::IpNet;
use smol_str::SmolStr;

use crate::export::ExportSettings;
use crate::groups::{PrefixList, Tolerance};
use crate::keys::CollectorId;
use crate::names::{CellName, ClusterName, RegionName, ServerName, VantageId};

pub const JUDGES_PER_CELL: usize = 3;
pub const MAX_SERVERS: usize = 256;
pub const MAX_REGIONS: usize = 256;
pub const MAX_CELLS: usize = 4096;
pub const MAX_VANTAGES: usize = 2_000_000;
pub const COLLECTORS_PER_ROUTER: usize = 2;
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
    /// The router's name, for people.
    pub name: Option<SmolStr>,
    /// The source address of the router's datagrams.
    pub exporter: Option<IpAddr>,
    /// Its sFlow agent address, which tells apart routers that share an exporter.
    pub agent: Option<IpAddr>,
    pub export: ExportSettings,
}

impl Seat {
    pub fn new(vantage: VantageId) -> Self {
        Self {
            vantage,
            keys: vec![0],
            name: None,
            exporter: None,
            agent: None,
            export: ExportSettings::default(),
        }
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

/// Runs a vantage for each of its routers, and is trusted for those alone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Collector {
    /// Never used again for another collector.
    pub id: CollectorId,
    /// As a seat's.
    pub keys: Vec<u16>,
    /// Where its routers send.
    pub address: SocketAddr,
    /// Sorted once in a topology, and without the revoked.
    pub vantages: Vec<VantageId>,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum TopologyError {
    #[error("tolerated_liars is {0}: set it between 0 and {MAX_TOLERATED_LIARS}")]
    Liars(f64),
    #[error(
        "{0} servers have member = true: the ledger takes 1 to 5, and goes on without one of 3, or two of 5"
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
    #[error("{by} names vantage {vantage}, which is in no cell: correct the number, or add it to the roster")]
    Stranger { by: String, vantage: VantageId },
    #[error(
        "a guard of {0} has routers in both {1} and {2}: give each region's routers a guard of their own"
    )]
    GuardInTwoRegions(IpNet, RegionName, RegionName),
    #[error(
        "a guard joins cells {0} and {1}, so they share their judges: pin both to the same servers, or only one"
    )]
    JoinedJudges(CellName, CellName),
    #[error("vantage {0} sends to more than {COLLECTORS_PER_ROUTER} collectors: remove one")]
    Copies(VantageId),
    #[error("vantage {0} sends to a collector, which must know its address: give it an exporter")]
    NoExporter(VantageId),
    #[error("vantages {0} and {1} reach the collector at {2} from one exporter: give each its own agent")]
    SameExporter(VantageId, VantageId, SocketAddr),
}

/// What a topology is made of, before it is checked and placed.
#[derive(Clone, Debug, PartialEq)]
pub struct Parts {
    pub cluster: ClusterName,
    pub revision: u64,
    pub tolerance: Tolerance,
    pub servers: Vec<Server>,
    pub cells: Vec<Cell>,
    pub collectors: Vec<Collector>,
    pub prefixes: Arc<PrefixList>,
}
