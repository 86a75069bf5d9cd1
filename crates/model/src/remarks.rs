//! What operators add to an attack's record: notes, and the word that it was a false alarm.

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use utoipa::ToSchema;

use crate::attack::{Attack, Rate, Vector};
use crate::time::UnixMs;

pub const MOST_NOTES: usize = 100;
/// Of an order of the kind `note`. Any other order's note is shorter.
pub const MAX_TEXT_CHARS: usize = 1_000;

/// An attack outgrows its dismissal above this many times the dismissed peak, as it would a row of expected traffic.
const TIMES_THE_SEEN_PEAK: u64 = 3;

/// An attack as the giver of its dismissal saw it. The ledger stores it, so its layout never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Seen {
    pub vectors: Vec<Vector>,
    pub peak_pps: u64,
    pub peak_bps: u64,
}

impl Seen {
    pub fn of(attack: &Attack) -> Self {
        Self { vectors: attack.vectors.clone(), peak_pps: attack.peak_pps, peak_bps: attack.peak_bps }
    }

    /// Whether an attack with these vectors and this sure peak is still what was dismissed. Lying routers can neither add
    /// a vector nor raise that peak.
    pub fn covers(&self, vectors: &[Vector], peak: Rate) -> bool {
        vectors.iter().all(|vector| self.vectors.contains(vector))
            && peak.pps <= self.peak_pps.saturating_mul(TIMES_THE_SEEN_PEAK)
            && peak.bps <= self.peak_bps.saturating_mul(TIMES_THE_SEEN_PEAK)
    }
}

/// Checkpoints hold it, so its layout never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Dismissal {
    #[schema(value_type = String)]
    pub by: SmolStr,
    pub at_ms: UnixMs,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AttackNote {
    #[schema(value_type = String)]
    pub by: SmolStr,
    pub at_ms: UnixMs,
    pub text: String,
}

/// The answer to `GET /v1/attacks/ID/notes`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NotePage {
    /// Oldest first.
    pub notes: Vec<AttackNote>,
}
