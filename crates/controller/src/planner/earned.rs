//! What the policies give one attack.
//!
//! Each attack earns its own actions, and each address gets only what its own policies allow.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use floodwatch_client::words;
use floodwatch_model::mitigation::{Action, DiversionState, Order, OrderKind};
use floodwatch_routes::Match;
use ipnet::IpNet;
use smol_str::SmolStr;

use super::orders::is_released_by;
use super::request::Reason;
use crate::event::{Ending, Measure, Target, rate_of_rule, rule};
use crate::flowspec;
use crate::rules::{Lengths, Policy, Profile, Rules, Size, Zone, halves, overlaps};
use crate::state::{AttackState, Grant, Victim};

#[derive(Debug, Default)]
pub struct Earned {
    pub earnings: Vec<Earning>,
    pub notes: BTreeSet<Note>,
    /// The order that keeps something from an output.
    pub overruled: Option<Reason>,
}

#[derive(Debug)]
pub struct Earning {
    pub output: SmolStr,
    pub target: Target,
    pub measure: Measure,
    pub confirmed_by: Option<SmolStr>,
    /// Whether it may reach a customer whose policies are unknown until the prefix list has been read.
    pub needs_prefix_list: bool,
}

impl Earning {
    pub fn grant(&self) -> Grant {
        Grant { output: self.output.clone(), target: self.target, action: self.measure.action }
    }
}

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
    pub fn refusal(action: Action, prefix: IpNet, why: impl ToString) -> Self {
        Self { action, state: DiversionState::Refused, why: why.to_string(), prefix, rule: None }
    }
}

/// An action that a policy asks of one output.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Step {
    measure: Measure,
    /// None for a route.
    filter: Option<Match>,
    /// Why a person must confirm it, or had to.
    doubt: Option<String>,
    is_approved: bool,
}

/// One attack, and what it is judged by.
#[derive(Clone, Copy)]
pub struct Case<'a> {
    pub victim: &'a Victim,
    pub attack: &'a AttackState,
    pub rules: &'a Rules,
}

impl<'a> Case<'a> {
    /// `releases` are the pauses and releases that apply to the attack, the newest first.
    pub fn earned(self, releases: &[&Order]) -> Earned {
        let mut earned = Earned::default();
        let zones = self.zones_by_approval();
        for (output, profile) in &self.rules.profiles {
            let mut parts = BTreeMap::<Step, Vec<IpNet>>::new();
            for zone in &zones {
                for step in self.steps(zone, profile, &mut earned.notes) {
                    parts.entry(step).or_default().push(zone.net);
                }
            }
            for (step, nets) in parts {
                if self.is_permitted(step.measure.action, &mut earned.notes) {
                    self.earn(&step, &nets, output, releases, &mut earned);
                }
            }
        }
        earned
    }

    /// All that the policies ask for each part of the victim, whether or not a person must confirm it. A blackhole is
    /// given as it would be sent, so that other bounds or lengths add nothing to it.
    pub fn asked(self) -> BTreeSet<(Target, Measure)> {
        let mut asked = BTreeSet::new();
        for zone in self.zones(self.victim.net) {
            for profile in self.rules.profiles.values() {
                for step in self.steps(&zone, profile, &mut BTreeSet::new()) {
                    let prefixes = match step.measure.action {
                        Action::Blackhole => self.widen(zone.net, &step, profile, true),
                        _ => vec![zone.net],
                    };
                    asked.extend(
                        prefixes
                            .into_iter()
                            .map(|prefix| (Target { prefix, filter: step.filter }, step.measure)),
                    );
                }
            }
        }
        asked
    }

