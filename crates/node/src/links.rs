//! What the judges of a region's cells say about whole links: the lease on calm, and floods with no victim.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwatch_model::attack::{Basis, Flood, Rate, Vector};
use floodwatch_model::finding::Finding;
use floodwatch_model::ids::CellId;
use floodwatch_model::link::Alarm;
use floodwatch_model::names::{CellName, RegionName};
use floodwatch_model::time::{CALM_BEFORE_CLEAR, LEASE, TICK, UnixMs};
use floodwatch_model::topology::Topology;
use floodwatch_model::verdict::{Evidence, FloodKind, Ruling};
use floodwatch_record::{Begin, Head, RegionState};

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
    /// The cells that have shown a flood, and no long calm since.
    unsettled: BTreeSet<CellName>,
    /// The cells that have shown a flood in the present attack on whole links.
    hit: BTreeSet<CellName>,
    /// The cells that have no finding only because their routers export cached flows. No end waits for them.
    cached: BTreeSet<CellName>,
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

    pub(crate) fn set_cached(&mut self, is_cached: impl Fn(&CellName) -> bool) {
        let silent = self.calm.iter().filter(|(_, calm)| calm.is_none()).map(|(cell, _)| cell);
        self.cached = silent.filter(|cell| is_cached(cell)).cloned().collect();
    }

    pub(crate) fn has_cells(&self) -> bool {
        !self.calm.is_empty()
    }

    /// Returns the region's flood, if the finding is of one.
    pub(crate) fn on_finding(&mut self, finding: &Finding) -> Option<Flood> {
        let cell = self.renamed.get(&finding.cell).map_or(&finding.cell, |id| &self.names[id]);
        match (finding.ruling, self.calm.get_mut(cell)) {
            (Ruling::Attack, _) => return self.add_flood(finding),
            (Ruling::Clear, Some(Some(calm))) => extend_calm(calm, finding),
            (Ruling::Clear, Some(calm)) => *calm = Some(finding.clone()),
            (Ruling::Clear, None) => {}
        }
        None
    }

    /// Within a tick the judge that hears most is believed, and one that names a kind before one that does not.
    fn add_flood(&mut self, finding: &Finding) -> Option<Flood> {
        self.unsettled.insert(finding.cell.clone());
        self.hit.insert(finding.cell.clone());
        let held = self.floods.entry(finding.cell.clone()).or_insert_with(|| finding.clone());
        let (seen, valid_until) = (held.seen.max(finding.seen), held.valid_until.max(finding.valid_until));
        let rank = |f: &Finding| ((f.seen + TICK).min(seen), f.evidence.kind.is_some(), f.evidence.pps);
        if rank(finding) >= rank(held) {
            *held = finding.clone();
        }
        held.valid_until = valid_until;
        let cells = self.floods.values().filter(|other| other.cell != finding.cell && near(other, finding));
        flood_of(cells.chain([finding]))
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

    /// The flood that is going on now, summed over its cells.
    pub(crate) fn flood(&self, time: Time) -> Option<Flood> {
        flood_of(self.flooded(time))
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

    /// Whether every cell has a finding of either kind.
    pub(crate) fn are_heard(&self, time: Time) -> bool {
        let is_fresh = |finding: &Finding| finding.valid_until > time.latest;
        let is_heard = |(cell, calm): (_, &Option<_>)| calm.iter().chain(self.floods.get(cell)).any(is_fresh);
        self.has_cells() && self.calm.iter().all(is_heard)
    }

    /// Until when the cells that last showed a flood have been calm, if for long enough. All must be if it is not
    /// known which those were. It needs no time, so that a server which is alone can tell that a kept flood is over.
    pub(crate) fn settle(&mut self) -> Option<UnixMs> {
        let counts = |cell: &CellName| {
            self.unsettled.is_empty() && !self.cached.contains(cell) || self.unsettled.contains(cell)
        };
        let until = self.calm.iter().filter(|(cell, _)| counts(cell)).map(|(cell, calm)| {
            let since = calm.as_ref()?.since.max(self.floods.get(cell).map_or(UnixMs(0), |flood| flood.seen));
            Some(calm.as_ref()?.seen).filter(|&seen| seen >= since + CALM_BEFORE_CLEAR)
        });
        let until = until.min().flatten();
        if until.is_some() || !self.calm.keys().any(counts) {
            self.unsettled.clear();
        }
        until
    }

    /// Call it while no attack on whole links is open.
    pub(crate) fn forget_hits(&mut self) {
        self.hit.retain(|cell| self.floods.contains_key(cell));
    }

    /// Since when the cells that were hit have been calm, if it is known which, and that is long enough.
    pub(crate) fn over_since(&self, time: Time) -> Option<UnixMs> {
        Some(self.calm_of(time, |cell| self.hit.contains(cell))?.0)
    }

    /// What the judges of the links must know of the ledger. A cell with no baseline cannot be calm before it may learn
    /// one. So it may, as soon as the flood is over where it was.
    pub(crate) fn alarm(&self, state: &RegionState, time: Time) -> Alarm {
        let key = state.key_of(None).filter(|_| self.over_since(time).is_none());
        key.map_or(Alarm::Closed, |key| Alarm::of(FloodKind::of(None, &state.open()[&key].profile.vectors)))
    }

    /// When the flood was over, and until when every cell was calm, if that was long enough for an end.
    pub(crate) fn long_calm(&self, time: Time) -> Option<(UnixMs, UnixMs)> {
        let (since, until) =
            self.calm_of(time, |cell| !self.cached.contains(cell) || self.hit.contains(cell))?;
        Some((self.over_since(time).unwrap_or(since), until))
    }

    /// Any judge's attack finding restarts the wait, so one that hears less overrules no one.
    fn calm_of(&self, time: Time, counts: impl Fn(&CellName) -> bool) -> Option<(UnixMs, UnixMs)> {
        let cells = self.calm.iter().filter(|(cell, _)| counts(cell));
        let cells = cells.map(|(_, calm)| calm.as_ref().filter(|calm| is_leased(calm, time)));
        let seen = cells.clone().map(|calm| Some(calm?.seen)).min()??;
        let since = cells.flatten().map(|calm| calm.since);
        let since = since.chain(self.floods.values().map(|flood| flood.seen)).max()?;
        (seen >= since + CALM_BEFORE_CLEAR).then_some((since, seen))
    }
}

/// The time can come back between two ticks, before `expire` has seen it.
fn is_leased(calm: &Finding, time: Time) -> bool {
    calm.valid_until > time.latest && !time.is_future(calm.seen)
}

fn near(a: &Finding, b: &Finding) -> bool {
    a.seen <= b.seen + STOPPED_AFTER && b.seen <= a.seen + STOPPED_AFTER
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

fn flood_of<'a>(cells: impl Iterator<Item = &'a Finding> + Clone) -> Option<Flood> {
    let since = cells.clone().map(|cell| cell.since).min()?;
    let seen = cells.clone().map(|cell| cell.seen).max()?;
    Some(Flood { since, seen, ..flood_from(&sum(cells)) })
}

/// A flood with no victim and no dates.
pub(crate) fn flood_from(evidence: &Evidence) -> Flood {
    let vector = evidence.kind.map(|kind| match kind {
        FloodKind::Udp | FloodKind::Carpet => Vector::Udp,
        FloodKind::Syn => Vector::Syn,
        FloodKind::Amplification => Vector::Reflection,
        FloodKind::Volume => Vector::Volume,
    });
    Flood {
        victim: None,
        customer: None,
        vectors: vector.into_iter().collect(),
        source_ports: Vec::new(),
        basis: Basis::Links,
        routers: evidence.witnesses,
        entrances: Vec::new(),
        rate: Rate { pps: evidence.pps, bps: evidence.bps },
        cells: Vec::new(),
        is_slow: false,
        since: UnixMs(0),
        seen: UnixMs(0),
    }
}

/// Each target of an alarm that format 1 left open becomes an attack, which its judges can then end.
pub(crate) fn attacks_of_format_1(head: &Head, now: UnixMs) -> Vec<Begin> {
    let evidence = Evidence::from(head.summary.clone());
    let whole = Flood { since: head.epoch.start().min(now), ..flood_from(&evidence) };
    let parts = evidence.targets.len().max(1) as u64;
    let rate = Rate { pps: evidence.pps / parts, bps: evidence.bps / parts };
    let part = |&target| Flood { victim: Some(target), basis: Basis::Cell, rate, ..whole.clone() };
    let floods = evidence.targets.iter().map(part).chain(evidence.targets.is_empty().then(|| whole.clone()));
    floods.map(|flood| Begin::of(&flood)).collect()
}
