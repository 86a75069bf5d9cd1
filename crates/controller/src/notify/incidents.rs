//! The incidents that another notifier has opened for the same people: a twin's, or that of a run whose folder is lost.
//!
//! Each notifier groups floods by when it hears of them, so it cannot work out another's incidents. Each therefore
//! reports its open ones, with the notice that would end them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodwatch_model::names::RegionName;
use floodwatch_model::time::UnixMs;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::Channel;
use super::floods::Open;
use super::notice::{Flood, Notice};
use crate::listing::Twin;

/// By their names.
pub type OpenIncidents = BTreeMap<SmolStr, OpenIncident>;

/// Those that other controllers report for one audience, by whether these are up.
#[derive(Debug, Default)]
pub struct TwinIncidents {
    pub up: OpenIncidents,
    pub down: OpenIncidents,
}

impl TwinIncidents {
    /// Where the older controller sends for both, the younger's incidents were never opened.
    pub fn of<'a>(twins: impl Iterator<Item = &'a Twin>, channel: &Channel) -> Self {
        let mut all = Self::default();
        for twin in twins.filter(|twin| twin.is_older || channel.receiver.is_none()) {
            let own = if twin.is_up { &mut all.up } else { &mut all.down };
            own.extend(decode(twin.incidents.get(&channel.audience)));
        }
        all
    }
}

pub fn decode(incidents: Option<&Arc<str>>) -> OpenIncidents {
    incidents.and_then(|json| serde_json::from_str(json).ok()).unwrap_or_default()
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenIncident {
    pub end: Notice,
    /// None of a campaign's floods that may be open began later.
    pub last_began_ms: UnixMs,
}

impl OpenIncident {
    pub fn named(end: Notice, last_began_ms: UnixMs) -> (SmolStr, Self) {
        (end.incident.clone(), Self { end, last_began_ms })
    }

    /// A campaign lists only its largest floods, so the others may lie anywhere.
    pub fn may_lie_in(&self, regions: &BTreeSet<RegionName>) -> bool {
        match self.end.campaign {
            true => !regions.is_empty(),
            false => self
                .end
                .floods
                .iter()
                .any(|flood| flood.ended_ms.is_none() && regions.contains(&flood.region)),
        }
    }

    pub fn is_over(&self, open: &Open, is_wanted: impl Fn(&Flood) -> bool) -> bool {
        match self.end.campaign {
            true => !open.values().any(|flood| flood.began_ms <= self.last_began_ms && is_wanted(flood)),
            false => !self.end.floods.iter().any(|flood| open.contains_key(&flood.key())),
        }
    }
}
