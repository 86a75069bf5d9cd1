//! What the plan makes of operators' orders.

use std::collections::{BTreeMap, BTreeSet};
use std::iter;
use std::time::Duration;

use floodwatch_model::attack::AttackId;
use floodwatch_model::mitigation::{Action, Diversion, Order, OrderKind};
use floodwatch_model::time::{LEASE, UnixMs};
use ipnet::IpNet;
use smol_str::SmolStr;

use super::Plan;
use super::decide::{self, Decision};
use super::route::{Reason, Source, Want};
use crate::event::Ending;
use crate::rules::overlaps;
use crate::state::{Claim, Fact, Victim};

/// Less is the jitter of a request.
const SKEW_WORTH_SAVING: Duration = Duration::from_millis(500);

impl Plan {
    /// The orders that stand, and the cluster's time by which they do.
    pub fn on_orders(&mut self, mut orders: Vec<Order>, cluster_time: Option<UnixMs>) {
        if let Some(time) = cluster_time {
            let now = self.effects.now;
            self.cluster_time = Some((time, now.mono));
            let skew_ms = time.0.cast_signed() - now.wall.0.cast_signed();
            if self
                .skew_ms
                .is_none_or(|saved| Duration::from_millis(saved.abs_diff(skew_ms)) >= SKEW_WORTH_SAVING)
            {
                self.skew_ms = Some(skew_ms);
                self.effects.facts.push(Fact::Skew(skew_ms));
            }
        }
        self.note_orders(&orders);
        orders.retain(|order| order.kind != OrderKind::Acknowledge);
        let orders = self.with_replaced_ended(orders, &self.orders);
        if orders != self.orders {
            self.set_orders(orders);
        }
    }

    /// For when the cluster cannot say so. It waits a little, so that a list which is on its way revives none.
    pub(super) fn expire_orders(&mut self) {
        let Some((time, at)) = self.cluster_time else { return };
        let time = time + self.effects.now.mono.since(at);
        let stands = |order: &&Order| order.expires_ms.is_none_or(|expires| time < expires + LEASE);
        if !self.orders.iter().all(|order| stands(&order)) {
            self.set_orders(self.orders.iter().filter(stands).cloned().collect());
        }
    }

    fn set_orders(&mut self, orders: Vec<Order>) {
        self.effects.facts.push(Fact::Orders(orders.clone()));
        let old = std::mem::replace(&mut self.orders, orders.clone());
        let by_id = |orders| BTreeMap::from_iter(<[Order]>::iter(orders).map(|order| (order.id, order)));
        let (before, after) = (by_id(&old), by_id(&orders));
        let gone: Vec<_> = old.iter().filter(|order| after.get(&order.id) != Some(order)).collect();
        let new: Vec<_> = orders.iter().filter(|order| before.get(&order.id) != Some(order)).collect();
        new.iter().for_each(|order| tracing::info!("obeying order {} of {}", order.id, order.by));
        let changed = || gone.iter().chain(&new);
        let released = Vec::from_iter(
            changed().filter(|own| own.kind == OrderKind::Release).filter_map(|own| own.prefix),
        );
        let cut = orders
            .iter()
            .filter_map(ordered)
            .filter(|(prefix, _)| released.iter().any(|net| prefix.contains(net)));
        for prefix in BTreeSet::from_iter(
            changed().filter_map(|order| ordered(order)).chain(cut).map(|(prefix, _)| prefix),
        ) {
            let ender = new
                .iter()
                .rfind(|new| new.attack.is_none() && new.prefix.is_none_or(|own| overlaps(own, prefix)));
            let words = ender.map_or("its order has ended".into(), |new| {
                format!("ended by {} (order {})", new.by, new.id)
            });
            self.obey(prefix, &Reason { is_ordered: ender.is_some(), ..Reason::over(words) });
        }
        let touches = |victim: &Victim| {
            let mut changed = changed().filter(|order| ordered(order).is_none());
            changed.any(|order| order.prefix.is_none_or(|prefix| overlaps(prefix, victim.net)))
        };
        let reason = Reason { ending: new.first().map(|first| Ending::Order(first.id)), ..Reason::default() };
        let touched = self.claims.iter().filter(|(victim, _)| touches(victim));
        for (victim, claim) in Vec::from_iter(touched.map(|(victim, claim)| (victim.clone(), claim.clone())))
        {
            let confirmed = self.confirmation(claim.attack.as_ref()).or(claim.confirmed.clone());
            self.set_claim(&victim, Some(Claim { confirmed, ..claim }), &reason);
            self.decide(&victim, &reason);
            self.sweep_released(&victim);
        }
    }

