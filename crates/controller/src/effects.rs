//! What the pure parts leave for the daemon to save and to show.

use std::sync::Arc;

use floodwatch_model::mitigation::{Diversion, DiversionState};
use floodwatch_model::names::RegionName;
use floodwatch_model::time::Now;
use smol_str::SmolStr;

use crate::event::News;
use crate::listing::Listing;
use crate::state::Fact;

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
        self.facts.push(Fact::Withdrawn(withdrawn.clone()));
        self.listing.add_past(withdrawn);
    }

    /// The ledger was restored, so the region's ids may be used again.
    pub fn forget_attacks(&mut self, region: &RegionName) {
        self.facts.extend(self.listing.forget_attacks(region).into_iter().map(Fact::Past));
    }
}
