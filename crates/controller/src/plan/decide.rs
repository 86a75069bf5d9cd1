//! What the rules and the standing orders make of one claim or one order.
//!
//! Each attack earns its own actions, and each address gets only what its own policies allow.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use floodwatch_client::words;
use floodwatch_model::mitigation::{Action, DiversionState, Order, OrderKind};
use floodwatch_model::time::LEASE;
use floodwatch_routes::Match;
use ipnet::IpNet;
use smol_str::SmolStr;

use super::route::{Class, Rank, Reason, Want};
use crate::event::{Cause, Ending, Measure, Target};
use crate::flowspec;
use crate::rules::{Lengths, Policy, Profile, Rules, Zone, halves, overlaps};
use crate::state::{Claim, Phase, Victim};

/// Where a verdict's cause has its region.
pub const OPERATOR: &str = "operator";

/// With the output's name.
pub type Place = (SmolStr, Target, Measure);

#[derive(Debug, Default)]
pub struct Decision {
    pub wants: BTreeMap<Place, Want>,
    /// What reaches no output, and why. A proposal has the prefix that confirming it would send.
    pub notes: BTreeSet<(Action, DiversionState, String, Option<IpNet>)>,
    /// Why an order keeps it from an output.
    pub overruled: Option<Reason>,
}

/// An action that a policy asks of one output.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Step {
    measure: Measure,
    /// None for a route.
    filter: Option<Match>,
    /// Why a person must confirm it.
    doubt: Option<String>,
}

/// One attack, and what it is judged by.
struct Case<'a> {
    victim: &'a Victim,
    claim: &'a Claim,
    rules: &'a Rules,
}

/// What the claim's own attack earns. Unless it `is_acting`, that only keeps what is in force, as all that its
/// earlier attacks earned does.
pub fn for_claim(
    victim: &Victim,
    claim: &Claim,
    is_acting: bool,
    rules: &Rules,
    orders: &[Order],
) -> Decision {
    let mut decision = for_attack(victim, claim, rules, orders);
    decision.wants.values_mut().for_each(|want| want.only_keeps |= !is_acting);
    let head = want_of(victim, claim);
    for earlier in &claim.earlier {
        let Decision { wants, overruled, .. } = for_attack(victim, earlier, rules, orders);
        decision.overruled = decision.overruled.or(overruled);
        let is_alike = claim.vectors.iter().all(|own| earlier.vectors.contains(own))
            && claim.source_ports.iter().all(|own| earlier.source_ports.contains(own));
        for (place, Want { by, .. }) in wants {
            let mut want = Want { only_keeps: true, by, ..head.clone() };
            // A route serves any flood, but a rule only the kind that it was made for.
            if place.1.filter.is_some() && !is_alike {
                (want.unmatched, want.is_over) = (want.attack.take(), true);
                if !claim.vectors.iter().any(|own| earlier.vectors.contains(own)) {
                    want.rank.class = want.rank.class.min(Class::Held);
                }
            }
            decision.wants.entry(place).or_insert(want);
        }
    }
    decision
}

fn want_of(victim: &Victim, claim: &Claim) -> Want {
    let is_over = claim.phase != Phase::Open;
    let class = match (victim.is_confirmed, is_over) {
        (false, _) => Class::Unconfirmed,
        (true, true) => Class::Held,
        (true, false) => Class::Open,
    };
    Want {
        rank: Rank { class, bps: claim.peak.bps },
        is_over,
        only_keeps: is_over,
        cause: claim.cause.clone(),
        is_extension: false,
        is_spent: matches!(claim.phase, Phase::Released(_)),
        attack: claim.attack.clone().filter(|_| !claim.is_of_old_ledger),
        unmatched: None,
        customer: claim.customer.clone(),
        by: None,
    }
}

