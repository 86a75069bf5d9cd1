//! What the judges of a region's cells say about whole links: the lease on calm, and floods with no victim.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwatch_model::finding::Finding;
use floodwatch_model::ids::CellId;
use floodwatch_model::link::Alarm;
use floodwatch_model::names::{CellName, RegionName};
use floodwatch_model::time::{CALM_BEFORE_CLEAR, LEASE, TICK, UnixMs};
use floodwatch_model::topology::Topology;
use floodwatch_model::verdict::{Evidence, FloodKind, Ruling};
use floodwatch_record::RegionState;

use crate::clock::Time;

/// Findings come each tick, so a flood that has had none for this long has stopped.
const STOPPED_AFTER: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Default)]
pub(crate) struct Links {
    /// For each configured cell, its unexpired clear findings merged over judges and ticks.
    calm: BTreeMap<CellName, Option<Finding>>,
    names: BTreeMap<CellId, CellName>,
    /// Former names. The judges of the revision before a rename still use them for a moment.
    renamed: BTreeMap<CellName, CellId>,
    /// Each cell's newest attack finding. It counts even in a cell that is not configured here yet.
    floods: BTreeMap<CellName, Finding>,
    /// The cells that have shown a flood in the present attack on whole links.
    hit: BTreeSet<CellName>,
}

impl Links {
    /// A cell that is renamed keeps its lease.
    pub(crate) fn set_cells(&mut self, topology: &Topology, region: &RegionName) {
        let names = topology.cells_of(region).map(|cell| (topology.cell_id(&cell.name), cell.name.clone()));
        let former = std::mem::replace(&mut self.names, names.collect());
        let mut old = std::mem::take(&mut self.calm);
        for (id, name) in &self.names {
            let calm = former.get(id).and_then(|was| old.remove(was)?);
            self.calm.insert(name.clone(), calm);
            self.renamed.extend(former.get(id).map(|was| (was.clone(), *id)));
        }
        self.renamed.retain(|was, id| self.names.contains_key(id) && !self.calm.contains_key(was));
    }

    pub(crate) fn forget_calm(&mut self) {
        self.calm.values_mut().for_each(|calm| *calm = None);
    }

    pub(crate) fn has_cells(&self) -> bool {
        !self.calm.is_empty()
    }

    pub(crate) fn on_finding(&mut self, finding: &Finding) {
        let cell = self.renamed.get(&finding.cell).map_or(&finding.cell, |id| &self.names[id]);
        match (finding.ruling, self.calm.get_mut(cell)) {
            (Ruling::Attack, _) => self.add_flood(finding),
            (Ruling::Clear, Some(Some(calm))) => extend_calm(calm, finding),
            (Ruling::Clear, Some(calm)) => *calm = Some(finding.clone()),
            (Ruling::Clear, None) => {}
        }
    }

    /// Within a tick the judge that hears most is believed, and one that names a kind before one that does not.
    fn add_flood(&mut self, finding: &Finding) {
        self.hit.insert(finding.cell.clone());
        let held = self.floods.entry(finding.cell.clone()).or_insert_with(|| finding.clone());
        let (seen, valid_until) = (held.seen.max(finding.seen), held.valid_until.max(finding.valid_until));
        let rank = |f: &Finding| ((f.seen + TICK).min(seen), f.evidence.kind.is_some(), f.evidence.pps);
        if rank(finding) >= rank(held) {
            *held = finding.clone();
        }
        held.valid_until = valid_until;
    }

    /// Drops the leases that have run out, so that no clock can revive them, and what was stamped before
    /// the clocks were set back.
    pub(crate) fn expire(&mut self, time: Time) {
        for calm in self.calm.values_mut() {
            calm.take_if(|calm| calm.valid_until <= time.earliest || time.is_future(calm.seen));
        }
        let matters = |flood: &Finding| flood.seen + CALM_BEFORE_CLEAR + LEASE > time.earliest;
        self.floods.retain(|_, flood| matters(flood) && !time.is_future(flood.seen));
    }

    fn flooded(&self, time: Time) -> impl Iterator<Item = &Finding> + Clone {
        self.floods.values().filter(move |flood| flood.seen + STOPPED_AFTER > time.best)
    }

