//! Which alerts the open attacks make, beside their regions' own.
//!
//! Alertmanager knows an alert by its labels, and each new set of labels pages. So an attack is given its scope once,
//! and only its severity changes after that, at most once.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::time::UnixMs;
use ipnet::IpNet;

use crate::event::{Alert, AlertKey, AlertScope, Sighting};
use crate::state::{AttackState, Victim};

/// Up to so many open attacks have an alert each, and up to so many customers have one each for the others. A night
/// with more is one incident to whoever is on call.
const MAX_ALERTS: usize = 20;
const ATTACKS_IN_SUMMARY: usize = 8;

#[derive(Debug, Default)]
pub struct Alerts {
    pub critical_bps: u64,
    /// Rises whenever an alert begins or ends. Sizes wait for the next repeat.
    pub revision: u64,
    attacks: BTreeMap<Victim, (AlertKey, Sighting)>,
    /// The attacks of each alert, by size.
    alerts: BTreeMap<AlertKey, BTreeSet<(u64, IpNet)>>,
    /// The alerts that Alertmanager may have, and when each began.
    posted: BTreeMap<AlertKey, UnixMs>,
}

impl Alerts {
    /// Takes the victim's open attack, or that it has none.
    pub fn set(&mut self, victim: &Victim, attack: Option<&AttackState>) {
        let old = self.attacks.remove(victim);
        let members = old.as_ref().and_then(|(key, old)| Some((self.alerts.get_mut(key)?, old.size.bps)));
        if let Some((members, bps)) = members {
            members.remove(&(bps, victim.net));
        }
        if let Some(sighting) = attack.and_then(|attack| sighting(victim, attack)) {
            let scope = old.as_ref().map_or_else(|| self.scope_for(&sighting), |(key, _)| key.scope.clone());
            let is_critical = sighting.size.bps >= self.critical_bps;
            let key = AlertKey { region: victim.region.clone(), scope, is_critical };
            self.revision += u64::from(!self.alerts.contains_key(&key));
            self.alerts.entry(key.clone()).or_default().insert((sighting.size.bps, victim.net));
            self.attacks.insert(victim.clone(), (key, sighting));
        }
        if let Some((key, _)) = old.filter(|(key, _)| self.alerts[key].is_empty()) {
            self.alerts.remove(&key);
            self.revision += 1;
        }
    }

    fn scope_for(&self, Sighting { victim, customer, .. }: &Sighting) -> AlertScope {
        if self.attacks.len() < MAX_ALERTS {
            return AlertScope::Victim { victim: *victim, customer: customer.clone() };
        }
        let own = AlertScope::Customer(customer.clone());
        let groups = self.alerts.keys().map(|key| &key.scope);
        let groups = BTreeSet::from_iter(groups.filter(|scope| !matches!(scope, AlertScope::Victim { .. })));
        // While the rest share an alert, a customer's place that comes free is not given out, or each would page.
        let has_room = groups.len() < MAX_ALERTS && !groups.contains(&AlertScope::Rest);
        if has_room || groups.contains(&own) { own } else { AlertScope::Rest }
    }

    /// An earlier run may have posted the alerts of the attacks that it saved.
    pub fn presume_posted(&mut self, now: UnixMs) {
        for key in self.alerts.keys() {
            self.posted.entry(key.clone()).or_insert(now);
        }
    }

    pub fn has_news(&self) -> bool {
        !self.alerts.is_empty() || !self.posted.is_empty()
    }

    /// All that fire, and with no attacks those that have ended since they were posted.
    pub fn start_post(&mut self, now: UnixMs) -> Vec<Alert> {
        self.presume_posted(now);
        let alert = |(key, &since_ms): (&AlertKey, &UnixMs)| {
            let members = self.alerts.get(key);
            let largest = members.into_iter().flatten().rev().take(ATTACKS_IN_SUMMARY);
            let victim = |net| Victim { region: key.region.clone(), net, is_confirmed: true };
            Alert {
                key: key.clone(),
                since_ms,
                attacks: members.map_or(0, BTreeSet::len),
                largest: largest.map(|&(_, net)| self.attacks[&victim(net)].1.clone()).collect(),
            }
        };
        self.posted.iter().map(alert).collect()
    }

    pub fn on_posted(&mut self, alerts: &[Alert]) {
        for ended in alerts.iter().filter(|alert| alert.attacks == 0) {
            self.posted.remove(&ended.key);
        }
    }
}

fn sighting(victim: &Victim, attack: &AttackState) -> Option<Sighting> {
    Some(Sighting {
        id: attack.id.clone()?,
        victim: victim.net,
        customer: attack.customer.clone(),
        vectors: attack.vectors.clone(),
        size: attack.reported_peak,
    })
}
