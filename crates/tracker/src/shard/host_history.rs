//! The last seconds' samples of the hosts that are not followed, in the classes of which a few can be a flood.
//!
//! Which sample picks a host depends on collisions of counters, and on when the tracker started. The host's log begins
//! with these samples, so neither can name or date its flood.

use std::collections::VecDeque;

use floodwatch_model::shape::Class;

use crate::chance::Digest;
use crate::classes::ClassSet;
use crate::intake::Entry;
use crate::time::{LONGEST_WINDOW_MS, Ms};

/// A pick searches one list, so the lists are short. A full one loses its oldest sample.
const LIST_SAMPLES: usize = 128;

/// Each list has the samples of many hosts in the order of their arrival, with the times of that.
pub struct HostHistory(Vec<VecDeque<(Ms, Entry)>>);

impl HostHistory {
    pub fn new(memory_bytes: usize) -> Self {
        let lists = memory_bytes / LIST_SAMPLES / size_of::<(Ms, Entry)>();
        Self(vec![VecDeque::new(); 1 << lists.max(1).ilog2()])
    }

    /// A resolver's plain answers are kept too, since they explain its large ones.
    #[inline]
    pub fn keeps(class: Class) -> bool {
        ClassSet::NEVER_LEARNED.has(class) || class == Class::Service
    }

    #[inline]
    pub fn add(&mut self, now: Ms, host: Digest, entry: Entry) {
        let list = self.list_of(host);
        if list.len() == list.capacity() {
            let is_full = list.len() >= LIST_SAMPLES;
            list.pop_front_if(|(arrived, _)| is_full || *arrived < now - LONGEST_WINDOW_MS);
        }
        list.push_back((now, entry));
    }

    pub fn of_host(&mut self, now: Ms, host: Digest, address: u128) -> Vec<(Ms, Entry)> {
        let recent = self.list_of(host).iter().filter(|(arrived, _)| *arrived >= now - LONGEST_WINDOW_MS);
        recent.filter(|(_, entry)| entry.destination == address).copied().collect()
    }

    #[inline]
    fn list_of(&mut self, host: Digest) -> &mut VecDeque<(Ms, Entry)> {
        let place = host as usize & (self.0.len() - 1);
        &mut self.0[place]
    }
}
