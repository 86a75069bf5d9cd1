//! The orders of all zones as one list.
//!
//! An order that was given to several zones under one key is one order. It is listed while it stands in any zone, with
//! the zones in which it does not. Once any zone has ended it, it has `ended_by`. So a controller that follows a hub
//! never takes up a blackhole again because some zone has missed the release.
//!
//! Controllers tell which of two orders came later by their ids, and each zone counts for itself. So the id at a hub is
//! made of the order's rank, by which the zones go too. Hubs with equal copies give equal ids.

use std::ops::Range;
use std::sync::Arc;

use floodwatch_config::MAX_ZONES;
use floodwatch_model::attack::AttackId;
use floodwatch_model::mitigation::OrderKind::{Pause, Release};
use floodwatch_model::mitigation::{NewOrder, Order};
use floodwatch_model::names::ZoneName;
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
    /// The open attacks that standing orders are about.
    open: Vec<AttackId>,
}

pub(super) struct Kept {
    pub rank: OrderRank,
    pub order: Order,
    pub stands: bool,
}

impl ZoneOrders {
    pub fn of(state: &State) -> Self {
        let kept = state.orders().ranked(|id| state.is_open(id));
        let kept = Vec::from_iter(kept.map(|(rank, order, stands)| Kept { rank, order, stands }));
        let attacks = kept.iter().filter(|kept| kept.stands).filter_map(|kept| kept.order.attack.clone());
        let open = attacks.filter(|id| state.is_open(id)).collect();
        Self {
            source: state.orders().clone(),
            kept,
            forgotten_before: state.orders().forgotten_before(),
            open,
        }
    }

    pub fn are_those_of(&self, state: &State) -> bool {
        self.source == *state.orders() && self.open.iter().all(|id| state.is_open(id))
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

/// It is made anew at each change. Most orders are over, so it only lines those up, and joins one when it is asked for.
pub struct OrderBook {
    zones: Vec<Listed>,
    /// Each zone's index with a place among its orders. The copies of one order lie together.
    copies: Vec<(usize, usize)>,
    /// Each order's id with its part of `copies`, by id.
    orders: Vec<(u64, Range<usize>)>,
    /// Those that stand in any zone, by id.
    in_force: Vec<Order>,
    /// The same, for the streams.
    pub standing: Arc<StandingOrders>,
}

struct Listed {
    name: ZoneName,
    place: usize,
    orders: Arc<ZoneOrders>,
    /// The id here of each of those.
    ids: Vec<u64>,
}

/// What an order that is sent again keeps of its first try.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Dates {
    pub stamp: u64,
    pub given: UnixMs,
    pub expires: Option<UnixMs>,
}

/// One order, as each zone that has it keeps it.
#[derive(Clone, Copy)]
struct Copies<'a> {
    book: &'a OrderBook,
    places: &'a [(usize, usize)],
}

impl OrderBook {
    pub(super) fn of(views: &[Arc<ZoneView>]) -> Self {
        let listed = |view: &Arc<ZoneView>| Listed {
            name: view.name.clone(),
            place: view.place,
            orders: view.orders.clone(),
            ids: vec![0; view.orders.kept.len()],
        };
        let (copies, orders, in_force, standing) = Default::default();
        let mut book = Self { zones: views.iter().map(listed).collect(), copies, orders, in_force, standing };
        book.line_up();
        book.in_force = book.join_standing();
        let progress =
            views.iter().map(|zone| (zone.name.clone(), zone.orders.progress(zone.trouble.is_none())));
        let last_orders =
            views.iter().filter_map(|zone| Some((zone.feed.ledger()?.to_string(), zone.last_order())));
        book.standing =
            StandingOrders::of_zones(progress.collect(), last_orders.collect(), book.in_force.clone()).into();
        book
    }

