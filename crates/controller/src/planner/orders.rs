//! The operators' orders that stand, and what they ask for.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use floodwatch_model::attack::AttackId;
use floodwatch_model::mitigation::{Action, Order, OrderKind};
use floodwatch_model::time::LEASE;
use ipnet::IpNet;
use smol_str::SmolStr;

use super::earned::Note;
use super::request::{Class, Rank, Request, Standing};
use crate::event::{Cause, Measure, Route, Target};
use crate::rules::{Lengths, PrefixMap, Rules, halves};
use crate::state::{AttackState, Victim};

#[derive(Debug, Default)]
pub struct Orders {
    /// Each of the three has the oldest first.
    all: Vec<Order>,
    by_prefix: PrefixMap<Vec<Order>>,
    pauses: Vec<Order>,
}

/// What comes of the orders for one prefix.
#[derive(Debug, Default)]
pub struct OrderDecision {
    pub requests: Vec<Request>,
    /// Why the rules refuse a newer order, or a part of this one, and who gave that.
    pub refusal: Option<(Note, SmolStr)>,
}

impl Orders {
    pub fn new(all: Vec<Order>) -> Self {
        let mut orders = Self::default();
        let mut oldest_first = Vec::<&Order>::new();
        for order in &all {
            let is_later = |other: &&Order| other.prefix == order.prefix && other.follows(order);
            let place = order.arrived_after.first().and_then(|_| oldest_first.iter().position(is_later));
            oldest_first.insert(place.unwrap_or(oldest_first.len()), order);
        }
        for order in oldest_first {
            match order.prefix {
                _ if order.kind == OrderKind::Pause => {
                    orders.pauses.extend(order.ended_by.is_none().then(|| order.clone()))
                }
                Some(prefix) => orders.by_prefix.push(prefix.trunc(), order.clone()),
                None => {}
            }
        }
        Self { all, ..orders }
    }

    pub fn all(&self) -> &[Order] {
        &self.all
    }

    pub fn has(&self, id: u64) -> bool {
        self.all.binary_search_by_key(&id, |order| order.id).is_ok()
    }

    /// The prefixes that an order diverts or blackholes.
    pub fn prefixes(&self) -> BTreeSet<IpNet> {
        self.all.iter().filter_map(ordered_route).map(|(prefix, _)| prefix).collect()
    }

    fn of(&self, prefix: IpNet) -> impl DoubleEndedIterator<Item = &Order> {
        self.by_prefix.get(prefix).into_iter().flatten()
    }

    pub fn overlapping(&self, net: IpNet) -> impl Iterator<Item = &Order> {
        self.by_prefix.overlapping(net).flatten()
    }

    /// Of the prefix's orders, the newest that the rules accept counts. When that ends, an earlier diversion
    /// resumes, but a blackhole that a diversion has replaced does not.
    pub fn decide(&self, prefix: IpNet, rules: &Rules) -> OrderDecision {
        let mut decision = OrderDecision::default();
        let oldest = self.of(prefix).find(|order| ordered_route(order).is_some()).map_or(0, |order| order.id);
        let rank = Rank { class: Class::Ordered, weight: u64::MAX - oldest };
        for order in self.of(prefix).rev() {
            let Some((_, action)) = ordered_route(order) else { continue };
            if order.ended_by.is_some() || self.gives_way(order, rules) {
                continue;
            }
            let mut routes = routes_of(order, action, rules);
            if let Some(part) = first_left_out(prefix, &routes) {
                decision.refusal.get_or_insert_with(|| (refusal(part, action, rules), order.by.clone()));
            }
            if routes.is_empty() {
                continue;
            }
            let is_later_release = |other: &&Order| other.kind == OrderKind::Release && other.follows(order);
            let released = self.overlapping(prefix).filter(is_later_release).filter_map(|later| later.prefix);
            let released = Vec::from_iter(released.chain(order.released.iter().copied()));
            routes.retain(|(_, route)| !released.iter().any(|net| net.contains(&route.target.prefix)));
            let standing = Standing::Asks { is_granted: false };
            let request = |(output, route)| Request {
                output,
                route,
                rank,
                standing,
                unmatched: None,
                held_until: None,
            };
            decision.requests = routes.into_iter().map(request).collect();
            break;
        }
        decision
    }

