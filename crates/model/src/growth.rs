//! How open attacks have grown. A verdict records a peak only when it doubles, which is too coarse for a threshold.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::attack::{AttackId, Rate};

/// The answer to `GET /v1/growth`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GrowthPage {
    pub attacks: Vec<Growth>,
    /// The `after` of the next request.
    pub mark: String,
    /// Whether this page is cut short.
    pub more: bool,
}

/// The largest figures so far of one open attack.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Growth {
    pub id: AttackId,
    #[schema(value_type = String)]
    pub victim: IpNet,
    pub routers: u32,
    /// The peak of the sure size, in the attack's region.
    pub peak: Rate,
    /// The peak there without each group's f loudest routers, to which liars can add nothing. It is not recorded, so it
    /// covers only the time in which this server has followed the attack.
    #[serde(default)]
    pub trimmed_peak: Rate,
    /// The peak of the plain sum, over all the regions in which the victim is under attack.
    pub reported_peak: Rate,
}
