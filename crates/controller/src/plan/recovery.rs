//! A start from a state folder that may be old, damaged or empty, or that a full disk has kept behind.
//!
//! A BGP speaker says what it is announcing. No other receiver can, so it is taken to have all that the saved rules
//! give for the attacks and orders that the folder does not know. That is why only such a route may be sent before it
//! is saved. The servers' copy of the last run's report adds what other rules gave.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwatch_mining::spares_ordinary;
use floodwatch_model::controller_report::{EndedOrder, RefusedOrder};
use floodwatch_model::mitigation::{Action, Order, OrderKind, is_hubs_id};
use floodwatch_model::names::RegionName;
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_model::unconfirmed::UnconfirmedFlood;
use smol_str::SmolStr;

use super::Plan;
use super::outlets::base_name;
use crate::delivery::{Outlet, Stage, Start, Trail};
use crate::effects::Effects;
use crate::event::{Cause, Route};
use crate::listing::{Listing, ReportedRoute};
use crate::planner::{Awaited, Orders, Planner, Victims, Wait, ordered_route, routes_of};
use crate::rules::{Customers, Profile, Rules};
use crate::state::{AttackState, Confirmation, Fact, Grant, Phase, SavedRules, Sent, State, Victim};

/// Rules that forbid a route must withdraw it even with no cluster to ask, but first the cluster gets this long.
const WAIT_FOR_CLUSTER: Duration = Duration::from_secs(3);
/// Orders wait this long for the last report, from servers that stream but do not give that.
const WAIT_FOR_REPORT: Duration = Duration::from_secs(10);
const FOR_EVER: Duration = Duration::from_hours(24 * 365 * 100);

#[derive(Debug)]
pub struct Recovery {
    started_at: Mono,
    /// When the open attacks were first listed.
    pub listed_at: Option<Mono>,
    pub has_orders: bool,
    /// The standing orders, while they wait for the last report or the past orders.
    pub held_back: Option<Vec<Order>>,
    /// When they first came.
    orders_came_at: Option<Mono>,
    /// What the last run reported to have refused.
    pub refusals: Vec<RefusedOrder>,
    /// What it knew that some zone had ended.
    pub ended_orders: Vec<EndedOrder>,
    /// The rules that the folder had at the start, until it is known what they may have left in force.
    former_rules: Option<Rules>,
    /// What was last given to be saved.
    saved_rules: Option<(SavedRules, Customers)>,
    /// The newest order that is known to have left nothing unrecorded.
    pub last_order: Option<u64>,
    /// Whether the orders after that one have been read.
    pub has_missed_orders: bool,
    /// What the last run reported to be in force. None until that has been read.
    pub reported: Option<BTreeMap<Grant, ReportedRoute>>,
    pub reported_at: UnixMs,
    /// The regions whose holds stand still.
    pub unknown: BTreeSet<RegionName>,
    /// Whether orders may have come and gone unseen since the past ones were read.
    pub has_gap: bool,
    /// Whether the folder was empty at the start.
    was_empty: bool,
    /// The folder is no older than this.
    saved_after: UnixMs,
}

impl Recovery {
    pub fn as_last_reported<'a>(&self, orders: impl Iterator<Item = &'a Order>) -> Vec<Order> {
        let refusals =
            BTreeMap::from_iter(self.refusals.iter().map(|own| ((own.id, own.given_ms), &own.parts)));
        let ends = BTreeMap::from_iter(self.ended_orders.iter().map(|own| (own.id, own)));
        let marked = |order: &Order| {
            let refused =
                refusals.get(&(order.id, order.given_ms)).copied().unwrap_or(&order.refused).clone();
            let ended = ends.get(&order.id).and_then(|end| end.applied_to(order));
            Order { refused, ..ended.unwrap_or_else(|| order.clone()) }
        };
        orders.map(marked).collect()
    }

    pub fn stage_without_cluster(&self, now: Mono, rules: &Rules) -> Stage {
        match now.since(self.started_at) {
            waited if waited < WAIT_FOR_CLUSTER => Stage::Starting,
            waited if waited < rules.repeat => Stage::Blind,
            _ => Stage::FallenBack,
        }
    }

    pub fn has_waited_for_history(&self, now: Mono) -> bool {
        self.listed_at.is_some_and(|listed_at| now.since(listed_at) >= WAIT_FOR_CLUSTER)
    }
}