    fn line_up(&mut self) {
        let nonces = self.zones.iter().enumerate().flat_map(|(zone, own)| {
            let kept = own.orders.kept.iter().enumerate();
            kept.map(move |(place, it)| (u128::from_be_bytes(it.rank.nonce), (zone, place)))
        });
        let mut nonces = Vec::from_iter(nonces);
        nonces.sort_unstable();
        self.copies = nonces.iter().map(|&(_, place)| place).collect();
        let (mut orders, mut end) = (Vec::new(), 0);
        for alike in nonces.chunk_by(|a, b| a.0 == b.0) {
            let part = end..end + alike.len();
            end = part.end;
            let copies = self.at(&part);
            orders.push((copies.rank(), copies.least_id(), part));
        }
        orders.sort_unstable_by_key(|&(rank, least_id, _)| {
            (rank.stamp, rank.is_from_hub, least_id, rank.nonce)
        });
        let mut id = 0;
        for (_, least_id, part) in orders {
            id = least_id.max(id + 1);
            self.copies[part.clone()].iter().for_each(|&(zone, place)| self.zones[zone].ids[place] = id);
            self.orders.push((id, part));
        }
    }

    /// An order from a hub was meant for every zone, so it also acts on those that stand only where it has not arrived.
    fn join_standing(&self) -> Vec<Order> {
        let (mut standing, mut routes) = (Vec::<Order>::new(), Vec::<usize>::new());
        for copies in self.orders.iter().map(|(_, part)| self.at(part)) {
            if copies.places.len() < self.zones.len() && !routes.is_empty() && copies.rank().is_from_hub {
                let later = copies.join();
                routes.iter().for_each(|&place| standing[place].undergo(&later));
            }
            if copies.iter().any(|(_, kept)| kept.stands) {
                let order = copies.join();
                routes.extend((order.kind == Pause || order.kind.announces()).then_some(standing.len()));
                standing.push(order);
            }
        }
        standing
    }

    fn at(&self, part: &Range<usize>) -> Copies<'_> {
        Copies { book: self, places: &self.copies[part.clone()] }
    }

    fn copies_of(&self, id: u64) -> Option<Copies<'_>> {
        Some(self.at(&self.orders[self.orders.binary_search_by_key(&id, |it| it.0).ok()?].1))
    }

    /// Oldest first.
    pub fn all(&self) -> Vec<Order> {
        self.orders.iter().filter_map(|&(id, _)| self.get(id)).collect()
    }

    /// Oldest first.
    pub fn standing_at(&self, now: UnixMs) -> Vec<Order> {
        self.in_force.iter().filter(|it| it.expires_ms.is_none_or(|end| now < end)).cloned().collect()
    }

    pub fn get(&self, id: u64) -> Option<Order> {
        match self.in_force.binary_search_by_key(&id, |it| it.id) {
            Ok(place) => Some(self.in_force[place].clone()),
            Err(_) => Some(self.copies_of(id)?.join()),
        }
    }

    /// That zone's own id of the order, whether or not it stands there.
    pub fn id_in(&self, zone: usize, id: u64) -> Option<u64> {
        self.copies_of(id)?.iter().find(|&(own, _)| own == zone).map(|(_, kept)| kept.order.id)
    }

    /// The id here of the order that has this id in that zone.
    fn id_of(&self, zone: usize, id: u64) -> Option<u64> {
        let Listed { orders, ids, .. } = &self.zones[zone];
        Some(ids[orders.kept.binary_search_by_key(&id, |it| it.order.id).ok()?])
    }

    /// An order from that zone's own answer, as the hub lists it. One that only the zone's log still has keeps its id
    /// there, also where another order names it.
    pub fn as_listed(&self, zone: usize, own: &Order) -> Order {
        let here = |id| self.id_of(zone, id).unwrap_or(id);
        let (ended_by, replaced_by) = (own.ended_by.map(here), own.replaced_by.map(here));
        let Some(order) = self.id_of(zone, own.id).and_then(|id| self.get(id)) else {
            return Order { ended_by, replaced_by, ..own.clone() };
        };
        let known = |joined: Option<u64>, own: Option<u64>| {
            if joined == Some(order.id) { own.or(joined) } else { joined }
        };
        Order {
            ended_by: known(order.ended_by, ended_by),
            replaced_by: known(order.replaced_by, replaced_by),
            ..order
        }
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
        let book = &*self.orders;
        let place = book
            .copies
            .binary_search_by_key(&nonce, |&(zone, place)| book.zones[zone].orders.kept[place].rank.nonce);
        let (zone, place) = book.copies[place.ok()?];
        let id = book.zones[zone].ids[place];
        let (rank, order) = (book.copies_of(id)?.rank(), book.get(id)?);
        // A repeat ends the order only by taking its place, and may have missed the same zones.
        let repeat = |it: &Order| {
            let next = book.get(it.ended_by?)?;
            (next.id > it.id && next.repeats(it)).then_some(next)
        };
        let last = std::iter::successors(Some(order.clone()), repeat).last()?;
        let over = last.ended_by.or(last.replaced_by).or(order.replaced_by);
        let ended = over.map(|_| order.given_ms.min(now - LEASE));
        let expires = ended.or(order.expires_ms.into_iter().chain(last.expires_ms).min());
        Some(Dates { stamp: rank.stamp, given: order.given_ms, expires })
    }
}

