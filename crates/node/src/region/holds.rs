//! Which attacks a judge holds open for their silent witnesses. No other judge's calm ends those, unless it has
//! heard the same witnesses. A dead judge holds nothing, since each word soon lapses.

use std::collections::BTreeMap;

use floodwatch_model::attack::{Hold, Vouch};
use floodwatch_model::time::{LEASE, Mono};

/// Each word, and when it last came.
#[derive(Clone, Debug, Default)]
struct Words {
    holds: Vec<(Hold, Mono)>,
    vouches: Vec<(Vouch, Mono)>,
}

/// By open attack, or by the victim of a kept flood.
#[derive(Clone, Debug)]
pub(super) struct Holds<K>(BTreeMap<K, Words>);

impl<K> Default for Holds<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord + Copy> Holds<K> {
    pub(super) fn on_hold(&mut self, now: Mono, key: K, hold: Hold) {
        renew(&mut self.0.entry(key).or_default().holds, hold, now);
    }

    pub(super) fn on_calm(&mut self, now: Mono, key: K, vouches: &[Vouch]) {
        vouches.iter().for_each(|&vouch| renew(&mut self.0.entry(key).or_default().vouches, vouch, now));
    }

    pub(super) fn is_held(&self, key: K) -> bool {
        self.is_held_against(key, &[])
    }

    /// Even with the vouches that were given `earlier`.
    pub(super) fn is_held_against(&self, key: K, earlier: &[Vouch]) -> bool {
        let Some(Words { holds, vouches }) = self.0.get(&key) else { return false };
        let vouches = || vouches.iter().map(|(vouch, _)| vouch).chain(earlier);
        holds.iter().any(|(hold, _)| !vouches().any(|vouch| vouch.lifts(hold)))
    }

    /// Whether a judge that saw the flood holds it.
    pub(super) fn has_silent_witnesses(&self, key: K) -> bool {
        let is_seen = |words: &Words| words.holds.iter().any(|(hold, _)| hold.carried.is_some());
        self.0.get(&key).is_some_and(is_seen) && self.is_held(key)
    }

    pub(super) fn all(&self) -> impl Iterator<Item = Hold> {
        self.0.values().flat_map(|words| &words.holds).map(|&(hold, _)| hold)
    }

    pub(super) fn expire(&mut self, now: Mono) {
        self.0.retain(|_, Words { holds, vouches }| {
            holds.retain(|(_, at)| now.since(*at) < LEASE);
            vouches.retain(|(_, at)| now.since(*at) < LEASE);
            !holds.is_empty() || !vouches.is_empty()
        });
    }
}

fn renew<T: PartialEq>(words: &mut Vec<(T, Mono)>, word: T, now: Mono) {
    words.retain(|(known, _)| *known != word);
    words.push((word, now));
}
