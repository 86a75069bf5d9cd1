//! What a person's confirmation approves.
//!
//! The order names only the attack. It approves what the policies asked for when it was given, and nothing that a later
//! size, vector or policy adds. A controller that hears of it late approves only what must have been asked for by then.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwatch_config::MAX_ZONES;
use floodwatch_model::attack::Rate;
use floodwatch_model::mitigation::{Action, Order};

use super::{Awaited, Case, Orders, Planner, possible_routes};
use crate::event::{Route, Target};
use crate::listing::ReportedRoute;
use crate::state::{AttackState, Grant, Victim};

/// An order that is older than this on arrival was held up, and its attack may have grown meanwhile.
const HELD_UP_AFTER: Duration = Duration::from_secs(2);

impl Planner {
    /// A confirmation is kept with its attack, since the order leaves the list when the attack ends.
    pub(super) fn take_confirmation(&mut self, victim: &Victim) {
        let Some(attack) = self.victims.get(victim).map(|state| &state.latest) else { return };
        let id = attack.id.as_ref().filter(|_| !attack.is_of_old_ledger);
        let Some(order) = id.and_then(|id| self.orders.confirmation(victim.net, id)).cloned() else { return };
        // The rest of a hub's id only tells apart the orders that several zones have given one stamp, and may change.
        let stamp = |id| if order.zones.is_empty() { id } else { id / MAX_ZONES as u64 };
        if attack.confirmation.as_ref().is_some_and(|given| stamp(given.order) == stamp(order.id)) {
            return;
        }
        // What was saved without the order is older than it.
        let is_as_saved = self.victims.awaited(victim) == Some(Awaited::Listing);
        let case = Case { victim, attack, rules: &self.rules };
        let is_late = self.cluster_time > order.given_ms + HELD_UP_AFTER;
        let approved = if is_late && !is_as_saved { asked_from_the_start(case) } else { case.asked() };
        self.edit(victim, |state| state.latest.confirm(&order, approved, is_late));
    }

    /// Takes the confirmations of attacks that have ended since, and what the last run knew them to approve.
    pub(super) fn recover_confirmations(
        &mut self,
        missed: &Orders,
        reported: &BTreeMap<Grant, ReportedRoute>,
    ) {
        for order @ Order { prefix, attack: id, .. } in missed.all() {
            let is_confirmation = |&(net, id): &(_, _)| missed.confirmation(net, id) == Some(order);
            let Some((net, id)) = prefix.zip(id.as_ref()).filter(is_confirmation) else { continue };
            let victim = Victim { net, region: id.region.clone(), is_confirmed: true };
            let Some(mut state) = self.victims.get(&victim).cloned() else { continue };
            for attack in state.attacks_mut().filter(|attack| attack.id.as_ref() == Some(id)) {
                let approved = asked_from_the_start(Case { victim: &victim, attack, rules: &self.rules });
                attack.confirm(order, approved, true);
            }
            self.set(&victim, Some(state));
        }
        for (&Grant { target, action, .. }, last) in reported.iter().filter(|(_, last)| last.is_confirmed) {
            for victim in Vec::from_iter(self.victims.overlapping(target.prefix).cloned()) {
                let Some(mut state) = self.victims.get(&victim).cloned() else { continue };
                for attack in state.attacks_mut() {
                    let is_it = |(_, own): &(_, Route)| (own.target, own.measure.action) == (target, action);
                    let was_for_it = attack.id.iter().any(|id| last.route.attacks.contains(id))
                        && possible_routes(&victim, attack, &self.rules).iter().any(is_it);
                    if let Some(given) =
                        attack.confirmation.as_mut().filter(|given| given.is_late && was_for_it)
                    {
                        given.approved.get_or_insert_default().insert((target, action));
                    }
                }
                self.set(&victim, Some(state));
            }
        }
    }
}

/// What the policies ask for at any size, and for each of the attack's vectors alone.
fn asked_from_the_start(case: Case) -> BTreeSet<(Target, Action)> {
    let small = AttackState { peak: Rate::default(), reported_peak: Rate::default(), ..case.attack.clone() };
    let asked = |vectors| Case { attack: &AttackState { vectors, ..small.clone() }, ..case }.asked();
    small.vectors.iter().fold(asked(small.vectors.clone()), |all, &vector| &all & &asked(vec![vector]))
}
