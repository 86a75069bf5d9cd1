use std::time::Duration;

/// How long a vantage with no baseline abstains.
pub const WARM_UP: Duration = Duration::from_secs(3);

/// What a vantage takes as normal.
#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Baseline {}
