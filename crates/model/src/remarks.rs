//! What operators add to an attack's record: notes, and the word that it was a false alarm.

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use utoipa::ToSchema;

use crate::time::UnixMs;

pub const MOST_NOTES: usize = 100;
/// Of an order of the kind `note`. Any other order's note is shorter.
pub const MAX_TEXT_CHARS: usize = 1_000;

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
