//! The floods that judges have seen in one region, each with the interval that it lasted.

use std::cmp::Reverse;
use std::time::Duration;

use floodwatch_model::finding::Finding;
use floodwatch_model::time::{LEASE, TICK, UnixMs};
use floodwatch_model::verdict::Evidence;

/// The most prefixes that one verdict names. Those named first stay.
pub(crate) const MAX_TARGETS: usize = 256;
/// The most floods of one cell that wait for an alarm. One alarm covers them all, so more would
/// only add targets.
const MAX_PER_CELL: usize = 8;
/// Findings this close describe the same traffic: a flood takes a few ticks to reach every judge.
const MOMENT: Duration = Duration::from_millis(200);

/// A flood's kind and rates at one time.
#[derive(Clone, Debug)]
pub(crate) struct Figures {
    pub(crate) at: UnixMs,
    evidence: Evidence,
}

impl Figures {
    /// A judge that heard enough to name the kind is believed before one that did not.
    fn strength(&self) -> (bool, u64, u32) {
        (self.evidence.kind.is_some(), self.evidence.pps, self.evidence.witnesses)
    }
}

/// One flood in one cell, merged over judges and ticks. Its kind and rates may change while it lasts.
#[derive(Debug)]
pub(crate) struct Flood {
    /// Its whole interval, and every target that was ever named.
    pub(crate) whole: Finding,
    /// The strongest of its first moment, or else the earliest that this server heard.
    opening: Figures,
    pub(crate) latest: Figures,
}

impl Flood {
    /// For an alarm that follows a clear at `covered`.
    pub(crate) fn first_after(&self, covered: UnixMs) -> &Figures {
        if self.opening.at > covered { &self.opening } else { &self.latest }
    }

    /// With the figures of its `since`, since that dates a late alarm.
    pub(crate) fn relayed(&self, covered: UnixMs) -> Finding {
        let Figures { at, evidence } = self.first_after(covered);
        let evidence = Evidence { targets: self.whole.evidence.targets.clone(), ..evidence.clone() };
        Finding { since: date(self.whole.since, *at), evidence, ..self.whole.clone() }
    }

    fn extend(&mut self, finding: &Finding, figures: Figures) {
        let whole = &mut self.whole;
        whole.since = whole.since.min(finding.since);
        whole.seen = whole.seen.max(finding.seen);
        whole.valid_until = whole.valid_until.max(finding.valid_until);
        add_targets(&mut whole.evidence, &finding.evidence);
        let early = |f: &Figures| (Reverse(f.at.max(whole.since + MOMENT)), f.strength());
        if early(&figures) > early(&self.opening) {
            self.opening = figures.clone();
        }
        // Within a tick the judge that hears most is believed.
        let late = |f: &Figures| ((f.at + TICK).min(whole.seen), f.strength());
        if late(&figures) >= late(&self.latest) {
            self.latest = figures;
        }
    }
}

/// The onset, unless the earliest figures at hand are `measured` too long after it to describe it.
pub(crate) fn date(onset: UnixMs, measured: UnixMs) -> UnixMs {
    if measured <= onset + MOMENT { onset } else { measured }
}

/// Sorted by cell, then by arrival.
#[derive(Debug, Default)]
pub(crate) struct Floods(Vec<Flood>);

impl Floods {
    /// The finding's figures are those of the time `at`.
    pub(crate) fn add(&mut self, finding: &Finding, at: UnixMs) {
        let figures = Figures { at, evidence: Evidence { targets: Vec::new(), ..finding.evidence } };
        let start = self.0.partition_point(|flood| flood.whole.cell < finding.cell);
        let end = self.0.partition_point(|flood| flood.whole.cell <= finding.cell);
        if let Some(flood) = self.0[start..end].iter_mut().rfind(|flood| touch(&flood.whole, finding)) {
            return flood.extend(finding, figures);
        }
        self.0.insert(end, Flood { whole: finding.clone(), opening: figures.clone(), latest: figures });
        if end - start == MAX_PER_CELL {
            // The first dates the alarm, and the last holds off the clear.
            self.0.remove(start + 1);
        }
    }

    pub(crate) fn retain(&mut self, keep: impl Fn(&Finding) -> bool) {
        self.0.retain(|flood| keep(&flood.whole));
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Flood> + Clone {
        self.0.iter()
    }
}

/// Whether two findings of one cell are of the same flood.
pub(crate) fn touch(a: &Finding, b: &Finding) -> bool {
    a.since <= b.seen + LEASE && b.since <= a.seen + LEASE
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

/// A region's evidence from its cells': sums, the largest distance, and the kind of the largest flood
/// that has one.
pub(crate) fn sum<'a>(cells: impl Iterator<Item = &'a Evidence> + Clone) -> Evidence {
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

/// The evidence for an alarm over `floods`, which are sorted by cell: those of their `figures` that
/// describe `time`, and all their targets on top of those `named` so far.
pub(crate) fn evidence(
    floods: &[&Flood],
    figures: impl Fn(&Flood) -> &Figures,
    time: UnixMs,
    named: Option<&Evidence>,
) -> Evidence {
    let cells = floods.chunk_by(|a, b| a.whole.cell == b.whole.cell).filter_map(|cell| {
        let all = cell.iter().map(|flood| figures(flood));
        all.filter(|f| f.at <= time + MOMENT && time <= f.at + MOMENT).max_by_key(|f| f.strength())
    });
    let mut total = sum(cells.map(|figures| &figures.evidence));
    for evidence in named.into_iter().chain(floods.iter().map(|flood| &flood.whole.evidence)) {
        add_targets(&mut total, evidence);
    }
    total
}

#[cfg(test)]
mod tests {
    use floodwatch_model::verdict::{FloodKind, Ruling};

    use super::*;

    #[test]
    fn a_finding_with_no_kind_hides_no_kind_that_another_names() {
        let at = UnixMs(1000);
        let finding = |cell: &str, kind, pps| Finding {
            region: "r".parse().unwrap(),
            cell: cell.parse().unwrap(),
            ruling: Ruling::Attack,
            since: at,
            seen: at,
            valid_until: at + LEASE,
            evidence: Evidence { kind, pps, ..Evidence::default() },
        };
        for other_cell in ["a", "b"] {
            let mut floods = Floods::default();
            floods.add(&finding("a", None, 900), at);
            floods.add(&finding(other_cell, Some(FloodKind::Syn), 800), at);
            let floods: Vec<_> = floods.iter().collect();
            assert_eq!(evidence(&floods, |flood| &flood.opening, at, None).kind, Some(FloodKind::Syn));
            assert_eq!(evidence(&floods, |flood| &flood.latest, at, None).kind, Some(FloodKind::Syn));
        }
    }
}
