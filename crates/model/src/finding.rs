//! What one judge concludes about one cell.

use serde::{Deserialize, Serialize};

use crate::link::Level;
use crate::names::{CellName, RegionName, VantageId};
use crate::time::UnixMs;
use crate::verdict::{Evidence, Ruling};

/// A judge that hears too little makes no finding. Every time here comes from the reports' own
/// stamps, at a rank that the tolerated liars cannot move, and never from a server's clock.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Finding {
    pub region: RegionName,
    pub cell: CellName,
    /// `Clear` means that both tests are negative and a quorum is fresh and calm.
    pub ruling: Ruling,
    /// Since when this judge has made this ruling without a break.
    pub since: UnixMs,
    /// The end of the (f + 1)-th newest report that supports the ruling.
    pub seen: UnixMs,
    /// One lease after the end of the oldest report that the ruling needs.
    pub valid_until: UnixMs,
    pub evidence: Evidence,
    /// For a flood that may have the usual mix: the normals of some of its links. Nothing else can show that it has ended.
    pub normals: Vec<(VantageId, Level)>,
}
