//! Stands in for the ledger: it records at once whatever the one judge says.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_audit::{Attack, Span, UnixUs};
use floodwatch_judge::{Judges, Output};
use floodwatch_model::attack::{Flood, Rate, Recorded, Vector, VictimNews};
use floodwatch_model::finding::Finding;
use floodwatch_model::link::Alarm;
use floodwatch_model::names::{CellName, RegionName};
use floodwatch_model::time::{CALM_BEFORE_CLEAR, UnixMs};
use floodwatch_model::topology::Topology;
use floodwatch_model::verdict::Ruling;
use ipnet::IpNet;

pub(super) struct Ledger {
    pub attacks: Vec<Attack>,
    /// Each time that a victim was listed as unconfirmed.
    pub listed: BTreeSet<(UnixUs, IpNet)>,
    /// Places in `attacks`.
    open: BTreeMap<(RegionName, IpNet), usize>,
    /// The cells whose whole links are flooded.
    flooded: BTreeMap<CellName, usize>,
    /// For each cell, when it had no valid finding, and when its last one runs out.
    gaps: BTreeMap<CellName, (Vec<Span>, UnixMs)>,
}

impl Ledger {
    pub fn new(topology: &Topology, judges: &mut Judges) -> Self {
        judges.regions().iter_mut().for_each(|judge| judge.set_alarm(Alarm::Closed));
        let gaps = topology.cells().iter().map(|cell| (cell.name.clone(), Default::default())).collect();
        Self {
            attacks: Vec::new(),
            listed: BTreeSet::new(),
            open: BTreeMap::new(),
            flooded: BTreeMap::new(),
            gaps,
        }
    }

    pub fn on_output(&mut self, now: UnixMs, output: Output, judges: &mut Judges) {
        match output {
            Output::Finding(finding) => self.on_finding(now, &finding, judges),
            Output::Victims(VictimNews { region, floods, calms, unconfirmed, .. }) => {
                let Some(judge) = judges.region(&region) else { return };
                self.listed.extend(unconfirmed.into_iter().flatten().map(|claim| (now.into(), claim.victim)));
                for calm in calms {
                    if let Some(place) = self.open.remove(&(region.clone(), calm.victim)) {
                        self.attacks[place].ended = Some(now.into());
                        judge.on_recorded(&Recorded::Ended { victim: calm.victim, at: calm.seen });
                    }
                }
                for flood in floods {
                    if self.record(now, &region, &flood) {
                        judge.on_recorded(&Recorded::Open(flood));
                    }
                }
            }
        }
    }

    /// Whether it begins an attack, or gives one a new vector.
    fn record(&mut self, now: UnixMs, region: &RegionName, flood: &Flood) -> bool {
        let Some(victim) = flood.victim else { return false };
        let mut around = std::iter::successors(Some(victim), IpNet::supernet);
        let Some(&place) = around.find_map(|net| self.open.get(&(region.clone(), net))) else {
            self.open.insert((region.clone(), victim), self.attacks.len());
            self.begin(now, region, Some(victim), flood.since, flood.vectors.clone(), flood.rate);
            return true;
        };
        let Attack { victim: named, vectors, peak, .. } = &mut self.attacks[place];
        if *named != Some(victim) {
            return false;
        }
        *peak = Rate { pps: peak.pps.max(flood.rate.pps), bps: peak.bps.max(flood.rate.bps) };
        let new: Vec<_> = flood.vectors.iter().filter(|vector| !vectors.contains(vector)).collect();
        vectors.extend(new.iter().copied());
        !new.is_empty()
    }

    fn begin(
        &mut self,
        now: UnixMs,
        region: &RegionName,
        victim: Option<IpNet>,
        began: UnixMs,
        vectors: Vec<Vector>,
        peak: Rate,
    ) {
        let (region, began, shown) = (region.clone(), began.into(), now.into());
        self.attacks.push(Attack { region, victim, vectors, began, shown, ended: None, peak });
    }

    fn on_finding(&mut self, now: UnixMs, finding: &Finding, judges: &mut Judges) {
        let Finding { region, cell, ruling, since, seen, .. } = finding;
        if let Some((gaps, until)) = self.gaps.get_mut(cell) {
            gaps.extend((*until < now).then(|| Span::new(*until, now)));
            *until = finding.valid_until.max(now).max(*until);
        }
        match (ruling, self.flooded.get(cell)) {
            (Ruling::Attack, None) => {
                self.flooded.insert(cell.clone(), self.attacks.len());
                self.begin(now, region, None, *since, Vec::new(), Rate::default());
            }
            (Ruling::Clear, Some(&place)) if seen.since(*since) >= CALM_BEFORE_CLEAR => {
                self.flooded.remove(cell);
                self.attacks[place].ended = Some(now.into());
            }
            _ => return,
        }
        let is_open = self.flooded.values().any(|&place| self.attacks[place].region == *region);
        let alarm = if is_open { Alarm::of(finding.evidence.kind) } else { Alarm::Closed };
        judges.region(region).into_iter().for_each(|judge| judge.set_alarm(alarm));
    }

    /// The share of cell-time in `run` with a valid finding.
    pub fn known(&self, run: Span) -> f64 {
        let all = self
            .gaps
            .values()
            .flat_map(|(gaps, until)| gaps.iter().copied().chain([Span::new(*until, run.end)]));
        let unknown_s: f64 = all.map(|gap| gap.overlap(run).length().as_secs_f64()).sum();
        1.0 - unknown_s / (run.length().as_secs_f64() * self.gaps.len() as f64)
    }
}
