//! Decides what each output must be told. It does no I/O and reads no clock.
//!
//! Attacks make `claims` and operators give orders. The rules turn each of those into wants (`decide`). Each
//! output's `table` grants them within its budgets, and its `outlet` sends what differs from what is in force.
//! Every input touches only what it names, so a new attack costs the same among 5,000 as alone.

mod claims;
mod decide;
mod effects;
mod inputs;
mod outlet;
mod reports;
mod route;
mod table;
mod trail;

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;

use anyhow::{Result, bail};
use floodwatch_client::Seen;
use floodwatch_model::mitigation::{Action, Diversion, DiversionState, Order, OutputStatus};
use floodwatch_model::names::RegionName;
use floodwatch_model::time::{Mono, Now};
use ipnet::IpNet;
use smol_str::SmolStr;

use self::claims::Claims;
use self::decide::Decision;
use self::effects::Effects;
use self::outlet::Outlet;
pub use self::outlet::{Delivery, Failure};
use self::route::Source;
use self::trail::{Start, Trail};
use crate::event::Target;
use crate::rules::Rules;
use crate::state::{Claim, Fact, Phase, State, Victim};

/// A victim may be under attack again. But rules that forbid a route must withdraw it even with no cluster to ask.
const WAIT_FOR_ATTACKS: std::time::Duration = std::time::Duration::from_secs(3);

#[derive(Debug)]
pub struct Plan {
    rules: Rules,
    claims: Claims,
    orders: Vec<Order>,
    last_order: Option<u64>,
    /// The orders after this one may have come and gone while the controller was away.
    unswept_after: Option<u64>,
    /// What each claim and order has asked of the outputs.
    asked: BTreeMap<Source, Asked>,
    /// The open attacks that a policy would act on if they were larger.
    small: BTreeSet<Victim>,
    unconfirmed: BTreeSet<Victim>,
    /// The attacks that were recorded late and may be over, with when to act on each all the same.
    held_up: BTreeMap<Victim, Mono>,
    outlets: BTreeMap<SmolStr, Outlet>,
    /// Through the verdicts that came while the controller was away.
    sweep: Trail,
    reviewed: Option<Mono>,
    tickets: u64,
    /// After a start with withdrawals left over, nothing is sent until the open attacks are known, or until then.
    waits_until: Option<Mono>,
    effects: Effects,
}

#[derive(Debug, Default)]
struct Asked {
    targets: Vec<(SmolStr, Target)>,
    notes: Vec<Arc<Diversion>>,
}

impl Plan {
    pub fn new(now: Now, controller: SmolStr, rules: Rules, state: State) -> Result<Self> {
        let State { claims, calms, routes, marks, orders, last_order, past } = state;
        let placed = routes.iter().filter(|(_, sent)| sent.since_ms.is_some());
        check_no_orphans(&rules, placed.map(|((output, _), sent)| (output, sent.neighbor)))?;
        let outlets = rules.profiles.iter().map(|(name, profile)| {
            (SmolStr::from(name), Outlet::new(name.into(), profile.clone(), rules.repeat))
        });
        let mut plan = Self {
            outlets: outlets.collect(),
            rules,
            claims: Claims::default(),
            orders,
            last_order,
            unswept_after: last_order,
            asked: BTreeMap::new(),
            small: BTreeSet::new(),
            unconfirmed: BTreeSet::new(),
            held_up: BTreeMap::new(),
            sweep: Trail::new(None, Start::Next),
            reviewed: None,
            tickets: 0,
            waits_until: None,
            // A server must not take the list of an earlier run for this one's.
            effects: Effects { now, controller, past, revision: now.wall.0 << 10, ..Effects::default() },
        };
        calms.into_iter().for_each(|(region, calm)| plan.claims.restore_calm(region, calm));
        for (victim, claim) in claims {
            plan.claims.set(&victim, Some(claim), &plan.rules);
        }
        plan.decide_all("");
        for ((output, target), sent) in routes {
            match plan.outlets.get_mut(&output) {
                Some(outlet) => outlet.table.restore(target, sent, &mut plan.effects),
                None => plan.effects.facts.push(Fact::Route(output, target, None)),
            }
        }
        for ((reader, region), mark) in marks {
            match reader.as_ref().map(|name| plan.outlets.get_mut(name).and_then(|own| own.reports.as_mut()))
            {
                None => plan.sweep.restore(region, mark),
                Some(Some(reports)) => reports.trail.restore(region, mark),
                Some(None) => plan.effects.facts.push(Fact::Mark(reader, region, None)),
            }
        }
        let has_withdrawals = plan.outlets.values().any(|outlet| outlet.table.has_withdrawals());
        plan.waits_until = has_withdrawals.then_some(now.mono + WAIT_FOR_ATTACKS);
        Ok(plan)
    }

