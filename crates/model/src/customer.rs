//! What a customer may know of the routes and rules for its attacks.

use std::time::Duration;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::attack::Attack;
use crate::effect::RouteChange;
use crate::flowspec::Rule;
use crate::groups::PrefixList;
use crate::mitigation::{Action, Diversion, DiversionState};
use crate::protection::{Presence, Protection, Threat};
use crate::time::UnixMs;

/// An attack's end is dated by its last samples, so the route that hid its flood can be dated a little after that.
const END_IS_EXACT_TO: Duration = Duration::from_secs(1);

/// A route or a Flowspec rule, without who sent it to which routers.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Mitigation {
    pub action: Action,
    #[schema(value_type = String)]
    pub prefix: IpNet,
    /// What a Flowspec rule matches and does, in words.
    pub rule: Option<String>,
    /// When an output first took it.
    pub since_ms: UnixMs,
    /// Null while it is in force.
    pub withdrawn_ms: Option<UnixMs>,
    /// Whether it began with an operator's order or confirmation.
    pub by_operator: bool,
}

impl Mitigation {
    /// `routes` must have met the attack, name the customers that they touch, and be the concern of the customer's
    /// [`Sight`](crate::sight::Sight).
    pub fn of<'a>(attack: &Attack, routes: impl IntoIterator<Item = &'a Diversion>) -> Vec<Self> {
        let sure = routes.into_iter().filter(|route| !is_in_doubt(attack, route));
        Self::merged(sure.filter_map(|route| Self::one(attack, route)))
    }

    /// A route on the customer's addresses, whatever it was for. It must name the customers that it touches. One that
    /// others share would tell of their attacks, so it is shown only if a person ordered it, and then for the customer's
    /// own prefixes.
    pub fn apart(customer: &str, list: &PrefixList, route: &Diversion) -> Vec<Self> {
        let mut names = route.customer.iter().chain(&route.other_customers);
        let was_in_force = route.state == DiversionState::Withdrawn || route.state.is_in_force();
        let Some(whole) = Self::whole(route).filter(|_| was_in_force && names.any(|name| name == customer))
        else {
            return Vec::new();
        };
        let is_own = |name: Option<&str>| name == Some(customer);
        if is_own(route.customer.as_deref()) && route.other_customers.is_empty() {
            vec![whole]
        } else if !route.is_a_persons() {
            Vec::new()
        } else if list.longest(route.prefix).is_some_and(|row| is_own(row.customer.as_deref())) {
            vec![whole]
        } else {
            let own = list.within(route.prefix).filter(|row| is_own(row.customer.as_deref()));
            own.map(|row| Self { prefix: row.net, ..whole.clone() }).collect()
        }
    }

    /// None if no output has taken it.
    fn whole(route: &Diversion) -> Option<Self> {
        let since_ms = route.taken_at()?;
        Some(Self {
            action: route.action,
            prefix: route.prefix,
            rule: route.rule.clone(),
            since_ms,
            withdrawn_ms: (route.state == DiversionState::Withdrawn)
                .then(|| route.withdrawn_ms.unwrap_or(since_ms)),
            by_operator: route.by.is_some(),
        })
    }

    /// None for a route.
    pub(crate) fn parsed_rule(&self) -> Option<Rule> {
        self.rule.as_ref()?.parse().ok()
    }

    /// How much of the attack those routes have covered, at one time or another.
    pub fn protection<'a>(attack: &Attack, routes: impl IntoIterator<Item = &'a Diversion>) -> Protection {
        let presence = |route: &'a Diversion| match Self::one(attack, route) {
            Some(_) if is_late(attack, route) => None,
            Some(_) if is_in_doubt(attack, route) => Some((route, Presence::InDoubt)),
            Some(_) => Some((route, Presence::Present)),
            None if attack.ended_ms.is_some() || route.state == DiversionState::Withdrawn => None,
            None if route.is_at_output() || !route.serves(&attack.id, &attack.vectors) => None,
            None => Some((route, route.presence(false))),
        };
        let rows = Vec::from_iter(routes.into_iter().filter_map(presence));
        Threat::of(attack).map_or(Protection::None, |threat| Protection::of(threat, &rows))
    }

    /// The prefix and the times of a route that other customers share would tell of their attacks. So it is cut down to the
    /// victim, and to the attack's time.
    fn one(attack: &Attack, route: &Diversion) -> Option<Self> {
        let (victim, mut own) = (attack.victim?, Self::whole(route)?);
        let names = || route.customer.iter().chain(&route.other_customers);
        let is_own = |name| Some(name) == attack.customer.as_ref();
        let is_shared = route.customer.is_none() || !names().all(is_own);
        let is_around = route.prefix.contains(&victim);
        // Before 0.9.0 a row told only of its newest attacks, and not when it was taken.
        let is_old = route.taken_ms.is_unrecorded();
        let serves =
            route.serves(&attack.id, &attack.vectors) || is_old && route.prefix == victim && !is_shared;
        let is_listed = match attack.ended_ms {
            Some(_) => !is_late(attack, route) || route.attacks.contains(&attack.id),
            None => own.withdrawn_ms.is_some() || route.state.is_in_force(),
        };
        let touches = is_around || victim.contains(&route.prefix) && names().any(is_own);
        if is_shared {
            own.prefix = if is_around { victim } else { route.prefix };
            own.since_ms = own.since_ms.max(attack.began_ms);
            let end = own.withdrawn_ms.into_iter().chain(attack.ended_ms).min();
            own.withdrawn_ms = end.map(|end| end.max(own.since_ms));
        }
        (is_listed && serves && touches).then_some(own)
    }

    /// Twin controllers and several outputs send the same route, so those that overlap in time are one. The oldest is first.
    pub fn merged(all: impl IntoIterator<Item = Self>) -> Vec<Self> {
        let mut all = Vec::from_iter(all);
        all.sort_unstable();
        all.dedup_by(|next, kept| {
            let is_same = (kept.action, kept.prefix, &kept.rule) == (next.action, next.prefix, &next.rule)
                && kept.withdrawn_ms.is_none_or(|end| next.since_ms <= end);
            if is_same {
                kept.withdrawn_ms = kept.withdrawn_ms.zip(next.withdrawn_ms).map(|(a, b)| a.max(b));
            }
            is_same
        });
        all.sort_by_key(|own| own.since_ms);
        all
    }

    /// As an attack's effect lists them.
    pub fn changes(&self) -> impl Iterator<Item = RouteChange> {
        let times = [
            (Some(self.since_ms), DiversionState::Announced),
            (self.withdrawn_ms, DiversionState::Withdrawn),
        ];
        times.into_iter().filter_map(|(at, state)| {
            Some(RouteChange {
                at_ms: at?,
                action: self.action,
                prefix: self.prefix,
                rule: self.rule.clone(),
                state,
                by: self.by_operator.then(|| "operator".into()),
                reason: None,
                controller: "".into(),
                output: None,
            })
        })
    }
}

