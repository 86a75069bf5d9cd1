//! A key's samples, from their arrival until they are learned or a track takes them.

use std::collections::VecDeque;

use branches::prefetch_read_data;

use crate::intake::Entry;
use crate::room::Room;
use crate::routers::RouterIndex;
use crate::time::{LATEST_MS, LONGEST_WINDOW_MS, Ms};

/// A sample that arrives more than this long after it passed is late, and so is every cached flow.
pub const PROMPT_MS: Ms = 500;

/// Both lists are in the order of arrival.
#[derive(Default)]
pub struct Log {
    /// These are also in the order of time, to within [`PROMPT_MS`].
    prompt: VecDeque<Entry>,
    late: Vec<Entry>,
}

impl Log {
    pub fn len(&self) -> usize {
        self.prompt.len() + self.late.len()
    }

    /// Asks for the memory that the next prompt sample will be written to.
    #[inline]
    pub fn prefetch(&self) {
        let last = self.prompt.back().map_or(std::ptr::null(), std::ptr::from_ref);
        prefetch_read_data::<_, 0>(last.wrapping_add(2).cast::<u8>().wrapping_sub(1));
    }

    #[inline]
    pub fn push(&mut self, entry: Entry, is_late: bool, room: &mut Room) {
        room.hold_entry(entry.router);
        if is_late {
            return self.late.push(entry);
        }
        // A ring comes to touch all of its memory, so it grows by a quarter and does not double.
        if self.prompt.len() == self.prompt.capacity() {
            self.prompt.reserve_exact(self.prompt.len() / 4 + 4);
        }
        self.prompt.push_back(entry);
    }

    /// For a sample that has been forwarded. It may have been prompt at its sender, and old by now.
    pub fn insert(&mut self, entry: Entry, is_late: bool, room: &mut Room) {
        if is_late {
            return self.push(entry, true, room);
        }
        room.hold_entry(entry.router);
        self.prompt.insert(self.prompt.partition_point(|other| other.at <= entry.at), entry);
    }

    pub fn iter(&self) -> impl Iterator<Item = &Entry> + Clone {
        self.prompt.iter().chain(&self.late)
    }

    /// The last to arrive, up to so many of each list.
    pub fn latest(&self, count: usize) -> impl Iterator<Item = &Entry> {
        self.prompt.iter().rev().take(count).chain(self.late.iter().rev().take(count))
    }

    pub fn late(&self) -> &[Entry] {
        &self.late
    }

    /// Every sample from `time` on, and some earlier ones.
    pub fn since(&self, time: Ms) -> impl Iterator<Item = &Entry> + Clone {
        // Whatever comes before a sample that is this old is itself too old, wherever the search lands.
        let skipped = self.prompt.partition_point(|entry| entry.at < time - PROMPT_MS);
        self.prompt.range(skipped..).chain(&self.late)
    }

    /// Takes out the samples that `take` accepts.
    pub fn take(&mut self, room: &mut Room, mut take: impl FnMut(&Entry) -> bool) {
        let mut keep = |entry: &Entry| take(entry).then(|| room.release_entry(entry.router)).is_none();
        self.prompt.retain(&mut keep);
        self.late.retain(keep);
        self.shrink();
    }

    /// Takes out the samples that are no longer needed to find a flood. Those of a router whose
    /// watermark stands still are taken too in the end.
    pub fn take_learnable(
        &mut self,
        now: Ms,
        learnable_until: impl Fn(RouterIndex) -> Ms,
        room: &mut Room,
        mut learn: impl FnMut(&Entry),
    ) {
        let mut try_to_learn = |entry: &Entry| {
            let until = learnable_until(entry.router).max(now - LATEST_MS - LONGEST_WINDOW_MS);
            if entry.at <= until {
                room.release_entry(entry.router);
                learn(entry);
            }
            entry.at <= until
        };
        self.late.retain(|entry| !try_to_learn(entry));
        let mut waiting = Vec::new();
        while let Some(entry) = self.prompt.pop_front_if(|entry| entry.at <= now - LONGEST_WINDOW_MS) {
            if !try_to_learn(&entry) {
                waiting.push(entry);
            }
        }
        waiting.into_iter().rev().for_each(|entry| self.prompt.push_front(entry));
        self.shrink();
    }

    fn shrink(&mut self) {
        if self.prompt.capacity() > 4 * self.prompt.len() + 8 {
            self.prompt.shrink_to(2 * self.prompt.len());
        }
        if self.late.capacity() > 4 * self.late.len() + 8 {
            self.late.shrink_to(2 * self.late.len());
        }
    }
}
