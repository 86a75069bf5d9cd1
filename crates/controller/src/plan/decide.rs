//! What the rules and the standing orders make of one claim or one order.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_client::words;
use floodwatch_model::mitigation::{Action, DiversionState, Order, OrderKind};
use ipnet::IpNet;
use smol_str::SmolStr;

use super::route::{Class, Rank, Want};
use crate::event::{Cause, Measure, Target};
use crate::flowspec::{self, Match};
use crate::rules::{Lengths, Policy, Profile, Rules, overlaps};
use crate::state::{Claim, Phase, Victim};

/// Where a verdict's cause has its region.
const OPERATOR: &str = "operator";

#[derive(Debug, Default)]
pub struct Decision {
    /// By the output's name.
    pub wants: BTreeMap<(SmolStr, Target), Want>,
    /// What reaches no output, and why.
    pub notes: BTreeSet<(Action, DiversionState, String)>,
    /// Whether a policy would act if it were larger.
    pub is_below_a_threshold: bool,
    /// Why an order keeps it from an output.
    pub overruled: Option<String>,
}

/// An action that a policy or an order asks for.
struct Step<'a> {
    measure: Measure,
    /// For a route, just None.
    filters: Vec<Option<Match>>,
    policy: Option<&'a Policy>,
}

pub fn for_claim(victim: &Victim, claim: &Claim, rules: &Rules, orders: &[Order]) -> Decision {
    let mut decision = Decision::default();
    let is_over = claim.phase != Phase::Open;
    let class = match (victim.is_confirmed, is_over) {
        (false, _) => Class::Unconfirmed,
        (true, true) => Class::Held,
        (true, false) => Class::Open,
    };
    let releases: Vec<_> = orders.iter().filter(|order| releases(order, victim, claim)).collect();
    for step in steps(victim, claim, rules, &mut decision) {
        for (output, profile) in &rules.profiles {
            let Some((action, lengths)) = profile.does(step.measure.action) else { continue };
            let Some(prefixes) = decision.prefixes(rules, victim.net, action, lengths) else { continue };
            if action == Action::Blackhole && !victim.is_confirmed {
                decision.refuse(action, "an unconfirmed flood is never blackholed");
                continue;
            }
            let doubt = step.policy.and_then(|policy| doubt(policy, action, victim, claim));
            let want = Want {
                measure: Measure { action, ..step.measure },
                rank: Rank { class, bps: claim.peak.bps },
                is_over,
                cause: claim.cause.clone(),
                attack: claim.attack.clone(),
                customer: claim.customer.clone(),
                by: claim.confirmed.as_ref().filter(|_| doubt.is_some()).map(|(_, by)| by.clone()),
            };
            for prefix in prefixes {
                let covers = |net: IpNet| net.contains(&victim.net) || net.contains(&prefix);
                if let Some(order) = releases.iter().find(|order| order.prefix.is_none_or(covers)) {
                    let verb = if order.kind == OrderKind::Pause { "paused" } else { "released" };
                    let why = format!("{verb} by {} (order {})", order.by, order.id);
                    decision.refuse(action, &why);
                    decision.overruled = Some(why);
                } else if let Some(doubt) = doubt.clone().filter(|_| claim.confirmed.is_none()) {
                    decision.notes.insert((action, DiversionState::Proposed, doubt));
                } else {
                    let targets = step.filters.iter().map(|&filter| Target { prefix, filter });
                    targets.for_each(|target| decision.want(output, target, &want));
                }
            }
        }
    }
    decision
}

/// An order names its prefix itself, so that is not widened.
pub fn for_order(order: &Order, rules: &Rules) -> Decision {
    let mut decision = Decision::default();
    let (Some(net), Some(asked)) = (order.prefix, ordered_action(order)) else { return decision };
    let cause = Cause {
        epoch: order.given_ms.epoch(),
        region: OPERATOR.parse().expect("it is a plain name"),
        seq: order.id,
        kind: None,
    };
    let takes = |(output, profile): (&String, &Profile)| Some((output.clone(), profile.does(asked)?.0));
    for (output, action) in rules.profiles.iter().filter_map(takes) {
        let want = Want {
            measure: Measure { action, rate_bps: None },
            rank: Rank { class: Class::Ordered, bps: 0 },
            is_over: false,
            cause: cause.clone(),
            attack: None,
            customer: None,
            by: Some(order.by.clone()),
        };
        for prefix in decision.prefixes(rules, net, action, Lengths::HOST).into_iter().flatten() {
            decision.want(&output, Target { prefix, filter: None }, &want);
        }
    }
    if decision.wants.is_empty() && decision.notes.is_empty() {
        decision.refuse(asked, &format!("no output can {asked}"));
    }
    decision
}

