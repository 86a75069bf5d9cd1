//! A group as earlier versions of the configuration had it. A replay judges each time by the version that was in force.

use std::sync::Arc;

use floodwatch_model::keys::Sender;
use floodwatch_model::time::{Now, UnixMs};
use floodwatch_model::topology::Topology;
use floodwatch_relay::{Gap, Source};
use floodwatch_stream::time::Ms;
use floodwatch_tracker::Roster;

use super::books::time;
use super::{Setup, SourceName};
use crate::Charge;

/// The versions that the server has had, oldest first, each with until when it was in force by the monotonic clock.
#[derive(Default)]
pub(crate) struct Past(Vec<(Arc<Topology>, Ms)>);

impl Past {
    pub fn new(now: Now, versions: &[(Arc<Topology>, UnixMs)]) -> Self {
        Self(versions.iter().map(|(topology, until)| (topology.clone(), time(now, *until))).collect())
    }

    /// None for the latest time. Before the oldest version it gives that one, whose number the runs then bear.
    pub fn at(&self, time: Ms) -> Option<&Topology> {
        self.0.iter().find(|&&(_, until)| time < until).map(|(topology, _)| &**topology)
    }

    /// The group at the start of the gap. A replay has one roster, so this ends the gap where that changed.
    pub fn setup_for(&self, gap: &mut Gap, present: &Setup) -> Setup {
        let at = |time| self.at(time).map_or_else(|| present.clone(), |topology| present.as_of(topology));
        let first = at(gap.time.start);
        let mut changes =
            self.0.iter().map(|&(_, at)| at).filter(|&at| gap.time.start < at && at < gap.time.end);
        gap.time.end = changes.find(|&change| !at(change).has_routers_of(&first)).unwrap_or(gap.time.end);
        first
    }
}

impl Setup {
    /// It keeps the present sources in their places, since no others can be asked.
    fn as_of(&self, topology: &Topology) -> Self {
        if topology.version() == self.charge.version {
            return self.clone();
        }
        let (prefixes, expected) = (topology.prefixes().clone(), topology.expected().clone());
        let mut charge = Charge { version: topology.version(), prefixes, expected, ..self.charge.clone() };
        let Some(cell) =
            topology.cells().iter().find(|cell| self.cell() == Some(topology.cell_id(&cell.name)))
        else {
            return Self { charge, ..self.clone() };
        };
        let routers = Vec::from_iter(cell.roster.iter().map(|seat| seat.vantage));
        let source = |(name @ (_, sender), source): &(SourceName, Source)| {
            let collector = topology.collectors().iter().find(|it| *sender == Sender::Collector(it.id));
            let heard = collector.map_or(&source.routers, |it| &it.vantages);
            let routers = heard.iter().copied().filter(|it| routers.binary_search(it).is_ok()).collect();
            (*name, Source { routers, ..*source })
        };
        let sources = self.sources.iter().map(source).collect();
        charge.roster = Roster { routers, tolerance: topology.tolerance() };
        Self { charge, sources, seed: self.seed }
    }

    fn has_routers_of(&self, other: &Self) -> bool {
        (&self.sources, &self.charge.roster) == (&other.sources, &other.charge.roster)
    }
}
