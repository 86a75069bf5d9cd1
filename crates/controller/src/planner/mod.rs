//! Decides what each output should hold. It never learns what an output has been sent.
//!
//! Policies ask for `steps`, whose routes an attack has `earned`. With the `orders`, and the `grants` that keep routes through their
//! `holds`, that gives requests. `desired` settles their precedence and their budgets, in one `table` for each output.
//! An input touches only the victims that it names, so a new attack costs the same among 100,000 as alone.

mod attack_orders;
mod attacks;
mod blocks;
mod desired;
mod earned;
mod filtering;
mod grants;
mod holds;
mod merge_limits;
mod orders;
mod request;
mod shadows;
mod slot;
mod steps;
mod table;
mod victims;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use floodwatch_mining::InDoubt;
use floodwatch_model::attack::AttackId;
use floodwatch_model::controller_report::Displacement;
use floodwatch_model::mitigation::{Diversion, DiversionState, Order, OrderKind};
use floodwatch_model::names::RegionName;
use floodwatch_model::time::UnixMs;
use ipnet::IpNet;
use smol_str::SmolStr;

pub use self::desired::Change;
use self::desired::{Tables, desired};
pub use self::grants::possible_routes;
pub use self::holds::{Clocks, Holds, is_fully_watched, is_watched};
pub use self::orders::{Orders, ordered_route, routes_of, takes};
pub use self::request::{Class, Desired, Ground, Rank, Reason, Source, Wanted};
pub use self::steps::Case;
use self::steps::Note;
use self::table::{Fate, Regrant, Table};
pub use self::victims::{Awaited, Victims, Wait};
use crate::effects::Effects;
use crate::event::{Cause, Ending, Target};
use crate::rules::{Rules, overlaps};
use crate::state::{AttackState, Calm, Fact, Victim, VictimState};

#[derive(Debug)]
pub struct Planner {
    rules: Rules,
    orders: Orders,
    /// The releases and pauses that are over, and that this controller may never have seen standing.
    lapsed: Orders,
    /// The confirmations that were given while this controller was down, until their attacks have been read.
    missed_orders: BTreeMap<AttackId, Vec<Order>>,
    pub cluster_time: UnixMs,
    victims: Victims,
    pub holds: Holds,
    tables: Tables,
    /// The victims whose requests must be made again, each with the reason for any that it will lose.
    undecided: BTreeMap<Victim, Option<Reason>>,
    awaiting_list: BTreeSet<Victim>,
    unsaved: BTreeSet<Victim>,
    unseen: Vec<(Victim, AttackState)>,
}

/// What has come of the inputs since the last call of [`Planner::settle`].
pub struct Settled {
    pub changes: Vec<Change>,
    pub victims: BTreeSet<Victim>,
    /// The attacks for which routes may be in force that this controller has no record of.
    pub unseen: Vec<(Victim, AttackState)>,
}

impl Planner {
    pub fn new(
        rules: Rules,
        orders: Orders,
        victims: Victims,
        calms: BTreeMap<RegionName, Calm>,
        effects: &mut Effects,
    ) -> Self {
        let mut planner = Self {
            tables: desired(&victims, &orders, &rules),
            rules,
            orders,
            victims,
            holds: Holds::new(calms),
            undecided: BTreeMap::new(),
            lapsed: Orders::default(),
            missed_orders: BTreeMap::new(),
            cluster_time: UnixMs(0),
            awaiting_list: BTreeSet::new(),
            unsaved: BTreeSet::new(),
            unseen: Vec::new(),
        };
        planner.review_all(effects);
        planner
    }

    pub fn rules(&self) -> &Rules {
        &self.rules
    }

    pub fn orders(&self) -> &Orders {
        &self.orders
    }

    /// The Flowspec rules that `source` asks for, by output, but for spare and idle ones.
    pub fn needed_rules(&self, source: &Source) -> impl Iterator<Item = (&SmolStr, Target)> {
        self.tables.needed_rules(source)
    }

    pub fn merged_rules(&self) -> impl Iterator<Item = Target> {
        self.tables.merged_rules()
    }

