//! The winner, as in the tracker: shared counters that pick, and a log for each picked key.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::{Entry, KEPT_MS, Step, Structure};
use crate::counters::Counters;

#[derive(Default)]
pub struct Shared {
    counters: Counters,
    logs: FxHashMap<u64, VecDeque<Entry>>,
}

impl Structure for Shared {
    fn add(&mut self, steps: &[Step]) {
        steps.iter().for_each(|step| self.counters.prefetch(step.digest, step.class));
        for step in steps {
            if let Some(log) = self.logs.get_mut(&step.digest) {
                log.push_back(step.entry);
            } else if self.counters.add(step.digest, step.class, step.share) {
                self.logs.insert(step.digest, [step.entry].into());
            }
        }
    }

    fn on_second(&mut self, now: u32) {
        self.counters.on_second();
        self.logs.retain(|_, log| {
            log.drain(..log.partition_point(|entry| entry.at + KEPT_MS < now));
            !log.is_empty()
        });
    }

    fn read_picked(&self, now: u32) -> (usize, usize) {
        (self.logs.len(), self.logs.values().flatten().filter(|entry| entry.at + KEPT_MS >= now).count())
    }

    /// With every table of counters at its largest.
    fn bytes(&self) -> usize {
        let logs: usize = self.logs.values().map(|log| log.capacity() * size_of::<Entry>()).sum();
        logs + self.logs.capacity() * size_of::<(u64, VecDeque<Entry>)>()
            + super::Class::ALL.len() * (4 << 17)
    }
}
