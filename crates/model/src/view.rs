//! What operators are shown besides verdicts. Nothing here decides anything.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::link::Abstention;
use crate::names::{CellName, ClusterName, RegionName, ServerName, VantageId, ZoneName};
use crate::time::UnixMs;
use crate::verdict::{Deviations, Evidence, FloodKind};

/// The most suspects that one view lists.
pub const MAX_SUSPECTS: usize = 32;

/// What a judge makes of one vantage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum VantageState {
    Calm,
    Witness,
    /// Its reports come, but too late to count.
    Late,
    Silent,
    Abstaining,
    Maintenance,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VantageView {
    pub state: VantageState,
    /// Set if it abstains.
    pub why: Option<Abstention>,
    /// Whether it persistently contradicts its cell.
    pub is_suspect: bool,
}

impl From<VantageState> for VantageView {
    fn from(state: VantageState) -> Self {
        Self { state, why: None, is_suspect: false }
    }
}

/// One judge's gauges for one cell. `calm`, `anomalous`, `late` and `silent` add up to `roster`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct CellView {
    pub region: RegionName,
    pub cell: CellName,
    pub roster: u32,
    pub calm: u32,
    pub anomalous: u32,
    pub late: u32,
    /// Those that abstain or are in maintenance count as silent.
    pub silent: u32,
    /// The commonest reason for which vantages abstain.
    pub abstaining: Option<Abstaining>,
    pub witnesses: u32,
    pub witnesses_needed: u32,
    pub clear_quorum: u32,
    /// Whether the calm vantages and those whose cached exports are arriving would make a quorum together.
    #[serde(default)]
    pub calm_or_cached: bool,
    /// The latest time for which those have all reported, and no flood was found.
    #[serde(default)]
    pub calm_as_of_ms: Option<UnixMs>,
    pub distance: Deviations,
    /// Null while too few are heard for the distance test.
    pub distance_threshold: Option<Deviations>,
    /// An advisory: a flood with too few witnesses to be told from a lie. Never scrub on it.
    pub unconfirmed: Option<Evidence>,
    /// What keeps the cell from being calm, although its vantages report and it has no alarm.
    #[serde(default)]
    pub doubt: Option<Doubt>,
    /// How many vantages persistently contradict their cell.
    pub suspect_count: u32,
    /// The first 32 of them. `/v1/vantages` marks them all.
    pub suspects: Vec<VantageId>,
}

/// A flood and harmless traffic can give the same reports. The region then reads unknown.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Doubt {
    Links(LinkRise),
    /// A block of addresses passes the test for a flood, but its victim has no name yet.
    Block {
        #[schema(value_type = String)]
        prefix: IpNet,
    },
    /// The clear quorum needs routers whose calm is over a second old. A queue of exports may hold a flood.
    Late {
        /// The first of them.
        vantage: VantageId,
    },
}

/// Traffic of a kind that services have too, on more links than liars and chance explain, and on too few for an alarm.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct LinkRise {
    /// `udp` for short UDP, or `volume` for the usual mix.
    pub kind: FloodKind,
    pub since_ms: UnixMs,
    /// How many links show it.
    pub count: u32,
    /// The loudest first, and 32 at most.
    pub vantages: Vec<VantageId>,
    /// The plain sum of their rises. One router can inflate it.
    pub reported_pps: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct Abstaining {
    pub why: Abstention,
    /// How many give that reason.
    pub count: u32,
    /// The first of them.
    pub vantage: VantageId,
}

/// The answer to `GET /v1/regions/NAME`: for each cell, the view of the judge that hears the most.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RegionView {
    pub region: RegionName,
    pub cells: Vec<CellView>,
}

/// The answer to `GET /v1/cluster`: the cluster as one server sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClusterView {
    pub cluster: ClusterName,
    /// The server that answers.
    pub server: ServerName,
    /// At a hub these are the hubs.
    pub servers: Vec<ServerView>,
    /// Only a hub has them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub zones: Vec<ZoneView>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ZoneView {
    pub name: ZoneName,
    pub regions: Vec<RegionName>,
    /// Why this hub cannot vouch for the zone. Null while it can.
    pub trouble: Option<String>,
    /// The identity of the zone's ledger. Null until this hub has copied a slot of it.
    pub ledger: Option<String>,
    /// How many of that ledger's slots this hub has on its disk.
    pub slots: u64,
    /// With those that wait for its disk.
    #[serde(default)]
    pub slots_received: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ServerView {
    pub name: ServerName,
    /// The base URL of its API.
    pub api: String,
    pub member: bool,
    pub reachable: bool,
    /// Whether it has caught up.
    pub ready: bool,
}
