//! The steps that the policies ask for one attack.
//!
//! Each attack earns its own actions, and each address gets only what its own policies allow.

use std::collections::BTreeSet;
use std::time::Duration;

use floodwatch_mining::InDoubt;
use floodwatch_model::mitigation::{Action, DiversionState};
use floodwatch_model::route::{ExactRoute, Treatment};
use floodwatch_routes::Match;
use ipnet::IpNet;
use smol_str::SmolStr;

use super::filtering::Filtering;
use crate::event::{Measure, Target, exact};
use crate::rules::{Lengths, Policy, Profile, Rules, Size, Zone, halves, overlaps};
use crate::state::{AttackState, Confirmation, Grant, Victim};

const FAILED: &str = "the flood still passes the routers that have its rules";

/// An action that reaches no output, and why.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Note {
    pub action: Action,
    pub state: DiversionState,
    pub why: String,
    /// For a proposal, the prefix that confirming it would send.
    pub prefix: IpNet,
    pub rule: Option<String>,
}

impl Note {
    pub fn on(ExactRoute { prefix, treatment }: ExactRoute, state: DiversionState, why: String) -> Self {
        Self { action: treatment.action(), state, why, prefix, rule: treatment.listed_rule() }
    }

    pub fn refusal(action: Action, prefix: IpNet, why: impl ToString) -> Self {
        Self { action, state: DiversionState::Refused, why: why.to_string(), prefix, rule: None }
    }
}

/// An action that a policy asks of one output.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Step {
    pub measure: Measure,
    /// None for a route.
    filter: Option<Match>,
    /// Whether it is a rule of an adaptive policy. A person confirms those all together.
    is_adaptive: bool,
    /// Why a person must confirm it.
    pub doubt: Option<String>,
    pub is_standby: bool,
    pub need: Need,
}

/// Why a policy takes a step.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    Plain,
    /// For a rule against packets that the flood probably lacks.
    Spare {
        is_broad: bool,
    },
    /// For a mined rule that spares its own victim's traffic, but perhaps not another address's.
    Tailored,
    /// For a rule that drops ordinary traffic too.
    Broad,
    /// In case the budget has no room for the rules, or they fail.
    Fallback,
}

impl Need {
    fn is_broad(self) -> bool {
        matches!(self, Self::Broad | Self::Spare { is_broad: true })
    }
}

impl Step {
    pub fn on(&self, prefix: IpNet) -> ExactRoute {
        exact(Target { prefix, filter: self.filter }, self.measure)
    }

    /// What a person must approve for it.
    pub fn proposal(&self, prefix: IpNet) -> ExactRoute {
        match self.is_adaptive {
            true => ExactRoute { prefix, treatment: Treatment::Adaptive { rate_bps: self.measure.rate_bps } },
            false => self.on(prefix),
        }
    }
}

/// The proposal of all the rules that a policy finds.
fn adaptive(policy: &Policy, prefix: IpNet) -> ExactRoute {
    ExactRoute { prefix, treatment: Treatment::Adaptive { rate_bps: policy.rate_bps() } }
}

/// One attack, and what it is judged by.
#[derive(Clone, Copy)]
pub struct Case<'a> {
    pub victim: &'a Victim,
    pub attack: &'a AttackState,
    pub rules: &'a Rules,
}