/// It leaves out the claim's earlier attacks.
pub fn for_attack(victim: &Victim, claim: &Claim, rules: &Rules, orders: &[Order]) -> Decision {
    let (mut decision, case, want) =
        (Decision::default(), Case { victim, claim, rules }, want_of(victim, claim));
    let releases: Vec<_> = orders.iter().filter(|order| releases(order, victim, claim)).collect();
    let zones = case.zones(victim.net);
    for (output, profile) in &rules.profiles {
        let mut parts = BTreeMap::<_, Vec<_>>::new();
        for zone in &zones {
            for step in case.steps(zone, profile, &mut decision) {
                parts.entry(step).or_default().push(zone.net);
            }
        }
        for (step, nets) in parts {
            let action = step.measure.action;
            if !decision.is_within_bounds(rules, victim.net, action) {
                continue;
            }
            if action == Action::Blackhole && !victim.is_confirmed {
                decision.refuse(action, "an unconfirmed flood is never blackholed");
                continue;
            }
            // Widening may close the gaps between the parts, so they are joined again after it.
            let widened = |is_confirmed| {
                let parts = IpNet::aggregate(&nets).into_iter();
                IpNet::aggregate(
                    &parts.flat_map(|net| case.prefixes(net, &step, profile, is_confirmed)).collect(),
                )
            };
            // A confirmation also lets what was proposed widen over neighbours whose policies ask for one.
            let (unasked, once_confirmed) = (widened(false), LazyCell::new(|| widened(true)));
            // That doubt goes as the flood spreads, and what was confirmed must stay.
            let counts_routers = |policy: &Policy| {
                let mut done =
                    policy.action().into_iter().chain(policy.otherwise).filter_map(|own| profile.does(own));
                done.any(|(own, _)| own == action) && policy.min_routers(action) > 1
            };
            let is_confirmed = claim.confirmed.is_some()
                && (step.doubt.is_some()
                    || zones.iter().flat_map(Zone::policies).any(counts_routers)
                    || unasked.iter().any(|&own| case.doubt_of_width(action, own).is_some()));
            for prefix in if is_confirmed { once_confirmed.clone() } else { unasked } {
                let covers = |net: IpNet| net.contains(&victim.net) || net.contains(&prefix);
                let doubt = step.doubt.clone().or_else(|| case.doubt_of_width(action, prefix));
                if let Some(order) = releases.iter().find(|order| order.prefix.is_none_or(covers)) {
                    let verb = if order.kind == OrderKind::Pause { "paused" } else { "released" };
                    decision.overrule(action, verb, order);
                } else if let Some(doubt) = doubt.clone().filter(|_| claim.confirmed.is_none()) {
                    let route = once_confirmed.iter().copied().find(|route| route.contains(&prefix));
                    decision.notes.insert((action, DiversionState::Proposed, doubt, route));
                } else {
                    let by = doubt.and(claim.confirmed.as_ref()).map(|(_, by)| by.clone());
                    let is_one_customers =
                        prefix.prefix_len() == prefix.max_prefix_len() && victim.is_confirmed;
                    let is_blind = !rules.policies.is_list_known() && !is_one_customers;
                    if is_blind {
                        decision.notes.insert((
                            action,
                            DiversionState::Queued,
                            "the prefix list has not been read".into(),
                            None,
                        ));
                    }
                    let want = Want { by, only_keeps: want.only_keeps || is_blind, ..want.clone() };
                    let target = Target { prefix, filter: step.filter };
                    decision.wants.entry((output.into(), target, step.measure)).or_insert(want);
                }
            }
        }
    }
    decision
}