    /// The pauses, and the releases that were given with this attack in view and not taken back since. The newest
    /// comes first.
    pub fn releases(&self, victim: &Victim, attack: &AttackState, is_open: bool) -> Vec<&Order> {
        // An attack may be recorded long after it began, so only the dates of its verdicts show what the giver saw.
        let was_in_view = |order: &Order| match &attack.id {
            Some(id) if order.up_to.get(&id.region) >= Some(&id.seq) => true,
            Some(_) if is_open => false,
            Some(_) => {
                let began = attack.cause.epoch.start();
                attack.ended.map_or(began, |ended| ended.start().min(began + LEASE)) <= order.given_ms
            }
            None => attack.began_ms <= order.given_ms,
        };
        let applies = |order: &&Order| {
            let is_taken_back = attack.confirmation.as_ref().is_some_and(|given| order.precedes(given.order));
            order.kind == OrderKind::Release && was_in_view(order) && !is_taken_back
        };
        let mut releases = Vec::from_iter(self.overlapping(victim.net).filter(applies).chain(&self.pauses));
        releases.sort_by_key(|order| Reverse(order.id));
        releases
    }

    pub fn confirmation(&self, victim: IpNet, attack: &AttackId) -> Option<&Order> {
        self.of(victim)
            .rfind(|order| order.kind == OrderKind::Confirm && order.attack.as_ref() == Some(attack))
    }

    /// The list that follows this one, with each blackhole ended that gives way to its replacement. Once that
    /// replacement is gone, what was decided stays, whatever later rules say.
    pub fn followed_by(&self, listed: Vec<Order>, rules: &Rules) -> Vec<Order> {
        if listed.iter().all(|order| order.replaced_by.is_none()) {
            return listed;
        }
        let listed = Self::new(listed);
        let decide = |order: &Order| {
            let Some(prefix) = order.prefix.filter(|_| order.replaced_by.is_some()) else {
                return order.clone();
            };
            let known =
                self.of(prefix).find(|known| (known.id, known.given_ms) == (order.id, order.given_ms));
            let is_ended = match known {
                Some(known) if known.ended_by.is_some() => true,
                Some(known) if known.replaced_by == order.replaced_by => listed.gives_way(order, rules),
                _ => can_divert(order, rules),
            };
            Order { ended_by: if is_ended { order.replaced_by } else { order.ended_by }, ..order.clone() }
        };
        listed.all.iter().map(decide).collect()
    }

    /// Whether it is a blackhole, and a diversion that the rules accept stands in its place.
    fn gives_way(&self, order: &Order, rules: &Rules) -> bool {
        let replaces = |other: &Order| other.kind == OrderKind::Divert && other.follows(order);
        order.replaced_by.is_some()
            && order.prefix.is_some_and(|prefix| self.of(prefix).any(replaces))
            && can_divert(order, rules)
    }
}

/// The prefix and the action of an order to divert or to blackhole.
pub fn ordered_route(order: &Order) -> Option<(IpNet, Action)> {
    match order.kind {
        OrderKind::Divert => Some((order.prefix?.trunc(), Action::Divert)),
        OrderKind::Blackhole => Some((order.prefix?.trunc(), Action::Blackhole)),
        _ => None,
    }
}

/// The routes that carry out an order, by output. An order names its prefix and its action, so neither is changed.
pub fn routes_of(order: &Order, action: Action, rules: &Rules) -> Vec<(SmolStr, Route)> {
    let pieces = order.prefix.and_then(|prefix| rules.bounds.prefixes(prefix, Lengths::HOST).ok());
    let route = |&prefix: &IpNet| Route {
        target: Target::route(prefix),
        measure: Measure::plain(action),
        cause: Cause::of_order(order.id, order.given_ms),
        attacks: Vec::new(),
        customer: None,
        by: Some(order.by.clone()),
    };
    let outputs = rules.profiles.iter().filter(|(_, profile)| profile.actions.contains_key(&action));
    outputs.flat_map(|(name, _)| pieces.iter().flatten().map(|piece| (name.clone(), route(piece)))).collect()
}

fn first_left_out(net: IpNet, routes: &[(SmolStr, Route)]) -> Option<IpNet> {
    match routes.iter().map(|(_, route)| route.target.prefix).find(|piece| net.contains(piece)) {
        None => Some(net),
        Some(piece) if piece == net => None,
        Some(_) => halves(net).find_map(|half| first_left_out(half, routes)),
    }
}

fn can_divert(order: &Order, rules: &Rules) -> bool {
    !routes_of(order, Action::Divert, rules).is_empty()
}

fn refusal(prefix: IpNet, action: Action, rules: &Rules) -> Note {
    let is_taken = rules.profiles.values().any(|profile| profile.actions.contains_key(&action));
    match rules.bounds.prefixes(prefix, Lengths::HOST) {
        Err(refusal) if is_taken => Note::refusal(action, prefix, refusal),
        _ => Note::refusal(action, prefix, format!("no output can {action}")),
    }
}