/// Whether its output took it only after the attack. It is then listed, but has protected nothing.
fn is_late(attack: &Attack, route: &Diversion) -> bool {
    !route.taken_ms.is_unrecorded()
        && attack.ended_ms.is_some_and(|ended| route.taken_at() > Some(ended + END_IS_EXACT_TO))
}

/// Whether it is an earlier attack's route that this one found on its way out, so that the output may have had it or not.
fn is_in_doubt(attack: &Attack, route: &Diversion) -> bool {
    route.reason.as_deref() == Some(Diversion::UNACKNOWLEDGED)
        && !route.attacks.contains(&attack.id)
        && attack.ended_ms.is_none_or(|ended| route.withdrawn_ms <= Some(ended + END_IS_EXACT_TO))
}

#[cfg(test)]
pub(crate) mod tests {
    use serde_json::{Value, from_value, json};

    use super::*;

    pub fn attack(id: &str, victim: &str, began_ms: u64, ended_ms: Option<u64>) -> Attack {
        let attack = json!({"id": id, "region": &id[..2], "victim": victim, "customer": "acme", "vectors": ["ntp"],
            "source_ports": [], "basis": "cell", "slow": false, "began_ms": began_ms, "ended_ms": ended_ms, "pps": 0, "bps": 0,
            "peak_pps": 1, "peak_bps": 10, "routers": 2, "entrances": [], "entrance_rates": []});
        from_value(attack).unwrap()
    }

    /// The attack lasts from 100 to 200, and a route by default from 50 to 900.
    fn shown(victim: &str, routes: &[(&str, Value)]) -> Vec<String> {
        let route = |(prefix, more): &(&str, Value)| {
            let mut row = json!({"prefix": prefix, "action": "divert", "state": "withdrawn", "controller": "one",
                "attacks": [], "customer": "acme", "since_ms": 50, "withdrawn_ms": 900});
            row.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
            from_value::<Diversion>(row).unwrap()
        };
        let all = Mitigation::of(
            &attack("r0-1-1", victim, 100, Some(200)),
            &Vec::from_iter(routes.iter().map(route)),
        );
        let text = |it: &Mitigation| format!("{} {}..{}", it.prefix, it.since_ms.0, json!(it.withdrawn_ms));
        all.iter().map(text).collect()
    }

    #[test]
    fn a_route_that_others_share_is_cut_down_to_the_victim_and_its_time() {
        let host = |more| shown("10.0.0.1/32", &[("10.0.0.0/22", more)]);
        assert_eq!(host(json!({})), ["10.0.0.0/22 50..900"]);
        for shared in [
            json!({"other_customers": ["bank"]}),
            json!({"customer": "ACME", "state": "held", "withdrawn_ms": null}),
            json!({"customer": null}),
            json!({"customer": "bank", "rule": "discard udp", "merged_for": ["ntp"]}),
        ] {
            assert_eq!(host(shared), ["10.0.0.1/32 100..200"]);
        }
        assert_eq!(host(json!({"rule": "discard tcp", "merged_for": ["syn"]})), [""; 0]);
        assert_eq!(host(json!({"state": "sending"})), [""; 0]);
    }

