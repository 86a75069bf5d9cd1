//! A flood that is told of by itself, and not in a campaign.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smol_str::{SmolStr, format_smolstr};

use super::mitigation::Told;
use super::notice::{Flood, Notice, Severity, Step};

/// Beyond so many floods, an incident forgets its smallest that is over, unless that was its first.
const MAX_FLOODS: usize = 16;

#[derive(Debug, Serialize, Deserialize)]
pub struct Single {
    pub flood: Flood,
    /// Set if it has joined another region's incident, or once a restored ledger has given the flood another id.
    pub incident: Option<SmolStr>,
    /// The incident's other floods, by their keys. Each of those that is open is a `Single` too.
    #[serde(default)]
    pub elsewhere: BTreeMap<SmolStr, Flood>,
    pub told_bps: u64,
    pub severity: Severity,
    #[serde(default = "Told::unrecorded")]
    pub told_mitigation: Told,
}

impl Single {
    pub fn learn_of(&mut self, other: &Self) {
        (self.told_bps, self.severity) =
            (self.told_bps.max(other.told_bps), self.severity.max(other.severity));
        self.elsewhere = other.floods();
        self.elsewhere.remove(&self.flood.key());
        let first_began_ms = self.elsewhere.values().map(|flood| flood.began_ms).min();
        let later = self.elsewhere.values().filter(|flood| Some(flood.began_ms) > first_began_ms);
        let smallest = later.filter(|flood| flood.ended_ms.is_some()).min_by_key(|flood| flood.peak_bps);
        if let Some(key) = smallest.filter(|_| self.elsewhere.len() >= MAX_FLOODS).map(Flood::key) {
            self.elsewhere.remove(&key);
        }
    }

    fn floods(&self) -> BTreeMap<SmolStr, Flood> {
        self.elsewhere.values().chain([&self.flood]).map(|flood| (flood.key(), flood.clone())).collect()
    }

    pub fn incident(&self) -> SmolStr {
        match (&self.incident, &self.flood.id) {
            (Some(incident), _) => incident.clone(),
            (None, Some(id)) => format_smolstr!("{id}-{}", self.flood.first_began().0),
            // Servers date an unconfirmed flood differently.
            (None, None) => self.flood.key(),
        }
    }

    pub fn notice(&self, event: Step) -> Notice {
        let Flood { id, customer, .. } = &self.flood;
        Notice {
            event,
            incident: self.incident(),
            severity: self.severity,
            campaign: false,
            confirmed: id.is_some(),
            count: 1 + self.elsewhere.len(),
            customers: customer.iter().len(),
            unprotected: None,
            floods: self.floods().into_values().collect(),
        }
    }
}
