//! What the roster says about a router's exports, for a router whose exports do not say it themselves.

use std::fmt;
use std::num::{NonZeroU16, NonZeroU32};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A missing setting leaves the matter to the exports.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ExportSettings {
    /// The router samples one packet in this many.
    pub sampling_rate: Option<NonZeroU32>,
    /// The longest that the router keeps a running flow in its cache.
    pub active_timeout_s: Option<NonZeroU16>,
    pub direction: Option<Direction>,
}

/// Where on its way through the router a packet is sampled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Direction {
    Ingress,
    Egress,
    Both,
}

impl fmt::Display for Direction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}