    pub fn next_displaced(&self) -> impl Iterator<Item = Displacement> {
        self.tables.next_displaced()
    }

    pub fn victims(&self) -> &Victims {
        &self.victims
    }

    /// `renamed` gives outputs' new names by their old ones.
    pub fn set_rules(
        &mut self,
        rules: Rules,
        renamed: &BTreeMap<SmolStr, SmolStr>,
        reason: &Reason,
        effects: &mut Effects,
    ) {
        self.rules = rules;
        let old = mem::replace(&mut self.tables, desired(&self.victims, &self.orders, &self.rules));
        self.tables.succeed(old, renamed, reason);
        self.review_all(effects);
    }

    /// The rules have the prefix list as it was at `time`.
    pub fn on_list_read(&mut self, time: UnixMs) {
        self.rules.policies.list_read_at = time;
        for victim in mem::take(&mut self.awaiting_list) {
            self.undecided.entry(victim).or_default();
        }
    }

    /// `past` are all the recent orders, the oldest first.
    pub fn set_past_orders(&mut self, past: &[Order]) {
        let lapsed = Orders::lapsed(past, self.cluster_time);
        if lapsed.all() != self.lapsed.all() {
            self.lapsed = lapsed;
            for victim in self.victims.select(|_, state| state.attacks().any(|own| own.ended.is_some())) {
                self.undecided.entry(victim).or_default();
            }
        }
    }

    /// Has the holds, the notes and the grants follow tables that were just built.
    fn review_all(&mut self, effects: &mut Effects) {
        for prefix in self.orders.prefixes() {
            self.obey(prefix, None, effects);
        }
        for (victim, state) in self.victims.iter() {
            self.holds.schedule(victim, Some(state), &self.rules);
            self.undecided.entry(victim.clone()).or_default();
        }
    }

    /// `listed` are all the orders that stand, the oldest first.
    pub fn set_orders(&mut self, listed: Vec<Order>, effects: &mut Effects) {
        let listed = self.orders.followed_by(self.orders.with_refusals(listed, &self.rules), &self.rules);
        if listed == self.orders.all() {
            return;
        }
        effects.facts.push(Fact::Orders(listed.clone()));
        let (gone, new) = (lacking(self.orders.all(), &listed), lacking(&listed, self.orders.all()));
        self.orders = Orders::new(listed);
        for order in &new {
            tracing::info!("obeying order {} of {}", order.id, order.by);
        }

        let (mut prefixes, mut victims) = (BTreeSet::new(), BTreeSet::new());
        for order in gone.iter().chain(&new) {
            match (ordered_route(order), order.prefix) {
                (Some((prefix, _)), _) => {
                    prefixes.insert(prefix);
                    for victim in self.victims.overlapping(prefix) {
                        self.undecided.entry(victim.clone()).or_default();
                    }
                }
                (None, Some(net)) => {
                    let cut = self.orders.overlapping(net).filter_map(ordered_route);
                    prefixes
                        .extend(cut.filter(|_| order.kind == OrderKind::Release).map(|(prefix, _)| prefix));
                    victims.extend(self.victims.overlapping(net).cloned());
                }
                (None, None) => victims.extend(self.victims.select(|_, _| order.kind == OrderKind::Pause)),
            }
        }
        for prefix in prefixes {
            let ends =
                |new: &&Order| new.attack.is_none() && new.prefix.is_none_or(|own| overlaps(own, prefix));
            let reason = match new.iter().rfind(ends) {
                Some(order) => Reason::over(format!("ended by {} (order {})", order.by, order.id)),
                None => Reason::over("its order has ended"),
            };
            self.obey(prefix, Some(&reason), effects);
        }
        let ending = new.first().map(|first| Ending::Order(first.id));
        for victim in victims {
            self.take_attack_orders(&victim);
            self.undecided.insert(victim, Some(Reason { ending, ..Reason::own("an order has changed") }));
        }
    }

    fn obey(&mut self, prefix: IpNet, reason: Option<&Reason>, effects: &mut Effects) {
        let decision = self.orders.decide(prefix, &self.rules);
        self.tables.set(Source::Order(prefix), decision.requests, reason);
        let refusals =
            decision.refusals.into_iter().map(|(note, by)| Diversion { by: Some(by), ..row(note, effects) });
        effects.listing.set_notes(Source::Order(prefix), refusals.collect());
    }

