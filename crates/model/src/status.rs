//! What a region reads now, and the other bodies of the HTTP API's answers.

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use utoipa::ToSchema;

use crate::attack::Unconfirmed;
use crate::base::Base;
use crate::names::{CellName, RegionName, VantageId};
use crate::time::{Epoch, UnixMs};
use crate::topology::{Cell, Seat};
use crate::verdict::Verdict;
use crate::view::{VantageState, VantageView};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Status {
    Attack,
    Clear,
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct RegionStatus {
    pub region: RegionName,
    pub status: Status,
    /// Why the status is unknown; otherwise null.
    pub reason: Option<String>,
    /// Of the latest verdict. Null when there is none, or the server cannot confirm which it is.
    pub seq: Option<u64>,
    pub epoch: Option<Epoch>,
    /// Whether the latest verdict is an attack. Never false when the server cannot confirm it.
    pub alarm_open: Option<bool>,
    /// After this the region is unknown.
    pub valid_until_ms: Option<UnixMs>,
    /// Whether it is unknown only because its routers export cached flows. They would show a flood, but late.
    #[serde(default)]
    pub cached_only: bool,
    /// If so, the time up to which all of its cells are known to have been calm. Null if there is none since its last verdict.
    #[serde(default)]
    pub calm_as_of_ms: Option<UnixMs>,
    /// Whether it reads `attack` while too few routers are heard to be sure of seeing another flood, or one is not recorded yet.
    #[serde(default)]
    pub partly_watched: bool,
    /// The best-supported floods that too few routers show to confirm them. Never scrub on one.
    #[serde(default)]
    pub unconfirmed: Vec<Unconfirmed>,
}

/// The answer to `GET /v1/regions`, and the data of a `status` event.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Statuses {
    pub regions: Vec<RegionStatus>,
    /// The server's clock when it wrote this, for readers that cannot trust their own.
    pub now_ms: UnixMs,
    /// The ledger's identity. Each `seq` counts within it, so when it changes a reader forgets them all.
    /// Null until the server has joined a ledger.
    #[serde(default)]
    pub ledger: Option<String>,
    /// At a hub, the `ledger` of each zone. A reader that goes between the hub and one of those forgets nothing.
    #[serde(default)]
    pub zone_ledgers: Vec<String>,
    /// At a hub, the regions of each of those. When one zone is rebuilt, only its regions start over.
    #[serde(default)]
    pub zone_regions: Vec<Vec<RegionName>>,
}

impl Statuses {
    pub fn with_regions(&self, regions: Vec<RegionStatus>) -> Self {
        Self {
            regions,
            ledger: self.ledger.clone(),
            zone_ledgers: self.zone_ledgers.clone(),
            zone_regions: self.zone_regions.clone(),
            ..*self
        }
    }
}

/// A page of a region's history, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VerdictPage {
    pub verdicts: Vec<Verdict>,
    /// Present if every server has lost the next verdicts: how many. The page goes on after them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost: Option<u64>,
}

impl VerdictPage {
    /// The `seq` up to which a page that follows `after` goes.
    pub fn end(&self, after: u64) -> u64 {
        after.saturating_add(self.lost.unwrap_or(0)).saturating_add(self.verdicts.len() as u64)
    }
}

/// The answer to `GET /v1/history`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Heads {
    /// The `seq` of each region's last verdict, or 0. Regions that were renamed or removed are among them.
    #[schema(value_type = std::collections::BTreeMap<String, u64>)]
    pub regions: std::collections::BTreeMap<RegionName, u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VantageStatus {
    pub vantage: VantageId,
    /// The router's name, if the roster gives one.
    #[schema(value_type = Option<String>)]
    pub name: Option<SmolStr>,
    pub region: RegionName,
    pub cell: CellName,
    pub state: VantageState,
    /// Whether it persistently contradicts its cell.
    #[serde(default)]
    pub suspect: bool,
    /// Why it abstains.
    pub reason: Option<crate::link::Abstention>,
    /// The source address of its datagrams, if the roster gives one.
    #[schema(value_type = Option<String>)]
    pub exporter: Option<std::net::IpAddr>,
    /// Its sFlow agent address, likewise.
    #[schema(value_type = Option<String>)]
    pub agent: Option<std::net::IpAddr>,
    pub maintenance_until_ms: Option<UnixMs>,
    /// How many unconfirmed floods it has shown in the last 24 hours.
    #[serde(default)]
    pub unconfirmed: u32,
}

impl VantageStatus {
    /// With no maintenance, and no unconfirmed flood.
    pub fn of(cell: &Cell, seat: &Seat, view: VantageView) -> Self {
        Self {
            vantage: seat.vantage,
            name: seat.name.clone(),
            region: cell.region.clone(),
            cell: cell.name.clone(),
            state: view.state,
            suspect: view.is_suspect,
            reason: view.why,
            exporter: seat.exporter,
            agent: seat.agent,
            maintenance_until_ms: None,
            unconfirmed: 0,
        }
    }
}

/// The answer to `GET /v1/vantages`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VantagePage {
    pub vantages: Vec<VantageStatus>,
    /// For a change of routers or of maintenance.
    #[serde(default)]
    pub base: Base,
    /// Present and true if the roster and its maintenance may be old, as at a server with no quorum.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub incomplete: bool,
}
