//! Traffic outside an alarm. All rates are plain sums of what routers report, so one router can inflate them.

use std::net::IpAddr;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::attack::{AttackId, Rate};
use crate::time::UnixMs;

/// The answer to `GET /v1/traffic`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TrafficSeries {
    /// When the first step starts.
    pub from_ms: UnixMs,
    pub step_ms: u64,
    /// The mean of each step, or null if no router was heard. The first and the last are never null.
    pub pps: Vec<Option<u64>>,
    pub bps: Vec<Option<u64>>,
}

/// What a list is sorted by.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Measure {
    #[default]
    Bps,
    Pps,
}

impl Measure {
    pub fn of(self, rate: Rate) -> u64 {
        match self {
            Self::Bps => rate.bps,
            Self::Pps => rate.pps,
        }
    }
}

/// The answer to `GET /v1/top`, the busiest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Top {
    pub hosts: Vec<TopRow>,
    /// Those of the prefix list. With no list, /24s and /48s.
    pub prefixes: Vec<TopRow>,
    pub customers: Vec<TopRow>,
    /// How many routers are left out, since none of their collectors has answered.
    pub missing_routers: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TopRow {
    /// Null in the list of customers.
    #[schema(value_type = Option<String>)]
    pub prefix: Option<IpNet>,
    pub customer: Option<String>,
    pub pps: u64,
    pub bps: u64,
}

/// The answer to `GET /v1/explain`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    #[schema(value_type = String)]
    pub address: IpAddr,
    /// Its longest prefix in the list.
    #[schema(value_type = Option<String>)]
    pub prefix: Option<IpNet>,
    pub customer: Option<String>,
    pub finding: AddressFinding,
    /// The finding, in words.
    pub reason: String,
    /// The open attacks whose victims hold it.
    pub attacks: Vec<AttackId>,
    pub pps: u64,
    pub bps: u64,
    /// Null unless the address is busy enough to have a baseline of its own, and that has been learned.
    pub baseline_pps: Option<u64>,
    /// No rise below the floor is an attack.
    pub floor: Rate,
    /// Traffic in the shape of a service is an attack only above the ceiling.
    pub ceiling: Rate,
    /// How many routers have lately sampled its traffic.
    pub routers: usize,
    /// Its traffic by the kind of packet, the most packets first.
    pub kinds: Vec<PacketKind>,
    /// How many routers are left out, since none of their collectors has answered.
    pub missing_routers: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PacketKind {
    pub kind: String,
    pub pps: u64,
    pub bps: u64,
    pub baseline_pps: Option<u64>,
}

/// Why an address is a victim or is none: the first of these that holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum AddressFinding {
    Attack,
    Unlisted,
    Exempt,
    Unconfirmed,
    NoTraffic,
    BelowFloor,
    WithinBaseline,
    /// It has risen above the floor, and detection has found no flood's shape in it.
    NoFloodShape,
}
