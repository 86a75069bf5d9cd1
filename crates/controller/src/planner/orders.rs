//! The operators' orders that stand, and what they ask for.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::flowspec::Match;
use floodwatch_model::mitigation::{Action, Order, OrderKind};
use floodwatch_model::route::ExactRoute;
use floodwatch_model::time::LEASE;
use floodwatch_model::time::UnixMs;
use ipnet::IpNet;
use smol_str::SmolStr;

use super::request::{Class, Rank, Request, Standing};
use super::steps::Note;
use crate::event::{Cause, Measure, Route, Target, exact};
use crate::rules::{Lengths, PrefixMap, Rules, halves, overlaps};
use crate::state::{AttackState, Grant, Victim, VictimState};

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
    /// Why the rules refuse a newer order, or a part of one that counts, and who gave that.
    pub refusals: Vec<(Note, SmolStr)>,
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

    /// The releases and the last pause among `past` that are over by `now`, each with its end as `expires_ms`.
    pub fn lapsed(past: &[Order], now: UnixMs) -> Self {
        let given_at = |id| Some(past[past.binary_search_by_key(&id, |order| order.id).ok()?].given_ms);
        let ended = |order: &Order| {
            let ended_at = order.ended_by.and_then(given_at);
            let end = ended_at.into_iter().chain(order.expires_ms.filter(|&expires| expires <= now)).min()?;
            Some(Order { expires_ms: Some(end), ended_by: None, ..order.clone() })
        };
        let of = |kind| past.iter().filter(move |order| order.kind == kind).filter_map(ended);
        Self::new(of(OrderKind::Release).chain(of(OrderKind::Pause).next_back()).collect())
    }

    /// Takes what these lapsed orders released from each attack that had ended before they did, and so never asked for
    /// it again. Returns whether there was any.
    pub fn take_grants(&self, victim: &Victim, state: &mut VictimState) -> bool {
        let mut has_taken = false;
        for attack in state.attacks_mut().filter(|attack| !attack.is_spent()) {
            let Some(ended) = attack.ended else { continue };
            for order in self.releases(victim, attack, false) {
                let is_released = |grant: &Grant| {
                    Some(ended.start()) <= order.expires_ms
                        && is_released_by(order, victim, exact(grant.target, Measure::plain(grant.action)))
                };
                for grants in [&mut attack.grants, &mut attack.suspected] {
                    has_taken |= grants.remove_all(is_released);
                }
            }
        }
        has_taken
    }

    /// Whether another output is ordered to divert `target` at a BGP peer of this one, which holds only one route for it.
    pub fn divert_beside(&self, output: &SmolStr, target: Target, rules: &Rules) -> bool {
        let own = &rules.profiles[output];
        let ordered = self.by_prefix.around(target.prefix);
        ordered.flat_map(|(&prefix, _)| self.decide(prefix, rules).requests).any(|request| {
            let other = &rules.profiles[&request.output];
            (request.route.target, request.action()) == (target, Action::Divert)
                && request.output != *output
                && (other.reaches_every_router_of(own) || own.reaches_every_router_of(other))
        })
    }

    /// Marks what the rules refuse of each order that is new, so that no later rules carry that out.
    pub fn with_refusals(&self, mut listed: Vec<Order>, rules: &Rules) -> Vec<Order> {
        for order in listed.iter_mut().filter(|order| order.refused.is_empty()) {
            let Some((prefix, action)) = ordered_route(order) else { continue };
            let known = self.of(prefix).find(|known| is_same(known, order));
            order.refused = match known {
                Some(known) => known.refused.clone(),
                None => left_out(prefix, &routes_of(order, action, rules)),
            };
        }
        listed
    }

    pub fn all(&self) -> &[Order] {
        &self.all
    }

    pub fn has(&self, id: u64) -> bool {
        self.all.binary_search_by_key(&id, |order| order.id).is_ok()
    }

    /// The prefixes that an order diverts, blackholes or filters.
    pub fn prefixes(&self) -> BTreeSet<IpNet> {
        self.all.iter().filter_map(ordered_route).map(|(prefix, _)| prefix).collect()
    }

    pub fn of(&self, prefix: IpNet) -> impl DoubleEndedIterator<Item = &Order> {
        self.by_prefix.get(prefix).into_iter().flatten()
    }

    pub fn overlapping(&self, net: IpNet) -> impl Iterator<Item = &Order> {
        self.by_prefix.overlapping(net).flatten()
    }

    /// A prefix can have one ordered route, and one ordered rule for each match.
    pub fn decide(&self, prefix: IpNet, rules: &Rules) -> OrderDecision {
        let (mut decision, mut rivals) = (OrderDecision::default(), BTreeMap::<_, Vec<_>>::new());
        for order in self.of(prefix).filter(|order| order.kind.announces()) {
            rivals.entry(order.rule.map(|rule| rule.filter)).or_default().push(order);
        }
        rivals.values().for_each(|orders| self.choose(prefix, orders, rules, &mut decision));
        decision
    }

    /// The newest of the `rivals` that the rules accept counts. When that ends, an earlier diversion resumes, but a
    /// blackhole that a diversion has replaced does not.
    fn choose(&self, prefix: IpNet, rivals: &[&Order], rules: &Rules, decision: &mut OrderDecision) {
        let rank = Rank { class: Class::Ordered, weight: u64::MAX - rivals[0].id };
        let mut refused = None;
        for &order in rivals.iter().rev() {
            let Some((_, action)) = ordered_route(order) else { continue };
            if order.ended_by.is_some() || self.gives_way(order, rules) {
                continue;
            }
            let mut routes = routes_of(order, action, rules);
            if let Some(&part) = left_out(prefix, &routes).first() {
                let rule = order.rule.map(|rule| rule.to_string());
                refused
                    .get_or_insert_with(|| (Note { rule, ..refusal(part, action, rules) }, order.by.clone()));
            }
            if routes.is_empty() {
                continue;
            }
            let is_later_release = |other: &&Order| other.kind == OrderKind::Release && other.follows(order);
            let releases = Vec::from_iter(self.overlapping(prefix).filter(is_later_release));
            routes.retain(|(_, Route { target, measure, .. })| {
                !order.released.iter().any(|net| net.contains(&target.prefix))
                    && !releases.iter().any(|release| takes(release, exact(*target, *measure)))
            });
            let standing = Standing::Asks { is_granted: false };
            let request = |(output, route)| Request::new(output, route, rank, standing);
            decision.requests.extend(routes.into_iter().map(request));
            break;
        }
        decision.refusals.extend(refused);
    }

    /// The matches of the filters that apply to all of `victim`.
    pub fn filters_around(&self, victim: IpNet, rules: &Rules) -> Vec<Match> {
        let requests =
            self.by_prefix.around(victim).flat_map(|(&prefix, _)| self.decide(prefix, rules).requests);
        let targets = requests.map(|request| request.route.target).filter(|own| own.prefix.contains(&victim));
        targets.filter_map(|target| target.filter).collect()
    }

    /// The pauses, and the releases that were given with this attack in view and not taken back since. The newest
    /// comes first.
    pub fn releases(&self, victim: &Victim, attack: &AttackState, is_open: bool) -> Vec<&Order> {
        let was_in_view = |order: &Order| {
            let Some(id) = &attack.id else { return attack.began_ms <= order.given_ms };
            match order.up_to.get(&id.region) {
                Some(&last) if id.seq <= last => true,
                Some(_) if !attack.is_of_old_ledger => false,
                // A release from before 0.9.0 lists only the regions that were under attack, and a restored ledger counts
                // anew. An attack may be recorded long after it began, so the dates of its verdicts show what the giver saw.
                _ => {
                    let began = attack.cause.epoch.start();
                    let recorded = attack.ended.map_or(began, |ended| ended.start().min(began + LEASE));
                    !is_open && recorded <= order.given_ms
                }
            }
        };
        let applies = |order: &&Order| {
            let is_taken_back = attack.confirmation.as_ref().is_some_and(|given| order.precedes(given.order));
            order.kind == OrderKind::Release && was_in_view(order) && !is_taken_back
        };
        let mut releases = Vec::from_iter(self.overlapping(victim.net).filter(applies).chain(&self.pauses));
        releases.sort_by_key(|order| Reverse(order.id));
        releases
    }

    /// The dismissals of which this is an earlier stage, and which would otherwise leave their routes standing: the
    /// unconfirmed flood that became the attack, or an attack on a host of the block that had ended by then. An unconfirmed
    /// flood has no vectors, so one that runs on, or lies in another region, may be anything.
    pub fn dismissals_around(&self, victim: &Victim, attack: &AttackState, is_open: bool) -> Vec<&Order> {
        let is_stage = |order: &&Order| {
            let has_its_victim = order.prefix == Some(victim.net);
            let came_before = match victim.is_confirmed {
                true => !has_its_victim && attack.ended.is_some_and(|ended| ended.start() <= order.given_ms),
                false => has_its_victim && !is_open && attack.began_ms <= order.given_ms,
            };
            came_before
                && order.attack.as_ref().is_some_and(|id| id.region == victim.region)
                && attack.is_within(order)
        };
        self.by_prefix.around(victim.net).flat_map(|(_, orders)| orders).filter(is_stage).collect()
    }

    /// The list that follows this one, with each blackhole ended that gives way to its replacement. Once that
    /// replacement is gone, what was decided stays, whatever later rules say.
    pub fn followed_by(&self, listed: Vec<Order>, rules: &Rules) -> Vec<Order> {
        if listed.iter().all(|order| order.replaced_by.is_none()) {
            return listed;
        }
        let listed = Self::new(listed);
        let decide = |order: &Order| {
            let Some(prefix) = order.prefix.filter(|_| order.replaced_by.is_some() && !was_refused(order))
            else {
                return order.clone();
            };
            let known = self.of(prefix).find(|known| is_same(known, order));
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
        let replaces =
            |other: &Order| other.kind == OrderKind::Divert && other.follows(order) && !was_refused(other);
        order.replaced_by.is_some()
            && order.prefix.is_some_and(|prefix| self.of(prefix).any(replaces))
            && can_divert(order, rules)
    }
}

