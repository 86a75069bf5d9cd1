//! Which orders a zone lacks.
//!
//! A zone's standing orders follow from the set that it has, whatever the order of arrival. So it needs only those orders
//! from the hubs that still stand, or that act on one which stands there. Once it has those, nothing is owed to it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};

use floodwatch_model::mitigation::Order;
use floodwatch_model::mitigation::OrderKind::{Release, Resume};
use floodwatch_model::order_rule::Effect;
use floodwatch_record::{OrderPick, OrderRank};

use super::orders::Kept;
use super::view::View;

/// One order from a hub, as some zones have it.
#[derive(Default)]
struct Holders<'a>(Vec<(usize, &'a Kept, OrderPick)>);

impl View {
    /// What that zone lacks, each with a zone that has it and is among the `sources`.
    ///
    /// Endings come first, and otherwise the newest. So no route begins in the zone only to be ended.
    pub fn orders_owed(&self, to: usize, sources: &[bool]) -> Vec<(usize, OrderPick)> {
        let (own, all) = (&self.zones[to].orders.kept, self.orders_from_hubs());
        let has = HashSet::<_>::from_iter(own.iter().map(|it| it.rank.nonce));
        let mut standing =
            Vec::from_iter(own.iter().filter(|it| it.stands).map(|it| (it.rank, it.order.clone())));
        let mut owed = Vec::new();
        for (&rank, holders) in all.iter().filter(|(rank, _)| !has.contains(&rank.nonce)) {
            // A zone in which it has ended forwards it as expired.
            let usable = holders.0.iter().filter(|(zone, ..)| sources[*zone]);
            let Some(&(from, Kept { order, .. }, pick)) = usable.min_by_key(|(_, it, _)| it.stands) else {
                continue;
            };
            let is_in_force = || match order.kind {
                Release => holders.0.iter().any(|(_, it, _)| it.stands),
                _ => {
                    let ends_it = |later: &Holders| order.effect_of(later.order()) == Some(Effect::Ends);
                    holders.0.iter().all(|(_, it, _)| it.stands)
                        && !all.range(rank..).skip(1).any(|(_, later)| ends_it(later))
                        && !self.may_have_forgotten(rank, holders)
                }
            };
            if is_in_force() || standing.iter().any(|(other, it)| *other < rank && changes(order, it)) {
                // What later orders have done to it travels with those.
                standing.push((rank, Order { replaced_by: None, released: Vec::new(), ..order.clone() }));
                owed.push(((!matches!(order.kind, Release | Resume), Reverse(rank)), from, pick));
            }
        }
        owed.sort_by_key(|&(place, ..)| place);
        owed.into_iter().map(|(_, from, pick)| (from, pick)).collect()
    }

    /// If a second try was stamped anew, the zones have ranked one order in two ways. It then counts as given twice.
    fn orders_from_hubs(&self) -> BTreeMap<OrderRank, Holders<'_>> {
        let copies = self.zones.iter().enumerate().flat_map(|(index, zone)| {
            let is_for_all = |it: &&Kept| it.rank.is_from_hub && it.order.attack.is_none();
            zone.orders.kept.iter().filter(is_for_all).map(move |it| (index, it))
        });
        let mut copies = Vec::from_iter(copies);
        copies.sort_by_key(|(_, it)| it.rank);
        let (mut all, mut seen) = (BTreeMap::<_, Holders>::new(), HashSet::new());
        for (zone, kept) in copies {
            let is_repeat = !seen.insert(kept.rank.nonce) && !all.contains_key(&kept.rank);
            let pick = OrderPick { nonce: kept.rank.nonce, is_repeat };
            let rank = OrderRank { nonce: pick.forwarded_nonce(), ..kept.rank };
            let Holders(holders) = all.entry(rank).or_default();
            // The repeat itself, which sorts just after the try that it is made from, has ended that try.
            holders.retain(|(.., other)| other.is_repeat == is_repeat);
            holders.push((zone, kept, pick));
        }
        all
    }

    /// Whether a zone that lacks the order may have ended it, and dropped it since.
    fn may_have_forgotten(&self, rank: OrderRank, Holders(holders): &Holders) -> bool {
        let lacks_it = |index: usize| holders.iter().all(|(zone, ..)| *zone != index);
        let mut zones = self.zones.iter().enumerate();
        zones.any(|(index, zone)| rank.stamp < zone.orders.forgotten_before && lacks_it(index))
    }
}

impl Holders<'_> {
    fn order(&self) -> &Order {
        &self.0[0].1.order
    }
}

fn changes(later: &Order, earlier: &Order) -> bool {
    match earlier.effect_of(later) {
        Some(Effect::Ends) => true,
        Some(Effect::Replaces) => earlier.replaced_by.is_none(),
        Some(Effect::Releases(piece)) => !earlier.released.iter().any(|own| own.contains(&piece)),
        Some(Effect::Covers) | None => false,
    }
}
