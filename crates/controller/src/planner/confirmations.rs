//! A person's confirmations. Each holds the exact routes that it approves, and so means the same at every controller,
//! however late that hears of it.

use floodwatch_model::mitigation::{Order, OrderKind};

use super::Planner;
use crate::state::{AttackState, Victim};

impl Planner {
    /// A confirmation is kept with its attack, since the order leaves the list when the attack ends.
    pub(super) fn take_confirmation(&mut self, victim: &Victim) {
        for order in Vec::from_iter(self.orders.confirmations(victim.net).cloned()) {
            self.confirm(victim, &order);
        }
    }

    /// Takes the confirmations among these orders, whose attacks may have ended since, or be unread so far.
    pub fn recover_confirmations(&mut self, missed: &[Order]) {
        for order in missed.iter().filter(|order| order.kind == OrderKind::Confirm) {
            let Some((net, id)) = order.prefix.zip(order.attack.as_ref()) else { continue };
            self.missed_confirmations.entry(id.clone()).or_default().push(order.clone());
            let victim = Victim { net, region: id.region.clone(), is_confirmed: true };
            // A release that it takes back has ruled out routes which may be in force after all.
            if self.confirm(&victim, order) {
                self.suspect_one(&victim, |attack| attack.id == order.attack);
            }
        }
    }

    /// For an attack that is read after its confirmations.
    pub(super) fn confirm_late(&mut self, attack: &mut AttackState) {
        for order in
            attack.id.as_ref().and_then(|id| self.missed_confirmations.remove(id)).unwrap_or_default()
        {
            attack.confirm(&order);
        }
    }

    /// Every attack that was missed has been read.
    pub fn forget_missed_confirmations(&mut self) {
        self.missed_confirmations.clear();
    }

    /// Returns whether the order is news to one of the victim's attacks.
    fn confirm(&mut self, victim: &Victim, order: &Order) -> bool {
        let Some(mut state) = self.victims.get(victim).cloned() else { return false };
        let is_its = |attack: &&mut AttackState| attack.id == order.attack && !attack.is_of_old_ledger;
        state.attacks_mut().filter(is_its).for_each(|attack| attack.confirm(order));
        self.set(victim, Some(state))
    }
}
