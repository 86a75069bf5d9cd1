//! Decides what each output must be told. It does no I/O and reads no clock.
//!
//! Attacks make `claims` and operators give orders. The rules turn each of those into wants (`decide`). Each
//! output's `table` grants them within its budgets, and its `outlet` sends what differs from what is in force.
//! Every input touches only what it names, so a new attack costs the same among 5,000 as alone.

mod claims;
mod decide;
mod effects;
mod inputs;
mod lives;
mod memory;
mod orders;
mod outlet;
mod reports;
mod route;
mod table;
mod trail;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, bail};
use floodwatch_client::Seen;
use floodwatch_model::listed::Listed;
use floodwatch_model::mitigation::{Action, Diversion, DiversionState, Order, OutputStatus};
use floodwatch_model::names::RegionName;
use floodwatch_model::time::{Mono, Now, UnixMs};
use ipnet::IpNet;
use smol_str::SmolStr;

use self::claims::Claims;
pub use self::claims::{Clocks, is_watched};
use self::decide::{Decision, Place};
use self::effects::Effects;
use self::outlet::Outlet;
pub use self::outlet::{Delivery, Failure};
use self::route::{Reason, Source, Told};
use self::trail::{Start, Trail};
use crate::event::{Ending, News};
use crate::rules::{Lengths, Rules, Verdicts};
use crate::state::{Claim, Customers, Fact, Phase, Sent, State, Victim};

/// A victim may be under attack again. But rules that forbid a route must withdraw it even with no cluster to ask.
const WAIT_FOR_ATTACKS: std::time::Duration = std::time::Duration::from_secs(3);

#[derive(Debug)]
pub struct Plan {
    rules: Rules,
    /// Those that the state had at the start.
    former_rules: Option<Rules>,
    /// The text of those that were last given to be saved.
    saved_rules: Option<Arc<str>>,
    claims: Claims,
    orders: Vec<Order>,
    /// The cluster's time, when the monotonic clock read so.
    cluster_time: Option<(UnixMs, Mono)>,
    /// As it was last saved.
    skew_ms: Option<i64>,
    customers: Customers,
    last_order: Option<u64>,
    /// The orders after this one may have come and gone while the controller was away.
    unswept_after: Option<u64>,
    /// What each claim and order has asked of the outputs.
    asked: BTreeMap<Source, Asked>,
    /// The victims of open attacks, and those of unconfirmed floods.
    attacked: BTreeSet<Victim>,
    unconfirmed: BTreeSet<Victim>,
    /// When each region was last known, by the cluster's clock.
    watched: BTreeMap<RegionName, UnixMs>,
    /// The regions that are no longer listed, and when their last verdicts were looked for.
    removed: BTreeMap<RegionName, Told>,
    /// The open attacks that only keep what is in force, for now.
    held_up: BTreeMap<Victim, Wait>,
    outlets: BTreeMap<SmolStr, Outlet>,
    /// Through the verdicts that came while the controller was away.
    sweep: Trail,
    /// Holds stand still until `sweep` has caught up, or until then.
    catches_up_until: Option<Mono>,
    /// Whether it has yet to catch up for the first time.
    is_starting: bool,
    /// As in the state.
    is_incomplete: bool,
    /// The count of facts and the revision when the ordered blackholes were last extended.
    extended: (u64, u64),
    /// Since when the cluster has told of verdicts that the plan has not acted on.
    behind_since: Option<Mono>,
    /// Until then a replayed attack may be waiting for its end, and its verdict must not pass its route.
    history_from: Mono,
    reviewed: Option<Mono>,
    tickets: u64,
    /// After a start with withdrawals left over, nothing is sent until the plan has caught up, or until then.
    waits_until: Option<Mono>,
    effects: Effects,
}

/// Each with when the attack is acted on all the same.
#[derive(Clone, Copy, Debug)]
enum Wait {
    /// It is old news, and may be over.
    ForEnd(Mono),
    /// For the cluster to list it after a restart, or for the verdict that began it.
    ForNews(Mono),
}

#[derive(Debug, Default)]
struct Asked {
    places: Vec<Place>,
    notes: Vec<Arc<Diversion>>,
}