/// An order names its prefix and its action itself, so neither is changed.
pub fn for_order(order: &Order, action: Action, rules: &Rules) -> Decision {
    let mut decision = Decision::default();
    let Some(net) = order.prefix else { return decision };
    let want = Want {
        rank: Rank { class: Class::Ordered, bps: 0 },
        is_over: false,
        only_keeps: false,
        cause: Cause {
            epoch: order.given_ms.epoch(),
            region: OPERATOR.parse().expect("it is a plain name"),
            seq: order.id,
            kind: None,
        },
        is_extension: false,
        is_spent: false,
        attack: None,
        unmatched: None,
        customer: None,
        by: Some(order.by.clone()),
    };
    let outputs = rules.profiles.iter().filter(|(_, profile)| profile.actions.contains_key(&action));
    for (output, _) in outputs {
        if decision.is_within_bounds(rules, net, action) {
            for prefix in rules.bounds.prefixes(net, Lengths::HOST).into_iter().flatten() {
                let place =
                    (output.into(), Target { prefix, filter: None }, Measure { action, rate_bps: None });
                decision.wants.insert(place, want.clone());
            }
        }
    }
    if decision.wants.is_empty() && decision.notes.is_empty() {
        decision.refuse(action, &format!("no output can {action}"));
    }
    decision
}

/// Whether the order is a pause, or a release that was given with this attack in view and not taken back since.
fn releases(order: &Order, victim: &Victim, claim: &Claim) -> bool {
    match (order.kind, order.prefix) {
        (OrderKind::Pause, _) => true,
        (OrderKind::Release, Some(prefix)) if overlaps(prefix, victim.net) => {
            // An attack may be recorded long after it began, so only the dates of its verdicts show what the giver saw.
            let was_in_view = match &claim.attack {
                Some(id) if order.up_to.get(&id.region) >= Some(&id.seq) => true,
                Some(_) if claim.phase == Phase::Open => false,
                Some(_) => {
                    let began = claim.cause.epoch.start();
                    claim.ended.map_or(began, |ended| ended.start().min(began + LEASE)) <= order.given_ms
                }
                None => claim.began_ms <= order.given_ms,
            };
            was_in_view && claim.confirmed.as_ref().is_none_or(|&(id, _)| id <= order.id)
        }
        _ => false,
    }
}

/// Those of all the victim's addresses.
pub fn policies<'a>(
    victim: &Victim,
    claim: &Claim,
    rules: &'a Rules,
) -> impl Iterator<Item = &'a Policy> + use<'a> {
    let is_confirmed = victim.is_confirmed;
    let zones = rules.policies.zones(victim.net, victim.net, claim.customer.as_deref());
    zones.into_iter().flat_map(|zone| zone.policies()).filter(move |own| is_confirmed || own.unconfirmed)
}

