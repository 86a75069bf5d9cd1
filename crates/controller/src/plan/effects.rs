//! What the parts of the plan leave for the daemon to save and to show.

use std::collections::VecDeque;
use std::sync::Arc;

use floodwatch_model::mitigation::{Diversion, DiversionState};
use floodwatch_model::names::RegionName;
use floodwatch_model::time::Now;
use smol_str::SmolStr;

use crate::state::{Fact, MOST_PAST};

#[derive(Debug, Default)]
pub struct Effects {
    pub now: Now,
    pub controller: SmolStr,
    /// Whether the plan has yet to find out whose the saved routes are.
    pub is_restoring: bool,
    pub facts: Vec<Fact>,
    /// How many facts came before those, and how many of all are on the disk.
    pub taken: u64,
    pub saved: u64,
    /// How many there were once the rules and the prefix list were among them.
    pub rules_end: u64,
    /// Whether the rules are not among them yet.
    pub has_other_rules: bool,
    /// Rises whenever the list of diversions changes.
    pub revision: u64,
    pub past: VecDeque<Arc<Diversion>>,
}

impl Effects {
    pub fn count(&self) -> u64 {
        self.taken + self.facts.len() as u64
    }

    pub fn change_rules(&mut self, fact: Fact) {
        self.facts.push(fact);
        self.rules_end = self.count();
    }

    pub fn has_saved_rules(&self) -> bool {
        !self.has_other_rules && self.rules_end <= self.saved
    }

    /// It has just left the output.
    pub fn remember(&mut self, shown: Diversion) {
        let (state, withdrawn_ms) = (DiversionState::Withdrawn, Some(self.now.wall));
        let withdrawn = Arc::new(Diversion { state, withdrawn_ms, ..shown });
        self.facts.push(Fact::Past(withdrawn.clone()));
        self.past.push_back(withdrawn);
        self.past.drain(..self.past.len().saturating_sub(MOST_PAST));
        self.revision += 1;
    }

    /// The region's ids may be used again.
    pub fn forget_attacks(&mut self, region: &RegionName) {
        for withdrawn in self.past.iter_mut().filter(|own| own.attacks.iter().any(|id| id.region == *region))
        {
            Arc::make_mut(withdrawn).attacks.retain(|id| id.region != *region);
            self.facts.push(Fact::Past(withdrawn.clone()));
            self.revision += 1;
        }
    }
}
