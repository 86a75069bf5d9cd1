//! What a controller tells each server, and what it can read back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use utoipa::ToSchema;

use crate::mitigation::{Action, Diversion, Order, OutputStatus};
use crate::names::RegionName;
use crate::order_rule::add_released;
use crate::route::{ExactRoute, ListedRoute};
use crate::time::{Epoch, UnixMs};
use crate::update::LastOrders;

pub const MAX_REPORT_BYTES: usize = 8 << 20;

/// The body of `PUT /v1/controllers/NAME`. With neither `diversions` nor `changes`, the list is that of `revision`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ControllerReport {
    /// Why it cannot do its whole job.
    pub trouble: Option<String>,
    pub outputs: Vec<OutputStatus>,
    /// A digest of where each output leads, by the output's name.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, String>)]
    pub receivers: BTreeMap<SmolStr, SmolStr>,
    /// What one more order would cost at each output whose budget is full.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub next_displaced: Vec<Displacement>,
    /// The regions of the zone or the hubs that it follows, heard or not.
    #[serde(default)]
    pub regions: BTreeSet<RegionName>,
    /// By its own clock.
    #[serde(default)]
    pub started_ms: UnixMs,
    /// Its notifiers that work, by a digest of where each leads.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, Notifying>)]
    pub notifying: BTreeMap<SmolStr, Notifying>,
    /// The regions that those hear of now.
    #[serde(default)]
    pub notified_regions: BTreeSet<RegionName>,
    /// Its notifiers have told of all that happened before this.
    #[serde(default)]
    pub notified_until_ms: Option<UnixMs>,
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, BTreeMap<String, Delivered>>)]
    pub delivered: Deliveries,
    /// By each ledger's identity, the last order that it has taken in. Its list shows what came of that.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, u64>)]
    pub last_orders: LastOrders,
    /// The same, though rows that have come of those may still be on their way.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, u64>)]
    pub orders_taken: LastOrders,
    #[serde(default)]
    pub refusals: Vec<RefusedOrder>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ended_orders: Vec<EndedOrder>,
    /// By a digest of each notifier, the incidents that it has left open. A server only keeps them.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, String>)]
    pub incidents: Incidents,
    /// Which of its servers or hubs it was sent to. The reports to each have their own revisions.
    #[serde(default)]
    pub sent_to: usize,
    /// Names the list as it is after this report.
    pub revision: u64,
    /// The whole list.
    #[schema(value_type = Option<Vec<Diversion>>)]
    pub diversions: Option<Vec<Arc<Diversion>>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub changes: Option<ListChanges>,
}

pub type Incidents = BTreeMap<SmolStr, Arc<str>>;

/// The route that an output would lose to an order with the action `by`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Displacement {
    #[schema(value_type = String)]
    pub output: SmolStr,
    pub by: Action,
    #[schema(value_type = ListedRoute)]
    pub route: ExactRoute,
}

/// The parts of a standing order that the controller's rules refused when it arrived.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RefusedOrder {
    pub id: u64,
    pub given_ms: UnixMs,
    #[schema(value_type = Vec<String>)]
    pub parts: Vec<IpNet>,
}

/// How far some zone has ended an order that the hubs still list. That zone may be removed, or forget it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EndedOrder {
    pub id: u64,
    pub ended_by: Option<u64>,
    pub replaced_by: Option<u64>,
    #[schema(value_type = Vec<String>)]
    pub released: Vec<IpNet>,
}

impl EndedOrder {
    /// Both lists are sorted by id.
    pub fn all_of(orders: &[Order]) -> impl Iterator<Item = Self> {
        orders.iter().filter(|order| !order.zones.is_empty()).filter_map(|order| {
            // A repeat only takes its place.
            let is_repeat = |id| {
                let place = orders.binary_search_by_key(&id, |other| other.id);
                place.is_ok_and(|at| orders[at].repeats(order))
            };
            let ended_by = order.ended_by.filter(|&id| id > order.id && !is_repeat(id));
            let (replaced_by, released) =
                (order.replaced_by.filter(|&id| id > order.id), order.released.clone());
            (ended_by.or(replaced_by).is_some() || !released.is_empty()).then_some(Self {
                id: order.id,
                ended_by,
                replaced_by,
                released,
            })
        })
    }

    /// None if the order shows all of it already.
    pub fn applied_to(&self, order: &Order) -> Option<Order> {
        let (ended_by, replaced_by) =
            (self.ended_by.or(order.ended_by), self.replaced_by.max(order.replaced_by));
        let is_kept = |piece| order.released.iter().any(|own| own.contains(piece));
        if (ended_by, replaced_by) == (order.ended_by, order.replaced_by) && self.released.iter().all(is_kept)
        {
            return None;
        }
        let mut order = Order { ended_by, replaced_by, ..order.clone() };
        self.released.iter().for_each(|&piece| add_released(&mut order.released, piece));
        Some(order)
    }
}

/// By receiver. With these, a run that has lost its state folder goes on where the last one stopped.
pub type Deliveries = BTreeMap<SmolStr, BTreeMap<RegionName, Delivered>>;

/// An output has had a region's verdicts up to this `seq`. One of a later epoch is a restored ledger's, and new to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Delivered {
    pub seq: u64,
    pub epoch: Epoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Notifying {
    /// By the cluster's clock. It tells of no flood that had ended by then.
    pub since_ms: UnixMs,
    /// How many of its messages wait.
    pub queued: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ListChanges {
    /// The revision that these change. Null begins a new list.
    pub after: Option<u64>,
    /// Each replaces the row that has its number.
    pub rows: Vec<ListRow>,
    pub removed: Vec<u64>,
    /// Whether the new list still lacks rows. The server shows the old list meanwhile.
    pub incomplete: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ListRow {
    pub number: u64,
    #[schema(value_type = Diversion)]
    pub diversion: Arc<Diversion>,
    /// What a controller needs to know of a route that may be in force. A server only keeps it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub memo: Option<Arc<str>>,
}

/// A controller's last report, without its list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LastReport {
    pub up: bool,
    pub heard_ms: UnixMs,
    pub report: ControllerReport,
}

/// The answer to `GET /v1/controllers`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ControllerPage {
    pub controllers: BTreeMap<String, LastReport>,
    /// In a zone: the other zones' controllers that share a receiver with one of these, as a hub has just seen them.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub other_zones: BTreeMap<String, ControllerRoutes>,
}

/// The answer to `GET /v1/controllers/NAME`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ControllerRoutes {
    pub last: LastReport,
    /// The rows that have a memo.
    pub rows: Vec<ListRow>,
}
