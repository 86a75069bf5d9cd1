//! The ledger's record.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::names::RegionName;
use crate::time::Epoch;

/// One immutable record in a region's history.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
pub struct Verdict {
    pub region: RegionName,
    /// Counts 1, 2, 3, ... in each region, with no gap.
    pub seq: u64,
    /// The tick of the decision. Rises strictly with `seq`.
    pub epoch: Epoch,
    pub status: Ruling,
    pub evidence: Evidence,
}

/// What a verdict says. Unknown is never recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Ruling {
    Attack,
    Clear,
}

/// What the judges saw. The tolerated liars can neither choose a target nor inflate a rate.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
pub struct Evidence {
    /// Null when clear, and when too few vantages agree on one yet.
    pub kind: Option<FloodKind>,
    /// Sorted, without repeats.
    #[schema(value_type = Vec<String>)]
    pub targets: Vec<IpNet>,
    /// Lower bound on the packets a second above normal.
    pub pps: u64,
    /// Lower bound on the bits a second above normal.
    pub bps: u64,
    pub witnesses: u32,
    pub heard: u32,
    pub roster: u32,
    pub distance: Deviations,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum FloodKind {
    Udp,
    Syn,
    Amplification,
    Carpet,
    /// None of those: more of the normal mix, other TCP, or ICMP.
    Volume,
}

/// A distance in one vantage's deviations. Held in hundredths, so that records compare exactly.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(from = "f64", into = "f64")]
#[schema(value_type = f64)]
pub struct Deviations(u32);

impl From<f64> for Deviations {
    fn from(deviations: f64) -> Self {
        Self((deviations * 100.0).round() as u32)
    }
}

impl From<Deviations> for f64 {
    fn from(deviations: Deviations) -> Self {
        f64::from(deviations.0) / 100.0
    }
}