/// A hub's id of an order can change when a zone is added or removed.
fn is_same(known: &Order, order: &Order) -> bool {
    known.given_ms == order.given_ms
        && (known.id == order.id || known.zones.iter().any(|(zone, id)| order.zones.get(zone) == Some(id)))
}

fn was_refused(order: &Order) -> bool {
    order.prefix.is_some_and(|prefix| order.refused == [prefix.trunc()])
}

/// Whether a pause or a release takes the route from the victim. A merged rule stands for its victims' own, so its
/// release takes those with its match inside its prefix.
pub fn is_released_by(order: &Order, victim: &Victim, route: ExactRoute) -> bool {
    let is_inside = |net: IpNet| order.prefix.is_none_or(|released| released.contains(&net));
    takes(order, route)
        || match order.only {
            Some(only) => order.takes_inside && only.is_like(route.treatment) && is_inside(route.prefix),
            None => is_inside(victim.net),
        }
}

/// Whether a release takes the route, whatever asks for it.
pub fn takes(release: &Order, route: ExactRoute) -> bool {
    release.prefix.is_some_and(|released| match release.only {
        Some(only) => released == route.prefix && only.is_like(route.treatment),
        None => released.contains(&route.prefix),
    })
}

/// The prefix and the action of an order to divert, to blackhole or to filter.
pub fn ordered_route(order: &Order) -> Option<(IpNet, Action)> {
    order.route().map(|route| (route.prefix, route.treatment.action()))
}

