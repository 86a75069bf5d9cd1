//! A verdict that a reader has been shown.

use std::fmt;

use floodwatch_model::names::RegionName;
use floodwatch_model::time::Epoch;
use serde::Serialize;

/// Names one verdict, even if its `seq` is used again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Seen {
    pub region: RegionName,
    pub seq: u64,
    pub epoch: Epoch,
}

impl fmt::Display for Seen {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} #{}", self.region, self.seq)
    }
}