    pub(super) fn obey_all(&mut self, reason: &Reason) {
        for prefix in BTreeSet::from_iter(self.orders.iter().filter_map(ordered).map(|(prefix, _)| prefix)) {
            self.obey(prefix, reason);
        }
    }

    /// Of the prefix's orders, the newest that the rules accept counts. When that ends, an earlier diversion
    /// resumes, but a blackhole that a diversion has replaced does not.
    fn obey(&mut self, prefix: IpNet, reason: &Reason) {
        let (mut decision, mut by) = (Decision::default(), None);
        for order in self.orders.iter().rev() {
            let Some((_, action)) = ordered(order).filter(|&(own, _)| own == prefix) else { continue };
            if order.ended_by.is_some() || self.gives_way(order, &self.orders) {
                continue;
            }
            let Decision { mut wants, notes, .. } = decide::for_order(order, action, &self.rules);
            if by.is_none() && !notes.is_empty() {
                (decision.notes, by) = (notes, Some(order.by.clone()));
            }
            if !wants.is_empty() {
                let later =
                    self.orders.iter().filter(|own| own.kind == OrderKind::Release && own.id > order.id);
                let released =
                    Vec::from_iter(later.filter_map(|own| own.prefix).chain(order.released.iter().copied()));
                wants.retain(|(_, target, _), _| !released.iter().any(|net| net.contains(&target.prefix)));
                decision.wants = wants;
                break;
            }
        }
        // What one order replaces may come back, so that withdrawal is not its last.
        let reason = Reason { ending: reason.ending.filter(|_| decision.wants.is_empty()), ..reason.clone() };
        self.ask(Source::Orders(prefix), decision, &Diversion { by, ..self.blank(prefix) }, &reason);
    }

    /// Ends each blackhole that gives way to its replacement. Once that is gone, what was decided stays, whatever
    /// later rules say.
    pub(super) fn with_replaced_ended(&self, mut orders: Vec<Order>, known: &[Order]) -> Vec<Order> {
        let replaced = known.iter().filter(|own| own.replaced_by.is_some());
        let decided = BTreeMap::from_iter(replaced.map(|own| ((own.id, own.given_ms), own)));
        for place in 0..orders.len() {
            let order = &orders[place];
            let is_ended = match decided.get(&(order.id, order.given_ms)) {
                Some(own) if own.ended_by.is_some() => true,
                Some(own) if own.replaced_by == order.replaced_by => self.gives_way(order, &orders),
                _ => order.replaced_by.is_some() && self.can_divert(order),
            };
            if is_ended {
                orders[place].ended_by = orders[place].replaced_by;
            }
        }
        orders
    }

    /// Whether it is a blackhole, and a diversion that the rules accept stands in its place.
    fn gives_way(&self, order: &Order, orders: &[Order]) -> bool {
        let replaces =
            |own: &Order| own.kind == OrderKind::Divert && own.prefix == order.prefix && own.id > order.id;
        order.replaced_by.is_some() && orders.iter().any(replaces) && self.can_divert(order)
    }

    fn can_divert(&self, order: &Order) -> bool {
        !decide::for_order(order, Action::Divert, &self.rules).wants.is_empty()
    }

