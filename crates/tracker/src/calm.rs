//! When a tracker cannot vouch for calm, although it has named no flood.

use std::collections::{BTreeMap, VecDeque};

use crate::prefix::Prefix;
use crate::thresholds::SUSPICION_MS;
use crate::time::{LONG_AGO, Ms};

pub struct Doubts {
    /// Until then there may be a flood of any age that the tracker cannot tell yet.
    blind_until: Ms,
    /// When rises became suspect, oldest first.
    suspicions: VecDeque<Ms>,
    /// The blocks that pass the rule but have no name, and until when that counts.
    unnamed: BTreeMap<Prefix, Ms>,
    unnamed_until: Ms,
}

impl Default for Doubts {
    fn default() -> Self {
        Self {
            blind_until: LONG_AGO,
            suspicions: VecDeque::new(),
            unnamed: BTreeMap::new(),
            unnamed_until: LONG_AGO,
        }
    }
}

impl Doubts {
    pub fn be_blind_until(&mut self, time: Ms) {
        self.blind_until = self.blind_until.max(time);
    }

    /// A large flood lacks only more samples to be named.
    pub fn suspect(&mut self, now: Ms) {
        while self.suspicions.pop_front_if(|since| now >= *since + SUSPICION_MS).is_some() {}
        if self.suspicions.back() != Some(&now) {
            self.suspicions.push_back(now);
        }
    }

    pub fn on_unnamed(&mut self, now: Ms, block: Prefix, until: Ms) {
        self.unnamed.retain(|_, until| now < *until);
        self.unnamed.insert(block, until);
        self.unnamed_until = self.unnamed_until.max(until);
    }

    pub fn unnamed(&self, now: Ms) -> Option<Prefix> {
        self.unnamed.iter().find(|&(_, &until)| now < until).map(|(&block, _)| block)
    }

    /// A narrower block then says better where the flood is.
    pub fn has_unnamed_inside(&self, now: Ms, block: Prefix) -> bool {
        self.unnamed.range(block..=Prefix::host(block.last())).any(|(&it, &until)| it != block && now < until)
    }

    pub fn calm_until(&self, now: Ms) -> Option<Ms> {
        let suspect_since = self.suspicions.iter().find(|&since| now < since + SUSPICION_MS);
        (now >= self.blind_until.max(self.unnamed_until)).then(|| suspect_since.copied().unwrap_or(now))
    }
}
