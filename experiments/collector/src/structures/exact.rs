//! The loser: an exact count for every key, and one log of all samples, in which each names its key's last.
//!
//! No key is picked by collision, and a picked key has the samples from before its pick.

use std::collections::VecDeque;

use floodwatch_model::claim::CLASSES;
use rustc_hash::FxHashMap;

use super::{Entry, KEPT_MS, Step, Structure};

/// The count that picks a key.
const PICK: u8 = 128;

#[derive(Default)]
pub struct Exact {
    keys: FxHashMap<u64, Record>,
    /// Each with the number of its key's sample before. Numbers start at 1.
    log: VecDeque<(Entry, u32)>,
    dropped: u32,
}

#[derive(Default)]
struct Record {
    counts: [u8; CLASSES],
    is_picked: bool,
    latest: u32,
}

impl Structure for Exact {
    fn add(&mut self, steps: &[Step]) {
        for step in steps {
            let record = self.keys.entry(step.digest).or_default();
            let count = &mut record.counts[step.class as usize];
            *count = count.saturating_add((step.share * f32::from(PICK)) as u8);
            record.is_picked |= *count >= PICK;
            self.log.push_back((step.entry, record.latest));
            record.latest = self.dropped + self.log.len() as u32;
        }
    }

    fn on_second(&mut self, now: u32) {
        let old = self.log.partition_point(|(entry, _)| entry.at + KEPT_MS < now);
        self.dropped += self.log.drain(..old).len() as u32;
        self.keys.retain(|_, record| {
            record.counts = record.counts.map(|count| count - count.div_ceil(8));
            record.latest > self.dropped
        });
    }

    fn read_picked(&self, _: u32) -> (usize, usize) {
        let held = |number: u32| self.log.get(number.checked_sub(self.dropped + 1)? as usize);
        let picked = self.keys.values().filter(|record| record.is_picked);
        let samples = |record: &Record| std::iter::successors(held(record.latest), |it| held(it.1)).count();
        picked.fold((0, 0), |(keys, all), record| (keys + 1, all + samples(record)))
    }

    fn bytes(&self) -> usize {
        self.keys.capacity() * size_of::<(u64, Record)>() + self.log.capacity() * size_of::<(Entry, u32)>()
    }
}