    /// A router takes the longest prefix. So an ordered blackhole is also put on each diversion that a policy has in it.
    pub(super) fn extend_blackholes(&mut self) {
        let mut wanted = BTreeMap::<_, Decision>::new();
        let ordered =
            |prefix| self.asked.get(&Source::Orders(prefix)).into_iter().flat_map(|own| &own.places);
        let blackholes = self.orders.iter().filter(|order| order.kind == OrderKind::Blackhole);
        for prefix in blackholes.filter_map(|order| order.prefix) {
            for (output, wide, measure) in ordered(prefix).filter(|place| place.2.action == Action::Blackhole)
            {
                let table = self.outlets.get(output).map(|own| &own.table);
                let Some(want) =
                    table.and_then(|own| own.want_of(*wide, &(Source::Orders(prefix), *measure)))
                else {
                    continue;
                };
                let beside = self.outlets.iter().filter(|(name, own)| {
                    *name == output || own.profile.may_share_peer(&self.outlets[output].profile)
                });
                for target in beside.map(|(_, own)| own).flat_map(|own| own.table.diverted_inside(*wide)) {
                    let mut around = iter::successors(Some(target.prefix), IpNet::supernet);
                    let narrowest =
                        around.find(|&own| ordered(own).any(|place| place.1.prefix.contains(&target.prefix)));
                    if target != *wide && narrowest == Some(prefix) {
                        let decision = wanted.entry(target.prefix).or_default();
                        decision.wants.insert(
                            (output.clone(), target, *measure),
                            Want { is_extension: true, ..want.clone() },
                        );
                    }
                }
            }
        }
        for (source, _) in self.asked.range(Source::Inside(IpNet::default())..) {
            if let Source::Inside(prefix) = source {
                wanted.entry(*prefix).or_default();
            }
        }
        for (prefix, decision) in wanted {
            let reason = Reason::own("the blackhole around it no longer needs it");
            self.ask(Source::Inside(prefix), decision, &self.blank(prefix), &reason);
        }
    }

    /// A saved order that had no place yet may have got one that is not saved.
    pub(super) fn note_unplaced_orders(&mut self) {
        let rules = self.former_rules.as_ref().unwrap_or(&self.rules);
        let unplaced = self.orders.iter().find(|order| {
            let decision = ordered(order).map(|(_, action)| decide::for_order(order, action, rules));
            decision.is_some_and(|own| !own.wants.keys().all(|place| self.is_known(place)))
        });
        self.unswept_after =
            unplaced.map_or(self.unswept_after, |own| self.unswept_after.min(Some(own.id - 1)));
    }

    /// All the recent orders, once after a start. Those that came and went unseen are treated as missed floods are.
    pub fn on_past_orders(&mut self, orders: &[Order]) {
        let after = self.unswept_after.take().unwrap_or(u64::MAX);
        for order in orders.iter().filter(|order| order.id > after) {
            let Some((_, action)) = ordered(order) else { continue };
            let mut decision = decide::for_order(order, action, &self.rules);
            if let Some(former) = &self.former_rules {
                self.sweep_difference(decide::for_order(order, action, former), &decision);
            }
            // The servers' clocks say which have expired, and ours may be wrong.
            let has_expired = order.expires_ms.is_some() && self.orders.iter().all(|own| own.id != order.id);
            let stands = order.ended_by.or(order.replaced_by).is_none() && !has_expired;
            if stands {
                decision.wants.retain(|(_, target, _), _| {
                    order.released.iter().any(|net| net.contains(&target.prefix))
                });
            }
            self.withdraw_unless_wanted(decision, &Reason::over("its order has ended"));
            // It may wait for a place, or lie beneath a later one, until it ends.
            if stands {
                self.sweep_difference(decide::for_order(order, action, &self.rules), &Decision::default());
            }
        }
        self.note_orders(orders);
    }

    pub(super) fn confirmation(&self, attack: Option<&AttackId>) -> Option<(u64, SmolStr)> {
        let confirms = |order: &&Order| {
            order.kind == OrderKind::Confirm && attack.is_some() && order.attack.as_ref() == attack
        };
        self.orders.iter().rfind(confirms).map(|order| (order.id, order.by.clone()))
    }

    fn note_orders(&mut self, orders: &[Order]) {
        let last = orders.iter().map(|order| order.id).max().unwrap_or(0);
        if self.last_order < Some(last) {
            self.last_order = Some(last);
            self.effects.facts.push(Fact::LastOrder(last));
        }
    }
}

fn ordered(order: &Order) -> Option<(IpNet, Action)> {
    match order.kind {
        OrderKind::Divert => Some((order.prefix?, Action::Divert)),
        OrderKind::Blackhole => Some((order.prefix?, Action::Blackhole)),
        _ => None,
    }
}