impl<'a> Copies<'a> {
    /// Each with its zone.
    fn iter(self) -> impl Iterator<Item = (usize, &'a Kept)> + Clone {
        self.places.iter().map(|&(zone, place)| (zone, &self.book.zones[zone].orders.kept[place]))
    }

    fn first(self) -> &'a Kept {
        self.iter().next().expect("some zone has it").1
    }

    /// That of its first try. Without a stamp, it is that of the first zone that has it.
    fn rank(self) -> OrderRank {
        let stamped = self.iter().map(|(_, kept)| kept.rank).filter(|rank| rank.is_from_hub);
        stamped.min().unwrap_or(self.first().rank)
    }

    /// Orders with one stamp seldom share it, so an order's id seldom depends on which others a hub knows.
    fn least_id(self) -> u64 {
        let OrderRank { stamp, is_from_hub, nonce } = self.rank();
        let low = if is_from_hub {
            usize::from(nonce[0]) * MAX_ZONES / 256
        } else {
            self.book.zones[self.places[0].0].place
        };
        stamp * MAX_ZONES as u64 + low as u64
    }

    fn join(self) -> Order {
        let (book, first, copies) = (self.book, &self.first().order, self.iter());
        let id = book.zones[self.places[0].0].ids[self.places[0].1];
        // Orders with no stamp may have ended each other, in different zones. The later one counts.
        let later = |field: fn(&Order) -> Option<u64>| {
            let here =
                |(zone, kept): (usize, &Kept)| Some(book.id_of(zone, field(&kept.order)?).unwrap_or(id));
            let is_agreed = copies.clone().all(|copy| here(copy).is_some());
            copies.clone().filter_map(here).find(|&other| other >= id || is_agreed)
        };
        let standing = copies.clone().filter(|(_, kept)| kept.stands);
        // A wider release with an older preview ends this one only in the zones where it is about no fewer attacks.
        let outlasts = |other: u64| {
            first.kind == Release && standing.clone().any(|(zone, _)| book.id_in(zone, other).is_some())
        };
        let ended_by = later(|it| it.ended_by);
        let is_only_covered = ended_by.is_some_and(outlasts);
        // Events' keys hold the date, so it must not depend on which zone was copied first. A wrong clock may have
        // pushed the stamps far ahead, though.
        let (stamp, logged) = (UnixMs(self.rank().stamp), first.given_ms);
        let is_date = self.rank().is_from_hub && stamp <= logged + LEASE;
        let mut order = Order {
            id,
            given_ms: if is_date { stamp } else { logged },
            ended_by: ended_by.filter(|_| !is_only_covered),
            replaced_by: later(|it| it.replaced_by),
            arrived_after: Vec::new(),
            zones: standing.map(|(zone, kept)| (book.zones[zone].name.clone(), kept.order.id)).collect(),
            ..first.clone()
        };
        for (_, Kept { order: other, .. }) in copies.clone().skip(1) {
            order.expires_ms = order.expires_ms.zip(other.expires_ms).map(|(own, other)| own.max(other));
            order.up_to.extend(other.up_to.clone());
            other.released.iter().for_each(|&piece| add_released(&mut order.released, piece));
        }
        let stands = !order.zones.is_empty();
        // An order about an attack belongs to that attack's zone alone.
        if stands && order.attack.is_none() {
            // The zones log an expiry at slightly different times, which is no fault.
            let has = |index| {
                copies.clone().any(|(zone, it)| {
                    zone == index && (it.stands || it.order.ended_by.is_none() || is_only_covered)
                })
            };
            let lacking = book.zones.iter().enumerate().filter(|(index, _)| !has(*index));
            order.missed = lacking.map(|(_, zone)| zone.name.clone()).collect();
        }
        order
    }
}
