//! What the pure parts leave for the daemon to save and to show.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use floodwatch_model::mitigation::{Action, Diversion, DiversionState};
use floodwatch_model::names::RegionName;
use floodwatch_model::time::Now;
use ipnet::IpNet;
use smol_str::SmolStr;

use crate::event::{News, Target};
use crate::planner::Source;
use crate::state::{Fact, MOST_PAST};

#[derive(Debug, Default)]
pub struct Effects {
    pub now: Now,
    pub listing: Listing,
    /// What BGP peers have been sent since the last poll, by the output's name.
    pub delivered: Vec<(SmolStr, News)>,
    pub facts: Vec<Fact>,
    /// How many facts came before those, and how many of all are on the disk.
    pub facts_taken: u64,
    pub facts_saved: u64,
    /// The rules in force are among the first so many facts. None while they are not among the facts at all.
    pub facts_with_rules: Option<u64>,
}

impl Effects {
    pub fn fact_count(&self) -> u64 {
        self.facts_taken + self.facts.len() as u64
    }

    pub fn has_saved_rules(&self) -> bool {
        self.facts_with_rules.is_some_and(|count| count <= self.facts_saved)
    }

    /// Lists a route as withdrawn.
    pub fn remember(&mut self, row: Diversion) {
        let withdrawn = Arc::new(Diversion {
            state: DiversionState::Withdrawn,
            withdrawn_ms: Some(self.now.wall),
            ..row
        });
        self.facts.push(Fact::Past(withdrawn.clone()));
        let Listing { past, revision, .. } = &mut self.listing;
        past.push_back(withdrawn);
        past.drain(..past.len().saturating_sub(MOST_PAST));
        *revision += 1;
    }

    /// The ledger was restored, so the region's ids may be used again.
    pub fn forget_attacks(&mut self, region: &RegionName) {
        for withdrawn in &mut self.listing.past {
            if withdrawn.attacks.iter().any(|id| id.region == *region) {
                Arc::make_mut(withdrawn).attacks.retain(|id| id.region != *region);
                self.facts.push(Fact::Past(withdrawn.clone()));
                self.listing.revision += 1;
            }
        }
    }
}

/// The rows that `floodwatch diversions` shows for this controller.
#[derive(Debug, Default)]
pub struct Listing {
    controller: SmolStr,
    /// Rises whenever a row changes.
    revision: u64,
    /// By the output's name.
    routes: BTreeMap<(SmolStr, Target), Arc<Diversion>>,
    /// What reaches no output.
    notes: BTreeMap<Source, Vec<Arc<Diversion>>>,
    past: VecDeque<Arc<Diversion>>,
}

impl Listing {
    pub fn new(controller: SmolStr, now: Now, past: VecDeque<Arc<Diversion>>) -> Self {
        // A server must not take the list of an earlier run for this one's.
        Self { controller, revision: now.wall.0 << 10, past, ..Self::default() }
    }

    pub fn revision(&self) -> u64 {
        self.revision
    }

    pub fn rows(&self) -> Vec<Arc<Diversion>> {
        self.routes.values().chain(self.notes.values().flatten()).chain(&self.past).cloned().collect()
    }

    pub fn has_proposal(&self, source: &Source) -> bool {
        self.notes.get(source).into_iter().flatten().any(|note| note.state == DiversionState::Proposed)
    }

    pub fn set_route(&mut self, output: &SmolStr, target: Target, row: Option<Diversion>) {
        let key = (output.clone(), target);
        if self.routes.get(&key).map(Arc::as_ref) != row.as_ref() {
            self.revision += 1;
            match row {
                Some(row) => self.routes.insert(key, Arc::new(row)),
                None => self.routes.remove(&key),
            };
        }
    }

    /// Each new note is logged too.
    pub fn set_notes(&mut self, source: Source, notes: Vec<Diversion>) {
        let old = self.notes.remove(&source).unwrap_or_default();
        let notes = Vec::from_iter(notes.into_iter().map(Arc::new));
        for note in notes.iter().filter(|note| !old.contains(note)) {
            let verb = match note.state {
                DiversionState::Proposed => "waiting for a person to confirm",
                DiversionState::Queued => "waiting to",
                _ => "refusing",
            };
            let why = note.reason.as_deref().unwrap_or_default();
            tracing::warn!("{verb} {} {}: {why}", note.action, note.prefix);
        }
        self.revision += u64::from(notes != old);
        if !notes.is_empty() {
            self.notes.insert(source, notes);
        }
    }

    pub fn blank_row(&self, prefix: IpNet, action: Action, state: DiversionState) -> Diversion {
        Diversion {
            prefix,
            action,
            rule: None,
            state,
            reason: None,
            controller: self.controller.clone(),
            output: None,
            attacks: Vec::new(),
            customer: None,
            by: None,
            since_ms: None,
            withdrawn_ms: None,
        }
    }
}
