//! What the parts of the plan leave for the daemon to save and to show.

use std::collections::VecDeque;
use std::sync::Arc;

use floodwatch_model::mitigation::Diversion;
use floodwatch_model::names::RegionName;
use floodwatch_model::time::Now;
use smol_str::SmolStr;

use crate::state::{Fact, MOST_PAST};

#[derive(Debug, Default)]
pub struct Effects {
    pub now: Now,
    pub controller: SmolStr,
    pub facts: Vec<Fact>,
    /// Rises whenever the list of diversions changes.
    pub revision: u64,
    pub past: VecDeque<Arc<Diversion>>,
}

impl Effects {
    pub fn remember(&mut self, withdrawn: Diversion) {
        let withdrawn = Arc::new(withdrawn);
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