    /// `targets` are what a senior controller has at the receiver of this output.
    pub fn set_senior(&mut self, output: &str, targets: BTreeSet<Target>) {
        self.tables.set_senior(output, targets);
    }

    /// Brings the tables and the grants up to date with the inputs so far.
    pub fn settle(&mut self, effects: &mut Effects) -> Settled {
        let merged = || Some(Reason::own("it was merged into a wider route"));
        let mut with_fallback = BTreeSet::new();
        loop {
            for (victim, reason) in mem::take(&mut self.undecided) {
                if self.decide(&victim, reason, effects) {
                    with_fallback.insert(victim);
                }
            }
            self.tables.admit();
            // Each step waits until those before it have nothing left to do. So no victim gets its `otherwise` while its
            // rules could still be merged.
            let has_more = self.regrant(Table::regrants, None)
                || self.regrant(Table::rule_merges, merged())
                || self.reclaim_from_doubtful(InDoubt::Drop)
                || self
                    .regrant(Table::partings, Some(Reason::own("its victims' own rules fit the budget now")))
                || self.note_unfiltered(mem::take(&mut with_fallback))
                || self.regrant(Table::route_merges, merged())
                || self.reclaim_from_doubtful(InDoubt::Divert);
            if !has_more {
                break;
            }
        }
        let victims = mem::take(&mut self.unsaved);
        let fact =
            |victim: &Victim| Fact::Victim(victim.clone(), self.victims.get(victim).cloned().map(Box::new));
        effects.facts.extend(victims.iter().map(fact));
        Settled { changes: self.tables.take_changes(), victims, unseen: mem::take(&mut self.unseen) }
    }

    /// `reason` explains any request that a victim drops for it. Returns whether any victim must decide again.
    fn regrant(&mut self, of: fn(&Table) -> Vec<Regrant>, reason: Option<Reason>) -> bool {
        let mut regrants = self.tables.regrants(of);
        regrants.sort_by(|a, b| a.victim.cmp(&b.victim));
        for own in regrants.chunk_by(|a, b| a.victim == b.victim) {
            self.edit(&own[0].victim, |state| {
                for Regrant { grant, fate, .. } in own {
                    match *fate {
                        Fate::Made => state.grant(grant.clone()),
                        Fate::Revoked => state.revoke(grant),
                        Fate::MergedInto(prefix) => state.merge(grant, prefix),
                    }
                }
            });
            if let Some(known @ None) = self.undecided.get_mut(&own[0].victim) {
                known.clone_from(&reason);
            }
        }
        !self.undecided.is_empty()
    }

    /// A policy's `otherwise` acts for as long as a budget has no room for the victim's rules.
    /// Returns whether any victim must decide again.
    fn note_unfiltered(&mut self, victims: BTreeSet<Victim>) -> bool {
        for victim in victims {
            let unfiltered = self.tables.unfiltered(&Source::Victim(victim.clone()));
            if self.victims.get(&victim).is_some_and(|state| state.latest.unfiltered != unfiltered) {
                self.edit(&victim, |state| state.latest.unfiltered = unfiltered);
                let reason = self.undecided.entry(victim).or_default();
                reason.get_or_insert(Reason::own("its rules fit the budget now"));
            }
        }
        !self.undecided.is_empty()
    }

