//! What a Flowspec policy asks for: its fixed and its mined rules, and whether those are enough.

use std::collections::BTreeMap;

use floodwatch_client::words;
use floodwatch_mining::spares_ordinary;
use floodwatch_model::flowspec::{self, Match};

use super::Planner;
use super::request::{Reason, Source};
use super::steps::Need;
use crate::rules::Policy;
use crate::state::{AttackState, Mining, Victim};

pub(super) struct Filtering {
    pub rules: BTreeMap<Match, Need>,
    /// Why they do not stop the flood.
    pub shortfall: Option<String>,
    /// Whether bolder rules wait for calm traffic that may never be heard, and so for a person.
    pub lacks_calm: bool,
}

impl Filtering {
    /// An adaptive policy whose mining fails does what it would have done without it.
    pub fn of(policy: &Policy, victim: &Victim, attack: &AttackState) -> Self {
        let AttackState { vectors, source_ports, mining, .. } = attack;
        let relies_on_mining = policy.adaptive && !mining.falls_short && !mining.is_unread;
        let narrow = attack.fixed_rules();
        let mut cover = flowspec::cover(vectors, source_ports, policy.broad && !relies_on_mining);
        // Without mining, a policy that may drop ordinary traffic takes a withheld rule as one more broad one.
        let spares_services = policy.adaptive || !policy.broad;
        if spares_services && mining.falls_short && cover.missed.is_empty() && !mining.withheld.is_empty() {
            cover.missed.extend(vectors);
        }
        let is_covered = relies_on_mining || (cover.missed.is_empty() && !cover.matches.is_empty());
        let shortfall = (!is_covered).then(|| {
            let missed = words::mix(&cover.missed);
            match policy.adaptive && !mining.falls_short {
                true => format!("no samples of {missed} have been read, so no rule has been mined"),
                false => match mining.unheard.as_ref().filter(|_| policy.adaptive) {
                    Some(group) => format!("a rule for all of {missed} may drop a service, since no calm traffic is known from {group}"),
                    None => format!("a rule for all of {missed} would drop ordinary traffic too"),
                },
            }
        });
        if !policy.is_reached_by(attack.trimmed_peak) {
            cover.matches.extend(&narrow);
        }
        let need = |filter| match narrow.contains(&filter) && !mining.withheld.contains(&filter) {
            is_narrow if flowspec::is_spare(filter, vectors) => Need::Spare { is_broad: !is_narrow },
            true => Need::Plain,
            false => Need::Broad,
        };
        let mut rules = BTreeMap::from_iter(cover.matches.into_iter().map(|filter| (filter, need(filter))));
        rules.retain(|filter, _| !(spares_services && mining.withheld.contains(filter)));
        if policy.adaptive {
            rules.retain(|filter, _| !mining.stopped.contains(filter));
            let is_ipv6 = victim.net.addr().is_ipv6();
            let need = |filter| if spares_ordinary(filter, is_ipv6) { Need::Plain } else { Need::Tailored };
            let mined = mining.rules.iter().copied().chain(mining.first_rule(vectors, is_ipv6));
            rules.extend(mined.map(|filter| (filter, need(filter))));
        }
        let lacks_calm = policy.adaptive && mining.falls_short && mining.unheard.is_some();
        Self { rules, shortfall, lacks_calm }
    }
}

impl Planner {
    pub fn lacks_diversion(&self, victim: &Victim) -> bool {
        self.tables.lacks_diversion(&Source::Victim(victim.clone()))
    }

    pub fn edit_mining(&mut self, victim: &Victim, change: impl FnOnce(&mut Mining)) {
        let Some(known) = self.victims.get(victim).map(|state| &state.latest.mining) else { return };
        let mut mining = known.clone();
        change(&mut mining);
        if mining != *known {
            let reason = Reason::own(match mining.withheld.is_subset(&known.withheld) {
                true => "the flood's samples no longer call for it",
                false => "it matches the victim's own traffic",
            });
            self.edit(victim, |state| {
                // An earlier pulse's hold would keep the same rule in force.
                state.earlier.iter_mut().for_each(|own| own.mining.withheld.extend(&mining.withheld));
                state.latest.mining = mining;
            });
            self.undecided.entry(victim.clone()).or_default().get_or_insert(reason);
        }
    }
}
