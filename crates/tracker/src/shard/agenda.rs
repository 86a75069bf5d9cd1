//! What is due when. Nothing in a shard is ever visited on a tick unless it is in one of these queues.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BinaryHeap, VecDeque};

use super::Context;
use super::table::KeyTable;
use crate::chance::Digest;
use crate::key::rise::Turn;
use crate::sampling::Breadth;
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

    pub fn first_due(&self) -> Option<Ms> {
        self.0.peek().map(|Reverse((due, _))| *due)
    }

    pub fn has_due(&self, now: Ms) -> bool {
        self.first_due().is_some_and(|due| due <= now)
    }

    /// The item that has been due longest, and since when.
    pub fn take_due(&mut self, now: Ms) -> Option<(Ms, T)> {
        self.take_if(|due, _| due <= now)
    }

    /// The first item, if it passes.
    pub fn take_if(&mut self, passes: impl FnOnce(Ms, &T) -> bool) -> Option<(Ms, T)> {
        let first = self.0.peek_mut().filter(|first| passes(first.0.0, &first.0.1))?;
        Some(PeekMut::pop(first).0)
    }
}

/// The keys that are to be weighed.
///
/// A block can cost a thousand times as much as a host, and each host that is named takes its samples out of the
/// blocks around it. So hosts and blocks wait apart, and get equal shares of the work.
#[derive(Default)]
pub struct WeighingQueue {
    /// The keys that have risen, by when they join the lanes.
    scheduled: Schedule<Digest>,
    hosts: Lanes,
    blocks: Lanes,
    /// How much more work the blocks have had, since both have been waiting.
    lead_of_blocks: isize,
    is_turn_of_blocks: bool,
}

/// Keys are taken by turns from two lanes: the largest rise, so that no campaign delays a large new flood, and the
/// longest wait, so that no rise is starved.
///
/// A key can be in both lanes. Whoever takes it a second time finds that it no longer waits.
#[derive(Default)]
struct Lanes {
    by_age: VecDeque<(Ms, Digest)>,
    /// By the bits of a positive float, which sort as it does.
    by_rate: BinaryHeap<(u32, Digest)>,
    is_turn_of_rate: bool,
}

impl WeighingQueue {
    pub fn add(&mut self, due: Ms, key: Digest) {
        self.scheduled.add(due, key);
    }

    /// A key whose turn has been moved since it was added is passed over.
    pub fn admit_due(&mut self, Context { now, routers, .. }: Context, keys: &mut KeyTable) {
        while let Some((due, digest)) = self.scheduled.take_due(now) {
            let Some(id) = keys.find_digest(digest) else { continue };
            let (breadth, rise) = (keys[id].policy().breadth, &mut keys[id].rise);
            if rise.turn == Turn::Due(due) {
                rise.wait(now);
                self.admit(due, digest, breadth, rise.honest_rate(now, routers.liars()));
            }
        }
    }

    /// A rise that liars alone could cause must be given no `rate`, or their decoys would fill that lane.
    fn admit(&mut self, due: Ms, key: Digest, breadth: Breadth, rate: Option<f32>) {
        let lanes = if breadth == Breadth::Host { &mut self.hosts } else { &mut self.blocks };
        lanes.by_age.push_back((due, key));
        lanes.by_rate.extend(rate.map(|rate| (rate.to_bits(), key)));
    }

    pub fn take(&mut self) -> Option<Digest> {
        if self.hosts.by_age.is_empty() || self.blocks.by_age.is_empty() {
            self.lead_of_blocks = 0;
        }
        self.is_turn_of_blocks = !self.blocks.by_age.is_empty() && self.lead_of_blocks <= 0;
        if self.is_turn_of_blocks { self.blocks.take() } else { self.hosts.take() }
    }

    /// The key that was taken last has cost this much.
    pub fn charge(&mut self, work: usize) {
        self.lead_of_blocks += if self.is_turn_of_blocks { work.cast_signed() } else { -work.cast_signed() };
    }

    /// Since when some key has waited.
    pub fn waiting_since(&self) -> Option<Ms> {
        [&self.hosts, &self.blocks].into_iter().filter_map(|lanes| Some(lanes.by_age.front()?.0)).min()
    }
}

impl Lanes {
    fn take(&mut self) -> Option<Digest> {
        self.is_turn_of_rate = !self.is_turn_of_rate;
        let largest = self.is_turn_of_rate.then(|| self.by_rate.pop()).flatten();
        let key = largest.map(|(_, key)| key).or_else(|| self.by_age.pop_front().map(|(_, key)| key));
        if self.by_age.is_empty() {
            self.by_rate.clear();
        }
        key
    }
}

#[test]
fn costly_blocks_get_half_of_the_work_and_the_largest_host_goes_first() {
    let mut queue = WeighingQueue::default();
    (0..10).for_each(|block| queue.admit(0, block, Breadth::Block, Some(1e6)));
    (10..1000).for_each(|host| queue.admit(0, host, Breadth::Host, Some(host as f32)));
    let take = |_| queue.take().inspect(|&key| queue.charge(if key < 10 { 100 } else { 1 })).unwrap();
    let taken: Vec<_> = (0..202).map(take).collect();
    assert_eq!((taken.iter().filter(|&&key| key < 10).count(), taken[1]), (2, 999));
}