    /// Returns whether what the victim asks for depends on whether its rules fit.
    fn decide(&mut self, victim: &Victim, reason: Option<Reason>, effects: &mut Effects) -> bool {
        let source = Source::Victim(victim.clone());
        let Some(mut state) = self.victims.get(victim).cloned() else {
            self.tables.set(source.clone(), Vec::new(), reason.as_ref());
            effects.listing.set_notes(source, Vec::new());
            return false;
        };
        let is_acting = self.victims.is_acting(victim);
        let was_released = self.lapsed.take_grants(victim, &mut state);
        let reason = reason.or(was_released.then(|| Reason::own("an order released it meanwhile")));
        let mut decision = grants::decide(victim, &mut state, is_acting, &self.rules, &self.orders);
        let merged = self.tables.merged_for(&decision.requests);
        if !merged.is_empty() {
            merged.into_iter().for_each(|grant| state.grant(grant));
            decision = grants::decide(victim, &mut state, is_acting, &self.rules, &self.orders);
        }
        let reason = reason.map(|reason| match (reason.ending, decision.overruled) {
            // An older order may have taken the route away once before, so only a new one goes into a key.
            (Some(Ending::Order(first_new)), Some(own @ Reason { ending: Some(Ending::Order(id)), .. }))
                if id >= first_new =>
            {
                own
            }
            (Some(Ending::Order(_)), _) => Reason { ending: None, ..reason },
            _ => reason,
        });
        self.tables.set(source.clone(), decision.requests, reason.as_ref());

        if decision.notes.iter().any(|note| note.state == DiversionState::Queued) {
            self.awaiting_list.insert(victim.clone());
        }
        let AttackState { id, customer, .. } = &state.latest;
        let about_attack = |note| Diversion {
            attacks: Vec::from_iter(id.clone()),
            customer: customer.clone(),
            ..row(note, effects)
        };
        let notes = decision.notes.into_iter().map(about_attack).collect();
        effects.listing.set_notes(source, notes);
        self.store(victim, Some(state));
        decision.has_fallback
    }

    /// The one way in which a victim's state changes. Returns whether it has.
    fn store(&mut self, victim: &Victim, state: Option<VictimState>) -> bool {
        let has_changed = self.victims.get(victim) != state.as_ref();
        if has_changed {
            self.holds.schedule(victim, state.as_ref(), &self.rules);
            self.victims.set(victim, state);
            self.unsaved.insert(victim.clone());
        }
        has_changed
    }

    fn set(&mut self, victim: &Victim, state: Option<VictimState>) -> bool {
        let has_changed = self.store(victim, state);
        if has_changed {
            self.undecided.entry(victim.clone()).or_default();
        }
        has_changed
    }

    pub fn edit(&mut self, victim: &Victim, change: impl FnOnce(&mut VictimState)) {
        if let Some(mut state) = self.victims.get(victim).cloned() {
            change(&mut state);
            self.set(victim, Some(state));
        }
    }

    /// Whether the order or the attack behind `cause` is not over, and so may ask for `prefix` again.
    pub fn may_ask_again(&self, prefix: IpNet, cause: &Cause) -> bool {
        let is_its_attack = |victim| {
            self.victims.is_open(victim)
                && self.victims.get(victim).is_some_and(|own| own.latest.cause == *cause)
        };
        self.orders.overlapping(prefix).any(|order| Cause::of_order(order.id, order.given_ms) == *cause)
            || self.victims.overlapping(prefix).any(is_its_attack)
    }

    /// Call it after `settle`. Returns all of the tables.
    #[cfg(test)]
    pub fn check_invariants(&self) -> BTreeMap<(SmolStr, Target), Desired> {
        let all = desired(&self.victims, &self.orders, &self.rules).all();
        assert_eq!(self.tables.all(), all, "the tables depend on the way by which they were reached");
        for (name, profile) in &self.rules.profiles {
            let wanted =
                all.iter().filter(|((output, _), desired)| output == name && desired.wanted.is_some());
            let (rules, routes): (Vec<_>, Vec<_>) =
                wanted.partition(|((_, target), _)| target.filter.is_some());
            assert!(routes.len() <= profile.max_routes && rules.len() <= profile.max_rules);
        }
        all
    }
}

/// The orders of `list` that `other` does not have in just that form.
fn lacking(list: &[Order], other: &[Order]) -> Vec<Order> {
    let other = BTreeMap::from_iter(other.iter().map(|order| (order.id, order)));
    list.iter().filter(|order| other.get(&order.id) != Some(order)).cloned().collect()
}

fn row(Note { action, state, why, prefix, rule }: Note, effects: &Effects) -> Diversion {
    Diversion { reason: Some(why), rule, ..effects.listing.blank_row(prefix, action, state) }
}