    /// The policies of all the victim's addresses.
    pub fn policies(self) -> impl Iterator<Item = &'a Policy> {
        let all = self.zones(self.victim.net).into_iter().flat_map(|zone| zone.policies());
        all.filter(move |policy| self.victim.is_confirmed || policy.unconfirmed)
    }

    fn zones(self, net: IpNet) -> Vec<Zone<'a>> {
        self.rules.policies.zones(net, self.victim.net, self.attack.customer.as_deref())
    }

    /// The victim's zones, cut so that each is approved as a whole or not at all. What new rules add to a confirmed
    /// route is then proposed by itself.
    fn zones_by_approval(self) -> Vec<Zone<'a>> {
        let (mut uncut, mut zones) = (self.zones(self.victim.net), Vec::new());
        let Some(given) = &self.attack.confirmation else { return uncut };
        while let Some(zone) = uncut.pop() {
            match given.cuts(zone.net) {
                true => uncut.extend(zone.halves()),
                false => zones.push(zone),
            }
        }
        zones
    }

    fn is_permitted(self, action: Action, notes: &mut BTreeSet<Note>) -> bool {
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

    /// Takes one step for the parts of the victim that have it.
    fn earn(self, step: &Step, parts: &[IpNet], output: &SmolStr, releases: &[&Order], earned: &mut Earned) {
        let Self { victim, attack, rules } = self;
        let action = step.measure.action;
        // Widening may close the gaps between the parts, so they are joined again after it.
        let widened = |is_confirmed| {
            let widen = |part| self.widen(part, step, &rules.profiles[output], is_confirmed);
            joined(joined(parts.to_vec()).into_iter().flat_map(widen).collect())
        };
        // A confirmation also lets what was proposed widen over neighbours whose policies ask for one.
        let (unasked, once_confirmed) = (widened(false), LazyCell::new(|| widened(true)));
        let was_proposed = step.doubt.is_some()
            || unasked.iter().any(|&prefix| self.doubt_of_width(action, prefix).is_some());
        let is_confirmed = was_proposed && step.is_approved;

        let prefixes = match is_confirmed {
            true => Vec::from_iter(
                once_confirmed.iter().flat_map(|&prefix| self.by_approval(prefix, action, parts)),
            ),
            false => unasked.into_iter().map(|prefix| (prefix, step.is_approved)).collect(),
        };
        for (prefix, is_approved) in prefixes {
            let doubt = step.doubt.clone().or_else(|| self.doubt_of_width(action, prefix));
            let proposal = doubt.clone().filter(|_| !is_approved).map(|why| {
                let sent = once_confirmed.iter().copied().find(|route| route.contains(&prefix));
                let rule = rule(Target { prefix, filter: step.filter }, step.measure);
                Note {
                    action,
                    state: DiversionState::Proposed,
                    why,
                    prefix: sent.unwrap_or(victim.net),
                    rule,
                }
            });
            if let Some(order) = releases.iter().find(|order| is_released_by(order, victim, prefix)) {
                let verb = if order.kind == OrderKind::Pause { "paused" } else { "released" };
                let words = format!("{verb} by {} (order {})", order.by, order.id);
                earned.notes.insert(Note::refusal(action, victim.net, &words));
                earned.overruled =
                    Some(Reason { words: words.into(), ending: Some(Ending::Order(order.id)) });
                // The order that takes the release back would approve such a blackhole, so its giver must see it.
                let is_at_stake = |_: &Note| {
                    (order.kind, action) == (OrderKind::Release, Action::Blackhole)
                        && self.asked_from_the_start().iter().any(|(_, asked)| asked.action == action)
                };
                earned.notes.extend(proposal.filter(is_at_stake));
            } else if let Some(proposal) = proposal {
                earned.notes.insert(proposal);
            } else {
                let needs_prefix_list = self.needs_prefix_list(action, prefix);
                if needs_prefix_list {
                    let why = "the prefix list has not been read".into();
                    earned.notes.insert(Note {
                        action,
                        state: DiversionState::Queued,
                        why,
                        prefix: victim.net,
                        rule: None,
                    });
                }
                earned.earnings.push(Earning {
                    output: output.clone(),
                    target: Target { prefix, filter: step.filter },
                    measure: step.measure,
                    confirmed_by: doubt.and(attack.confirmation.as_ref()).map(|given| given.by.clone()),
                    needs_prefix_list,
                });
            }
        }
    }

    /// New rules may have widened a confirmed blackhole of `parts` to `prefix`. That is then not approved, but the pieces
    /// that a person has seen still are.
    fn by_approval(self, prefix: IpNet, action: Action, parts: &[IpNet]) -> Vec<(IpNet, bool)> {
        let given = self.attack.confirmation.as_ref().filter(|_| action == Action::Blackhole);
        let mut pieces = given.map_or_else(|| vec![prefix], |given| joined(given.blackholes_in(prefix)));
        pieces.retain(|&piece| parts.iter().any(|&part| overlaps(piece, part)));
        let added = (pieces != [prefix]).then_some((prefix, false));
        pieces.into_iter().map(|piece| (piece, true)).chain(added).collect()
    }

    /// An attack names the customer of the moment when it began. Where the list differs, either may be the newer, until
    /// the list has been read again.
    fn needs_prefix_list(self, action: Action, prefix: IpNet) -> bool {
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
    fn steps(self, zone: &Zone, profile: &Profile, notes: &mut BTreeSet<Note>) -> Vec<Step> {
        // Such an attack was taken over from a release that knew only diversions.
        if self.victim.is_confirmed && self.attack.id.is_none() {
            let step = |(action, _)| Step {
                measure: Measure::plain(action),
                filter: None,
                doubt: None,
                is_approved: false,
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
        // Parts that need no approval are joined, whether they have one or not.
        for step in steps.iter_mut().filter(|step| step.doubt.is_none()) {
            let (action, net) = (step.measure.action, self.victim.net);
            let widened = IpNet::new_assert(net.addr(), profile.actions[&action].of(net));
            step.is_approved &= self.doubt_of_width(action, widened).is_some();
        }
        steps
    }

    fn steps_by_policy(self, zone: &Zone, profile: &Profile, notes: &mut BTreeSet<Note>) -> Vec<Step> {
        let Self { victim, attack, .. } = self;
        let applies = |policy: &&Policy| {
            let size = if policy.size == Size::Sure { attack.peak } else { attack.reported_peak };
            (victim.is_confirmed || policy.unconfirmed) && policy.is_reached_by(size)
        };
        let mut steps = Vec::new();
        for policy in zone.policies().filter(applies) {
            let mut ask = |asked, filter: Option<Match>, is_broad: bool| {
                let Some((action, _)) = profile.does(asked) else { return };
                let measure = Measure { action, rate_bps: filter.and(policy.rate_bps()) };
                let target = Target { prefix: zone.net, filter };
                let edited_limit = || {
                    let known = &attack.confirmation.as_ref()?.known_limits;
                    zone.policies().filter_map(Policy::rate_bps).filter(|rate| !known.contains(rate)).max()
                };
                let is_meant = |words: Option<&str>| match words.map(|words| rate_of_rule(words, target)) {
                    // A proposal of 0.6.0 did not say which rules it was for.
                    None => !is_broad,
                    // A limit that no policy has any more has been edited. Of several new ones it stands for the mildest.
                    Some(rate) => rate.is_some_and(|rate| {
                        let is_asked = |own: &Policy| own.action() == Some(action) && own.rate_bps() == rate;
                        rate == measure.rate_bps
                            || measure.rate_bps.is_some()
                                && measure.rate_bps == edited_limit()
                                && !zone.policies().any(is_asked)
                    }),
                };
                let approval =
                    attack.confirmation.as_ref().filter(|given| given.approves(target, action, is_meant));
                // The flood may spread to more routers, but what was confirmed must stay as it was proposed.
                // A part of a zone is joined with the rest instead, once that needs no person.
                let routers = approval.filter(|_| !zone.is_cut).map_or(attack.routers, |given| given.routers);
                let doubt = self.doubt(policy, action, routers, is_broad || action == Action::Blackhole);
                steps.push(Step { measure, filter, doubt, is_approved: approval.is_some() });
            };
            match policy.action() {
                None => {}
                Some(action @ Action::Flowspec) => {
                    let narrow = flowspec::cover(&attack.vectors, &attack.source_ports, false).matches;
                    let mut cover = flowspec::cover(&attack.vectors, &attack.source_ports, policy.broad);
                    match policy.otherwise {
                        _ if cover.missed.is_empty() && !cover.matches.is_empty() => {}
                        Some(otherwise) => ask(otherwise, None, false),
                        None => {
                            let missed = words::mix(&cover.missed);
                            let why = format!("a rule for all of {missed} would drop ordinary traffic too");
                            notes.insert(Note::refusal(action, victim.net, why));
                        }
                    }
                    if !policy.is_reached_by(attack.peak) {
                        cover.matches.extend(&narrow);
                    }
                    for filter in cover.matches {
                        ask(action, Some(filter), !narrow.contains(&filter));
                    }
                }
                Some(action) => ask(action, None, false),
            }
        }
        steps
    }

    /// Why a person must confirm the policy's action.
    fn doubt(
        self,
        policy: &Policy,
        action: Action,
        routers: u32,
        drops_ordinary_traffic: bool,
    ) -> Option<String> {
        let needed = policy.min_routers(action);
        if policy.confirm {
            Some("its policy asks for a person".into())
        } else if routers < needed {
            Some(format!("fewer than {needed} routers see it"))
        } else if drops_ordinary_traffic && !policy.is_reached_by(self.attack.peak) {
            Some("too few routers vouch for its size".into())
        } else {
            None
        }
    }

    /// The pieces of a wide victim add up, so its own width counts too.
    fn doubt_of_width(self, action: Action, prefix: IpNet) -> Option<String> {
        let widest = Lengths::ROUTABLE.of(prefix);
        let is_wide = prefix.prefix_len().min(self.victim.net.prefix_len()) < widest;
        (action == Action::Blackhole && is_wide && self.attack.id.is_some())
            .then(|| format!("it is wider than a /{widest}"))
    }

    /// What to announce for a part of the victim. It is widened only over addresses whose policies bear that.
    fn widen(self, part: IpNet, step: &Step, profile: &Profile, is_confirmed: bool) -> Vec<IpNet> {
        let action = step.measure.action;
        let bears = |zone: &Zone| match action {
            // A diversion drops nothing, and few networks take a narrower route. So only a wish to be left alone stops it.
            Action::Divert => {
                let acts = |policy: &Policy| policy.action().is_some() && (is_confirmed || !policy.confirm);
                zone.policies().any(acts)
            }
            Action::Blackhole | Action::Flowspec => {
                self.steps(zone, profile, &mut BTreeSet::new()).iter().any(|own| {
                    (own.measure, own.filter) == (step.measure, step.filter)
                        && (is_confirmed || own.doubt.is_none())
                })
            }
        };
        let mut pieces = self.rules.bounds.prefixes(part, profile.actions[&action]).unwrap_or_default();
        let mut prefixes = Vec::new();
        while let Some(piece) = pieces.pop() {
            let is_borne = || self.zones(piece).iter().all(|zone| overlaps(zone.net, part) || bears(zone));
            if part.contains(&piece) || is_borne() {
                prefixes.push(piece);
            } else {
                pieces.extend(halves(piece).filter(|&half| overlaps(half, part)));
            }
        }
        prefixes
    }
}

/// The library takes thousands of instructions even for one prefix, which is nearly all that it would be given.
fn joined(nets: Vec<IpNet>) -> Vec<IpNet> {
    if nets.len() > 1 { IpNet::aggregate(&nets) } else { nets }
}
