//! Who decides a slot.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use floodwatch_model::names::ServerName;
use serde::{Deserialize, Serialize};

/// Tells one ledger from every other. It is drawn at random when the ledger is founded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LedgerId(pub [u8; 16]);

impl fmt::Display for LedgerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&hex::encode(self.0))
    }
}

impl FromStr for LedgerId {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

/// The members of a ledger, from the slot after the one that names them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Members {
    pub ledger: LedgerId,
    /// The number of the slot that founded the ledger. Slots before it were migrated or recovered.
    pub founded: u64,
    pub voters: BTreeSet<ServerName>,
    /// Members that fell silent. They count for nothing until a later slot readmits them.
    pub fenced: BTreeSet<ServerName>,
}

impl Members {
    pub fn majority(&self) -> usize {
        self.voters.len() / 2 + 1
    }

    /// This many voters include one of every majority. With an even number it is less than a majority.
    pub fn overlap(&self) -> usize {
        self.voters.len().div_ceil(2)
    }

    /// The voters and the fenced.
    pub fn all(&self) -> impl Iterator<Item = &ServerName> {
        self.voters.union(&self.fenced)
    }
}
