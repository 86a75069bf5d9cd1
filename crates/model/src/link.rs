//! What a vantage says about its whole link.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The length of a score vector.
pub const AXES: usize = 8;

/// Why a vantage is neither calm nor a witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Abstention {
    /// Nothing comes from the router.
    NoSamples,
    /// The vantage has no normal yet.
    Learning,
    /// Most of the sampled headers cannot be read.
    Unreadable,
    /// The samples cannot be scaled: they have no rate, or the router drops them without saying how many.
    NoRate,
    /// The router samples too seldom to show that a flood has ended.
    Sparse,
    /// The router exports only cached flows.
    Slow,
    /// A busy link's traffic is gone, which a dead feed looks like too.
    Vanished,
}

/// One vantage's word on its link. A liar may put anything in any field.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkReport {
    Abstaining(Abstention),
    /// Calm, if no axis is anomalous.
    Voting {
        /// A bit for each axis on which the vantage has confirmed a rise that no single burst explains.
        anomalous: u8,
        /// How far above normal each axis is, in the vantage's own deviations: four bits each, from the lowest.
        scores: u32,
    },
}
