//! What one revision means for the daemon: whose datagrams it takes, and where its reports go.

use std::sync::Arc;

use floodwatch_config::{Address, RouterEntry};
use floodwatch_flow::TunnelEnds;

use super::plan::{CellPlan, Plan};
use super::uplink::Uplink;
use crate::directory::{Directory, Place};
use crate::tracking;
use crate::tracking::Threads;

pub(super) struct Revision {
    pub(super) plan: Arc<Plan>,
    pub(super) directory: Directory,
    pub(super) uplinks: Vec<Arc<Uplink>>,
    /// The collector's plan. It names judges by their places among the uplinks.
    pub(super) tracking: tracking::Plan,
}

/// What a revision passes on to the next.
#[derive(Default)]
pub(super) struct Legacy {
    threads: Threads,
    ring_bytes: Option<u64>,
    uplinks: Vec<Arc<Uplink>>,
}

impl Revision {
    pub(super) fn first(plan: Plan, count: usize, ring_bytes: Option<u64>) -> Self {
        let threads = Threads { count, spread: Some(super::crew::spread) };
        Self::new(plan, Legacy { threads, ring_bytes, ..Legacy::default() })
    }

    pub(super) fn new(plan: Plan, legacy: Legacy) -> Self {
        let mut uplinks: Vec<Arc<Uplink>> = Vec::new();
        let mut uplink = |judge: &Address| {
            let fits = |uplink: &Arc<Uplink>| uplink.judge == *judge && uplink.dscp == plan.dscp;
            uplinks.iter().position(fits).unwrap_or_else(|| {
                let known = legacy.uplinks.iter().find(|uplink| fits(uplink)).cloned();
                uplinks.push(known.unwrap_or_else(|| Uplink::new(judge.clone(), plan.dscp).into()));
                uplinks.len() - 1
            })
        };
        let cell = |cell: &CellPlan| tracking::CellPlan {
            id: cell.id,
            tag: cell.tag,
            region: cell.region.clone(),
            roster: cell.roster,
            routers: cell.vantages().collect(),
            exports: cell.routers.iter().map(RouterEntry::export).collect(),
            judges: cell.judges.iter().map(&mut uplink).collect(),
        };
        let mut tracking = tracking::Plan {
            version: plan.version,
            key: plan.key.clone(),
            budget: plan.budget,
            tolerance: plan.tolerance,
            prefixes: plan.prefixes.clone(),
            expected: plan.expected.clone(),
            tunnel_ends: TunnelEnds::new(plan.tunnel_ends.iter().copied()).into(),
            threads: legacy.threads,
            ring_bytes: legacy.ring_bytes,
            lockstep_seed: None,
            cells: plan.cells.iter().map(cell).collect(),
        };
        // Seeds give only the uplinks.
        tracking.cells.retain(|cell| !cell.routers.is_empty());
        Self { directory: directory_of(&plan), plan: plan.into(), uplinks, tracking }
    }

    pub(super) fn legacy(&self) -> Legacy {
        let tracking::Plan { threads, ring_bytes, .. } = self.tracking;
        Legacy { threads, ring_bytes, uplinks: self.uplinks.clone() }
    }

    /// `judges` are places among the uplinks.
    pub(super) fn send(&self, judges: &[usize], datagram: &[u8]) {
        if !self.plan.lacks_prefixes {
            judges.iter().for_each(|&judge| self.uplinks[judge].send(datagram));
        }
    }

    pub(super) fn sender(&self) -> impl tracking::Uplinks {
        |judges, datagram| self.send(judges, datagram)
    }
}

fn directory_of(plan: &Plan) -> Directory {
    let mut directory = Directory::default();
    for (cell, CellPlan { routers, .. }) in (0..).zip(&plan.cells) {
        for (router, entry) in (0..).zip(routers) {
            entry
                .exporter
                .into_iter()
                .for_each(|it| directory.insert(it, entry.agent, Place { cell, router }));
        }
    }
    directory
}
