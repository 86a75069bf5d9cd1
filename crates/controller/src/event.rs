//! What an output is told.

use std::fmt;

use floodwatch_client::table;
use floodwatch_model::names::RegionName;
use floodwatch_model::time::Epoch;
use floodwatch_model::verdict::{FloodKind, Verdict};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Event {
    #[serde(flatten)]
    pub action: Action,
    /// Made of ledger facts alone, so it is the same on every retry and from every controller.
    pub key: String,
    /// Whether this only says again what the output has acknowledged, in case it has forgotten.
    pub repeat: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "event", rename_all = "lowercase")]
pub enum Action {
    Verdict(Verdict),
    Divert(Route),
    Release(Route),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Route {
    pub prefix: IpNet,
    #[serde(flatten)]
    pub cause: Cause,
}

/// The newest attack verdict that named a prefix. Later causes compare greater.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cause {
    pub epoch: Epoch,
    pub region: RegionName,
    pub seq: u64,
    pub kind: Option<FloodKind>,
}

impl From<&Verdict> for Cause {
    fn from(verdict: &Verdict) -> Self {
        Self {
            epoch: verdict.epoch,
            region: verdict.region.clone(),
            seq: verdict.seq,
            kind: verdict.evidence.kind,
        }
    }
}

impl Event {
    pub fn new(action: Action, repeat: bool) -> Self {
        // The epoch keeps keys apart when a restored ledger uses a `seq` again.
        let id = |Cause { region, seq, epoch, .. }: &Cause| format!("{region}:{seq}:{}", epoch.0);
        let key = match &action {
            Action::Verdict(verdict) => format!("verdict:{}", id(&verdict.into())),
            Action::Divert(route) => format!("divert:{}:{}", id(&route.cause), route.prefix),
            Action::Release(route) => format!("release:{}:{}", id(&route.cause), route.prefix),
        };
        Self { action, key, repeat }
    }
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (verb, Route { prefix, cause }) = match self {
            Self::Verdict(verdict) => return write!(f, "report {}", table::verdict_line(verdict)),
            Self::Divert(route) => ("divert", route),
            Self::Release(route) => ("release", route),
        };
        write!(f, "{verb} {prefix} ({} #{})", cause.region, cause.seq)
    }
}
