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
    /// Whether the owner named the flood after a time away, before it had asked for newer baselines.
    pub had_old_baselines: bool,
    /// The version of the configuration under which it was named, unless the run is still judged under that.
    pub first_config: Option<u64>,
    /// Whether the flood has stopped as far as the owner has heard, and only late samples keep it from closing the run.
    pub is_end_overdue: bool,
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
    Whole(bool, Vec<Weights>, u16, bool, Option<u64>, bool),
}

impl From<Stored> for Hearing {
    fn from(stored: Stored) -> Self {
        let (outlasts_faults, weights, listened_ms) = match stored {
            Stored::Plain => (false, Vec::new(), 0),
            Stored::OutlastsFaults => (true, Vec::new(), 0),
            Stored::Weighed(weights, listened_ms) => (false, weights, listened_ms),
            Stored::WeighedAndOutlastsFaults(weights, listened_ms) => (true, weights, listened_ms),
            Stored::Whole(
                outlasts_faults,
                weights,
                listened_ms,
                had_old_baselines,
                first_config,
                is_end_overdue,
            ) => {
                return Self {
                    outlasts_faults,
                    weights,
                    listened_ms,
                    had_old_baselines,
                    first_config,
                    is_end_overdue,
                };
            }
        };
        Self { outlasts_faults, weights, listened_ms, ..Self::default() }
    }
}

impl From<Hearing> for Stored {
    fn from(
        Hearing { outlasts_faults, weights, listened_ms, had_old_baselines, first_config, is_end_overdue }: Hearing,
    ) -> Self {
        if had_old_baselines || first_config.is_some() || is_end_overdue {
            return Self::Whole(
                outlasts_faults,
                weights,
                listened_ms,
                had_old_baselines,
                first_config,
                is_end_overdue,
            );
        }
        match (outlasts_faults, weights.is_empty() && listened_ms == 0) {
            (false, true) => Self::Plain,
            (true, true) => Self::OutlastsFaults,
            (false, false) => Self::Weighed(weights, listened_ms),
            (true, false) => Self::WeighedAndOutlastsFaults(weights, listened_ms),
        }
    }
}