impl<'a> Case<'a> {
    fn zones(&self, net: IpNet) -> Vec<Zone<'a>> {
        self.rules.policies.zones(net, self.victim.net, self.claim.customer.as_deref())
    }

    /// What the output would do by the policies of a zone in the victim.
    fn steps(&self, zone: &Zone, profile: &Profile, decision: &mut Decision) -> Vec<Step> {
        // It was taken over from a release that knew only diversions.
        if self.victim.is_confirmed && self.claim.attack.is_none() {
            let measure = |(action, _)| Measure { action, rate_bps: None };
            let step = |measure| Step { measure, filter: None, doubt: None };
            return profile.does(Action::Divert).map(measure).map(step).into_iter().collect();
        }
        let mut steps = self.steps_by_policy(zone, profile, decision);
        // The attack's size and routers are those of the whole victim, and may say little of a part.
        let is_unasked = |step: &Step| step.measure.action == Action::Blackhole && step.doubt.is_none();
        if zone.net != self.victim.net && steps.iter().any(is_unasked) {
            let whole =
                self.rules.policies.of(self.victim.net, self.victim.net, self.claim.customer.as_deref());
            if !self.steps_by_policy(&whole, profile, &mut Decision::default()).iter().any(is_unasked) {
                for step in steps.iter_mut().filter(|step| is_unasked(step)) {
                    step.doubt = Some("the attack is on a wider prefix, with other policies".into());
                }
            }
        }
        steps
    }

    fn steps_by_policy(&self, zone: &Zone, profile: &Profile, decision: &mut Decision) -> Vec<Step> {
        let (Self { victim, claim, .. }, mut steps) = (self, Vec::new());
        let applies =
            |own: &&Policy| (victim.is_confirmed || own.unconfirmed) && own.is_reached_by(claim.peak);
        for policy in zone.policies().filter(applies) {
            let mut ask = |asked, filter: Option<Match>| {
                let Some((action, _)) = profile.does(asked) else { return };
                let measure = Measure { action, rate_bps: filter.and(policy.rate_bps()) };
                steps.push(Step { measure, filter, doubt: doubt(policy, action, claim) });
            };
            match policy.action() {
                None => {}
                Some(action @ Action::Flowspec) => {
                    let cover = flowspec::cover(&claim.vectors, &claim.source_ports, policy.broad);
                    match policy.otherwise {
                        _ if cover.missed.is_empty() && !cover.matches.is_empty() => {}
                        Some(otherwise) => ask(otherwise, None),
                        None => {
                            let missed = words::mix(&cover.missed);
                            decision.refuse(
                                action,
                                &format!("a rule for all of {missed} would drop ordinary traffic too"),
                            );
                        }
                    }
                    cover.matches.into_iter().for_each(|filter| ask(action, Some(filter)));
                }
                Some(action) => ask(action, None),
            }
        }
        steps
    }

    /// What to announce for a part of the victim. It is widened only over addresses whose policies bear that.
    fn prefixes(&self, net: IpNet, step: &Step, profile: &Profile, is_confirmed: bool) -> Vec<IpNet> {
        let action = step.measure.action;
        let bears = |zone: &Zone| match action {
            // A diversion drops nothing, and few networks take a narrower route. So only a wish to be left alone stops it.
            Action::Divert => {
                zone.is_general
                    || zone.policies().any(|own| own.action().is_some() && (is_confirmed || !own.confirm))
            }
            Action::Blackhole | Action::Flowspec => {
                self.steps(zone, profile, &mut Decision::default()).iter().any(|own| {
                    (own.measure, own.filter) == (step.measure, step.filter)
                        && (is_confirmed || own.doubt.is_none())
                })
            }
        };
        let mut pieces = self.rules.bounds.prefixes(net, profile.actions[&action]).unwrap_or_default();
        let mut prefixes = Vec::new();
        while let Some(piece) = pieces.pop() {
            if net.contains(&piece)
                || self.zones(piece).iter().all(|zone| overlaps(zone.net, net) || bears(zone))
            {
                prefixes.push(piece);
            } else {
                pieces.extend(halves(piece).filter(|&half| overlaps(half, net)));
            }
        }
        prefixes
    }

    /// The pieces of a wide victim add up, so its own width counts too.
    fn doubt_of_width(&self, action: Action, prefix: IpNet) -> Option<String> {
        let widest = Lengths::ROUTABLE.of(prefix);
        let is_wide = prefix.prefix_len().min(self.victim.net.prefix_len()) < widest;
        (action == Action::Blackhole && is_wide && self.claim.attack.is_some())
            .then(|| format!("it is wider than a /{widest}"))
    }
}

/// Why the policy has a person confirm the action.
fn doubt(policy: &Policy, action: Action, claim: &Claim) -> Option<String> {
    let needed = policy.min_routers(action);
    if policy.confirm {
        Some("its policy asks for a person".into())
    } else {
        (claim.routers < needed).then(|| format!("fewer than {needed} routers see it"))
    }
}

impl Decision {
    fn refuse(&mut self, action: Action, why: &str) {
        self.notes.insert((action, DiversionState::Refused, why.into(), None));
    }

    fn overrule(&mut self, action: Action, verb: &str, order: &Order) {
        let words = format!("{verb} by {} (order {})", order.by, order.id);
        self.refuse(action, &words);
        self.overruled = Some(Reason { words, ending: Some(Ending::Order(order.id)), is_ordered: false });
    }

    fn is_within_bounds(&mut self, rules: &Rules, net: IpNet, action: Action) -> bool {
        let prefixes = rules.bounds.prefixes(net, Lengths::HOST);
        // With no allow list the controller is there only to report.
        if let (Err(why), Some(_)) = (&prefixes, rules.bounds.allowed().next()) {
            self.refuse(action, &why.to_string());
        }
        prefixes.is_ok()
    }
}