impl Plan {
    pub fn new(now: Now, controller: SmolStr, mut rules: Rules, state: State) -> Result<Self> {
        let State {
            claims,
            calms,
            routes,
            marks,
            orders,
            last_order,
            customers,
            skew_ms,
            rules: saved_rules,
            past,
            is_damaged: _,
            is_incomplete,
        } = state;
        check_no_orphans(&rules, routes.iter().map(|((output, _), sent)| (output, sent)))?;
        rules.policies.set_list(&customers);
        let outlets = rules.profiles.iter().map(|(name, profile)| {
            (SmolStr::from(name), Outlet::new(name.into(), profile.clone(), rules.repeat))
        });
        let mut plan = Self {
            outlets: outlets.collect(),
            rules,
            former_rules: saved_rules.as_ref().and_then(|text| memory::former_rules(text, &customers)),
            saved_rules,
            claims: Claims::default(),
            orders,
            cluster_time: skew_ms
                .map(|skew_ms| (UnixMs(now.wall.0.saturating_add_signed(skew_ms)), now.mono)),
            skew_ms,
            customers,
            last_order,
            unswept_after: last_order,
            asked: BTreeMap::new(),
            attacked: BTreeSet::new(),
            watched: BTreeMap::new(),
            removed: BTreeMap::new(),
            unconfirmed: BTreeSet::new(),
            held_up: BTreeMap::new(),
            sweep: Trail::new(None, if is_incomplete { Start::First } else { Start::Next }),
            catches_up_until: None,
            is_starting: true,
            is_incomplete,
            extended: (0, 0),
            behind_since: Some(now.mono),
            history_from: now.mono,
            reviewed: None,
            tickets: 0,
            waits_until: None,
            // A server must not take the list of an earlier run for this one's.
            effects: Effects {
                now,
                controller,
                past,
                revision: now.wall.0 << 10,
                is_restoring: true,
                ..Effects::default()
            },
        };
        // An earlier release did not note which blackholes had given way.
        if plan.saved_rules.is_none() {
            plan.orders = plan.with_replaced_ended(plan.orders.clone(), &[]);
        }
        plan.save_rules();
        calms.into_iter().for_each(|(region, calm)| plan.claims.restore_calm(region, calm));
        for (victim, claim) in claims {
            // It may have ended meanwhile, and must get nothing new because a pause has run out or the rules differ.
            plan.held_up.extend(
                (claim.phase == Phase::Open)
                    .then(|| (victim.clone(), Wait::ForNews(now.mono + WAIT_FOR_ATTACKS))),
            );
            plan.claims.set(&victim, Some(claim), &plan.rules);
        }
        plan.decide_all(&Reason::default());
        for ((output, target), mut sent) in routes {
            let has_moved = has_moved(&plan.rules, &output, &sent);
            match plan.outlets.get_mut(&output).filter(|_| !has_moved) {
                Some(outlet) => {
                    sent.receiver = Some(outlet.profile.receiver.clone());
                    outlet.table.restore(target, sent, &mut plan.effects);
                }
                None => plan.effects.facts.push(Fact::Route(output, target, None)),
            }
        }
        // What a hold keeps depends on what is in force.
        plan.decide_all(&Reason::default());
        plan.extend_blackholes();
        plan.effects.is_restoring = false;
        for outlet in plan.outlets.values_mut() {
            let is_allowed = |Sent { route, .. }: &Sent| {
                let pieces = plan.rules.bounds.prefixes(route.target.prefix, Lengths::HOST);
                pieces.is_ok_and(|pieces| pieces == [route.target.prefix])
                    && outlet.profile.actions.contains_key(&route.measure.action)
            };
            outlet.table.change_all(&mut plan.effects, |entry| {
                entry.is_unclaimed =
                    is_incomplete && entry.wants.is_empty() && entry.sent.iter().all(is_allowed)
            });
        }
        plan.note_unplaced_orders();
        plan.expire_orders();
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
    pub fn set_rules(&mut self, mut rules: Rules) -> Result<()> {
        let sent = self.outlets.iter().flat_map(|(name, own)| own.table.sent().map(move |sent| (name, sent)));
        check_no_orphans(&rules, sent)?;
        rules.policies.set_list(&self.customers);
        for (name, outlet) in &mut self.outlets {
            if rules.profiles.get(name.as_str()).is_none_or(|new| new.receiver != outlet.profile.receiver) {
                outlet.table.abandon(&mut self.effects);
            }
        }
        self.outlets.retain(|name, _| rules.profiles.contains_key(name.as_str()));
        for (name, profile) in &rules.profiles {
            let new = || Outlet::new(name.into(), profile.clone(), rules.repeat);
            self.outlets.entry(name.into()).or_insert_with(new).configure(profile.clone(), rules.repeat);
        }
        let former = std::mem::replace(&mut self.rules, rules);
        self.save_rules();
        self.decide_all(&Reason::own("the rules have changed"));
        self.sweep_former(&former);
        self.give_up_unclaimed();
        Ok(())
    }

    fn give_up_unclaimed(&mut self) {
        self.effects.facts.extend(std::mem::take(&mut self.is_incomplete).then_some(Fact::Incomplete(false)));
        for outlet in self.outlets.values_mut() {
            outlet.table.change_all(&mut self.effects, |entry| entry.is_unclaimed = false);
        }
    }

    /// The cluster's prefix list.
    pub fn on_prefixes(&mut self, prefixes: Vec<Listed>) {
        let customers = self.rules.policies.select(prefixes);
        if customers != self.customers {
            // Only an earlier run can have left what this one does not know of.
            let former = self.former_rules.is_some().then(|| self.rules.clone());
            self.effects.change_rules(Fact::Customers(customers.clone()));
            self.rules.policies.set_list(&customers);
            self.customers = customers;
            self.decide_all(&Reason::own("the prefix list has changed"));
            former.iter().for_each(|former| self.sweep_former(former));
        }
    }

    /// That a policy is for nobody, whose victims then get another's.
    pub fn misnamed(&self) -> Option<String> {
        let names =
            Vec::from_iter(self.rules.policies.strangers(&self.customers).map(|name| format!("{name:?}")));
        (!names.is_empty()).then(|| {
            format!("a policy is for {}, but the prefix list has no such customer", names.join(", "))
        })
    }

    /// Gives out the free places, and returns what can be sent now.
    pub fn deliveries(&mut self) -> Vec<Delivery> {
        let mut deliveries = Vec::new();
        self.waits_until.take_if(|until| *until <= self.effects.now.mono);
        if self.waits_until.is_some() {
            return deliveries;
        }
        if self.extended != (self.effects.count(), self.effects.revision) {
            self.extend_blackholes();
            self.extended = (self.effects.count(), self.effects.revision);
        }
        for outlet in self.outlets.values_mut() {
            outlet.table.admit(&mut self.effects);
            while let Some(mut delivery) = outlet.next(self.tickets, &mut self.effects) {
                if let (News::Verdict(verdict), Verdicts::Latest) =
                    (&delivery.event.news, outlet.profile.verdicts)
                {
                    let attacked = self.attacked.iter().filter(|victim| victim.region == verdict.region);
                    delivery.event.victims = attacked.map(|victim| victim.net).collect();
                }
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

    /// The output must be told everything again. If it `is_lost`, it no longer has it.
    pub fn on_output_reset(&mut self, output: &str, is_lost: bool) {
        if let Some(outlet) = self.outlets.get_mut(output) {
            outlet.table.forget(is_lost, &mut self.effects);
            outlet.reports.iter_mut().for_each(|reports| reports.forget(self.effects.now.mono));
        }
    }

    /// What has changed since the last call. Save it before the deliveries that came with it are made, if that is quick.
    pub fn take_facts(&mut self) -> Vec<Fact> {
        self.effects.taken = self.effects.count();
        std::mem::take(&mut self.effects.facts)
    }

    /// The newest verdict of each region that is known to exist.
    pub fn seen(&self) -> Vec<Seen> {
        let heads =
            self.trails().flat_map(Trail::marks).filter_map(|(region, mark)| Some((region, mark.head?)));
        heads.map(|(region, (seq, epoch))| Seen { region: region.clone(), seq, epoch }).collect()
    }

    /// Whether the sizes of the open attacks could change anything.
    pub fn needs_sizes(&self) -> bool {
        !self.attacked.is_empty() && self.rules.bounds.allowed().next().is_some()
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

    fn decide_all(&mut self, reason: &Reason) {
        let before = Vec::from_iter(self.outlets.values().map(|outlet| outlet.table.narrowable()));
        // Orders first, or a victim could earn a route that its order is about to give up.
        self.obey_all(reason);
        for (victim, claim) in self.claims.to_vec() {
            self.claims.set(&victim, Some(claim), &self.rules);
            self.decide(&victim, reason);
        }
        self.extend_blackholes();
        for (outlet, before) in self.outlets.values_mut().zip(before) {
            outlet.table.narrow(before, &mut self.effects);
        }
    }

    /// The one way in which a claim changes. `reason` explains what is withdrawn for it.
    fn set_claim(&mut self, victim: &Victim, claim: Option<Claim>, reason: &Reason) {
        if self.claims.get(victim) != claim.as_ref() {
            self.effects.facts.push(Fact::Claim(victim.clone(), claim.clone()));
            self.claims.set(victim, claim, &self.rules);
            self.decide(victim, reason);
        }
    }

    fn decide(&mut self, victim: &Victim, reason: &Reason) {
        // A withdrawal from before a crash waits until it is known whether the flood has been back.
        let counts = |claim: &&Claim| self.is_starting || !matches!(claim.phase, Phase::Released(_));
        let claim = self.claims.get(victim).filter(counts);
        let open = claim.filter(|claim| claim.phase == Phase::Open);
        let is_acting = open.is_some() && !self.held_up.contains_key(victim);
        let decided =
            claim.map(|claim| decide::for_claim(victim, claim, is_acting, &self.rules, &self.orders));
        let mut decision = decided.unwrap_or_default();
        self.keep_narrower(victim, &mut decision);
        let set = if victim.is_confirmed { &mut self.attacked } else { &mut self.unconfirmed };
        _ = if open.is_some() { set.insert(victim.clone()) } else { set.remove(victim) };
        decision.notes.retain(|_| is_acting);
        let (attacks, customer) =
            (open.and_then(|own| own.attack.clone()), open.and_then(|own| own.customer.clone()));
        let about = Diversion { attacks: attacks.into_iter().collect(), customer, ..self.blank(victim.net) };
        self.ask(Source::Victim(victim.clone()), decision, &about, reason);
    }

    /// Replaces all that `source` has asked for. Its notes are made from `about`.
    fn ask(&mut self, source: Source, decision: Decision, about: &Diversion, reason: &Reason) {
        let (mut old, effects) = (self.asked.remove(&source).unwrap_or_default(), &mut self.effects);
        old.places.retain(|own| !decision.wants.contains_key(own));
        let places: Vec<_> = decision.wants.keys().cloned().collect();
        // The new wants come first, so that no route is left to another source in between.
        for ((output, target, measure), want) in decision.wants {
            if let Some(outlet) = self.outlets.get_mut(&output) {
                outlet.table.want(target, (source.clone(), measure), want, effects);
            }
        }
        let reason = match (&decision.overruled, reason.ending) {
            // An older order may have taken the route away once before, and its key is spent.
            (Some(own @ Reason { ending: Some(Ending::Order(id)), .. }), Some(Ending::Order(first)))
                if *id >= first =>
            {
                own
            }
            (_, Some(Ending::Order(_))) => &Reason::own("an order has changed"),
            _ => reason,
        };
        for (output, target, measure) in old.places {
            if let Some(outlet) = self.outlets.get_mut(&output) {
                outlet.table.unwant(target, &(source.clone(), measure), reason, effects);
            }
        }
        let note = |(action, state, why, prefix): (_, _, _, Option<_>)| {
            let prefix = prefix.unwrap_or(about.prefix);
            Arc::new(Diversion { prefix, action, state, reason: Some(why), ..about.clone() })
        };
        let notes: Vec<_> = decision.notes.into_iter().map(note).collect();
        for note in notes.iter().filter(|note| !old.notes.contains(note)) {
            let verb = match note.state {
                DiversionState::Proposed => "waiting for a person to confirm",
                DiversionState::Queued => "waiting to",
                _ => "refusing",
            };
            tracing::warn!(
                "{verb} {} {}: {}",
                note.action,
                note.prefix,
                note.reason.as_deref().unwrap_or_default()
            );
        }
        effects.revision += u64::from(notes != old.notes);
        if !places.is_empty() || !notes.is_empty() {
            self.asked.insert(source, Asked { places, notes });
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

fn has_moved(rules: &Rules, output: &str, sent: &Sent) -> bool {
    rules.profiles.get(output).is_none_or(|profile| match &sent.receiver {
        Some(receiver) => *receiver != profile.receiver,
        None => sent.since_ms.is_some() && sent.neighbor != profile.neighbor,
    })
}

/// Removing an output, or pointing it at another receiver, must not strand its routes.
fn check_no_orphans<'a>(rules: &Rules, routes: impl Iterator<Item = (&'a SmolStr, &'a Sent)>) -> Result<()> {
    let orphans = routes.filter(|(output, sent)| sent.may_be_in_force() && has_moved(rules, output, sent));
    let (given_up, orphans): (Vec<_>, Vec<_>) =
        orphans.partition(|(output, _)| rules.give_up.iter().any(|name| name == *output));
    if let Some(&(output, _)) = orphans.first() {
        bail!(
            "the state lists {} diverted prefixes, but no output has that name and receiver: put output.{output} \
             back as it was, with `actions = []` until they are withdrawn, or if its receiver is gone add \
             `give_up = [\"{output}\"]`",
            orphans.iter().filter(|(other, _)| *other == output).count()
        );
    }
    for (output, sent) in given_up {
        tracing::warn!("giving up {} at the former receiver of output {output}", sent.route.target.prefix);
    }
    Ok(())
}

#[cfg(test)]
mod tests;
