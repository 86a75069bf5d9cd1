//! The stream's `update` event, for readers that ask for it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::mitigation::Order;
use crate::names::ZoneName;
use crate::status::Statuses;
use crate::verdict::Verdict;

/// Verdicts, and how things stand after them. A reader that takes it in whole never reads unknown between a verdict and
/// its status, and never acts on a verdict without the orders that were given before it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StreamUpdate {
    /// Each new verdict once, in the ledger's order.
    pub verdicts: Vec<Verdict>,
    /// Absent from some updates while the stream replays missed verdicts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub statuses: Option<Statuses>,
    /// Present if the reader asked for orders, and they have changed. It comes only with statuses.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub orders: Option<OrderChanges>,
}

/// How the standing orders differ from those that this connection was last told of.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OrderChanges {
    /// The orders stood so after this slot of the ledger. Of two servers' lists, that with the higher slot counts.
    pub slot: u64,
    /// At a hub, `slot` is only a sum, and either hub may be ahead for some zone. This says how far each zone is known.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, ZoneProgress>)]
    pub zones: OrderProgress,
    /// By each ledger's identity, its own id of its last order, which need not stand.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, u64>)]
    pub last_orders: LastOrders,
    /// Whether `standing` has all that stand, as it does the first time.
    pub whole: bool,
    /// The orders that are new or have changed, oldest first, with those that a later order has replaced.
    pub standing: Vec<Order>,
    /// The ids of the orders that no longer stand.
    pub ended: Vec<u64>,
}

pub type LastOrders = BTreeMap<String, u64>;
pub type OrderProgress = BTreeMap<ZoneName, ZoneProgress>;

/// How much a hub knows of one zone's orders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ZoneProgress {
    /// The zone's own id of its last order.
    pub given: u64,
    /// How many of its orders no longer stand.
    pub ended: u64,
    /// Whether the hub is in touch with the zone.
    pub heard: bool,
}