impl Plan {
    pub fn new(now: Now, controller: SmolStr, mut rules: Rules, mut state: State) -> Self {
        rules.policies.set_list(&state.customers);
        let listing = Listing::new(controller, std::mem::take(&mut state.past));
        let mut effects = Effects { now, listing, ..Effects::default() };
        let mut plan = Self {
            planner: Planner::new(
                rules.clone(),
                Orders::default(),
                Victims::default(),
                BTreeMap::new(),
                &mut effects,
            ),
            outlets: saved_outlets(&rules, &mut state, &mut effects),
            stranded: BTreeMap::new(),
            links: BTreeMap::new(),
            has_own_speaker: false,
            stage: Stage::Starting,
            recovery: Recovery {
                started_at: now.mono,
                listed_at: None,
                has_orders: false,
                former_rules: state.rules.as_ref().and_then(|saved| former_rules(saved, &state.customers)),
                saved_rules: state.rules.take().map(|saved| (saved, state.customers.clone())),
                last_order: state.last_order,
                has_missed_orders: false,
                reported: None,
                reported_at: UnixMs(0),
                unknown: BTreeSet::new(),
                has_gap: false,
                held_back: None,
                orders_came_at: None,
                was_empty: state.is_incomplete && state.rules.is_none(),
                refusals: Vec::new(),
                ended_orders: Vec::new(),
                saved_after: state
                    .marks
                    .values()
                    .filter_map(|mark| Some(mark.head?.1.start()))
                    .max()
                    .unwrap_or_default(),
            },
            customers: state.customers.clone(),
            order_progress: state.order_progress.clone(),
            expired_orders: BTreeMap::new(),
            cluster_time: state
                .skew_ms
                .map(|skew_ms| (UnixMs(now.wall.0.saturating_add_signed(skew_ms)), now.mono)),
            skew_ms: state.skew_ms,
            watched: BTreeMap::new(),
            regions: Default::default(),
            obeyed_for_twins: BTreeMap::new(),
            removed: BTreeMap::new(),
            history: Trail::new(None, if state.is_incomplete { Start::Recent } else { Start::Next }),
            catches_up_until: None,
            behind_since: Some(now.mono),
            history_from: now.mono,
            holds_ran_at: None,
            mining: Default::default(),
            signatures: Default::default(),
            tickets: 0,
            escalation: Default::default(),
            trials: Default::default(),
            // The facts so far only repeat the state.
            effects: Effects { facts: Vec::new(), facts_with_rules: Some(0), ..effects },
        };
        plan.restore_marks(&state);
        let added = plan.added_outputs(&rules);
        let renamed = plan.replace_outlets(&rules);
        for (victim, saved) in state.victims.iter_mut().filter(|_| !added.is_empty() || !renamed.is_empty()) {
            saved.rename_outputs(&renamed);
            saved.share_grants(&added);
            plan.effects.facts.push(Fact::Victim(victim.clone(), Some(saved.clone().into())));
        }
        plan.restore_planner(rules, state);
        plan.withdraw_forbidden();
        plan.save_rules();
        plan
    }

    fn restore_marks(&mut self, state: &State) {
        for ((reader, region), &mark) in &state.marks {
            let reports = reader.as_ref().map(|name| self.outlets.get_mut(name)?.reports.as_mut());
            match reports {
                None => self.history.restore(region.clone(), mark),
                Some(Some(reports)) => reports.trail.restore(region.clone(), mark),
                Some(None) => self.effects.facts.push(Fact::Mark(reader.clone(), region.clone(), None)),
            }
        }
    }

