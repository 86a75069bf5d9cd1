//! The orders of all zones as one list.
//!
//! An order that was given to several zones under one key is one order. It is listed while it stands in any zone, with
//! the zones in which it does not. Once any zone has ended it, it has `ended_by`. So a controller that follows a hub
//! never takes up a blackhole again because some zone has missed the release.
//!
//! Controllers tell which of two orders came later by their ids, and each zone counts for itself. So the id at a hub is
//! made of the order's rank, by which the zones go too. Hubs with equal copies give equal ids.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use floodwatch_config::MAX_ZONES;
use floodwatch_model::mitigation::OrderKind::{Blackhole, Divert, Pause, Release};
use floodwatch_model::mitigation::{NewOrder, Order};
use floodwatch_model::order_rule::add_released;
use floodwatch_model::time::{LEASE, UnixMs};
use floodwatch_model::update::ZoneProgress;
use floodwatch_node::StandingOrders;
use floodwatch_record::{OrderRank, Orders, State};
use floodwatch_server::shared::{FirstTry, order_lasts, order_nonce};
use serde::{Deserialize, Serialize};

use super::view::{View, ZoneView};

type Nonce = [u8; 16];

/// The orders that one zone keeps, oldest first.
pub struct ZoneOrders {
    pub(super) source: Orders,
    pub(super) kept: Vec<Kept>,
    pub(super) forgotten_before: u64,
}

pub(super) struct Kept {
    pub rank: OrderRank,
    pub order: Order,
    pub stands: bool,
}

impl ZoneOrders {
    pub fn of(state: &State) -> Self {
        let kept = state.orders().ranked(|id| state.is_open(id));
        let kept = kept.map(|(rank, order, stands)| Kept { rank, order, stands }).collect();
        Self { source: state.orders().clone(), kept, forgotten_before: state.orders().forgotten_before() }
    }

    pub fn are_those_of(&self, state: &State) -> bool {
        let mut attacks =
            self.kept.iter().filter(|kept| kept.stands).filter_map(|kept| kept.order.attack.as_ref());
        self.source == *state.orders() && attacks.all(|id| state.is_open(id))
    }

    fn progress(&self, heard: bool) -> ZoneProgress {
        let given = self.kept.last().map_or(0, |kept| kept.order.id);
        ZoneProgress {
            given,
            ended: given - self.kept.iter().filter(|kept| kept.stands).count() as u64,
            heard,
        }
    }
}

pub struct OrderBook {
    /// By id. An order stands here if it does in any zone.
    all: BTreeMap<u64, Kept>,
    /// The id here of each zone's own id.
    ids: HashMap<(usize, u64), u64>,
    /// For the streams.
    pub standing: Arc<StandingOrders>,
}

/// What an order that is sent again keeps of its first try.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Dates {
    pub stamp: u64,
    pub given: UnixMs,
    pub expires: Option<UnixMs>,
}

/// One order, as each zone that has it keeps it.
struct Copies<'a>(Vec<(usize, &'a Kept)>);

impl OrderBook {
    pub(super) fn of(zones: &[Arc<ZoneView>]) -> Self {
        let mut by_nonce = HashMap::<Nonce, Vec<_>>::new();
        for (index, zone) in zones.iter().enumerate() {
            zone.orders
                .kept
                .iter()
                .for_each(|it| by_nonce.entry(it.rank.nonce).or_default().push((index, it)));
        }
        let mut orders = Vec::from_iter(by_nonce.into_values().map(Copies));
        orders
            .sort_by_cached_key(|it| (it.rank().stamp, it.rank().is_from_hub, it.least_id(zones), it.rank()));
        let (mut ids, mut id) = (HashMap::new(), 0);
        for copies in &orders {
            id = copies.least_id(zones).max(id + 1);
            ids.extend(copies.0.iter().map(|(zone, kept)| ((*zone, kept.order.id), id)));
        }
        let arrived = HashSet::from_iter(ids.iter().map(|(&(zone, _), &id)| (zone, id)));
        let mut joined = Vec::from_iter(orders.iter().map(|copies| copies.join(zones, &ids, &arrived)));
        apply_across_zones(&mut joined, &Vec::from_iter(orders.iter().map(|it| it.0.len() < zones.len())));
        let standing = joined.iter().filter(|kept| kept.stands).map(|kept| kept.order.clone()).collect();
        let progress =
            zones.iter().map(|zone| (zone.name.clone(), zone.orders.progress(zone.trouble.is_none())));
        let all = joined.into_iter().map(|kept| (kept.order.id, kept)).collect();
        let last =
            |zone: &Arc<ZoneView>| Some((zone.feed.ledger()?.to_string(), zone.orders.source.last_id()));
        let last_orders = zones.iter().filter_map(last).collect();
        Self {
            all,
            ids,
            standing: StandingOrders::of_zones(progress.collect(), last_orders, standing).into(),
        }
    }