    /// Call it before each batch of inputs.
    pub fn set_time(&mut self, now: Now) {
        self.effects.now = now;
    }

    pub fn rules(&self) -> &Rules {
        &self.rules
    }

    /// What the new rules no longer permit is withdrawn at once, even in a flood.
    pub fn set_rules(&mut self, rules: Rules) -> Result<()> {
        let in_use = self.outlets.iter().flat_map(|(name, outlet)| {
            let (routes, rules, _) = outlet.table.load();
            std::iter::repeat_n((name, outlet.profile.neighbor), routes + rules)
        });
        check_no_orphans(&rules, in_use)?;
        self.outlets.retain(|name, _| rules.profiles.contains_key(name.as_str()));
        for (name, profile) in &rules.profiles {
            let new = || Outlet::new(name.into(), profile.clone(), rules.repeat);
            self.outlets.entry(name.into()).or_insert_with(new).configure(profile.clone(), rules.repeat);
        }
        self.rules = rules;
        self.decide_all("the rules have changed");
        Ok(())
    }

    /// Gives out the free places, and returns what can be sent now.
    pub fn deliveries(&mut self) -> Vec<Delivery> {
        let mut deliveries = Vec::new();
        self.waits_until.take_if(|until| *until <= self.effects.now.mono);
        if self.waits_until.is_some() {
            return deliveries;
        }
        for outlet in self.outlets.values_mut() {
            outlet.table.admit(&mut self.effects);
            while let Some(delivery) = outlet.next(self.tickets, &mut self.effects) {
                self.tickets += 1;
                deliveries.push(delivery);
            }
        }
        deliveries
    }

    /// When `deliveries` has more, unless an input comes first.
    pub fn next_timer(&self) -> Option<Mono> {
        self.waits_until.or_else(|| self.outlets.values().filter_map(Outlet::next_timer).min())
    }

    pub fn on_outcome(&mut self, delivery: &Delivery, outcome: Result<(), Failure>) {
        if let Some(outlet) = self.outlets.get_mut(&delivery.output) {
            outlet.on_outcome(delivery, outcome, &mut self.effects);
        }
    }

    /// The output has lost what it was told.
    pub fn on_output_reset(&mut self, output: &str) {
        if let Some(outlet) = self.outlets.get_mut(output) {
            outlet.table.forget(&mut self.effects);
        }
    }

    /// What has changed since the last call. Save it before the deliveries that came with it are made.
    pub fn take_facts(&mut self) -> Vec<Fact> {
        std::mem::take(&mut self.effects.facts)
    }

    /// The regions whose history must be read, and after which `seq`.
    pub fn missing(&self) -> BTreeSet<(RegionName, u64)> {
        self.trails().flat_map(Trail::missing).map(|(region, after)| (region.clone(), after)).collect()
    }

    /// The newest verdict of each region that is known to exist.
    pub fn seen(&self) -> Vec<Seen> {
        let heads =
            self.trails().flat_map(Trail::marks).filter_map(|(region, mark)| Some((region, mark.head?)));
        heads.map(|(region, (seq, epoch))| Seen { region: region.clone(), seq, epoch }).collect()
    }

    /// Whether the sizes of the open attacks could change anything.
    pub fn needs_sizes(&self) -> bool {
        !self.small.is_empty() || self.outlets.values().any(|outlet| outlet.table.load().2 > 0)
    }

    pub fn outputs(&self) -> Vec<OutputStatus> {
        self.outlets.values().map(Outlet::status).collect()
    }

    /// Changes whenever `diversions` does.
    pub fn revision(&self) -> u64 {
        self.effects.revision
    }

    pub fn diversions(&self) -> Vec<Arc<Diversion>> {
        let routes = self.outlets.values().flat_map(|outlet| outlet.table.shown());
        let notes = self.asked.values().flat_map(|asked| &asked.notes);
        routes.chain(notes).chain(&self.effects.past).cloned().collect()
    }

    /// Whether a person's word would have something done for the victim.
    pub fn is_proposed(&self, victim: &Victim) -> bool {
        let notes =
            self.asked.get(&Source::Victim(victim.clone())).into_iter().flat_map(|asked| &asked.notes);
        notes.into_iter().any(|note| note.state == DiversionState::Proposed)
    }

    fn trails(&self) -> impl Iterator<Item = &Trail> {
        self.outlets.values().filter_map(|outlet| Some(&outlet.reports.as_ref()?.trail)).chain([&self.sweep])
    }

    fn decide_all(&mut self, reason: &str) {
        let claims: Vec<_> =
            self.claims.iter().map(|(victim, claim)| (victim.clone(), claim.clone())).collect();
        for (victim, claim) in claims {
            self.claims.set(&victim, Some(claim), &self.rules);
            self.decide(&victim, reason);
        }
        self.orders.clone().iter().for_each(|order| self.obey(order, reason));
    }

