//! The orders that stand: as one connection tells them, and as a reader joins what several tell.
//!
//! Of two servers, one is simply ahead. Of two hubs, each may be ahead for some zone, and one with an old disk may never
//! have heard of an order. So each zone's part is taken from whoever knows more of that zone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodwatch_model::controller_report::EndedOrder;
use floodwatch_model::mitigation::Order;
use floodwatch_model::names::ZoneName;
use floodwatch_model::order_rule::add_released;
use floodwatch_model::update::{LastOrders, OrderChanges, OrderProgress, ZoneProgress};

#[derive(Clone, Debug, Default)]
pub struct StandingOrders {
    /// They stood so after this slot of the ledger.
    slot: u64,
    /// Empty unless hubs have told them.
    pub zones: OrderProgress,
    /// The zones that may have been restored since they were known so far. A hub that hears one knows better.
    doubted: BTreeSet<ZoneName>,
    /// `orders` takes in every order of each ledger up to these.
    pub last_orders: LastOrders,
    /// Oldest first.
    pub orders: Arc<[Order]>,
}

impl StandingOrders {
    /// From before a restart. Only the orders of zones count, for as long as no hub knows as much.
    pub fn remembered(orders: &[Order], mut zones: OrderProgress) -> Self {
        for (zone, &id) in orders.iter().flat_map(|order| &order.zones) {
            let known = zones.entry(zone.clone()).or_default();
            known.given = known.given.max(id);
        }
        Self { doubted: zones.keys().cloned().collect(), zones, orders: orders.into(), ..Self::default() }
    }

    pub fn apply(&mut self, OrderChanges { slot, zones, last_orders, whole, standing, ended }: OrderChanges) {
        let earlier = if whole { &[] } else { &self.orders[..] };
        let mut by_id = BTreeMap::new();
        by_id.extend(earlier.iter().cloned().chain(standing).map(|order| (order.id, order)));
        for id in ended {
            by_id.remove(&id);
        }
        *self = Self {
            slot,
            zones,
            doubted: BTreeSet::new(),
            last_orders,
            orders: by_id.into_values().collect(),
        };
    }

    pub(crate) fn doubt(&mut self) {
        (self.slot, self.doubted) = (0, self.zones.keys().cloned().collect());
        self.last_orders.clear();
    }

    pub(crate) fn is_of_zones(&self) -> bool {
        !self.zones.is_empty()
    }

    /// Adds what one connection knows. Returns false if that is a server which is behind, and so vouches for nothing.
    pub fn join(&mut self, told: &Self) -> bool {
        if !told.is_of_zones() && told.slot <= self.slot && self.slot > 0 {
            return told.slot == self.slot || self.orders == told.orders;
        }
        let is_ahead = |&(zone, own): &(&ZoneName, &ZoneProgress)| match told.zones.get(zone) {
            Some(theirs) if theirs.heard && self.doubted.contains(zone) => false,
            Some(theirs) => (own.given, own.ended) > (theirs.given, theirs.ended),
            None => told.is_of_zones() && !self.doubted.contains(zone),
        };
        let ahead: BTreeMap<_, _> =
            self.zones.iter().filter(is_ahead).map(|(zone, own)| (zone.clone(), *own)).collect();
        let zones: BTreeMap<_, _> = told.zones.clone().into_iter().chain(ahead.clone()).collect();
        let counts =
            |zones: &BTreeMap<_, ZoneProgress>| Vec::from_iter(zones.values().map(|it| (it.given, it.ended)));
        let was_doubted = self.doubted.extract_if(.., |zone| !ahead.contains_key(zone)).count() > 0;
        let held = self.orders.clone();
        if ahead.is_empty() {
            self.orders = told.orders.clone();
        } else if was_doubted || counts(&zones) != counts(&self.zones) {
            self.orders = joined(&self.orders, &told.orders, |zone| ahead.contains_key(zone));
        }
        if told.is_of_zones() {
            keep_ended(&held, &mut self.orders);
        }
        (self.slot, self.zones) = (told.slot, zones);
        for (ledger, &id) in &told.last_orders {
            let last = self.last_orders.entry(ledger.clone()).or_default();
            *last = id.max(*last);
        }
        true
    }
}

/// An order stays over, though the only zone that ended it may be removed, or forget it.
fn keep_ended(held: &[Order], told: &mut Arc<[Order]>) {
    for ended in EndedOrder::all_of(held) {
        if let Ok(at) = told.binary_search_by_key(&ended.id, |order| order.id)
            && let Some(order) = ended.applied_to(&told[at])
        {
            Arc::make_mut(told)[at] = order;
        }
    }
}

/// `held` counts for the zones that pass the test, and `told` for the others.
fn joined(held: &[Order], told: &[Order], is_held: impl Fn(&ZoneName) -> bool) -> Arc<[Order]> {
    let lacks = |list: &[Order], id| list.binary_search_by_key(&id, |order| order.id).is_err();
    let mut by_id = BTreeMap::<u64, Order>::new();
    for (own, other, side) in [(told, held, false), (held, told, true)] {
        let news = Vec::from_iter(other.iter().filter(|order| lacks(own, order.id)));
        for mut order in own.iter().cloned() {
            news[news.partition_point(|it| it.id < order.id)..].iter().for_each(|later| order.undergo(later));
            let is_also_theirs = order.zones.extract_if(.., |zone, _| is_held(zone) != side).count() > 0;
            // It has ended there, though what ended it may no longer be listed.
            if is_also_theirs && lacks(other, order.id) {
                order.ended_by.get_or_insert(order.id);
            }
            if let Some(twin) = by_id.remove(&order.id) {
                order.ended_by = order.ended_by.or(twin.ended_by);
                order.replaced_by = order.replaced_by.max(twin.replaced_by);
                twin.released.into_iter().for_each(|piece| add_released(&mut order.released, piece));
                order.up_to.extend(twin.up_to);
                order.zones.extend(twin.zones);
                order.missed.retain(|zone| !order.zones.contains_key(zone));
            }
            by_id.insert(order.id, order);
        }
    }
    by_id.into_values().filter(|order| !order.zones.is_empty()).collect()
}