    /// Oldest first.
    pub fn all(&self) -> Vec<Order> {
        self.all.values().map(|kept| kept.order.clone()).collect()
    }

    /// Oldest first.
    pub fn standing_at(&self, now: UnixMs) -> Vec<Order> {
        let stands = |kept: &&Kept| kept.stands && kept.order.expires_ms.is_none_or(|end| now < end);
        self.all.values().filter(stands).map(|kept| kept.order.clone()).collect()
    }

    pub fn get(&self, id: u64) -> Option<&Order> {
        self.all.get(&id).map(|kept| &kept.order)
    }

    /// That zone's own id of the order, whether or not it stands there.
    pub fn id_in(&self, zone: usize, id: u64) -> Option<u64> {
        self.ids.iter().find(|&(&(own, _), &here)| (own, here) == (zone, id)).map(|(&(_, id), _)| id)
    }

    /// The order that has this id in that zone.
    pub fn find(&self, zone: usize, id: u64) -> Option<&Order> {
        self.ids.get(&(zone, id)).map(|id| &self.all[id].order)
    }
}

impl View {
    /// The least stamp that ranks a new order above all that the hub has copied.
    pub fn least_stamp(&self, now: UnixMs) -> u64 {
        let earlier = self.zones.iter().flat_map(|zone| &zone.orders.kept);
        earlier.map(|kept| kept.rank.stamp + 1).fold(now.0, u64::max)
    }

    /// None unless the order is sent again. One that is over in one zone must not begin in another.
    /// Other hubs may have `told` of it.
    pub fn first_try(
        &self,
        resent: &NewOrder,
        now: UnixMs,
        told: impl IntoIterator<Item = Dates>,
    ) -> Option<Dates> {
        let by_key = || {
            let FirstTry { stamp, for_s, .. } = FirstTry::of(resent)?;
            let (given, lasts) = (UnixMs(stamp).min(now), order_lasts(&NewOrder { for_s, ..resent.clone() }));
            Some(Dates { stamp, given, expires: lasts.map(|lasts| given + lasts) })
        };
        let copied = self.copied_try(order_nonce(resent), now).into_iter().chain(told);
        copied.min_by_key(|it| it.expires.unwrap_or(UnixMs(u64::MAX))).or_else(by_key)
    }

    pub fn copied_try(&self, nonce: Nonce, now: UnixMs) -> Option<Dates> {
        let Kept { rank, order, .. } = self.orders.all.values().find(|it| it.rank.nonce == nonce)?;
        // A repeat ends the order only by taking its place, and may have missed the same zones.
        let repeat = |it: &Order| {
            let next = &self.orders.all.get(&it.ended_by?)?.order;
            (next.id > it.id && next.repeats(it)).then_some(next)
        };
        let last = std::iter::successors(repeat(order), |it| repeat(it)).last().unwrap_or(order);
        let over = last.ended_by.or(last.replaced_by).or(order.replaced_by);
        let ended = over.map(|_| order.given_ms.min(now - LEASE));
        let expires = ended.or(order.expires_ms.into_iter().chain(last.expires_ms).min());
        Some(Dates { stamp: rank.stamp, given: order.given_ms, expires })
    }
}

