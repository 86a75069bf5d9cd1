//! The threads that weigh. Each cell has its own, so the kernel shares the cores fairly between a storm and its
//! neighbours.

use std::sync::{Arc, OnceLock};
use std::thread::{self, Thread};

use super::clock;
use super::shared::{Cells, Shared};

/// Beyond this many cells, they take turns on the threads.
const MOST_THREADS: usize = 64;

/// A thread is started when it is first needed, and sleeps until a reader wakes it.
pub(super) struct Weighers([OnceLock<Thread>; MOST_THREADS]);

impl Default for Weighers {
    fn default() -> Self {
        Self([const { OnceLock::new() }; _])
    }
}

impl Shared {
    /// Sends the cell's link pages, and wakes its weigher if that is due.
    pub(super) fn attend(self: &Arc<Self>, cells: &Cells, cell: usize) {
        if cells.collector.report(clock::now, cell, cells.revision.sender()).is_some() {
            self.wake_weigher(cell);
        }
    }

    fn wake_weigher(self: &Arc<Self>, cell: usize) {
        let rank = cell % MOST_THREADS;
        let start = || {
            let (shared, builder) = (self.clone(), thread::Builder::new().name(format!("weigher-{rank}")));
            builder
                .spawn(move || shared.keep_weighing(rank))
                .expect("a thread can be started")
                .thread()
                .clone()
        };
        self.weighers.0[rank].get_or_init(start).unpark();
    }

    fn keep_weighing(&self, rank: usize) {
        loop {
            thread::park();
            while self.weigh(rank) {}
        }
    }

    /// Says whether work is left.
    fn weigh(&self, rank: usize) -> bool {
        let (cells, mut has_backlog) = (self.cells_for_long(), false);
        for cell in (rank..cells.collector.cell_count()).step_by(MOST_THREADS) {
            let patience = || cells.collector.patience(clock::now().mono, cell);
            let before = patience();
            has_backlog |= cells.collector.weigh(clock::now, cell, cells.revision.sender());
            self.first_reader.get().filter(|_| patience() < before).into_iter().for_each(Thread::unpark);
        }
        has_backlog
    }
}
