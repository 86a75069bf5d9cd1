//! The orders that stand, put together from the changes that one connection brings.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwatch_model::mitigation::Order;
use floodwatch_model::update::OrderChanges;

#[derive(Clone, Debug, Default)]
pub(crate) struct StandingOrders {
    /// They stood so after this slot of the ledger.
    pub slot: u64,
    /// Oldest first.
    pub orders: Arc<[Order]>,
}

impl StandingOrders {
    pub fn apply(&mut self, OrderChanges { slot, whole, standing, ended }: OrderChanges) {
        let earlier = if whole { &[] } else { &self.orders[..] };
        let mut by_id = BTreeMap::new();
        by_id.extend(earlier.iter().cloned().chain(standing).map(|order| (order.id, order)));
        for id in ended {
            by_id.remove(&id);
        }
        *self = Self { slot, orders: by_id.into_values().collect() };
    }
}
