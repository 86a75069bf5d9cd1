//! Floods that too few routers show to rule out a lie, or that may be harmless. They are kept beside the ledger, and are never verdicts.

use std::net::Ipv4Addr;

use ipnet::{IpNet, Ipv4Net};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use utoipa::ToSchema;

use crate::attack::Rate;
use crate::names::{RegionName, VantageId};
use crate::time::UnixMs;

/// Stands for the victim of a rise on a few links, which has none. The API gives null for it.
pub const NO_VICTIM: IpNet = IpNet::V4(Ipv4Net::new_assert(Ipv4Addr::UNSPECIFIED, 0));

/// What a judge or a tracker says of such a flood, about once a second while it lasts.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UnconfirmedSighting {
    pub victim: IpNet,
    /// The routers that show it, the loudest first.
    pub entrances: Vec<VantageId>,
    /// The plain sum of their figures.
    pub reported: Rate,
    pub first_seen_at: UnixMs,
    pub last_seen_at: UnixMs,
}

/// One flood, as `GET /v1/unconfirmed` gives it. A lying router can have chosen any of this.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UnconfirmedFlood {
    /// Null for a rise on a few links, which is listed only with `links=true`.
    #[schema(value_type = Option<String>, required)]
    pub victim: Option<IpNet>,
    pub region: RegionName,
    #[schema(value_type = Option<String>)]
    pub customer: Option<SmolStr>,
    pub began_ms: UnixMs,
    /// When it was last seen. Null until that is 10 s ago.
    pub ended_ms: Option<UnixMs>,
    /// The routers that have shown it, and 32 at most.
    pub entrances: Vec<VantageId>,
    pub peak_reported_pps: u64,
    /// 0 for a rise on links, whose reports count only packets.
    pub peak_reported_bps: u64,
}

/// The answer to `GET /v1/unconfirmed`, the last to begin first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UnconfirmedPage {
    pub unconfirmed: Vec<UnconfirmedFlood>,
    /// Pass it as `before` for the next page. Null on the last.
    pub next: Option<String>,
}