impl<'a> Case<'a> {
    /// The policies of all the victim's addresses.
    pub fn policies(self) -> impl Iterator<Item = &'a Policy> {
        let all = self.zones(self.victim.net).into_iter().flat_map(|zone| zone.policies());
        all.filter(move |policy| self.victim.is_confirmed || policy.unconfirmed)
    }

    /// The longest that its policies have.
    pub fn hold(self) -> Duration {
        self.policies()
            .map(|policy| policy.hold().unwrap_or(self.rules.hold))
            .max()
            .unwrap_or(self.rules.hold)
    }

    /// Those of its policies that give it rules at its present size.
    pub fn flowspec_policies(self) -> impl Iterator<Item = &'a Policy> {
        self.policies()
            .filter(move |policy| policy.action() == Some(Action::Flowspec) && self.applies(policy))
    }

    pub fn in_doubt(self) -> InDoubt {
        if self.attack.mining.was_undiverted {
            InDoubt::Drop
        } else {
            self.rules.in_doubt(self.flowspec_policies())
        }
    }

    /// Whether a person has approved bold rules on the calm that is heard, knowing that some is not.
    pub fn may_mine_unheard(self) -> bool {
        self.flowspec_policies().filter(|policy| policy.adaptive).all(|policy| {
            let approves = |given: &Confirmation| given.approves(adaptive(policy, self.victim.net));
            policy.filters_unasked() && self.attack.confirmation.as_ref().is_some_and(approves)
        })
    }

    fn applies(self, policy: &Policy) -> bool {
        let size = if policy.size == Size::Sure { self.attack.peak } else { self.attack.reported_peak };
        (self.victim.is_confirmed || policy.unconfirmed) && policy.is_reached_by(size)
    }

    pub(super) fn zones(self, net: IpNet) -> Vec<Zone<'a>> {
        self.rules.policies.zones(net, self.victim.net, self.attack.customer.as_deref())
    }

    pub(super) fn is_permitted(self, action: Action, notes: &mut BTreeSet<Note>) -> bool {
        let why = match self.rules.bounds.prefixes(self.victim.net, Lengths::HOST) {
            // With no allow list the controller is there only to report.
            Err(_) if self.rules.bounds.allowed().next().is_none() => return false,
            Err(refusal) => refusal.to_string(),
            Ok(_) if action == Action::Blackhole && !self.victim.is_confirmed => {
                "an unconfirmed flood is never blackholed".into()
            }
            Ok(_) => return true,
        };
        notes.insert(Note::refusal(action, self.victim.net, why));
        false
    }

    /// An attack names the customer of the moment when it began. Where the list differs, either may be the newer, until
    /// the list has been read again.
    pub(super) fn needs_prefix_list(self, action: Action, prefix: IpNet) -> bool {
        let Self { victim, attack, rules: Rules { policies, .. } } = self;
        if !policies.is_list_known() {
            let is_one_customers = prefix.prefix_len() == prefix.max_prefix_len() && victim.is_confirmed;
            return !is_one_customers || action == Action::Blackhole;
        }
        attack.id.is_some()
            && policies.list_read_at <= attack.cause.epoch.start()
            && policies.differ_from_list(victim.net, attack.customer.as_deref())
    }

    /// What the output would do by the policies of a zone in the victim.
    pub(super) fn steps(self, zone: &Zone, profile: &Profile, notes: &mut BTreeSet<Note>) -> Vec<Step> {
        // Such an attack was taken over from a release that knew only diversions.
        if self.victim.is_confirmed && self.attack.id.is_none() {
            let step = |(action, _)| Step {
                measure: Measure::plain(action),
                filter: None,
                is_adaptive: false,
                doubt: None,
                is_standby: false,
                need: Need::Plain,
            };
            return profile.does(Action::Divert).map(step).into_iter().collect();
        }
        let mut steps = self.steps_by_policy(zone, profile, notes);
        // The attack's size and routers are those of the whole victim, and may say little of a part.
        let is_unasked = |step: &Step| step.measure.action == Action::Blackhole && step.doubt.is_none();
        if zone.net != self.victim.net && steps.iter().any(is_unasked) {
            let whole =
                self.rules.policies.of(self.victim.net, self.victim.net, self.attack.customer.as_deref());
            if !self.steps_by_policy(&whole, profile, &mut BTreeSet::new()).iter().any(is_unasked) {
                for step in steps.iter_mut().filter(|step| is_unasked(step)) {
                    step.doubt = Some("the attack is on a wider prefix, with other policies".into());
                }
            }
        }
        steps
    }

    fn steps_by_policy(self, zone: &Zone, profile: &Profile, notes: &mut BTreeSet<Note>) -> Vec<Step> {
        let Self { victim, attack, .. } = self;
        let mut steps = Vec::new();
        for policy in zone.policies().filter(|policy| self.applies(policy)) {
            let mut ask = |asked, filter: Option<Match>, need: Need| {
                let Some((action, _)) = profile.does(asked) else { return };
                let measure = Measure { action, rate_bps: filter.and(policy.rate_bps()) };
                let is_fallback = need == Need::Fallback;
                let doubt = match is_fallback && action == Action::Blackhole {
                    // A router that ignores its rules is no reason to take a customer off the network.
                    true if attack.has_failed => Some(FAILED.into()),
                    // Whoever floods enough other victims can fill a budget.
                    true => Some("its rules do not fit the budget".into()),
                    false => {
                        let drops_ordinary_traffic = need.is_broad() || action == Action::Blackhole;
                        let route = Target { prefix: zone.net, filter };
                        self.doubt(
                            policy,
                            action,
                            drops_ordinary_traffic && !self.is_large_enough(policy, action, route),
                        )
                    }
                };
                let is_unfiltered = attack.unfiltered.iter().any(|&net| overlaps(net, zone.net));
                let is_standby = is_fallback && !is_unfiltered && !attack.has_failed;
                let is_adaptive = policy.adaptive && filter.is_some() && !need.is_broad();
                steps.push(Step { measure, filter, is_adaptive, doubt, is_standby, need });
            };
            match policy.action() {
                None => {}
                Some(action @ Action::Flowspec) => {
                    let Filtering { rules, shortfall, lacks_calm } = Filtering::of(policy, victim, attack);
                    match (policy.otherwise, shortfall) {
                        (Some(otherwise), None) => ask(otherwise, None, Need::Fallback),
                        (Some(otherwise), Some(_)) => ask(otherwise, None, Need::Plain),
                        (None, None) if attack.has_failed => {
                            _ = notes.insert(Note::refusal(action, victim.net, FAILED))
                        }
                        (None, None) => {}
                        (None, Some(why)) if lacks_calm && policy.filters_unasked() => {
                            notes.insert(Note::on(
                                adaptive(policy, victim.net),
                                DiversionState::Proposed,
                                why,
                            ));
                        }
                        (None, Some(why)) => _ = notes.insert(Note::refusal(action, victim.net, why)),
                    }
                    rules.into_iter().for_each(|(filter, need)| ask(action, Some(filter), need));
                }
                Some(action) => ask(action, None, Need::Plain),
            }
        }
        steps
    }

    /// Whether the flood has reached the policy's threshold, whatever f routers say. A route that is in force may be
    /// hiding the flood from a new measurement, so for that the recorded size is enough. An attack that has ended only keeps such routes.
    fn is_large_enough(self, policy: &Policy, action: Action, route: Target) -> bool {
        let is_that_route = |Grant { target, action: own, .. }: &Grant| {
            (*own, target.filter) == (action, route.filter) && overlaps(target.prefix, route.prefix)
        };
        let is_in_force = self.attack.ended.is_some() || self.attack.grants.iter().any(is_that_route);
        policy.is_reached_by(self.attack.trimmed_peak)
            || (is_in_force && policy.is_reached_by(self.attack.peak))
    }

    /// Why a person must confirm the policy's action.
    fn doubt(self, policy: &Policy, action: Action, may_be_too_small: bool) -> Option<String> {
        let needed = policy.min_routers(action);
        if policy.confirm {
            Some("its policy asks for a person".into())
        } else if self.attack.routers < needed {
            Some(format!("fewer than {needed} routers see it"))
        } else if may_be_too_small {
            Some("too few routers vouch for its size".into())
        } else {
            None
        }
    }

    /// The pieces of a wide victim add up, so its own width counts too.
    pub(super) fn doubt_of_width(self, action: Action, prefix: IpNet) -> Option<String> {
        let widest = Lengths::ROUTABLE.of(prefix);
        let is_wide = prefix.prefix_len().min(self.victim.net.prefix_len()) < widest;
        (action == Action::Blackhole && is_wide && self.attack.id.is_some())
            .then(|| format!("it is wider than a /{widest}"))
    }

    /// What to announce for a part of the victim. It is widened only over addresses whose policies bear that.
    pub(super) fn widen(
        self,
        part: IpNet,
        step: &Step,
        profile: &Profile,
        lengths: Lengths,
        is_confirmed: bool,
    ) -> Vec<IpNet> {
        let mut pieces = self.rules.bounds.prefixes(part, lengths).unwrap_or_default();
        let mut prefixes = Vec::new();
        while let Some(piece) = pieces.pop() {
            let bears =
                |zone: &Zone| overlaps(zone.net, part) || self.bears(zone, step, profile, is_confirmed);
            if part.contains(&piece) || self.zones(piece).iter().all(bears) {
                prefixes.push(piece);
            } else {
                pieces.extend(halves(piece).filter(|&half| overlaps(half, part)));
            }
        }
        prefixes
    }

    /// Whether a step for a neighbour may cover the zone too.
    fn bears(self, zone: &Zone, step: &Step, profile: &Profile, is_confirmed: bool) -> bool {
        match step.measure.action {
            // A diversion drops nothing, and few networks take a narrower route. So only a wish to be left alone stops it.
            Action::Divert => {
                zone.policies().any(|policy| policy.action().is_some() && (is_confirmed || !policy.confirm))
            }
            Action::Blackhole | Action::Flowspec => {
                self.steps(zone, profile, &mut BTreeSet::new()).iter().any(|own| {
                    (own.measure, own.filter) == (step.measure, step.filter)
                        && own.is_standby <= step.is_standby
                        && (is_confirmed || own.doubt.is_none())
                })
            }
        }
    }

    /// The approved routes that stay in force while `step` is proposed for `prefix` in their place, after an edit of the
    /// rules. Of several for the same addresses, that is the newest which the rules do not forbid.
    pub(super) fn approved_instead(self, step: &Step, prefix: IpNet, output: &SmolStr) -> Vec<ExactRoute> {
        let Self { attack, rules, .. } = self;
        let is_permitted = |route: IpNet| {
            let grant = Grant {
                output: output.clone(),
                target: Target { prefix: route, filter: step.filter },
                action: step.measure.action,
            };
            // An output that never had the wider route must not begin to drop more than its own lengths say.
            (grant.action == Action::Divert || attack.grants.contains(&grant))
                && rules.bounds.permits(route)
                && self.zones(route).iter().all(|zone| self.bears(zone, step, &rules.profiles[output], true))
        };
        let mut staying = Vec::<ExactRoute>::new();
        for approved in attack.confirmation.iter().flat_map(Confirmation::newest_first) {
            let route = match approved.treatment {
                Treatment::Adaptive { rate_bps } if step.is_adaptive => {
                    Step { measure: Measure { rate_bps, ..step.measure }, ..step.clone() }.on(approved.prefix)
                }
                _ => approved,
            };
            if overlaps(route.prefix, prefix)
                && overlaps(route.prefix, self.victim.net)
                && route.treatment.is_like(step.on(prefix).treatment)
                && !staying.iter().any(|newer| overlaps(newer.prefix, route.prefix))
                && (prefix.contains(&route.prefix) || is_permitted(route.prefix))
            {
                staying.push(route);
            }
        }
        staying
    }
}
