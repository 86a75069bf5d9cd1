//! Peaks that the ledger does not hold. One gets a verdict only once it has doubled, but readers are shown it
//! sooner. So each server keeps it on disk, and then shows it and tells the others.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use floodwatch_model::attack::Rate;
use floodwatch_record::{Begin, Key, RegionState};

use super::size::higher;
use super::watch::Watch;
use crate::kept::Peak;

/// How many open attacks have their peaks repeated in a tick, in turn, in case a message was lost.
const REPEATED_AT_ONCE: usize = 16;

#[derive(Clone, Debug, Default)]
pub(super) struct Peaks {
    /// Of attacks that this server has yet to read of in the ledger.
    early: BTreeMap<Key, Peak>,
    last_repeated: Key,
}

impl Peaks {
    pub(super) fn add(&mut self, state: &RegionState, watch: &mut Watch, peak: Peak) {
        if state.head().is_none_or(|head| head.seq < peak.key.seq) {
            let held = self.early.entry(peak.key).or_insert(peak);
            let known = if held.began == peak.began { held.rate } else { peak.rate };
            *held = Peak { rate: higher(known, peak.rate), ..peak };
        } else if let Some(begin) = state.open().get(&peak.key).filter(|begin| begin.began == peak.began) {
            watch.on_peak(peak.key, begin, peak.rate);
        }
    }

    pub(super) fn review(&mut self, state: &RegionState, watch: &mut Watch) {
        let later = self.early.split_off(&Key { seq: state.head().map_or(0, |head| head.seq) + 1, place: 0 });
        std::mem::replace(&mut self.early, later).into_values().for_each(|peak| self.add(state, watch, peak));
    }

    pub(super) fn all(&self, state: &RegionState, rate: impl Fn(Key, &Begin) -> Rate) -> Vec<Peak> {
        let open = state.open().keys().filter_map(|&key| unrecorded(state, key, &rate));
        open.chain(self.early.values().copied()).collect()
    }

    /// Those that have just risen, those whose attacks are about to end, and the next in turn.
    pub(super) fn news(&mut self, state: &RegionState, watch: &mut Watch, most_ending: usize) -> Vec<Peak> {
        let mut keys: BTreeSet<_> = watch.take_risen();
        keys.extend(watch.quiet().take(most_ending));
        let after = state.open().range((Excluded(self.last_repeated), Unbounded));
        for (&key, _) in after.chain(state.open()).take(REPEATED_AT_ONCE) {
            keys.insert(key);
            self.last_repeated = key;
        }
        keys.into_iter()
            .filter_map(|key| unrecorded(state, key, |key, begin| watch.shown(key, begin)))
            .collect()
    }
}

fn unrecorded(state: &RegionState, key: Key, rate: impl Fn(Key, &Begin) -> Rate) -> Option<Peak> {
    let begin = state.open().get(&key)?;
    let rate = rate(key, begin);
    (rate != begin.profile.peak).then_some(Peak { key, began: begin.began, rate })
}
