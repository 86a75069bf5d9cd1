//! The floods that judges have seen in one region, each with the interval that it lasted.

use floodwatch_model::finding::Finding;
use floodwatch_model::time::LEASE;
use floodwatch_model::verdict::Evidence;

/// The most prefixes that one verdict names. Those named first stay.
pub(crate) const MAX_TARGETS: usize = 256;
/// The most floods of one cell that wait for an alarm. One alarm covers them all, so more would
/// only add targets.
const MAX_PER_CELL: usize = 8;

/// One attack finding for each flood, merged over judges and ticks. Sorted by cell, then by arrival.
#[derive(Debug, Default)]
pub(crate) struct Floods(Vec<Finding>);

impl Floods {
    pub(crate) fn add(&mut self, finding: &Finding) {
        let start = self.0.partition_point(|flood| flood.cell < finding.cell);
        let end = self.0.partition_point(|flood| flood.cell <= finding.cell);
        let touches =
            |flood: &&mut Finding| finding.since <= flood.seen + LEASE && flood.since <= finding.seen + LEASE;
        if let Some(flood) = self.0[start..end].iter_mut().rfind(touches) {
            return extend(flood, finding);
        }
        self.0.insert(end, finding.clone());
        if end - start == MAX_PER_CELL {
            // The first dates the alarm, and the last holds off the clear.
            self.0.remove(start + 1);
        }
    }

    pub(crate) fn retain(&mut self, keep: impl Fn(&Finding) -> bool) {
        self.0.retain(keep);
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Finding> + Clone {
        self.0.iter()
    }
}

/// Keeps the figures of the flood's peak, and every target that was ever named.
fn extend(flood: &mut Finding, finding: &Finding) {
    flood.since = flood.since.min(finding.since);
    flood.seen = flood.seen.max(finding.seen);
    flood.valid_until = flood.valid_until.max(finding.valid_until);
    let (held, new) = (&mut flood.evidence, &finding.evidence);
    if (new.pps, new.witnesses) > (held.pps, held.witnesses) {
        *held = Evidence { targets: std::mem::take(&mut held.targets), ..new.clone() };
    }
    add_targets(held, new);
}

/// Returns whether any was added.
pub(crate) fn add_targets(to: &mut Evidence, from: &Evidence) -> bool {
    let before = to.targets.len();
    for target in &from.targets {
        if let Err(place) = to.targets.binary_search(target)
            && to.targets.len() < MAX_TARGETS
        {
            to.targets.insert(place, *target);
        }
    }
    to.targets.len() > before
}

/// A region's evidence from its cells': sums, the largest distance, and the kind of the largest flood.
pub(crate) fn sum<'a>(cells: impl Iterator<Item = &'a Evidence> + Clone) -> Evidence {
    let kind = cells.clone().max_by_key(|cell| cell.pps).and_then(|cell| cell.kind);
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

/// The evidence for an alarm over `floods`, which are sorted by cell, on top of the targets `named` so far.
pub(crate) fn evidence(floods: &[&Finding], named: Option<&Evidence>) -> Evidence {
    let cells = floods.chunk_by(|a, b| a.cell == b.cell);
    let mut total =
        sum(cells.filter_map(|cell| cell.iter().map(|flood| &flood.evidence).max_by_key(|e| e.pps)));
    for evidence in named.into_iter().chain(floods.iter().map(|flood| &flood.evidence)) {
        add_targets(&mut total, evidence);
    }
    total
}