pub fn ordered_action(order: &Order) -> Option<Action> {
    match order.kind {
        OrderKind::Divert => Some(Action::Divert),
        OrderKind::Blackhole => Some(Action::Blackhole),
        _ => None,
    }
}

/// Whether the order is a pause, or a release that was given with this claim in view and not taken back since.
pub fn releases(order: &Order, victim: &Victim, claim: &Claim) -> bool {
    match (order.kind, order.prefix) {
        (OrderKind::Pause, _) => true,
        (OrderKind::Release, Some(prefix)) if overlaps(prefix, victim.net) => {
            // An attack may be recorded long after it began, so its date does not show that the giver saw it.
            let was_open =
                claim.attack.as_ref().is_some_and(|id| order.up_to.get(&id.region) >= Some(&id.seq));
            let is_dated = claim.phase != Phase::Open || claim.attack.is_none();
            let is_taken_back = claim.confirmed.as_ref().is_some_and(|&(id, _)| id > order.id);
            (was_open || (is_dated && claim.began_ms <= order.given_ms)) && !is_taken_back
        }
        _ => false,
    }
}

pub fn policies<'a>(
    victim: &Victim,
    claim: &Claim,
    rules: &'a Rules,
) -> impl Iterator<Item = &'a Policy> + use<'a> {
    let is_confirmed = victim.is_confirmed;
    rules
        .policies
        .of(victim.net, claim.customer.as_deref())
        .filter(move |own| is_confirmed || own.unconfirmed)
}

fn steps<'a>(victim: &Victim, claim: &Claim, rules: &'a Rules, decision: &mut Decision) -> Vec<Step<'a>> {
    let route =
        |action, policy| Step { measure: Measure { action, rate_bps: None }, filters: vec![None], policy };
    // It was taken over from a release that knew only diversions.
    if victim.is_confirmed && claim.attack.is_none() {
        return vec![route(Action::Divert, None)];
    }
    let mut steps = Vec::new();
    for policy in policies(victim, claim, rules) {
        match policy.action() {
            None => {}
            Some(_) if !policy.is_reached_by(claim.peak) => decision.is_below_a_threshold = true,
            Some(action @ Action::Flowspec) => {
                let cover = flowspec::cover(&claim.vectors, &claim.source_ports, policy.broad);
                let is_whole = cover.missed.is_empty() && !cover.matches.is_empty();
                match policy.otherwise {
                    _ if is_whole => {}
                    Some(otherwise) => steps.push(route(otherwise, Some(policy))),
                    None => {
                        let missed = words::mix(&cover.missed);
                        decision
                            .refuse(action, &format!("a rule for {missed} would drop ordinary traffic too"));
                    }
                }
                let (measure, filters) = (Measure { action, rate_bps: policy.rate_bps() }, cover.matches);
                let filters: Vec<_> = filters.into_iter().map(Some).collect();
                steps.extend((!filters.is_empty()).then_some(Step {
                    measure,
                    filters,
                    policy: Some(policy),
                }));
            }
            Some(action) => steps.push(route(action, Some(policy))),
        }
    }
    steps
}

/// Why a person must confirm the action.
fn doubt(policy: &Policy, action: Action, victim: &Victim, claim: &Claim) -> Option<String> {
    let needed = policy.min_routers(action);
    if policy.confirm {
        Some("its policy asks for a person".into())
    } else if claim.routers < needed {
        Some(format!("fewer than {needed} routers see it"))
    } else {
        let widest = Lengths::ROUTABLE.of(victim.net);
        (action == Action::Blackhole && victim.net.prefix_len() < widest)
            .then(|| format!("it is wider than a /{widest}"))
    }
}

impl Decision {
    fn refuse(&mut self, action: Action, why: &str) {
        self.notes.insert((action, DiversionState::Refused, why.into()));
    }

    fn prefixes(
        &mut self,
        rules: &Rules,
        net: IpNet,
        action: Action,
        lengths: Lengths,
    ) -> Option<Vec<IpNet>> {
        let prefixes = rules.bounds.prefixes(net, lengths);
        // With no allow list the controller is there only to report.
        if let (Err(why), Some(_)) = (&prefixes, rules.bounds.allowed().next()) {
            self.refuse(action, &why.to_string());
        }
        prefixes.ok()
    }

    /// Of two policies that ask for one target, the sterner counts.
    fn want(&mut self, output: &str, target: Target, want: &Want) {
        let sternness = |want: &Want| (want.measure.action, std::cmp::Reverse(want.measure.rate_bps));
        let held = self.wants.entry((output.into(), target)).or_insert_with(|| want.clone());
        if sternness(want) > sternness(held) {
            *held = want.clone();
        }
    }
}
