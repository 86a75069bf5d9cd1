//! Floods from the listed prefixes to other addresses. One router's word is enough for one, so they are only advice.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use utoipa::ToSchema;

use crate::attack::Vector;
use crate::names::{RegionName, VantageId};
use crate::profile::SourceShare;
use crate::time::UnixMs;

/// One customer's part in a flood.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct OutboundFlood {
    #[schema(value_type = Option<String>)]
    pub customer: Option<SmolStr>,
    /// The /24s and /48s that send the most.
    pub sources: Vec<SourceShare>,
    #[schema(value_type = String)]
    pub victim: IpNet,
    pub vectors: Vec<Vector>,
    /// A router that carries it, and that router's region.
    pub vantage: VantageId,
    pub region: Option<RegionName>,
    pub began_ms: UnixMs,
    /// Null if it was seen within the last 10 s.
    pub ended_ms: Option<UnixMs>,
    pub peak_reported_pps: u64,
    pub peak_reported_bps: u64,
}

/// The answer to `GET /v1/outbound`, newest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct OutboundPage {
    pub outbound: Vec<OutboundFlood>,
}

impl OutboundPage {
    /// An answer holds only the newest.
    pub const MOST_FLOODS: usize = 1000;

    pub fn add(&mut self, other: Self) {
        self.outbound.extend(other.outbound);
        self.outbound.sort_by_key(|flood| std::cmp::Reverse(flood.began_ms));
        self.outbound.truncate(Self::MOST_FLOODS);
    }
}
