//! What a person's confirmation approves.
//!
//! The order holds what was proposed when it was given, so it approves the same at every controller, however late that
//! hears of it. It may also come before any proposal, as while the controller is down. So it approves too what must have
//! been asked for by then, but only under the policies of that time.

use std::collections::BTreeSet;

use floodwatch_model::attack::Rate;
use floodwatch_model::mitigation::{Action, Order, OrderKind};

use super::{Case, Planner};
use crate::event::Target;
use crate::rules::Rules;
use crate::state::{AttackState, Victim};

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
        let approved =
            if case.has_policies_of(order) { case.asked_from_the_start() } else { BTreeSet::new() };
        attack.confirm(order, approved);
        self.set(victim, Some(state));
        true
    }
}

impl Case<'_> {
    /// Before 0.7.0 a confirmation named no policies, and counted under any.
    fn has_policies_of(self, order: &Order) -> bool {
        let Self { victim, attack, rules: rules @ Rules { policies, .. } } = self;
        let has_moved =
            policies.is_list_known() && policies.differ_from_list(victim.net, attack.customer.as_deref());
        !has_moved && order.approves.iter().all(|approval| approval.policies.contains(&rules.policy_digest))
    }

    /// What the policies ask for at any size, and for each of the attack's vectors alone.
    pub(super) fn asked_from_the_start(self) -> BTreeSet<(Target, Action)> {
        let small =
            AttackState { peak: Rate::default(), reported_peak: Rate::default(), ..self.attack.clone() };
        let asked = |vectors| Case { attack: &AttackState { vectors, ..small.clone() }, ..self }.asked();
        small.vectors.iter().fold(asked(small.vectors.clone()), |all, &vector| &all & &asked(vec![vector]))
    }
}