    /// Whether a flood is going on now.
    pub(crate) fn is_flooded(&self, time: Time) -> bool {
        self.flooded(time).next().is_some()
    }

    /// The figures of the flooded cells, or of all if none is.
    pub(crate) fn evidence(&self, time: Time) -> Evidence {
        match self.flooded(time).next() {
            Some(_) => sum(self.flooded(time)),
            None => Evidence { kind: None, ..sum(self.calm.values().flatten()) },
        }
    }

    pub(crate) fn flood_lease(&self, time: Time) -> Option<UnixMs> {
        self.floods.values().filter(|flood| !time.is_future(flood.seen)).map(|flood| flood.valid_until).max()
    }

    /// The shortest of the cells' leases, or a cell that has none.
    pub(crate) fn calm_lease(&self, time: Time) -> Result<UnixMs, &CellName> {
        self.calm.iter().try_fold(UnixMs(u64::MAX), |shortest, (cell, calm)| match calm {
            Some(calm) if is_leased(calm, time) => Ok(shortest.min(calm.valid_until)),
            _ => Err(cell),
        })
    }

    /// Call it while no attack on whole links is open.
    pub(crate) fn forget_hits(&mut self) {
        self.hit.retain(|cell| self.floods.contains_key(cell));
    }

    /// What the judges of the links must know of the ledger. A cell with no baseline cannot be calm before it may learn
    /// one. So it may, as soon as the flood is over where it was.
    pub(crate) fn alarm(&self, state: &RegionState, time: Time) -> Alarm {
        let key = state.key_of(None).filter(|_| !self.is_over(time));
        key.map_or(Alarm::Closed, |key| Alarm::of(FloodKind::of(None, &state.open()[&key].profile.vectors)))
    }

    /// Whether it is known which cells were hit, and those have been calm for long enough. Any judge's attack finding
    /// restarts the wait, so one that hears less overrules no one.
    fn is_over(&self, time: Time) -> bool {
        let cells = self.calm.iter().filter(|(cell, _)| self.hit.contains(*cell));
        let cells = cells.map(|(_, calm)| calm.as_ref().filter(|calm| is_leased(calm, time)));
        let seen = cells.clone().map(|calm| Some(calm?.seen)).min().flatten();
        let since = cells.flatten().map(|calm| calm.since);
        let since = since.chain(self.floods.values().map(|flood| flood.seen)).max();
        seen.zip(since).is_some_and(|(seen, since)| seen >= since + CALM_BEFORE_CLEAR)
    }
}

/// The time can come back between two ticks, before `expire` has seen it.
fn is_leased(calm: &Finding, time: Time) -> bool {
    calm.valid_until > time.latest && !time.is_future(calm.seen)
}

/// Calm that leases cover without a gap is one stretch, whichever judges found it.
fn extend_calm(calm: &mut Finding, finding: &Finding) {
    let (earlier, later) = if finding.seen > calm.seen { (&*calm, finding) } else { (finding, &*calm) };
    let since = if later.since <= earlier.valid_until { earlier.since.min(later.since) } else { later.since };
    *calm = Finding { since, valid_until: calm.valid_until.max(finding.valid_until), ..later.clone() };
}

/// Sums, the largest distance, and the kind of the largest flood that has one.
fn sum<'a>(cells: impl Iterator<Item = &'a Finding> + Clone) -> Evidence {
    let cells = cells.map(|cell| &cell.evidence);
    let kind = cells.clone().max_by_key(|cell| (cell.kind.is_some(), cell.pps)).and_then(|cell| cell.kind);
    cells.fold(Evidence { kind, ..Evidence::default() }, |total, cell| Evidence {
        pps: total.pps.saturating_add(cell.pps),
        bps: total.bps.saturating_add(cell.bps),
        witnesses: total.witnesses.saturating_add(cell.witnesses),
        heard: total.heard.saturating_add(cell.heard),
        roster: total.roster.saturating_add(cell.roster),
        distance: total.distance.max(cell.distance),
        ..total
    })
}
