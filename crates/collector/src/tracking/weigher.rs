//! The half of a cell that weighs: its owner, and what that is told apart from traffic.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwatch_model::groups::PrefixList;
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::run::{Handover, Receipt, Run, RunId};
use floodwatch_model::time::Mono;
use floodwatch_model::wire::note::Maintenance;
use floodwatch_owner::{Charge, Findings, Owner};
use floodwatch_tracker::{Decided, Roster};

use super::{CellPlan, Plan};

/// What the weigher is told, apart from traffic. It is all of the present, so it waits while a backlog is played.
pub(super) enum Notice {
    /// With when its note came.
    Maintenance(Mono, Maintenance),
    /// The list of this version of the configuration.
    Prefixes(u64, Arc<PrefixList>),
    Receipt(RegionName, Receipt),
    Handover(Handover),
}

pub(super) struct Weigher {
    pub owner: Owner,
    pub notices: Vec<Notice>,
    /// The packets that cold links have carried to victims. It is empty between turns.
    pub flooded: Vec<(usize, f32)>,
    /// The runs that wait to learn their region.
    pub unplaced: BTreeMap<RunId, Run>,
    /// Whether it was [nearly warm](Self::is_nearly_warm) at the last save.
    pub was_nearly_warm: bool,
    /// The routers in maintenance, each with the end of its window.
    out: BTreeMap<VantageId, Mono>,
}

/// What a turn has for the outboxes.
pub(super) struct Outcome {
    pub findings: Findings,
    pub receipts: Vec<(RegionName, Receipt)>,
}

impl Weigher {
    /// It has no routers until it is revised.
    pub fn new(owner: Owner) -> Self {
        Self {
            owner,
            notices: Vec::new(),
            flooded: Vec::new(),
            unplaced: BTreeMap::new(),
            was_nearly_warm: false,
            out: BTreeMap::new(),
        }
    }

    pub fn is_nearly_warm(&self) -> bool {
        self.owner.tracker.as_ref().is_some_and(|tracker| tracker.is_nearly_warm())
    }

    /// The routers that stay keep all that is known of them.
    pub fn revise(&mut self, plan: &Plan, cell: &CellPlan, seed: u64) {
        let charge = Charge {
            cell: cell.id,
            roster: Roster { routers: cell.routers.clone(), tolerance: plan.tolerance },
            decided: Decided::Cell,
            version: plan.version,
            prefixes: plan.prefixes.clone(),
            expected: plan.expected.clone(),
            shards: plan.threads.count,
            spread: plan.threads.spread,
        };
        self.owner.revise(charge, seed);
    }

    /// Weighs what has been handed over, or a turn's worth of a backlog. None until it has caught up.
    pub fn turn(&mut self, now: Mono) -> Option<Outcome> {
        let Self { owner, notices, flooded, out, .. } = self;
        owner.count(now, |router, packets| flooded.push((router, packets)));
        let mut receipts = Vec::new();
        for notice in notices.drain(..if owner.is_behind() { 0 } else { notices.len() }) {
            match notice {
                Notice::Maintenance(came, told) => told.update(came, out),
                Notice::Prefixes(version, prefixes) => owner.set_prefixes(version, prefixes),
                Notice::Receipt(region, receipt) => receipts.push((region, receipt)),
                Notice::Handover(handover) => owner.adopt(&handover),
            }
        }
        if !owner.is_behind() {
            out.retain(|_, until| now < *until);
            owner.set_maintenance(out.keys().copied());
        }
        Some(Outcome { findings: owner.weigh()?, receipts })
    }

    /// Drops its tracker, and reports that its floods are no longer heard here.
    pub fn abandon(&mut self) -> Outcome {
        Outcome { findings: self.owner.abandon(), receipts: Vec::new() }
    }
}
