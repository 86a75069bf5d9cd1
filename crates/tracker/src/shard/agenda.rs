//! What is due when. Nothing in a shard is ever visited on a tick unless it is in one of these queues.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BinaryHeap, VecDeque};

use super::Context;
use super::table::KeyTable;
use crate::chance::Digest;
use crate::key::rise::Turn;
use crate::prefix::Prefix;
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
/// A wide block can cost a thousand times as much as a host, and each victim that is named takes its samples out of the
/// blocks around it. So hosts, narrow blocks and wide blocks wait apart, and get equal shares of the work.
#[derive(Default)]
pub struct WeighingQueue {
    /// The keys that have risen, by when they join the lanes.
    scheduled: Schedule<Digest>,
    by_width: [Lanes; 3],
    /// The width of the key that was taken last.
    taken: usize,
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
    /// How much more work they have had than the waiting lanes that have had least.
    lead: usize,
}

impl WeighingQueue {
    pub fn add(&mut self, due: Ms, key: Digest) {
        self.scheduled.add(due, key);
    }

    /// A key whose turn has been moved since it was added is passed over.
    pub fn admit_due(&mut self, Context { now, routers, .. }: Context, keys: &mut KeyTable) {
        while let Some((due, digest)) = self.scheduled.take_due(now) {
            let Some(id) = keys.find_digest(digest) else { continue };
            let (prefix, rise) = (keys[id].prefix, &mut keys[id].rise);
            if rise.turn == Turn::Due(due) {
                rise.wait(now);
                self.admit(due, digest, prefix, rise.honest_rate(now, routers.liars()));
            }
        }
    }

    /// A rise that liars alone could cause must be given no `rate`, or their decoys would fill that lane.
    fn admit(&mut self, due: Ms, key: Digest, prefix: Prefix, rate: Option<f32>) {
        let width = usize::from(!prefix.is_host()) + usize::from(prefix.narrower_block_length().is_some());
        let lanes = &mut self.by_width[width];
        lanes.by_age.push_back((due, key));
        lanes.by_rate.extend(rate.map(|rate| (rate.to_bits(), key)));
    }

    pub fn take(&mut self) -> Option<Digest> {
        let waiting = self.by_width.iter().zip(0..).filter(|(lanes, _)| !lanes.by_age.is_empty());
        let (least, width) = waiting.map(|(lanes, width)| (lanes.lead, width)).min()?;
        self.by_width.iter_mut().for_each(|lanes| lanes.lead = lanes.lead.saturating_sub(least));
        self.taken = width;
        self.by_width[width].take()
    }

    /// The key that was taken last has cost this much.
    pub fn charge(&mut self, work: usize) {
        self.by_width[self.taken].lead += work;
    }

    /// Since when some key has waited.
    pub fn waiting_since(&self) -> Option<Ms> {
        self.by_width.iter().filter_map(|lanes| Some(lanes.by_age.front()?.0)).min()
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
    (0..10).for_each(|block| queue.admit(0, block, Prefix::new(0, 32), Some(1e6)));
    (10..1000).for_each(|host| queue.admit(0, host, Prefix::host(0), Some(host as f32)));
    let take = |_| queue.take().inspect(|&key| queue.charge(if key < 10 { 100 } else { 1 })).unwrap();
    let taken: Vec<_> = (0..202).map(take).collect();
    assert_eq!((taken.iter().filter(|&&key| key < 10).count(), taken[0]), (2, 999));
}
