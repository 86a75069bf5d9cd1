//! Each vantage's own key, derived from one secret that only servers hold.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::names::VantageId;

/// The secret behind every vantage key.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetSecret(#[serde(with = "hex")] pub [u8; 32]);

impl FleetSecret {
    /// A new `generation` gives the same vantage an unrelated key.
    pub fn key(&self, vantage: VantageId, generation: u16) -> VantageKey {
        let mut secret = [0; 16];
        blake3::Hasher::new_derive_key("floodwatch vantage key v1")
            .update(&self.0)
            .update(&vantage.0.to_le_bytes())
            .update(&generation.to_le_bytes())
            .finalize_xof()
            .fill(&mut secret);
        VantageKey { vantage, generation, secret }
    }
}

/// Authenticates one vantage's reports, and the notes that it gets back.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VantageKey {
    pub vantage: VantageId,
    pub generation: u16,
    #[serde(with = "hex")]
    pub secret: [u8; 16],
}

impl fmt::Debug for FleetSecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("FleetSecret(..)")
    }
}

impl fmt::Debug for VantageKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "VantageKey({}, generation {})", self.vantage, self.generation)
    }
}
