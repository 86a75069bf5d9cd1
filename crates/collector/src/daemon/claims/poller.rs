//! The first reader also weighs the claims.
//!
//! The other readers are woken because reading is behind. If they weighed too, they would all queue for one cell's
//! lock while the sockets overflow.

use std::collections::BTreeSet;

use super::pacer::Pacer;
use crate::daemon::clock;
use crate::daemon::shared::Cells;

#[derive(Default)]
pub struct Poller {
    pub pacer: Pacer,
    pub is_hurried: bool,
    is_step_due: bool,
}

impl Poller {
    /// `touched` are the cells that have had datagrams since they were last polled.
    pub fn poll(&mut self, cells: &Cells, is_step: bool, touched: &mut BTreeSet<usize>) {
        self.is_step_due |= is_step;
        let own = &cells.revision.claims.cells;
        let poll = || {
            let touched = std::mem::take(touched).into_iter().filter_map(|cell| own.get(cell));
            match std::mem::take(&mut self.is_step_due) {
                true => cells.step(),
                false => touched.for_each(|cell| cell.poll(&cells.revision)),
            }
            // A cell that another thread holds has a backlog, and then nothing is gathered anyway.
            let mut free = own.iter().filter_map(|cell| cell.state.try_lock());
            self.is_hurried = free.any(|cell| cell.reporter.is_hurried());
        };
        self.pacer.offer(|| clock::read().now.mono, poll);
    }
}
