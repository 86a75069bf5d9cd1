//! A flood that is told of by itself, and not in a campaign.

use std::collections::BTreeMap;

use floodwatch_model::names::RegionName;
use serde::{Deserialize, Serialize};
use smol_str::{SmolStr, format_smolstr};

use super::notice::{Flood, Notice, Severity, Step};

#[derive(Debug, Serialize, Deserialize)]
pub struct Single {
    pub flood: Flood,
    /// Set if it has joined another region's incident, or once a restored ledger has given the flood another id.
    pub incident: Option<SmolStr>,
    /// The incident's latest flood in each other region. Each of those that is open is a `Single` too.
    #[serde(default)]
    pub elsewhere: BTreeMap<RegionName, Flood>,
    pub told_bps: u64,
    pub severity: Severity,
}

impl Single {
    pub fn learn_of(&mut self, other: &Self) {
        (self.told_bps, self.severity) =
            (self.told_bps.max(other.told_bps), self.severity.max(other.severity));
        self.elsewhere = other.floods();
        self.elsewhere.remove(&self.flood.region);
    }

    fn floods(&self) -> BTreeMap<RegionName, Flood> {
        self.elsewhere.clone().into_iter().chain([(self.flood.region.clone(), self.flood.clone())]).collect()
    }

    pub fn incident(&self) -> SmolStr {
        match (&self.incident, &self.flood.id) {
            (Some(incident), _) => incident.clone(),
            (None, Some(id)) => format_smolstr!("{id}-{}", self.flood.began_ms.0),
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
            floods: self.floods().into_values().collect(),
        }
    }
}