    fn restore_planner(&mut self, rules: Rules, state: State) {
        let mut victims = Victims::default();
        for (victim, saved) in state.victims {
            // It may have ended long ago, and must get nothing new because a pause has run out or the rules differ.
            let wait = Wait { awaited: Awaited::Listing, until: self.effects.now.mono + FOR_EVER };
            victims.set_wait(&victim, Some(wait));
            victims.set(&victim, Some(saved));
        }
        let unseen = victims.select(|victim, saved| {
            saved.phase == Phase::Open || state.is_incomplete || state.unseen.contains(victim)
        });
        self.planner =
            Planner::new(rules, Orders::new(state.orders.clone()), victims, state.calms, &mut self.effects);
        for victim in &unseen {
            self.planner.suspect(victim);
        }
        self.add_strays_of_orders(&state.orders);
        self.expire_orders();
        for ((receiver, victim), saved) in state.alerted {
            let outlet = self.outlets.values_mut().find(|outlet| outlet.profile.receiver == receiver);
            let open = self.planner.victims().get(&victim).filter(|state| state.phase == Phase::Open);
            let found = outlet.and_then(|outlet| outlet.alerts.as_mut()).zip(open);
            let now = self.effects.now.mono;
            if !found.is_some_and(|(alerts, open)| alerts.restore(&victim, &open.latest, saved, now)) {
                self.effects.facts.push(Fact::Alerted(receiver, victim, None));
            }
        }
        self.alert_all();
        self.schedule_escalation(&Vec::from_iter(self.planner.victims().attacked()));
        self.schedule_all_mining();
        for alerts in self.outlets.values_mut().filter_map(|outlet| outlet.alerts.as_mut()) {
            alerts.presume_posted(self.effects.now.wall);
        }
    }

    /// They wait for the last report, which says what was refused and so has left nothing behind.
    pub fn needs_past_orders(&self) -> bool {
        let Recovery { has_orders, held_back, has_missed_orders, has_gap, .. } = &self.recovery;
        held_back.is_some() && !has_missed_orders && !self.waits_for_report()
            || *has_orders && !self.needs_last_report() && (!has_missed_orders || *has_gap)
    }

    fn waits_for_report(&self) -> bool {
        let is_recent = |came_at| self.effects.now.mono.since(came_at) < WAIT_FOR_REPORT;
        self.needs_last_report() && self.recovery.orders_came_at.is_none_or(is_recent)
    }

    /// Whether the folder lacks an order. Only the last report says what a later run has made of it.
    pub(super) fn awaits_report(&mut self, standing: &[Order]) -> bool {
        self.recovery.orders_came_at.get_or_insert(self.effects.now.mono);
        let is_lacked =
            |order: &Order| order.kind != OrderKind::Acknowledge && !self.planner.orders().has(order.id);
        !self.recovery.has_orders && self.waits_for_report() && standing.iter().any(is_lacked)
    }

    pub(super) fn take_held_back_orders(&mut self) {
        if let Some((standing, time)) = self.recovery.held_back.take().zip(self.cluster_now()) {
            self.on_orders(&standing, time);
        }
    }

    /// Whether a missed release would take a saved route. The confirmation that took it back stands no longer once its
    /// attack has ended, so only the past orders can tell.
    pub(super) fn awaits_confirmations(&self, standing: &[Order]) -> bool {
        let is_missed =
            |order: &&Order| order.kind == OrderKind::Release && !self.planner.orders().has(order.id);
        let mut released = standing.iter().filter(is_missed).filter_map(|order| order.prefix);
        !self.recovery.has_orders
            && !self.recovery.has_missed_orders
            && released.any(|net| self.planner.victims().overlapping(net).next().is_some())
    }

    pub fn has_orders(&self) -> bool {
        self.recovery.has_orders
    }

    /// From when on unconfirmed floods may have left routes. Those must be read along with the past orders.
    pub fn needs_unconfirmed_since(&self) -> Option<UnixMs> {
        let all_rules = self.recovery.former_rules.iter().chain([self.rules()]);
        let mut policies = all_rules.flat_map(|rules| rules.policies.written());
        (!self.recovery.has_missed_orders && policies.any(|policy| policy.unconfirmed))
            .then_some(self.recovery.saved_after)
    }

    pub fn on_past_unconfirmed(&mut self, floods: &[UnconfirmedFlood]) {
        for UnconfirmedFlood { victim, region, began_ms, peak_reported_bps, entrances, .. } in floods {
            let Some(victim) = victim else { continue };
            let victim = Victim { region: region.clone(), net: victim.trunc(), is_confirmed: false };
            // A withdrawal must be as new as any announcement, and the flood may have been announced until now.
            let epoch = self.cluster_now().unwrap_or(self.effects.now.wall).epoch();
            let cause = Cause { epoch, region: region.clone(), seq: 0, kind: None };
            let attack =
                AttackState::unconfirmed(cause, *began_ms, entrances.len() as u32, *peak_reported_bps);
            self.planner.come_and_go(&victim, attack, true);
        }
    }

