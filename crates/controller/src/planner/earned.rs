//! The routes that carry out an attack's steps at each output, as far as people have approved and not released them.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::attack::Rate;
use floodwatch_model::mitigation::{Action, DiversionState, Order, OrderKind};
use floodwatch_model::route::ExactRoute;
use ipnet::IpNet;
use smol_str::SmolStr;

use super::orders::is_released_by;
use super::request::Reason;
use super::steps::{Case, Need, Note, Step};
use crate::event::{Ending, Measure, Target};
use crate::rules::{Lengths, Profile};
use crate::state::{AttackState, Grant, Mining};

#[derive(Debug, Default)]
pub struct Earned {
    pub earnings: Vec<Earning>,
    pub notes: BTreeSet<Note>,
    /// The order that keeps something from an output.
    pub overruled: Option<Reason>,
    /// Whether some `otherwise` acts only if the attack's rules do not fit.
    pub has_fallback: bool,
}

#[derive(Debug)]
pub struct Earning {
    pub output: SmolStr,
    pub target: Target,
    pub measure: Measure,
    pub confirmed_by: Option<SmolStr>,
    /// Whether it may reach a customer whose policies are unknown until the prefix list has been read.
    pub needs_prefix_list: bool,
    /// Whether it is an `otherwise` that is not needed at present. It is not asked for, but a hold may keep it.
    pub is_standby: bool,
    pub role: Role,
}

/// How a route or a rule is fitted to its budget. At an output with fixed lengths, each diversion is `Plain`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Plain,
    /// It can be merged into this block, which may be just itself.
    Within(IpNet),
    /// The route of such a block, which is asked for only once the hosts have been merged.
    Merged,
    /// A block inside a wider diversion.
    MoreSpecific,
    /// A rule that can be merged with like ones inside this prefix.
    Mergeable(IpNet),
    /// A rule against packets that the flood probably lacks.
    Spare,
}

impl Earning {
    pub fn grant(&self) -> Grant {
        Grant { output: self.output.clone(), target: self.target, action: self.measure.action }
    }
}

impl Case<'_> {
    /// `releases` are the pauses and releases that apply to the attack, the newest first.
    pub fn earned(self, releases: &[&Order]) -> Earned {
        self.earned_if(releases, false)
    }

    /// As if it had reached every size, its mined rules had fallen short, and a person had confirmed every proposal.
    pub fn earned_at_worst(self, releases: &[&Order]) -> Earned {
        let peak = Rate { pps: u64::MAX, bps: u64::MAX };
        let mining = Mining { falls_short: true, stopped: BTreeSet::new(), ..self.attack.mining.clone() };
        Case {
            attack: &AttackState {
                peak,
                trimmed_peak: peak,
                reported_peak: peak,
                mining,
                ..self.attack.clone()
            },
            ..self
        }
        .earned_if(releases, true)
    }

    fn earned_if(self, releases: &[&Order], is_all_approved: bool) -> Earned {
        let (zones, mut earned) = (self.zones(self.victim.net), Earned::default());
        earned.has_fallback = !self.attack.unfiltered.is_empty();
        for (output, profile) in &self.rules.profiles {
            let mut parts = BTreeMap::<Step, Vec<IpNet>>::new();
            for zone in &zones {
                for step in self.steps(zone, profile, &mut earned.notes) {
                    parts.entry(step).or_default().push(zone.net);
                }
            }
            for (step, nets) in parts {
                earned.has_fallback |= step.is_standby;
                StepRoutes {
                    case: self,
                    step: &step,
                    output,
                    profile,
                    releases,
                    is_all_approved,
                    earned: &mut earned,
                }
                .add_for(&joined(nets));
            }
        }
        earned
    }
}

/// Adds the routes of one step at one output to what is `earned`.
struct StepRoutes<'a> {
    case: Case<'a>,
    step: &'a Step,
    output: &'a SmolStr,
    profile: &'a Profile,
    releases: &'a [&'a Order],
    /// Whether every proposal counts as confirmed.
    is_all_approved: bool,
    earned: &'a mut Earned,
}

