//! The orders that stand at one place in the log, for the streams that carry them.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwatch_ledger::LedgerId;
use floodwatch_model::attack::AttackId;
use floodwatch_model::mitigation::{Order, OrderPage};
use floodwatch_model::names::ZoneName;
use floodwatch_model::time::UnixMs;
use floodwatch_model::update::{LastOrders, OrderChanges, ZoneProgress};
use floodwatch_record::State;

/// It follows from the log alone, so it is the same on every server: an order stands until its expiry is logged.
#[derive(Debug, Default)]
pub struct StandingOrders {
    slot: u64,
    /// Empty but at a hub.
    zones: BTreeMap<ZoneName, ZoneProgress>,
    last_orders: LastOrders,
    /// Sorted by id.
    orders: Vec<Order>,
    /// The open attacks that they are about. Empty at a hub.
    open: Vec<AttackId>,
}

impl StandingOrders {
    /// A hub's list. `orders` must be sorted by id.
    pub fn of_zones(
        zones: BTreeMap<ZoneName, ZoneProgress>,
        last_orders: LastOrders,
        orders: Vec<Order>,
    ) -> Self {
        Self {
            slot: zones.values().map(|zone| zone.given + zone.ended).sum(),
            zones,
            last_orders,
            orders,
            open: Vec::new(),
        }
    }

    /// What a reader that was last `told` of those must be told now.
    pub fn tell(self: &Arc<Self>, told: &mut Option<Arc<Self>>) -> Option<OrderChanges> {
        match told.replace(self.clone()) {
            None => Some(self.whole()),
            Some(told) if Arc::ptr_eq(&told, self) => None,
            // Even with no difference, since the reader may have been told of a passing order by another server.
            Some(told) => Some(self.changes_since(&told)),
        }
    }

    /// `state` is what the log adds up to after `slot`.
    pub(crate) fn of(state: &State, ledger: Option<LedgerId>, slot: u64) -> Self {
        let OrderPage { mut orders, replaced, .. } =
            state.orders().standing(UnixMs(0), |id| state.is_open(id));
        orders.extend(replaced);
        orders.sort_by_key(|order| order.id);
        let last_orders =
            ledger.map(|ledger| (ledger.to_string(), state.orders().last_id())).into_iter().collect();
        let open =
            orders.iter().filter_map(|order| order.attack.clone()).filter(|id| state.is_open(id)).collect();
        Self { slot, zones: BTreeMap::new(), last_orders, orders, open }
    }

    /// Whether one of them is about an attack that has ended since.
    pub(crate) fn outlives_an_attack(&self, state: &State) -> bool {
        self.open.iter().any(|id| !state.is_open(id))
    }

    fn whole(&self) -> OrderChanges {
        OrderChanges {
            slot: self.slot,
            zones: self.zones.clone(),
            last_orders: self.last_orders.clone(),
            whole: true,
            standing: self.orders.clone(),
            ended: Vec::new(),
        }
    }

    fn changes_since(&self, earlier: &Self) -> OrderChanges {
        let standing = self.orders.iter().filter(|&order| earlier.get(order.id) != Some(order));
        let ended = earlier.orders.iter().map(|order| order.id).filter(|&id| self.get(id).is_none());
        OrderChanges {
            slot: self.slot,
            zones: self.zones.clone(),
            last_orders: self.last_orders.clone(),
            whole: false,
            standing: standing.cloned().collect(),
            ended: ended.collect(),
        }
    }

    fn get(&self, id: u64) -> Option<&Order> {
        self.orders.binary_search_by_key(&id, |order| order.id).ok().map(|place| &self.orders[place])
    }
}
