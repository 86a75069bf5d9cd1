//! What people have approved for one attack.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use floodwatch_model::mitigation::Order;
use floodwatch_model::route::ExactRoute;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmation {
    /// The newest order, which takes back every release before it, and who gave that.
    pub order: u64,
    pub by: SmolStr,
    /// By the order that approved them.
    #[serde(default)]
    pub routes: BTreeMap<u64, BTreeSet<ExactRoute>>,
}

impl Confirmation {
    pub fn add(&mut self, order: &Order) {
        if self.order <= order.id {
            (self.order, self.by) = (order.id, order.by.clone());
        }
        self.routes.entry(order.id).or_default().extend(order.approves.iter().flat_map(|own| &own.proposals));
    }

    pub fn approves(&self, route: ExactRoute) -> bool {
        self.routes.values().any(|routes| routes.contains(&route))
    }

    pub fn newest_first(&self) -> impl Iterator<Item = ExactRoute> {
        self.routes.values().rev().flatten().copied()
    }

    /// Any order from now on counts as newer.
    pub fn forget_order_ids(&mut self) {
        let all = mem::take(&mut self.routes).into_values().flatten().collect();
        (self.order, self.routes) = (0, [(0, all)].into());
    }
}