impl StepRoutes<'_> {
    /// `parts` are those of the victim that have the step.
    fn add_for(&mut self, parts: &[IpNet]) {
        let Self { case, step, profile, .. } = *self;
        let (action, mut refusals) = (step.measure.action, BTreeSet::new());
        if !case.is_permitted(action, &mut refusals) {
            return refusals.into_iter().for_each(|refusal| self.note(refusal));
        }
        // Widening may close the gaps between the parts, so they are joined again after it.
        let widened = |is_confirmed| {
            let widen = |&part| case.widen(part, step, profile, profile.actions[&action], is_confirmed);
            joined(parts.iter().flat_map(widen).collect())
        };
        // What a person confirms may also cover neighbours whose policies ask for one.
        let (prefixes, once_confirmed) = (widened(false), LazyCell::new(|| widened(true)));
        let block_length = profile.block_length(case.victim.net).filter(|_| action == Action::Divert);
        for &prefix in &prefixes {
            let doubt = step.doubt.clone().or_else(|| case.doubt_of_width(action, prefix));
            let wider = (doubt.is_some() || case.attack.confirmation.is_some())
                .then(|| once_confirmed.iter().copied().find(|own| own.contains(&prefix)));
            let proposed = wider.flatten().unwrap_or(prefix);
            if self.is_approved(proposed) {
                let role = if matches!(step.need, Need::Spare { .. }) { Role::Spare } else { Role::Plain };
                self.earn(step.on(proposed), role, true);
            } else if let Some(why) = doubt {
                for route in case.approved_instead(step, proposed, self.output) {
                    self.earn(route, Role::Plain, true);
                }
                self.propose(proposed, Role::Plain, why);
            } else if action == Action::Flowspec {
                self.earn(step.on(prefix), self.role_of_rule(prefix), false);
            } else {
                let block = block_length
                    .filter(|&length| length <= prefix.prefix_len())
                    .and_then(|_| self.block_of(prefix));
                self.earn(step.on(prefix), block.map_or(Role::Plain, Role::Within), false);
                if let Some(block) = block.filter(|&block| block != prefix) {
                    self.earn(step.on(block), Role::Merged, false);
                }
            }
        }
        // A liar can make an unconfirmed flood up, so that gets one route.
        if let Some(length) = block_length.filter(|_| case.victim.is_confirmed) {
            let wide = prefixes.iter().filter(|own| own.prefix_len() < length);
            for block in
                wide.flat_map(|own| own.subnets(length).into_iter().flatten()).take(profile.max_routes)
            {
                match step.doubt.clone().filter(|_| !self.is_approved(block)) {
                    Some(why) => self.propose(block, Role::MoreSpecific, why),
                    None => self.earn(step.on(block), Role::MoreSpecific, step.doubt.is_some()),
                }
            }
        }
    }

    /// A merged rule covers addresses that have no flood, so it must be one that spares their traffic. They would also
    /// share a rate limit with the flood.
    fn role_of_rule(&self, prefix: IpNet) -> Role {
        let Self { case, step, .. } = *self;
        let route = step.on(prefix);
        match step.need {
            Need::Spare { .. } => Role::Spare,
            Need::Plain if step.measure.rate_bps.is_none() => {
                let rule = Target { prefix, filter: route.treatment.filter() };
                case.rules.merge_limit(rule).map_or(Role::Plain, Role::Mergeable)
            }
            _ => Role::Plain,
        }
    }

    /// As much of the /24 or /48 around `prefix` as may be diverted.
    fn block_of(&self, prefix: IpNet) -> Option<IpNet> {
        let blocks = self.case.widen(prefix, self.step, self.profile, Lengths::ROUTABLE, false);
        blocks
            .into_iter()
            .find(|&block| block.contains(&prefix) && self.release_of(self.step.on(block)).is_none())
    }

    fn is_approved(&self, prefix: IpNet) -> bool {
        self.case.attack.confirmation.as_ref().is_some_and(|given| given.approves(self.step.proposal(prefix)))
    }

    fn propose(&mut self, prefix: IpNet, role: Role, why: String) {
        let route = self.step.on(prefix);
        if self.is_all_approved {
            self.earn(route, role, true);
        } else if !self.note_release(route) {
            self.note(Note::on(self.step.proposal(prefix), DiversionState::Proposed, why));
        }
    }

    fn earn(&mut self, route: ExactRoute, role: Role, is_approved: bool) {
        if self.note_release(route) {
            return;
        }
        let (Case { victim, attack, .. }, ExactRoute { prefix, treatment }) = (self.case, route);
        let measure =
            Measure { action: treatment.action(), rate_bps: treatment.rule().and_then(|rule| rule.rate_bps) };
        let needs_prefix_list = self.case.needs_prefix_list(measure.action, prefix);
        if needs_prefix_list && role != Role::Merged {
            let refusal = Note::refusal(measure.action, victim.net, "the prefix list has not been read");
            self.note(Note { state: DiversionState::Queued, ..refusal });
        }
        self.earned.earnings.push(Earning {
            output: self.output.clone(),
            target: Target { prefix, filter: treatment.filter() },
            measure,
            confirmed_by: attack.confirmation.as_ref().filter(|_| is_approved).map(|given| given.by.clone()),
            needs_prefix_list,
            is_standby: self.step.is_standby,
            role,
        });
    }

    fn release_of(&self, route: ExactRoute) -> Option<&Order> {
        self.releases.iter().copied().find(|order| is_released_by(order, self.case.victim, route))
    }

    /// Returns whether an order takes the route away.
    fn note_release(&mut self, route: ExactRoute) -> bool {
        let Some(order) = self.release_of(route) else { return false };
        let verb = match order.kind {
            OrderKind::Pause => "paused",
            OrderKind::Dismiss => "dismissed",
            _ => "released",
        };
        let words = format!("{verb} by {} (order {})", order.by, order.id);
        let note = match order.only {
            Some(_) => Note::on(route, DiversionState::Refused, words.clone()),
            None => Note::refusal(route.treatment.action(), self.case.victim.net, &words),
        };
        self.earned.overruled = Some(Reason { words: words.into(), ending: Some(Ending::Order(order.id)) });
        self.note(note);
        true
    }

    fn note(&mut self, note: Note) {
        self.earned.notes.extend((!self.step.is_standby).then_some(note));
    }
}

/// The library takes thousands of instructions even for one prefix, which is nearly all that it would be given.
fn joined(nets: Vec<IpNet>) -> Vec<IpNet> {
    if nets.len() > 1 { IpNet::aggregate(&nets) } else { nets }
}