/// The routes that carry out an order, by output. An order names its prefix and its action, so neither is changed.
pub fn routes_of(order: &Order, action: Action, rules: &Rules) -> Vec<(SmolStr, Route)> {
    let pieces = order.prefix.and_then(|prefix| rules.bounds.prefixes(prefix, Lengths::HOST).ok());
    let pieces =
        Vec::from_iter(pieces.into_iter().flatten().flat_map(|piece| outside(piece, &order.refused)));
    let route = |&prefix: &IpNet| Route {
        target: Target { prefix, filter: order.rule.map(|rule| rule.filter) },
        measure: Measure { action, rate_bps: order.rule.and_then(|rule| rule.rate_bps) },
        cause: Cause::of_order(order.id, order.given_ms),
        attacks: Vec::new(),
        customer: None,
        by: Some(order.by.clone()),
    };
    let outputs = rules.profiles.iter().filter(|(_, profile)| profile.actions.contains_key(&action));
    outputs.flat_map(|(name, _)| pieces.iter().map(|piece| (name.clone(), route(piece)))).collect()
}

fn left_out(net: IpNet, routes: &[(SmolStr, Route)]) -> Vec<IpNet> {
    outside(net, &Vec::from_iter(routes.iter().map(|(_, route)| route.target.prefix)))
}

/// The parts of `net` that none of the `holes` covers.
fn outside(net: IpNet, holes: &[IpNet]) -> Vec<IpNet> {
    let holes = Vec::from_iter(holes.iter().copied().filter(|&hole| overlaps(hole, net)));
    match holes.iter().map(|hole| hole.contains(&net)).max() {
        None => vec![net],
        Some(true) => Vec::new(),
        Some(false) => halves(net).flat_map(|half| outside(half, &holes)).collect(),
    }
}

fn can_divert(order: &Order, rules: &Rules) -> bool {
    !routes_of(order, Action::Divert, rules).is_empty()
}

fn refusal(prefix: IpNet, action: Action, rules: &Rules) -> Note {
    let is_taken = rules.profiles.values().any(|profile| profile.actions.contains_key(&action));
    match rules.bounds.prefixes(prefix, Lengths::HOST) {
        Err(refusal) if is_taken => Note::refusal(action, prefix, refusal),
        Ok(_) if is_taken => Note::refusal(action, prefix, "the rules refused it when it was given"),
        _ if action == Action::Flowspec => Note::refusal(action, prefix, "no output takes Flowspec rules"),
        _ => Note::refusal(action, prefix, format!("no output can {action}")),
    }
}
