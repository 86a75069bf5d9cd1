//! What a person's confirmation approves.
//!
//! The order holds what was proposed when it was given, so it approves the same at every controller, however late that
//! hears of it. It may also come before any proposal, as while the controller is down. So it approves too what must have
//! been asked for by then, but only under the policies of that time.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::attack::{AttackId, Rate};
use floodwatch_model::mitigation::{Action, Approval, Order, OrderKind};

use super::{Case, Planner};
use crate::event::{Measure, Route, Target};
use crate::rules::{Policy, Rules};
use crate::state::{AttackState, Confirmation, Victim};

/// What the last run's report shows of the confirmations that it had taken.
#[derive(Debug, Default)]
pub struct FormerApprovals {
    /// Whether that run named its policies. If so, it has taken every confirmation that names none.
    had_policies: bool,
    in_force: BTreeMap<AttackId, BTreeSet<(Target, Measure)>>,
}

impl FormerApprovals {
    pub fn new<'a>(had_policies: bool, routes: impl Iterator<Item = &'a Route>) -> Self {
        let mut in_force = BTreeMap::<_, BTreeSet<_>>::new();
        for route in routes.filter(|route| route.by.is_some()) {
            for id in &route.attacks {
                in_force.entry(id.clone()).or_default().insert((route.target, route.measure));
            }
        }
        Self { had_policies, in_force }
    }

    /// An ended attack's confirmation is read after the attack. Until then an empty one keeps it from being forgotten.
    pub fn mark(&self, attack: &mut AttackState) {
        if attack.id.as_ref().is_some_and(|id| self.in_force.contains_key(id)) {
            let (routers, approved) = (attack.routers, Some(BTreeSet::new()));
            attack.confirmation = Some(Confirmation { routers, approved, ..Confirmation::default() });
        }
    }

    /// Any confirmation from now on is newer than that run.
    pub fn forget_routes(&mut self) {
        self.in_force.clear();
    }
}

impl Planner {
    /// A confirmation is kept with its attack, since the order leaves the list when the attack ends.
    pub(super) fn take_confirmation(&mut self, victim: &Victim) {
        for order in Vec::from_iter(self.orders.confirmations(victim.net).cloned()) {
            self.confirm(victim, &order);
        }
    }

    /// Takes the confirmations among these orders, whose attacks may have ended since.
    pub fn recover_confirmations(&mut self, missed: &[Order]) {
        for order in missed.iter().filter(|order| order.kind == OrderKind::Confirm) {
            let Some((net, id)) = order.prefix.zip(order.attack.as_ref()) else { continue };
            let victim = Victim { net, region: id.region.clone(), is_confirmed: true };
            // A release that it takes back has ruled out routes which may be in force after all.
            if self.confirm(&victim, order) {
                self.suspect_one(&victim, |attack| attack.id == order.attack);
            }
        }
    }

    /// Returns whether the order is news to one of the victim's attacks.
    fn confirm(&mut self, victim: &Victim, order: &Order) -> bool {
        let Some(mut state) = self.victims.get(victim).cloned() else { return false };
        let is_news = |attack: &&mut AttackState| {
            attack.id == order.attack
                && !attack.is_of_old_ledger
                && attack.confirmation.as_ref().is_none_or(|given| given.order < order.id)
        };
        let Some(attack) = state.attacks_mut().find(is_news) else { return false };
        let case = Case { victim, attack, rules: &self.rules };
        let FormerApprovals { had_policies, in_force } = &self.former_approvals;
        let mut approved = order.attack.as_ref().and_then(|id| in_force.get(id)).cloned().unwrap_or_default();
        approved.extend(case.approved_unlisted(order, *had_policies));
        let is_of_these_policies = order
            .approves
            .as_ref()
            .is_some_and(|given| given.policies.contains(self.rules.policy_digest.as_str()));
        let limits = case.policies().filter(|_| is_of_these_policies).filter_map(Policy::rate_bps).collect();
        attack.confirm(order, approved, limits);
        self.set(victim, Some(state));
        true
    }
}

impl Case<'_> {
    fn approved_unlisted(self, order: &Order, had_policies: bool) -> Vec<(Target, Measure)> {
        let Self { victim, attack, rules: rules @ Rules { policies, .. } } = self;
        let has_moved =
            policies.is_list_known() && policies.differ_from_list(victim.net, attack.customer.as_deref());
        let names = |digest| order.approves.as_ref().map(|approval| approval.policies.contains(digest));
        let counts = |action| match (names(rules.policy_digest.as_str()), names(Approval::UNKNOWN_POLICIES)) {
            (Some(true), _) => true,
            // The policies may have gained that blackhole since.
            (_, Some(is_unknown)) => is_unknown && !had_policies && action != Action::Blackhole,
            (_, None) => !had_policies,
        };
        let asked = self.asked_from_the_start().into_iter();
        asked.filter(|(_, measure)| !has_moved && counts(measure.action)).collect()
    }

    /// What the policies ask for at any size, and for each of the attack's vectors alone.
    pub(super) fn asked_from_the_start(self) -> BTreeSet<(Target, Measure)> {
        let small =
            AttackState { peak: Rate::default(), reported_peak: Rate::default(), ..self.attack.clone() };
        let asked = |vectors| Case { attack: &AttackState { vectors, ..small.clone() }, ..self }.asked();
        small.vectors.iter().fold(asked(small.vectors.clone()), |all, &vector| &all & &asked(vec![vector]))
    }
}