/// An order from a hub was meant for every zone, so it also acts on those that stand only where it has not arrived.
fn apply_across_zones(orders: &mut [Kept], is_lacking: &[bool]) {
    let late = orders.iter().zip(is_lacking).filter(|(it, is_lacking)| it.rank.is_from_hub && **is_lacking);
    let late = Vec::from_iter(late.map(|(it, _)| it.order.clone()));
    for Kept { order, .. } in
        orders.iter_mut().filter(|it| it.stands && matches!(it.order.kind, Divert | Blackhole | Pause))
    {
        late[late.partition_point(|it| it.id <= order.id)..].iter().for_each(|later| order.undergo(later));
    }
}

impl Copies<'_> {
    /// That of its first try. Without a stamp, it is that of the first zone that has it.
    fn rank(&self) -> OrderRank {
        let stamped = self.0.iter().map(|(_, kept)| kept.rank).filter(|rank| rank.is_from_hub);
        stamped.min().unwrap_or(self.0[0].1.rank)
    }

    /// Orders with one stamp seldom share it, so an order's id seldom depends on which others a hub knows.
    fn least_id(&self, zones: &[Arc<ZoneView>]) -> u64 {
        let OrderRank { stamp, is_from_hub, nonce } = self.rank();
        let low =
            if is_from_hub { usize::from(nonce[0]) * MAX_ZONES / 256 } else { zones[self.0[0].0].place };
        stamp * MAX_ZONES as u64 + low as u64
    }

    /// `arrived` has each zone's orders, by their ids here.
    fn join(
        &self,
        zones: &[Arc<ZoneView>],
        ids: &HashMap<(usize, u64), u64>,
        arrived: &HashSet<(usize, u64)>,
    ) -> Kept {
        let Self(copies) = self;
        let id = ids[&(copies[0].0, copies[0].1.order.id)];
        // Orders with no stamp may have ended each other, in different zones. The later one counts.
        let later = |field: fn(&Order) -> Option<u64>| {
            let here = |&(zone, kept): &(usize, &Kept)| {
                Some(ids.get(&(zone, field(&kept.order)?)).copied().unwrap_or(id))
            };
            let is_agreed = copies.iter().all(|copy| here(copy).is_some());
            copies.iter().filter_map(here).find(|&other| other >= id || is_agreed)
        };
        let standing = copies.iter().filter(|(_, kept)| kept.stands);
        // A wider release with an older preview ends this one only in the zones where it is about no fewer attacks.
        let outlasts = |other: u64| {
            copies[0].1.order.kind == Release
                && standing.clone().any(|(zone, _)| arrived.contains(&(*zone, other)))
        };
        let ended_by = later(|it| it.ended_by);
        let is_only_covered = ended_by.is_some_and(outlasts);
        // Events' keys hold the date, so it must not depend on which zone was copied first. A wrong clock may have
        // pushed the stamps far ahead, though.
        let (stamp, logged) = (UnixMs(self.rank().stamp), copies[0].1.order.given_ms);
        let is_date = self.rank().is_from_hub && stamp <= logged + LEASE;
        let mut order = Order {
            id,
            given_ms: if is_date { stamp } else { logged },
            ended_by: ended_by.filter(|_| !is_only_covered),
            replaced_by: later(|it| it.replaced_by),
            arrived_after: Vec::new(),
            zones: standing.map(|(zone, kept)| (zones[*zone].name.clone(), kept.order.id)).collect(),
            ..copies[0].1.order.clone()
        };
        for (_, Kept { order: other, .. }) in &copies[1..] {
            order.expires_ms = order.expires_ms.zip(other.expires_ms).map(|(own, other)| own.max(other));
            order.up_to.extend(other.up_to.clone());
            other.released.iter().for_each(|&piece| add_released(&mut order.released, piece));
        }
        let stands = !order.zones.is_empty();
        // An order about an attack belongs to that attack's zone alone.
        if stands && order.attack.is_none() {
            // The zones log an expiry at slightly different times, which is no fault.
            let has = |index| {
                copies.iter().any(|(zone, it)| {
                    *zone == index && (it.stands || it.order.ended_by.is_none() || is_only_covered)
                })
            };
            let lacking = zones.iter().enumerate().filter(|(index, _)| !has(*index));
            order.missed = lacking.map(|(_, zone)| zone.name.clone()).collect();
        }
        Kept { rank: self.rank(), order, stands }
    }
}
