//! Which alerts the open attacks make, beside their regions' own.
//!
//! Alertmanager knows an alert by its labels, and each new set of labels pages. So an attack is given its scope once,
//! and gets another only if it comes to stand out from its group. An alert that ends is announced as resolved, so an attack
//! stays in each of its alerts until it ends, also after it has turned critical or left its group.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwatch_model::time::{Mono, UnixMs};
use foldhash::HashMap;
use ipnet::IpNet;
use smol_str::SmolStr;

use crate::event::{Alert, AlertKey, AlertScope, Sighting};
use crate::state::{Alerted, AttackState, Victim};

/// So many recent victims have an alert each, and so many customers have one each for the others. More than that is one
/// incident to whoever is on call.
const MAX_RECENT_ALERTS: usize = 20;
const RECENT: Duration = Duration::from_mins(10);
/// Until no attack has been grouped for this long, no more alerts are given out.
const CAMPAIGN_ENDS_AFTER: Duration = Duration::from_mins(1);
const ATTACKS_IN_SUMMARY: usize = 8;

#[derive(Debug, Default)]
pub struct Alerts {
    pub critical_bps: u64,
    /// Rises whenever an alert begins or ends. Sizes wait for the next repeat.
    pub revision: u64,
    /// Each with its alerts, the latest last.
    attacks: HashMap<Victim, (Vec<AlertKey>, Sighting)>,
    /// The attacks of each alert, by size.
    alerts: BTreeMap<AlertKey, BTreeSet<(u64, IpNet)>>,
    /// The alerts that Alertmanager may have, and when each began.
    posted: BTreeMap<AlertKey, UnixMs>,
    victims: Quota<IpNet>,
    customers: Quota<Option<SmolStr>>,
    /// The largest recent attack with an alert of its own, in bits a second, and when it had that size.
    largest: (u64, Mono),
}

/// Who has lately been given an alert. Alerts that have ended count too, since a campaign may hop from host to host.
#[derive(Debug, Default)]
struct Quota<K> {
    given_at: BTreeMap<K, Mono>,
    refused_at: Option<Mono>,
}

impl<K: Ord> Quota<K> {
    fn admit(&mut self, key: K, now: Mono) -> bool {
        if self.refused_at.is_none_or(|refused_at| now.since(refused_at) >= CAMPAIGN_ENDS_AFTER) {
            self.given_at.retain(|_, given_at| now.since(*given_at) < RECENT);
        }
        let is_admitted = self.given_at.len() < MAX_RECENT_ALERTS || self.given_at.contains_key(&key);
        if is_admitted {
            self.given_at.insert(key, now);
        } else {
            self.refused_at = Some(now);
        }
        is_admitted
    }
}

impl Alerts {
    /// Puts an open attack back into the alerts that an earlier run gave it. Returns whether those were this attack's.
    pub fn restore(&mut self, victim: &Victim, attack: &AttackState, saved: Alerted, now: Mono) -> bool {
        let Some(sighting) = sighting(victim, attack).filter(|own| own.id == saved.attack) else {
            return false;
        };
        for key in &saved.keys {
            match &key.scope {
                AlertScope::Victim { victim, .. } => {
                    self.victims.admit(*victim, now);
                    self.largest = self.largest.max((sighting.size.bps, now));
                }
                AlertScope::Customer(customer) => _ = self.customers.admit(customer.clone(), now),
                AlertScope::Rest => {}
            }
        }
        self.add(victim, saved.keys, sighting);
        true
    }

    pub fn alerted(&self, victim: &Victim) -> Option<Alerted> {
        let (keys, sighting) = self.attacks.get(victim)?;
        Some(Alerted { attack: sighting.id.clone(), keys: keys.clone() })
    }

    fn add(&mut self, victim: &Victim, keys: Vec<AlertKey>, sighting: Sighting) {
        for key in &keys {
            self.revision += u64::from(!self.alerts.contains_key(key));
            self.alerts.entry(key.clone()).or_default().insert((sighting.size.bps, victim.net));
        }
        self.attacks.insert(victim.clone(), (keys, sighting));
    }

    /// Takes the victim's open attack, or that it has none. Returns whether that changes [`Self::alerted`].
    pub fn set(&mut self, victim: &Victim, attack: Option<&AttackState>, now: Mono) -> bool {
        let old = self.attacks.remove(victim);
        if let Some((keys, old)) = &old {
            for key in keys {
                self.alerts.entry(key.clone()).or_default().remove(&(old.size.bps, victim.net));
            }
        }
        let (old_keys, old_id) = old.map_or((Vec::new(), None), |(keys, old)| (keys, Some(old.id)));
        let mut has_changed = old_id.is_some();
        if let Some(sighting) = attack.and_then(|attack| sighting(victim, attack)) {
            let scope = self.scope_for(&sighting, old_keys.last().map(|key| &key.scope), now);
            let is_critical = sighting.size.bps >= self.critical_bps;
            let key = AlertKey { region: victim.region.clone(), scope, is_critical };
            let is_same_attack = old_id.as_ref() == Some(&sighting.id);
            let earlier = old_keys.iter().filter(|earlier| is_same_attack && **earlier != key);
            let keys = Vec::from_iter(earlier.chain([&key]).cloned());
            has_changed = !is_same_attack || keys != old_keys;
            self.add(victim, keys, sighting);
        }
        for key in old_keys {
            if self.alerts[&key].is_empty() {
                self.alerts.remove(&key);
                self.revision += 1;
            }
        }
        has_changed
    }

    fn scope_for(&mut self, sighting: &Sighting, known: Option<&AlertScope>, now: Mono) -> AlertScope {
        let Sighting { victim, customer, size, .. } = sighting;
        let own = AlertScope::Victim { victim: *victim, customer: customer.clone() };
        let largest_bps = if now.since(self.largest.1) < RECENT { self.largest.0 } else { 0 };
        let scope = match known {
            None if self.victims.admit(*victim, now) => own,
            // A group that is firing pages nobody again. Each of these doubles the mark, so they are few.
            _ if size.bps >= self.critical_bps && size.bps / 2 > largest_bps => own,
            Some(known) => known.clone(),
            None if self.customers.admit(customer.clone(), now) => AlertScope::Customer(customer.clone()),
            None => AlertScope::Rest,
        };
        if matches!(scope, AlertScope::Victim { .. }) && size.bps > largest_bps {
            self.largest = (size.bps, now);
        }
        scope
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
