//! The orders of all zones as one list.
//!
//! An order that was given to several zones under one key is one order. It is listed while it stands in any zone, with
//! the zones in which it does not. Once any zone has ended it, it has `ended_by`. So a controller that follows a hub
//! never takes up a blackhole again because some zone has missed the release.
//!
//! Controllers tell which of two orders came later by their ids, and each zone counts for itself. So the id at a hub is
//! made of the order's date in the first zone that has it. Hubs with equal copies give equal ids.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use floodwatch_config::MAX_ZONES;
use floodwatch_model::mitigation::{Order, OrderKind};
use floodwatch_model::time::UnixMs;
use floodwatch_node::StandingOrders;
use floodwatch_record::{Orders, State};

use super::view::ZoneView;

type Nonce = [u8; 16];

/// The orders that one zone keeps, oldest first.
pub struct ZoneOrders {
    source: Orders,
    kept: Vec<Kept>,
}

struct Kept {
    nonce: Nonce,
    order: Order,
    stands: bool,
}

impl ZoneOrders {
    pub fn of(state: &State) -> Self {
        let kept = state.orders().with_nonces(|id| state.is_open(id));
        let kept = kept.map(|(nonce, order, stands)| Kept { nonce, order, stands }).collect();
        Self { source: state.orders().clone(), kept }
    }

    pub fn are_those_of(&self, state: &State) -> bool {
        let mut attacks =
            self.kept.iter().filter(|kept| kept.stands).filter_map(|kept| kept.order.attack.as_ref());
        self.source == *state.orders() && attacks.all(|id| state.is_open(id))
    }

    /// It rises with each order that is given and each that ends, and follows from the log alone.
    fn changes(&self) -> u64 {
        let given = self.kept.last().map_or(0, |kept| kept.order.id);
        2 * given - self.kept.iter().filter(|kept| kept.stands).count() as u64
    }
}

pub struct OrderBook {
    /// By id, each with whether it stands.
    all: BTreeMap<u64, (Order, bool)>,
    /// The id here of each zone's own id.
    ids: HashMap<(usize, u64), u64>,
    /// For the streams.
    pub standing: Arc<StandingOrders>,
}

impl OrderBook {
    pub(super) fn of(zones: &[Arc<ZoneView>]) -> Self {
        let (mut copies, mut ids) = (HashMap::<Nonce, (u64, Vec<(usize, &Kept)>)>::new(), HashMap::new());
        for (index, zone) in zones.iter().enumerate() {
            let mut date_ms = 0;
            for kept in &zone.orders.kept {
                date_ms = kept.order.given_ms.0.max(date_ms + 1);
                let first_id = date_ms * MAX_ZONES as u64 + index as u64;
                let (id, copies) = copies.entry(kept.nonce).or_insert((first_id, Vec::new()));
                copies.push((index, kept));
                ids.insert((index, kept.order.id), *id);
            }
        }
        let joined = copies.into_values().map(|(id, copies)| (id, join(id, &copies, zones, &ids)));
        let all: BTreeMap<_, _> = joined.collect();
        let standing = all.values().filter(|(_, stands)| *stands).map(|(order, _)| order.clone()).collect();
        let changes = zones.iter().map(|zone| zone.orders.changes()).sum();
        Self { all, ids, standing: StandingOrders::new(changes, standing).into() }
    }

    /// Oldest first.
    pub fn all(&self) -> Vec<Order> {
        self.all.values().map(|(order, _)| order.clone()).collect()
    }

    /// Oldest first.
    pub fn standing_at(&self, now: UnixMs) -> Vec<Order> {
        let stands =
            |(order, stands): &&(Order, bool)| *stands && order.expires_ms.is_none_or(|end| now < end);
        self.all.values().filter(stands).map(|(order, _)| order.clone()).collect()
    }

    /// The order that has this id in that zone.
    pub fn find(&self, zone: usize, id: u64) -> Option<&Order> {
        self.ids.get(&(zone, id)).map(|id| &self.all[id].0)
    }
}

/// With whether it stands anywhere.
fn join(
    id: u64,
    copies: &[(usize, &Kept)],
    zones: &[Arc<ZoneView>],
    ids: &HashMap<(usize, u64), u64>,
) -> (Order, bool) {
    let later = |field: fn(&Order) -> Option<u64>| {
        let here = |&(zone, kept): &(usize, &Kept)| {
            Some(ids.get(&(zone, field(&kept.order)?)).copied().unwrap_or(id))
        };
        copies.iter().find_map(here)
    };
    let mut order = Order {
        id,
        ended_by: later(|it| it.ended_by),
        replaced_by: later(|it| it.replaced_by),
        ..copies[0].1.order.clone()
    };
    for (_, Kept { order: other, .. }) in &copies[1..] {
        order.expires_ms = order.expires_ms.zip(other.expires_ms).map(|(own, other)| own.max(other));
        order.up_to.extend(other.up_to.clone());
        let pieces: Vec<_> = other.released.iter().filter(|piece| !order.released.contains(piece)).collect();
        order.released.extend(pieces);
    }
    let stands = copies.iter().any(|(_, kept)| kept.stands);
    // An order about an attack belongs to that attack's zone alone.
    if stands && !matches!(order.kind, OrderKind::Confirm | OrderKind::Acknowledge) {
        // The zones log an expiry at slightly different times, which is no fault.
        let has = |index| {
            copies.iter().any(|(zone, it)| *zone == index && (it.stands || it.order.ended_by.is_none()))
        };
        let lacking = zones.iter().enumerate().filter(|(index, _)| !has(*index));
        order.missed = lacking.map(|(_, zone)| zone.name.clone()).collect();
    }
    (order, stands)
}