    /// The one way in which a claim changes. `reason` explains what is withdrawn for it.
    fn set_claim(&mut self, victim: &Victim, claim: Option<Claim>, reason: &str) {
        if self.claims.get(victim) != claim.as_ref() {
            self.effects.facts.push(Fact::Claim(victim.clone(), claim.clone()));
            self.claims.set(victim, claim, &self.rules);
            self.decide(victim, reason);
        }
    }

    fn decide(&mut self, victim: &Victim, reason: &str) {
        let claim =
            self.claims.get(victim).filter(|claim| claim.is_live() && !self.held_up.contains_key(victim));
        let decided = claim.map(|claim| decide::for_claim(victim, claim, &self.rules, &self.orders));
        let (mut decision, open) =
            (decided.unwrap_or_default(), claim.filter(|claim| claim.phase == Phase::Open));
        for (set, is_in) in [
            (&mut self.small, decision.is_below_a_threshold && victim.is_confirmed),
            (&mut self.unconfirmed, !victim.is_confirmed),
        ] {
            _ = if is_in && open.is_some() { set.insert(victim.clone()) } else { set.remove(victim) };
        }
        decision.notes.retain(|_| open.is_some());
        let (attacks, customer) =
            (open.and_then(|own| own.attack.clone()), open.and_then(|own| own.customer.clone()));
        let about = Diversion { attacks: attacks.into_iter().collect(), customer, ..self.blank(victim.net) };
        self.ask(Source::Victim(victim.clone()), decision, &about, reason);
    }

    fn obey(&mut self, order: &Order, reason: &str) {
        if let Some(prefix) = order.prefix {
            let about = Diversion { by: Some(order.by.clone()), ..self.blank(prefix) };
            self.ask(Source::Order(order.id), decide::for_order(order, &self.rules), &about, reason);
        }
    }

    /// Replaces all that `source` has asked for. Its notes are made from `about`.
    fn ask(&mut self, source: Source, decision: Decision, about: &Diversion, reason: &str) {
        let (old, effects) = (self.asked.remove(&source).unwrap_or_default(), &mut self.effects);
        let reason = decision.overruled.as_deref().unwrap_or(reason);
        for (output, target) in old.targets.into_iter().filter(|own| !decision.wants.contains_key(own)) {
            if let Some(outlet) = self.outlets.get_mut(&output) {
                outlet.table.unwant(target, &source, reason, effects);
            }
        }
        let targets: Vec<_> = decision.wants.keys().cloned().collect();
        for ((output, target), want) in decision.wants {
            if let Some(outlet) = self.outlets.get_mut(&output) {
                outlet.table.want(target, source.clone(), want, effects);
            }
        }
        let note =
            |(action, state, why)| Arc::new(Diversion { action, state, reason: Some(why), ..about.clone() });
        let notes: Vec<_> = decision.notes.into_iter().map(note).collect();
        for note in notes.iter().filter(|note| !old.notes.contains(note)) {
            let verb = if note.state == DiversionState::Proposed {
                "waiting for a person to confirm"
            } else {
                "refusing"
            };
            tracing::warn!(
                "{verb} {} {}: {}",
                note.action,
                note.prefix,
                note.reason.as_deref().unwrap_or_default()
            );
        }
        effects.revision += u64::from(notes != old.notes);
        if !targets.is_empty() || !notes.is_empty() {
            self.asked.insert(source, Asked { targets, notes });
        }
    }

    fn blank(&self, prefix: IpNet) -> Diversion {
        Diversion {
            prefix,
            action: Action::Divert,
            rule: None,
            state: DiversionState::Refused,
            reason: None,
            controller: self.effects.controller.clone(),
            output: None,
            attacks: Vec::new(),
            customer: None,
            by: None,
            since_ms: None,
            withdrawn_ms: None,
        }
    }
}

/// Removing an output, or pointing it at another neighbor, must not strand its routes. `in_use` has the
/// output's name and neighbor for each.
fn check_no_orphans<'a>(
    rules: &Rules,
    in_use: impl Iterator<Item = (&'a SmolStr, Option<IpAddr>)>,
) -> Result<()> {
    let is_kept = |&(output, neighbor): &(&SmolStr, _)| {
        rules.profiles.get(output.as_str()).is_some_and(|profile| profile.neighbor == neighbor)
    };
    let orphans: Vec<_> = in_use.filter(|route| !is_kept(route)).map(|(output, _)| output).collect();
    if let Some(&output) = orphans.first() {
        bail!(
            "the state lists {} diverted prefixes, but no output has that name and neighbor: put output.{output} \
             back as it was, with `actions = []` until they are withdrawn",
            orphans.iter().filter(|&&other| other == output).count()
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests;