    /// All the recent orders, whether they stand or not.
    pub fn on_past_orders(&mut self, orders: &[Order]) {
        self.recovery.has_gap = false;
        self.planner.set_past_orders(orders);
        if self.recovery.has_missed_orders {
            return;
        }
        self.check_numbering(orders);
        let missed = self
            .recovery
            .as_last_reported(orders.iter().filter(|order| Some(order.id) > self.recovery.last_order));
        self.add_strays_of_orders(&missed);

        self.planner.recover_attack_orders(&missed);
        self.recovery.has_missed_orders = true;
        self.take_held_back_orders();
        self.note_orders(orders);
    }

    /// A controller may be moved between a zone and the hubs, which give one order different ids.
    pub(super) fn check_numbering(&mut self, orders: &[Order]) {
        let last = self.recovery.last_order.filter(|&last| last != State::EVERY_ORDER);
        if last.zip(orders.first()).is_some_and(|(last, order)| is_hubs_id(last) != is_hubs_id(order.id)) {
            self.forget_order_ids();
        }
    }

    /// Orders are numbered anew, so any release from now on is newer than the confirmations so far.
    pub(super) fn forget_order_ids(&mut self) {
        self.recovery.last_order = None;
        for victim in self.planner.victims().select(|_, _| true) {
            self.planner.edit(&victim, |state| {
                for attack in state.attacks_mut() {
                    attack.confirmation.iter_mut().for_each(Confirmation::forget_order_ids);
                    // One that still stands is listed again, with its new id.
                    attack.dismissal = None;
                }
            });
        }
    }

    pub(super) fn note_orders(&mut self, orders: &[Order]) {
        let last = orders.iter().map(|order| order.id).max().unwrap_or(0);
        if self.recovery.has_missed_orders && self.recovery.last_order < Some(last) {
            self.recovery.last_order = Some(last);
            self.effects.facts.push(Fact::LastOrder(last));
        }
    }

    fn add_strays_of_orders(&mut self, orders: &[Order]) {
        for order in orders {
            if let Some((_, action)) = ordered_route(order) {
                self.add_strays(|rules| routes_of(order, action, rules));
            }
        }
    }

    /// `routes` gives what a set of rules would have sent to each output.
    pub(super) fn add_strays(&mut self, routes: impl Fn(&Rules) -> Vec<(SmolStr, Route)>) {
        for rules in self.recovery.former_rules.iter().chain([self.planner.rules()]) {
            for (name, route) in routes(rules) {
                let receiver = &rules.profiles[&name].receiver;
                let outlets = self.outlets.values_mut().filter(|outlet| outlet.profile.receiver == *receiver);
                if let Some(outlet) = outlets.max_by_key(|outlet| base_name(&outlet.name) == name) {
                    outlet.register.add_stray(Sent::new(route, self.effects.now.wall), &mut self.effects);
                }
            }
        }
    }

    /// The plan knows of every flood and every order that came while it was not listening.
    pub(super) fn catch_up(&mut self) {
        self.catches_up_until = None;
        if self.stage == Stage::Reading {
            let reported = self.recovery.reported.as_mut().map(std::mem::take).unwrap_or_default();
            self.planner.forget_missed_orders();
            self.keep_mined(reported.values().map(|last| &last.route));
            self.keep_earned_by_size(&reported);
            self.planner.review_saved_grants(
                self.cluster_now().unwrap_or(self.effects.now.wall),
                &reported,
                self.recovery.reported_at,
                &self.recovery.unknown,
            );
            self.settle();
            for (output, outlet) in &self.outlets {
                for target in outlet.register.unwanted_rules() {
                    self.planner.suspect_merged(&Grant {
                        output: output.clone(),
                        target,
                        action: Action::Flowspec,
                    });
                }
            }
            self.settle();
            self.stage = Stage::Current;
            self.recovery.former_rules = None;
            self.effects.facts.push(Fact::Incomplete(false));
            self.save_rules();
        }
    }

