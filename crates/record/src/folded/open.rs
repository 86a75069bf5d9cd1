//! Answers the fold's questions about all of a region's open attacks, without a walk over them.

use std::collections::BTreeSet;

use floodwatch_model::attack::Rate;

use crate::record::{Begin, Key};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OpenIndex {
    total_pps: u128,
    total_bps: u128,
    by_peak_pps: BTreeSet<(u64, Key)>,
    by_routers: BTreeSet<(u32, Key)>,
}

impl OpenIndex {
    pub(crate) fn insert(&mut self, key: Key, begin: &Begin) {
        self.total_pps += u128::from(begin.profile.peak.pps);
        self.total_bps += u128::from(begin.profile.peak.bps);
        self.by_peak_pps.insert((begin.profile.peak.pps, key));
        self.by_routers.insert((begin.profile.routers, key));
    }

    pub(crate) fn remove(&mut self, key: Key, begin: &Begin) {
        self.total_pps -= u128::from(begin.profile.peak.pps);
        self.total_bps -= u128::from(begin.profile.peak.bps);
        self.by_peak_pps.remove(&(begin.profile.peak.pps, key));
        self.by_routers.remove(&(begin.profile.routers, key));
    }

    /// The sum of their peaks.
    pub fn total(&self) -> Rate {
        let saturate = |sum: u128| sum.try_into().unwrap_or(u64::MAX);
        Rate { pps: saturate(self.total_pps), bps: saturate(self.total_bps) }
    }

    pub fn largest_first(&self) -> impl Iterator<Item = Key> {
        self.by_peak_pps.iter().rev().map(|&(_, key)| key)
    }

    /// Those that come through at least this many routers, the widest first.
    pub fn through(&self, routers: u32) -> impl Iterator<Item = Key> {
        self.by_routers.range((routers, Key::default())..).rev().map(|&(_, key)| key)
    }
}
