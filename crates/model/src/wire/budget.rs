//! How many datagrams each sender may send. It follows from the configuration, and nothing raises it.

use serde::{Deserialize, Serialize};

use super::calm::MAX_HEAD_BYTES;
use super::links;
use crate::names::VantageId;

/// What one server with four cores takes in with under 1% lost, less a fifth.
pub const SERVER_DATAGRAMS_PER_S: u32 = 160_000;
/// Enough to refresh 5,000 open attacks twice a second.
const MOST_FOR_A_PAGE: u32 = 2048;
/// Keeps a lease alive, with room for news.
const LEAST_FOR_A_PAGE: u32 = 8;
/// With two copies and 95% lost, a clear quorum needs this many snapshots of each page. More would only cost.
const SNAPSHOTS_PER_S: f64 = 40.0;
/// The most of the budget that snapshots take.
const SNAPSHOT_SHARE: f64 = 1.0 / 3.0;

/// The datagrams a second that a sender may send to each judge of a cell, for each of its pages of link reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u32")]
pub struct Budget(u32);

impl Budget {
    pub const MOST: Self = Self(MOST_FOR_A_PAGE);

    /// For a fleet whose busiest server is sent `pages` pages: one from each lone vantage, and
    /// [`super::links::pages`] from a collector for each cell. A power of two, so that it seldom changes.
    pub fn for_fleet(pages: usize) -> Self {
        let share = SERVER_DATAGRAMS_PER_S as usize / pages.max(1);
        Self::from(1 << share.max(1).ilog2())
    }

    pub fn per_second(self) -> u32 {
        self.0
    }

    /// How often each page of link reports leaves, whatever it says.
    pub fn snapshots_per_s(self) -> f64 {
        SNAPSHOTS_PER_S.min(f64::from(self.0) * SNAPSHOT_SHARE)
    }

    /// What the snapshots leave to a sender with these of a cell's routers, for its news, its runs and its relay.
    pub fn spare_per_s(self, routers: &[VantageId]) -> f64 {
        (f64::from(self.0) - self.snapshots_per_s())
            * links::pages_after(MAX_HEAD_BYTES, routers).len() as f64
    }
}

impl From<u32> for Budget {
    fn from(per_second: u32) -> Self {
        Self(per_second.clamp(LEAST_FOR_A_PAGE, MOST_FOR_A_PAGE))
    }
}

/// For a vantage whose file names none: what a vantage of 0.3.0 sent as a new witness.
impl Default for Budget {
    fn default() -> Self {
        Self(20)
    }
}
