//! Nothing is sent that a start after a crash would not find.
//!
//! That start finds what the state file holds. It also finds all that the saved rules give for the ledger's later
//! attacks and orders, so only those routes may go before they are saved.

use floodwatch_model::mitigation::Action;

use super::Plan;
use super::decide::{self, Decision};
use super::lives::unseen;
use super::route::Reason;
use crate::event::Ending;
use crate::rules::Rules;
use crate::state::{Customers, Fact, Phase};

impl Plan {
    /// So many of all the facts that `take_facts` has given are on the disk.
    pub fn on_saved(&mut self, facts: u64) {
        self.effects.saved = self.effects.saved.max(facts);
        self.outlets.values_mut().for_each(|outlet| outlet.table.on_saved(&mut self.effects));
    }

    /// The saved rules stay on the disk until it is known what they may have left in force.
    pub(super) fn save_rules(&mut self) {
        let is_saved = self.saved_rules.as_ref().map(|saved| *saved == self.rules.text);
        self.effects.has_other_rules = self.is_starting && is_saved == Some(false);
        if is_saved != Some(true) && !self.effects.has_other_rules {
            self.saved_rules = Some(self.rules.text.clone());
            self.effects.change_rules(Fact::Rules(self.rules.text.clone()));
        }
    }

    /// Withdraws what only `former` rules would have done for the attacks that were not seen through.
    pub(super) fn sweep_former(&mut self, former: &Rules) {
        for (victim, claim) in self.claims.to_vec() {
            for attack in unseen(&claim).iter().filter(|_| !matches!(claim.phase, Phase::Released(_))) {
                let [then, now] =
                    [former, &self.rules].map(|rules| decide::for_attack(&victim, attack, rules, &[]));
                self.sweep_difference(then, &now);
            }
        }
    }

    pub(super) fn sweep_difference(&mut self, mut then: Decision, now: &Decision) {
        then.wants.retain(|place, _| !now.wants.contains_key(place) && !self.is_known(place));
        let ending = Some(Ending::Own(self.effects.now.wall));
        self.withdraw_unless_wanted(then, &Reason { ending, ..Reason::own("the rules have changed") });
    }

    /// Whether it needs no sweep. A blackhole at the same peer has replaced it, and would go with its withdrawal.
    pub(super) fn is_known(&self, (output, target, measure): &decide::Place) -> bool {
        let profile = |name: &str| self.rules.profiles.get(name);
        self.outlets.iter().any(|(name, outlet)| {
            let is_beside = profile(name).zip(profile(output)).is_some_and(|(a, b)| a.may_share_peer(b));
            match name == output {
                true => outlet.table.has_sent(*target, measure.action),
                false => is_beside && outlet.table.has_sent(*target, Action::Blackhole),
            }
        })
    }
}

/// Those of the last run.
pub fn former_rules(text: &str, customers: &Customers) -> Option<Rules> {
    let unreadable =
        |error: &_| tracing::error!("routes that the last run could not save may be left: {error:#}");
    let mut rules = Rules::parse(text).inspect_err(unreadable).ok()?;
    rules.policies.set_list(customers);
    Some(rules)
}
