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

use super::floods::Open;
use super::notice::{Flood, Notice};
use crate::listing::Twin;

/// By their names.
pub type OpenIncidents = BTreeMap<SmolStr, OpenIncident>;

/// Those that other controllers report for one audience.
#[derive(Debug, Default)]
pub struct TwinIncidents {
    /// Those that the service may have open, and whose end this controller can see, by whether their twins are up.
    pub up: OpenIncidents,
    pub down: OpenIncidents,
    /// Those that go on in a region which only the twin follows. Nobody else may end them.
    pub beyond: BTreeSet<SmolStr>,
    /// All that twins which are up will end, whoever has opened them.
    pub known_to_twins: BTreeSet<SmolStr>,
}

impl TwinIncidents {
    /// This controller follows the `regions`. Where the older one sends for both, which is if the service `is_shared`, the
    /// younger's incidents were never opened, but for those that it has told alone.
    pub fn of<'a>(
        twins: impl Iterator<Item = &'a Twin>,
        audience: &str,
        is_shared: bool,
        regions: &BTreeSet<RegionName>,
    ) -> Self {
        let mut all = Self::default();
        for twin in twins {
            for (name, incident) in decode(twin.incidents.get(audience)) {
                all.known_to_twins.extend(twin.is_up.then(|| name.clone()));
                let runs_beyond =
                    |flood: &Flood| flood.ended_ms.is_none() && !regions.contains(&flood.region);
                if twin.sees_more && (incident.end.campaign || incident.end.floods.iter().any(runs_beyond)) {
                    all.beyond.insert(name);
                } else if twin.is_older || !is_shared || !twin.is_up && incident.is_told_alone {
                    if twin.is_up { &mut all.up } else { &mut all.down }.insert(name, incident);
                }
            }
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
    /// Whether its notifier has only taken it on from another.
    #[serde(default)]
    pub is_adopted: bool,
    /// Whether its notifier has sent its beginning, and no twin is known to have it.
    #[serde(default)]
    pub is_told_alone: bool,
}

impl OpenIncident {
    pub fn named(end: Notice, last_began_ms: UnixMs) -> (SmolStr, Self) {
        (end.incident.clone(), Self { end, last_began_ms, is_adopted: false, is_told_alone: false })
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

    /// Whether it is that flood's own incident, and the flood was running.
    pub fn is_about(&self, flood: &Flood) -> bool {
        let is_that =
            |own: &Flood| (own.key(), own.victim, own.ended_ms) == (flood.key(), flood.victim, None);
        !self.end.campaign && self.end.floods.iter().any(is_that)
    }

    pub fn is_over(&self, open: &Open, is_wanted: impl Fn(&Flood) -> bool) -> bool {
        match self.end.campaign {
            true => !open.values().any(|flood| flood.began_ms <= self.last_began_ms && is_wanted(flood)),
            false => !self.end.floods.iter().any(|flood| open.contains_key(&flood.key())),
        }
    }
}
