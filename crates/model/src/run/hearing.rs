//! How well a run's owner heard its witnesses. The owners of a group read the same routers, but one may lose most of
//! their exports, or thin them under overload.

use serde::{Deserialize, Serialize};

use super::witness::one_byte;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Hearing {
    /// Whether some witnesses have records that cannot be read, and each of those has shown the flood all the same.
    pub outlasts_faults: bool,
    /// One for each of the run's witnesses, in their order. A run on whole links has none, nor has one of 0.7.0.
    pub weights: Vec<Weights>,
    /// For how long before the flood began the owner had been hearing its witnesses, with no silence.
    pub listened_ms: u16,
}

/// How many of the flood's packets passed a router for each sample that reached the owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Weights {
    /// In the last few seconds. For a closed run, those are its calm.
    #[serde(with = "one_byte")]
    pub lately: u64,
    /// When the run's peak was measured.
    #[serde(with = "one_byte")]
    pub at_peak: u64,
}

impl Hearing {
    /// One owner is far better informed than another if it gets this many times as many samples.
    pub const FAR_BETTER: u64 = 2;

    /// The weight of the median witness lately, or zero if there is none.
    pub fn usual_weight(&self) -> u64 {
        let mut each = Vec::from_iter(self.weights.iter().map(|weights| weights.lately));
        each.sort_unstable();
        each.get(each.len() / 2).copied().unwrap_or(0)
    }
}

/// 0.7.0 stored `outlasts_faults` alone, as one byte, which reads as one of the first two variants.
#[derive(Serialize, Deserialize)]
enum Stored {
    Plain,
    OutlastsFaults,
    Weighed(Vec<Weights>, u16),
    WeighedAndOutlastsFaults(Vec<Weights>, u16),
}

impl From<Stored> for Hearing {
    fn from(stored: Stored) -> Self {
        let (outlasts_faults, weights, listened_ms) = match stored {
            Stored::Plain => (false, Vec::new(), 0),
            Stored::OutlastsFaults => (true, Vec::new(), 0),
            Stored::Weighed(weights, listened_ms) => (false, weights, listened_ms),
            Stored::WeighedAndOutlastsFaults(weights, listened_ms) => (true, weights, listened_ms),
        };
        Self { outlasts_faults, weights, listened_ms }
    }
}

impl From<Hearing> for Stored {
    fn from(Hearing { outlasts_faults, weights, listened_ms }: Hearing) -> Self {
        match (outlasts_faults, weights.is_empty() && listened_ms == 0) {
            (false, true) => Self::Plain,
            (true, true) => Self::OutlastsFaults,
            (false, false) => Self::Weighed(weights, listened_ms),
            (true, false) => Self::WeighedAndOutlastsFaults(weights, listened_ms),
        }
    }
}
