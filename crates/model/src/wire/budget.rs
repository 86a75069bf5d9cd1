//! How many datagrams each sender may send. It follows from the configuration, and nothing raises it.

use serde::{Deserialize, Serialize};

/// What one server with four cores takes in with under 1% lost, less a fifth.
pub const SERVER_DATAGRAMS_PER_S: u32 = 160_000;
/// Enough to refresh 5,000 open attacks twice a second.
const MOST_FOR_A_PAGE: u32 = 2048;
/// Keeps a lease alive, with room for news.
const LEAST_FOR_A_PAGE: u32 = 8;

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
