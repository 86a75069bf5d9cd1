//! The memory that all trackers of a process have between them.
//!
//! Half of it is divided evenly, so that no flood in one cell takes the room of another. The rest is for whoever asks
//! first. A tracker whose part shrinks gives up keys and samples as one that is full does.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// A tracker tells the others of its use in steps of this size, so that it seldom has to.
const STEP_BYTES: usize = 1 << 16;

/// It has no limit until a daemon sets one.
pub static TRACKERS_MEMORY: Memory = Memory::new(usize::MAX);

pub struct Memory {
    limit_bytes: AtomicUsize,
    held_bytes: AtomicUsize,
    trackers: AtomicUsize,
}

impl Memory {
    pub(crate) const fn new(limit_bytes: usize) -> Self {
        let [held_bytes, trackers] = [AtomicUsize::new(0), AtomicUsize::new(0)];
        Self { limit_bytes: AtomicUsize::new(limit_bytes), held_bytes, trackers }
    }

    pub fn limit_to(&self, bytes: usize) {
        self.limit_bytes.store(bytes, Relaxed);
    }

    pub(crate) fn join(&'static self) -> Part {
        self.trackers.fetch_add(1, Relaxed);
        Part { memory: self, held_bytes: 0 }
    }
}

/// One tracker's.
pub(crate) struct Part {
    memory: &'static Memory,
    held_bytes: usize,
}

impl Part {
    /// Notes how many bytes the tracker holds, and gives how many it may hold.
    pub fn hold(&mut self, bytes: usize) -> usize {
        let Memory { limit_bytes, held_bytes, trackers } = self.memory;
        let bytes = bytes / STEP_BYTES * STEP_BYTES;
        if bytes != self.held_bytes {
            held_bytes.fetch_add(bytes.wrapping_sub(std::mem::replace(&mut self.held_bytes, bytes)), Relaxed);
        }
        let (limit, trackers) = (limit_bytes.load(Relaxed), trackers.load(Relaxed));
        let even_share = limit / 2 / trackers;
        let taken = held_bytes.load(Relaxed) - bytes + (trackers - 1) * even_share;
        limit.saturating_sub(taken).max(even_share)
    }
}

impl Drop for Part {
    fn drop(&mut self) {
        self.memory.held_bytes.fetch_sub(self.held_bytes, Relaxed);
        self.memory.trackers.fetch_sub(1, Relaxed);
    }
}