    #[test]
    fn a_route_counts_from_when_an_output_took_it_and_only_if_that_was_during_the_attack() {
        let taken =
            |taken_ms: Option<u64>| shown("10.0.0.1/32", &[("10.0.0.1/32", json!({"taken_ms": taken_ms}))]);
        assert_eq!(taken(Some(150)), ["10.0.0.1/32 150..900"]);
        assert_eq!([taken(None), taken(Some(5_000))], [[""; 0]; 2]);
    }

    #[test]
    fn a_route_that_came_too_late_is_listed_for_its_own_attack_and_protects_nothing() {
        let route = json!({"prefix": "10.0.0.1/32", "action": "blackhole", "state": "held", "controller": "one",
            "attacks": ["r0-1-1"], "customer": "acme", "since_ms": 5_000, "taken_ms": 5_000});
        let (attack, route) = (attack("r0-1-1", "10.0.0.1/32", 100, Some(200)), from_value(route).unwrap());
        assert_eq!(Mitigation::of(&attack, [&route]).len(), 1);
        assert_eq!(Mitigation::protection(&attack, [&route]), Protection::None);
    }

    #[test]
    fn a_route_for_no_attack_is_shown_if_it_is_the_customers_alone_or_a_persons() {
        let list = crate::sight::list_of(&[("10.0.0.0/24", "acme"), ("10.0.1.0/24", "bank")]);
        let shown = |prefix: &str, customer: &str, others: &[&str], by: Option<&str>| {
            let route = json!({"prefix": prefix, "action": "blackhole", "state": "announced", "controller": "one",
                "attacks": [], "customer": customer, "other_customers": others, "by": by, "since_ms": 1, "taken_ms": 2});
            let all = Mitigation::apart("acme", &list, &from_value(route).unwrap());
            Vec::from_iter(all.iter().map(|it| it.prefix.to_string()))
        };
        assert_eq!(shown("10.0.0.7/32", "acme", &[], None), ["10.0.0.7/32"]);
        assert_eq!(shown("10.0.0.0/23", "bank", &["acme"], Some("noc")), ["10.0.0.0/24"]);
        assert_eq!(shown("10.0.0.0/23", "acme", &["bank"], None), [""; 0]);
        assert_eq!(shown("10.0.1.7/32", "bank", &[], Some("noc")), [""; 0]);
    }

    #[test]
    fn a_rule_on_the_victim_counts_only_if_it_can_match_the_flood_or_is_from_before_0_9_0() {
        let count = |rule| shown("10.0.0.1/32", &[("10.0.0.1/32", rule)]).len();
        assert_eq!(count(json!({"rule": "discard gre", "taken_ms": 50, "matches": ["gre"]})), 0);
        assert_eq!(count(json!({"rule": "discard udp", "taken_ms": 50, "matches": ["udp", "ntp"]})), 1);
        assert_eq!(count(json!({"rule": "discard gre"})), 1);
    }

    #[test]
    fn a_later_order_does_not_take_the_credit_for_a_policys_route() {
        let route = |by: Value, since_ms: u64| {
            let row = json!({"prefix": "10.0.0.1/32", "action": "divert", "state": "announced", "controller": "one",
                "attacks": [], "customer": "acme", "since_ms": since_ms, "by": by});
            from_value::<Diversion>(row).unwrap()
        };
        let routes = [route(json!("noc"), 150), route(Value::Null, 101)];
        let all = Mitigation::of(&attack("r0-1-1", "10.0.0.1/32", 100, None), &routes);
        assert_eq!(Vec::from_iter(all.iter().map(|it| (it.since_ms.0, it.by_operator))), [(101, false)]);
    }

    #[test]
    fn a_carpet_shows_no_route_of_a_customer_inside_it() {
        let routes =
            [("10.0.1.0/24", json!({})), ("10.0.2.0/24", json!({"customer": "bank", "attacks": ["r0-1-1"]}))];
        assert_eq!(shown("10.0.0.0/22", &routes), ["10.0.1.0/24 50..900"]);
    }

    #[test]
    fn the_same_route_at_several_outputs_is_one_unless_there_was_a_gap() {
        let during = |since, until| ("10.0.0.1/32", json!({"since_ms": since, "withdrawn_ms": until}));
        let routes = [during(160, 170), during(101, 140), during(102, 150)];
        assert_eq!(shown("10.0.0.1/32", &routes), ["10.0.0.1/32 101..150", "10.0.0.1/32 160..170"]);
    }
}
