//! How a statement travels. A sender says which steps it has closed, and each member asks for the parts that it lacks.

use std::net::IpAddr;
use std::ops::Range;

use floodwatch_model::names::VantageId;
use serde::{Deserialize, Serialize};

use super::{Account, Load, STEP_MS};
use crate::profile::RouterSet;

/// So many of each fit a datagram.
pub const CUSTOMERS_IN_PART: usize = 76;
pub const HOSTS_IN_PART: usize = 48;
/// A statement has the busiest hosts by bits and by packets: half of these parts for each.
pub const HOST_PARTS: usize = 2;
/// So many parts are asked for at once.
pub const PARTS_AT_ONCE: u16 = 24;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ask {
    pub step: u64,
    pub set: RouterSet,
    /// Whether that set has all of the sender's routers.
    pub is_only_set: bool,
    pub parts: Range<u16>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub step: u64,
    pub set: RouterSet,
    pub place: u16,
    pub content: Content,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Content {
    /// The first part. A sender that has no such statement gives one of no routers.
    Head(Head),
    Customers(Vec<(Account, Load)>),
    Hosts(Vec<(IpAddr, Load)>),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Head {
    /// With this one.
    pub parts: u16,
    pub routers: u32,
    /// The lowest of them. A collector that has been given other routers still holds its statements of the former ones.
    pub first_router: Option<VantageId>,
    /// The sum of the shares of the step in which each was heard.
    pub heard: f32,
    /// The packets that they reported, to any destination, and those that their usual rates leave unreported.
    pub packets: u64,
    pub missed_packets: u64,
    /// How many of them missed over a tenth of their packets.
    pub missing_routers: u32,
}

/// A step's statements take half of a sender's budget at most, which leaves room for so many parts of customers.
pub fn most_customer_parts(pages_per_s: f64) -> usize {
    ((pages_per_s * STEP_MS as f64 / 2000.0) as usize).saturating_sub(HOST_PARTS + 1).max(1)
}
