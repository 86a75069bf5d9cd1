//! The orders about one attack: confirmations and dismissals. Each holds the exact routes that it approves, or the vectors
//! and peak that it dismisses. So it means the same at every controller, however late that hears of it.

use floodwatch_model::mitigation::{Order, OrderKind};

use super::Planner;
use crate::state::{AttackState, Victim};

impl Planner {
    /// They are kept with their attack, since they leave the list when the attack ends.
    pub(super) fn take_attack_orders(&mut self, victim: &Victim) {
        for order in Vec::from_iter(self.orders.of(victim.net).filter(is_for_attack).cloned()) {
            self.take_attack_order(victim, &order);
        }
    }

    /// Takes those among the `missed` orders, whose attacks may have ended since, or be unread so far.
    pub fn recover_attack_orders(&mut self, missed: &[Order]) {
        for order in missed.iter().filter(is_for_attack) {
            let Some((net, id)) = order.prefix.zip(order.attack.as_ref()) else { continue };
            self.missed_orders.entry(id.clone()).or_default().push(order.clone());
            let victim = Victim { net, region: id.region.clone(), is_confirmed: true };
            // A release that it takes back has ruled out routes which may be in force after all.
            if self.take_attack_order(&victim, order) && order.kind == OrderKind::Confirm {
                self.suspect_one(&victim, |attack| attack.id == order.attack);
            }
        }
    }

    /// For an attack that is read after its orders.
    pub(super) fn take_missed_orders(&mut self, attack: &mut AttackState) {
        for order in attack.id.as_ref().and_then(|id| self.missed_orders.remove(id)).unwrap_or_default() {
            attack.take_order(&order);
        }
    }

    /// Every attack that was missed has been read.
    pub fn forget_missed_orders(&mut self) {
        self.missed_orders.clear();
    }

    /// Returns whether the order is news to one of the victim's attacks.
    fn take_attack_order(&mut self, victim: &Victim, order: &Order) -> bool {
        let Some(mut state) = self.victims.get(victim).cloned() else { return false };
        let is_its = |attack: &&mut AttackState| attack.id == order.attack && !attack.is_of_old_ledger;
        state.attacks_mut().filter(is_its).for_each(|attack| attack.take_order(order));
        self.set(victim, Some(state))
    }
}

fn is_for_attack(order: &&Order) -> bool {
    order.kind == OrderKind::Confirm || order.seen.is_some()
}