    /// The last run's blackholes and broad rules for attacks that are still open stay, even if its folder is lost. The
    /// size that earned them is in no record, and they may be hiding their floods.
    fn keep_earned_by_size(&mut self, reported: &BTreeMap<Grant, ReportedRoute>) {
        for (grant, ReportedRoute { route, .. }) in
            reported.iter().filter(|(_, last)| last.route.by.is_none())
        {
            let is_ipv6 = grant.target.prefix.addr().is_ipv6();
            let is_broad = grant.target.filter.is_some_and(|filter| !spares_ordinary(filter, is_ipv6));
            if grant.action != Action::Blackhole && !is_broad {
                continue;
            }
            let victims = self.planner.victims();
            let was_for = |victim: &&Victim| {
                let open = victims.get(victim).filter(|_| victims.is_open(victim));
                open.and_then(|state| state.latest.id.as_ref()).is_some_and(|id| route.attacks.contains(id))
            };
            for victim in Vec::from_iter(victims.overlapping(grant.target.prefix).filter(was_for).cloned()) {
                self.planner.edit(&victim, |state| state.grant(grant.clone()));
            }
        }
    }

    /// The saved rules stay on the disk until it is known what they may have left in force.
    pub(super) fn save_rules(&mut self) {
        let in_force = (SavedRules::of(self.planner.rules()), self.customers.clone());
        if self.recovery.saved_rules.as_ref() == Some(&in_force) {
            self.effects.facts_with_rules.get_or_insert(0);
        } else if self.recovery.former_rules.is_some() {
            self.effects.facts_with_rules = None;
        } else {
            self.effects.facts.extend([Fact::Rules(in_force.0.clone()), Fact::Customers(in_force.1.clone())]);
            // While the folder stays empty, a start finds the routes in the ledger and the last report, as after its loss.
            let is_empty = self.recovery.was_empty && self.effects.facts_saved == 0;
            self.effects.facts_with_rules = Some(if is_empty { 0 } else { self.effects.fact_count() });
            self.recovery.saved_rules = Some(in_force);
        }
    }
}

/// The outlets as the last run left them. One whose receiver is not on record is taken to have that of its name.
fn saved_outlets(rules: &Rules, state: &mut State, effects: &mut Effects) -> BTreeMap<SmolStr, Outlet> {
    let with_routes = state.routes.keys().chain(state.strays.keys()).map(|(name, _)| name);
    let with_marks = state.marks.keys().filter_map(|(name, _)| name.as_ref());
    let mut outlets = BTreeMap::new();
    for name in state.receivers.keys().chain(with_routes).chain(with_marks) {
        outlets.entry(name.clone()).or_insert_with(|| {
            let named = rules.profiles.get(name).map(|profile| &profile.receiver);
            let receiver = state.receivers.get(name).or(named).cloned().unwrap_or_default();
            let mut known = rules.destinations.values().chain(&state.destinations);
            let destination = known.find(|destination| destination.receiver() == receiver);
            let mut profile = Profile::saved(receiver, destination);
            if let Some((peering, folder)) = profile.peering.as_mut().zip(rules.folder.as_ref()) {
                peering.resolve_paths(folder);
            }
            let mut outlet = Outlet::new(name.clone(), profile, rules.repeat, effects);
            outlet.destination = destination.cloned();
            outlet
        });
    }
    for ((name, _), sent) in std::mem::take(&mut state.routes) {
        outlets.get_mut(&name).expect("it was just made").register.restore(sent, effects);
    }
    for ((name, _), strays) in std::mem::take(&mut state.strays) {
        for stray in strays {
            outlets.get_mut(&name).expect("it was just made").register.add_stray(stray, effects);
        }
    }
    outlets
}

fn former_rules(saved: &SavedRules, customers: &Customers) -> Option<Rules> {
    let unreadable =
        |error: &_| tracing::error!("routes that the last run could not save may be left: {error:#}");
    let mut rules = Rules::parse(&saved.text).inspect_err(unreadable).ok()?;
    rules.policies.set_list(customers);
    for (name, profile) in &mut rules.profiles {
        profile.receiver = saved.receivers.get(name).cloned().unwrap_or_default();
    }
    Some(rules)
}
