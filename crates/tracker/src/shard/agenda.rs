//! What is due when. Nothing in a shard is ever visited on a tick unless it is in one of these queues.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use crate::chance::Digest;
use crate::time::Ms;

/// Items by their due times.
pub struct Schedule<T>(BinaryHeap<Reverse<(Ms, T)>>);

impl<T: Ord> Default for Schedule<T> {
    fn default() -> Self {
        Self(BinaryHeap::new())
    }
}

impl<T: Ord> Schedule<T> {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn add(&mut self, due: Ms, item: T) {
        self.0.push(Reverse((due, item)));
    }

    pub fn has_due(&self, now: Ms) -> bool {
        self.0.peek().is_some_and(|Reverse((due, _))| *due <= now)
    }

    /// The item that has been due longest, and since when.
    pub fn take_due(&mut self, now: Ms) -> Option<(Ms, T)> {
        if self.has_due(now) { self.0.pop().map(|Reverse(first)| first) } else { None }
    }
}

/// The keys that are due to be weighed. They are taken by turns from two lanes: the largest rise, so that no
/// campaign delays a large new flood, and the longest wait, so that no rise is starved.
///
/// A key can be in both lanes. Whoever takes it a second time finds that it no longer waits.
#[derive(Default)]
pub struct WaitingRoom {
    by_age: VecDeque<(Ms, Digest)>,
    /// By the bits of a positive float, which sort as it does.
    by_volume: BinaryHeap<(u32, Digest)>,
    is_turn_of_volume: bool,
}

impl WaitingRoom {
    /// A rise that liars alone could cause must be given no `volume`, or their decoys would fill that lane.
    pub fn add(&mut self, due: Ms, key: Digest, volume: Option<f32>) {
        self.by_age.push_back((due, key));
        self.by_volume.extend(volume.map(|volume| (volume.to_bits(), key)));
    }

    pub fn take(&mut self) -> Option<Digest> {
        if self.by_age.is_empty() {
            self.by_volume.clear();
        }
        self.is_turn_of_volume = !self.is_turn_of_volume;
        let largest = self.is_turn_of_volume.then(|| self.by_volume.pop()).flatten();
        largest.map(|(_, key)| key).or_else(|| self.by_age.pop_front().map(|(_, key)| key))
    }

    /// Since when some key has waited.
    pub fn waiting_since(&self) -> Option<Ms> {
        self.by_age.front().map(|&(due, _)| due)
    }
}
