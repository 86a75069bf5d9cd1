//! The half of a cell that weighs: its owner, and what that is told apart from traffic.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwatch_model::groups::PrefixList;
use floodwatch_model::names::RegionName;
use floodwatch_model::run::{Handover, Receipt, Run, RunId};
use floodwatch_model::time::{Mono, Now};
use floodwatch_model::wire::note::Maintenance;
use floodwatch_model::wire::{self, Header, Kind};
use floodwatch_owner::{Charge, Findings, Owner};
use floodwatch_tracker::{Duty, Forwarder, Haste, Outgoing, Roster, WeighedPage};
use parking_lot::Mutex;

use super::{CellPlan, Plan};
use crate::channel::Channel;

/// What the weigher is told, apart from traffic. It is all of the present, so it waits while a backlog is played.
pub(super) enum Notice {
    Maintenance(Maintenance),
    /// The list of this version of the configuration.
    Prefixes(u64, Arc<PrefixList>),
    Receipt(RegionName, Receipt),
    Handover(Handover),
    Weighed(WeighedPage),
    TapeNotSaved,
}

pub(super) struct Weigher {
    pub owner: Owner,
    /// False if the sender hears only a part of the cell, or is a lone vantage. The judges then decide.
    pub decides: bool,
    pub forwarder: Forwarder,
    pub notices: Vec<Notice>,
    /// The packets that cold links have carried to victims. It is empty between turns.
    pub flooded: Vec<(usize, f32)>,
    /// The runs that wait to learn their region.
    pub unplaced: BTreeMap<RunId, Run>,
}

/// What a turn has for the outboxes.
#[derive(Default)]
pub(super) struct Outcome {
    pub findings: Findings,
    pub receipts: Vec<(RegionName, Receipt)>,
}

impl Weigher {
    /// It has no routers until it is revised.
    pub fn new(owner: Owner, seed: u64) -> Self {
        Self {
            owner,
            decides: false,
            forwarder: Forwarder::new(seed),
            notices: Vec::new(),
            flooded: Vec::new(),
            unplaced: BTreeMap::new(),
        }
    }

    /// The routers that stay keep all that is known of them. A tracker that no longer decides must be abandoned first.
    pub fn revise(&mut self, plan: &Plan, cell: &CellPlan, seed: u64) {
        if self.owner.tracker.is_none() {
            self.forwarder = Forwarder::new(seed);
        }
        self.decides = plan.decides(cell);
        let charge = Charge {
            cell: cell.id,
            roster: Roster { routers: cell.routers.clone(), tolerance: plan.tolerance },
            duty: if self.decides { Duty::Decide } else { Duty::Forward { cell_routers: cell.roster } },
            version: plan.version,
            prefixes: plan.prefixes.clone(),
            shards: plan.threads.count,
            spread: plan.threads.spread,
        };
        self.owner.revise(charge, seed);
    }

    /// Weighs what has been handed over, or a turn's worth of a backlog. None until it has caught up.
    pub fn turn(&mut self, now: Mono) -> Option<Outcome> {
        self.count(now);
        let Self { owner, forwarder, notices, .. } = self;
        let mut receipts = Vec::new();
        for notice in notices.drain(..if owner.is_behind() { 0 } else { notices.len() }) {
            match notice {
                Notice::Maintenance(told) => owner.update_maintenance(|out| told.update(out)),
                Notice::Prefixes(version, prefixes) => owner.set_prefixes(version, prefixes),
                Notice::Receipt(region, receipt) => receipts.push((region, receipt)),
                Notice::Handover(handover) => {
                    owner.tracker.iter_mut().for_each(|it| forwarder.on_handover(it, &handover));
                    owner.adopt(&handover);
                }
                Notice::TapeNotSaved => forwarder.on_tape_not_saved(),
                Notice::Weighed(page) => {
                    owner.tracker.iter_mut().for_each(|it| forwarder.on_answer(it, &page))
                }
            }
        }
        let mut findings = owner.weigh()?;
        findings.watched.retain(|_| self.decides);
        Some(Outcome { findings, receipts })
    }

    pub fn count(&mut self, now: Mono) {
        // A forwarder tapes a stall as a whole, from a tracker that has learned none of it.
        if !self.decides {
            self.owner.skip_to(now);
        }
        self.owner.count(now, |router, packets| self.flooded.push((router, packets)));
    }

    /// Sends the samples that the judges must weigh. Half of the burst is kept for new runs and new witnesses.
    pub fn forward(&mut self, now: Now, channel: &Mutex<Channel>, mut send: impl FnMut(&[u8])) {
        let Some(tracker) = &mut self.owner.tracker else { return };
        let spare = channel.lock().spare.clone();
        let pages = spare.tokens(now.mono).saturating_sub(spare.size() / 2);
        self.forwarder.poll(
            now.mono,
            tracker,
            pages as usize,
            |Outgoing { body, is_urgent, asks_for_answer }| {
                let (mut channel, buffer) = (channel.lock(), &mut [0; wire::MAX_LEN]);
                channel.spend(now.mono);
                buffer[wire::HEADER_LEN..][..body.len()].copy_from_slice(body);
                let header = Header {
                    is_urgent,
                    asks_for_note: asks_for_answer,
                    ..channel.header(Kind::Samples, now)
                };
                send(header.seal_in_place(&channel.key, buffer, body.len()));
            },
        );
    }

    /// Drops a tracker that decides, and reports that its floods are no longer heard here.
    pub fn abandon(&mut self) -> Outcome {
        let findings = if self.decides { self.owner.abandon() } else { Findings::default() };
        Outcome { findings, receipts: Vec::new() }
    }

    /// The judges weigh what is forwarded, so only they know how ripe it is.
    pub fn haste(&self) -> Haste {
        if !self.decides && self.owner.tracker.as_ref().is_some_and(|it| self.forwarder.can_wait(it)) {
            return Haste::Calm;
        }
        let own = self.owner.haste();
        if self.forwarder.risen_at().is_some() { own.max(Haste::Keen) } else { own }
    }
}
