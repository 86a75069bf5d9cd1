//! A change between the whole topology and one that lacks its last cell, vantage or server.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_audit::{Expect, Span, Truth};
use floodwatch_model::topology::{Parts, Topology};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::{Plan, parts_of};
use crate::fault::{Harm, REJOIN};
use crate::time::{T0, draw_ms, ms};

const LONGEST_RESTART_MS: u64 = 200;
/// From one server's restart to the next one's.
pub const STEP: Duration = REJOIN.saturating_add(ms(LONGEST_RESTART_MS));

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    AddCell,
    RemoveCell,
    AddVantage,
    RemoveVantage,
    AddServer,
    RemoveServer,
}

use Change::*;

impl Change {
    pub fn draw(rng: &mut impl Rng) -> Self {
        *[AddCell, AddCell, RemoveCell, AddVantage, RemoveVantage, AddServer, RemoveServer]
            .choose(rng)
            .expect("not empty")
    }

    /// The (members, servers) that it can be made with.
    pub(super) fn servers(self) -> &'static [(usize, usize)] {
        if matches!(self, AddServer | RemoveServer) { &[(3, 4)] } else { &[(3, 3), (3, 4)] }
    }

    /// The (regions, cells in each) that it can be made with. An added cell may be a new region.
    pub(super) fn cells(self) -> &'static [(usize, usize)] {
        match self {
            AddCell => &[(1, 2), (2, 1)],
            RemoveCell => &[(1, 2)],
            _ => &[(1, 1)],
        }
    }

    /// A judge of the last cell goes first, so that a new cell is watched while most servers lack it.
    pub(super) fn add_to(self, plan: &mut Plan, rng: &mut impl Rng) {
        let whole = &plan.topology;
        let adds = matches!(self, AddCell | AddVantage | AddServer);
        let lesser = Arc::new(self.lesser(whole, if adds { 0 } else { 2 }));
        plan.revisions = if adds { vec![lesser, whole.clone()] } else { vec![whole.clone(), lesser] };
        let judges = &whole.cells()[whole.cells().len() - 1].judges;
        let mut order: Vec<_> = (0..whole.servers().len()).collect();
        order.shuffle(rng);
        order.sort_by_key(|&server| !judges.contains(&whole.servers()[server].name));
        for (server, turn) in order.into_iter().zip(0..) {
            let start = T0 + STEP * turn;
            let span = Span::new(start, start + draw_ms(rng, 1..LONGEST_RESTART_MS));
            plan.faults.push(plan.fault(server, Harm::Upgrade, span));
        }
    }

    fn lesser(self, whole: &Topology, revision: u64) -> Topology {
        let mut parts = Parts { revision, ..parts_of(whole) };
        let Parts { servers, cells, collectors, .. } = &mut parts;
        match self {
            AddCell | RemoveCell => drop(cells.pop()),
            AddVantage | RemoveVantage => drop(cells[0].roster.pop()),
            AddServer | RemoveServer => {
                let gone = servers.pop().expect("four servers").name;
                cells[0].judges.retain(|judge| *judge != gone);
            }
        }
        for collector in collectors.iter_mut() {
            collector
                .vantages
                .retain(|&it| cells.iter().flat_map(|cell| &cell.roster).any(|seat| seat.vantage == it));
        }
        collectors.retain(|collector| !collector.vantages.is_empty());
        parts.try_into().expect("a valid topology")
    }

    /// Nothing is owed for a part that is missing, and a new region has no verdict until a majority
    /// of the members know it.
    pub(super) fn add_to_truth(self, plan: &Plan, truth: &mut Truth) {
        // Only a member folds runs, and only those of cells that it has. The second server to restart is surely one.
        if self == AddCell && plan.topology.servers().len() > 3 {
            let early =
                truth.floods.iter_mut().filter(|flood| flood.span.start < T0 + STEP + ms(LONGEST_RESTART_MS));
            early.for_each(|flood| flood.expect = Expect::NotClear);
        }
        match self {
            AddCell | RemoveCell => truth.hindered.extend(truth.regions.last().cloned().zip(Some(plan.run))),
            AddServer | RemoveServer => truth.absent.push((3, plan.run)),
            AddVantage | RemoveVantage => {}
        }
    }
}
