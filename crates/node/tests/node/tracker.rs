//! Stands in for the trackers inside one server's judges. It makes runs of the floods that a [`Judge`] is given.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::attack::Rate;
use floodwatch_model::ids::GroupId;
use floodwatch_model::names::{CellName, VantageId};
use floodwatch_model::run::{
    Boot, Handover, Incarnation, JudgeId, Owner, Period, Run, RunId, RunState, Size, SizeNow, TrackerNews,
    Versions, Watch, Witness,
};
use floodwatch_model::time::{CALM_BEFORE_CLEAR, Mono, Now, UnixMs};
use floodwatch_node::Node;
use ipnet::IpNet;

use crate::judge::{Flood, Judge, east};

#[derive(Default)]
pub struct Tracker {
    runs: BTreeMap<(IpNet, GroupId), Run>,
    adopted: BTreeMap<(IpNet, GroupId), (Handover, UnixMs)>,
    hears_since: Option<UnixMs>,
    last_number: u64,
}

/// An owner's word that it has heard the cell for so long, up to now.
pub fn watched(node: &Node, now: Now, cell: &CellName, length: Duration) -> Watch {
    let until = reading(now.mono);
    Watch::new(
        node.topology().cell_id(cell),
        Period { from: until - length, until },
        node.topology().version(),
    )
}

impl Tracker {
    pub fn adopt(&mut self, now: Mono, handover: Handover) {
        let Some(victim) = handover.victim else { return };
        self.adopted.entry((victim, handover.group)).or_insert((handover, reading(now)));
    }

    /// `stamp` is the time by the clock that dates the judge's floods.
    pub fn poll(&mut self, now: Mono, stamp: UnixMs, judge: &Judge, node: &Node) -> TrackerNews {
        let mut news = TrackerNews {
            region: east(),
            boot: Boot(0),
            stamp,
            runs: Vec::new(),
            sizes: Vec::new(),
            watched: Vec::new(),
            debts: None,
            next_look: None,
            played_at_ms: None,
        };
        let (now, topology) = (reading(now), node.topology());
        self.hears_since =
            (!judge.is_deaf && judge.held_by.is_none() && (!judge.links.is_empty() || self.last_number > 0))
                .then(|| self.hears_since.unwrap_or(now));
        for (&victim, flood) in &judge.floods {
            for (vantage, rate) in parts(flood) {
                let cell = topology.seat(vantage).map_or(&topology.cells()[0], |(cell, _)| cell);
                let vantage = cell.roster[0].vantage;
                let group = GroupId::Cell(topology.cell_id(&cell.name));
                let mut run =
                    self.runs.remove(&(victim, group)).filter(Run::is_active).unwrap_or_else(|| Run {
                        confirmed_at: now,
                        baseline: Some(Rate::default()),
                        ..Run::new(self.next_id(), group, Some(victim), now - stamp.since(flood.since))
                    });
                let size = Size { sure: rate, reported: rate };
                (run.last_seen_at, run.routers, run.is_slow) = (now, flood.routers, flood.is_slow);
                run.vectors |= flood.vectors.iter().copied().collect();
                run.source_ports.clone_from(&flood.source_ports);
                run.sizes.record(now, size);
                let entrances = flood.entrances.iter().map(|entrance| entrance.vantage);
                let witnesses = if cell.roster.len() > 1 { entrances.collect() } else { vec![vantage] };
                run.witnesses = witnesses
                    .into_iter()
                    .map(|vantage| Witness { vantage, pps: rate.pps, baseline_pps: 0 })
                    .collect();
                run.judged_under =
                    Versions { config: topology.version(), maintenance: node.maintenance().number };
                news.sizes.push(SizeNow::new(run.id.number, size));
                news.runs.push(run.clone());
                self.runs.insert((victim, group), run);
            }
        }
        let is_heard = |group| {
            judge.links.keys().any(|cell| GroupId::Cell(topology.cell_id(&cell.parse().unwrap())) == group)
        };
        self.adopted
            .retain(|&(_, group), _| is_heard(group) || judge.hears == Some("e1") || self.last_number > 0);
        self.end_runs(now, &mut news.runs);
        news
    }

    fn end_runs(&mut self, now: UnixMs, told: &mut Vec<Run>) {
        let hears_since = self.hears_since;
        let calm_after = |at: UnixMs| {
            Some(Period { from: at.max(hears_since?), until: now })
                .filter(|calm| calm.length() >= CALM_BEFORE_CLEAR)
        };
        self.adopted.retain(|key, _| !self.runs.contains_key(key));
        for run in self.runs.values_mut().filter(|run| run.last_seen_at < now) {
            match calm_after(run.last_seen_at) {
                Some(calm) => run.state = RunState::Closed { calm },
                None if hears_since.is_none() => run.state = RunState::Unheard,
                None => run.sizes.record(run.last_seen_at, Size::default()),
            }
            told.push(run.clone());
        }
        self.runs.retain(|_, run| run.calm().is_none());
        for (key, (handover, at)) in std::mem::take(&mut self.adopted) {
            match calm_after(at) {
                Some(calm) => told.push(handover.absent(self.next_id(), calm)),
                None => _ = self.adopted.insert(key, (handover, at)),
            }
        }
    }

    fn next_id(&mut self) -> RunId {
        self.last_number += 1;
        RunId { by: Incarnation { owner: Owner::Judge(JudgeId(0)), boot: Boot(0) }, number: self.last_number }
    }
}

/// Its size in each cell, by a router of that cell. One that no cell has stands for the first.
fn parts(flood: &Flood) -> Vec<(VantageId, Rate)> {
    match &flood.cells[..] {
        [] => vec![(flood.entrances.first().map_or(VantageId(0), |first| first.vantage), flood.rate)],
        cells => cells.iter().map(|part| (part.cell, part.rate)).collect(),
    }
}

fn reading(now: Mono) -> UnixMs {
    TrackerNews::clock().date(now)
}
