//! One server's judges of scripted reports.

use std::collections::BTreeMap;

use floodwatch_judge::links::{self, MAX_CLOCK_SKEW};
use floodwatch_judge::{Output, Vouched};
use floodwatch_model::link::{AXES, Axis, FULL_SCORE, LinkReport, Rise, pack_scores};
use floodwatch_model::names::{CellName, RegionName, ServerName};
use floodwatch_model::run::BatchId;
use floodwatch_model::time::{LEASE, Mono, Now, UnixMs};
use floodwatch_model::topology::{Cell, Topology};
use floodwatch_model::view::CellView;

use super::owner::{Body, Page};

#[derive(Clone, Default)]
pub struct Judges {
    cells: Vec<(Cell, links::Judge)>,
    vouched: BTreeMap<(CellName, usize), Vouched>,
}

impl Judges {
    /// Keeps the judges of cells that have not changed.
    pub fn configure(&mut self, topology: &Topology, me: &ServerName) {
        let old = std::mem::take(&mut self.cells);
        let judge = |cell: &Cell| {
            let same = old.iter().find(|(own, _)| own.roster == cell.roster).map(|(_, judge)| judge.clone());
            (cell.clone(), same.unwrap_or_else(|| links::Judge::new(cell, topology.tolerance())))
        };
        self.cells = topology.cells_judged_by(me).map(judge).collect();
    }

    pub fn has(&self, cell: &CellName) -> bool {
        self.cells.iter().any(|(own, _)| own.name == *cell)
    }

    /// `is_held` says whether the ledger holds a batch of a region.
    pub fn on_page(&mut self, now: Now, page: &Page, is_held: impl Fn(&RegionName, BatchId) -> bool) {
        let Body::Links { twin, axis, calm } = page.body else { return };
        let Some((place, stamp)) = self.admit(now, &page.cell, page.stamp) else { return };
        let vouched = self.vouched.entry((page.cell.clone(), twin)).or_default();
        let calm_until = vouched.on_page(stamp, calm, |batch| is_held(&self.cells[place].0.region, batch));
        self.on_links(now, place, twin, if axis.is_some() { stamp } else { stamp.min(calm_until) }, axis);
    }

    /// Gives the cell's place, and the time from which a fresh report counts.
    fn admit(&self, now: Now, cell: &CellName, stamp: UnixMs) -> Option<(usize, UnixMs)> {
        let is_fresh = now.wall.since(stamp) < LEASE && stamp.since(now.wall) <= MAX_CLOCK_SKEW;
        let place = self.cells.iter().position(|(own, _)| own.name == *cell)?;
        is_fresh.then_some((place, stamp.min(now.wall)))
    }

    fn on_links(&mut self, now: Now, place: usize, twin: usize, end: UnixMs, axis: Option<Axis>) {
        let mut scores = [0; AXES];
        axis.into_iter().for_each(|axis| scores[axis as usize] = FULL_SCORE);
        let word = LinkReport::Voting {
            anomalous: axis.map_or(0, |axis| axis.bit()),
            scores: pack_scores(scores),
            rises: [Rise::NONE; 2],
        };
        let (cell, links) = &mut self.cells[place];
        (0..cell.roster.len()).for_each(|seat| links.on_report(now, twin, seat, end, word));
    }

    pub fn poll(&mut self, now: Now, each: impl FnMut(Output)) {
        self.cells.iter_mut().filter_map(|(_, judge)| judge.poll(now)).map(Output::Finding).for_each(each);
    }

    pub fn views(&mut self, now: Now) -> Vec<CellView> {
        self.cells.iter_mut().map(|(_, judge)| judge.view(now)).collect()
    }

    pub fn next_poll(&self) -> Option<Mono> {
        self.cells.iter().map(|(_, judge)| judge.next_poll()).min()
    }
}
