//! When a revision may take the cells.

use parking_lot::{RwLock, RwLockReadGuard};

/// A waiting writer holds up all later readers of its lock. So a revision waits for the slowest work first, and each kind
/// of work queues only behind what is no slower than itself.
#[derive(Default)]
pub(super) struct Turns {
    copying: RwLock<()>,
    long_work: RwLock<()>,
}

impl Turns {
    /// For copies of baselines or samples, which can take seconds.
    pub(super) fn copying(&self) -> RwLockReadGuard<'_, ()> {
        self.copying.read()
    }

    pub(super) fn long_work(&self) -> RwLockReadGuard<'_, ()> {
        self.long_work.read()
    }

    /// Neither kind of work goes on while it is held.
    pub(super) fn revising(&self) -> impl Sized {
        (self.copying.write(), self.long_work.write())
    }
}

#[test]
fn weighing_goes_on_while_a_revision_waits_for_a_copy() {
    let turns = Turns::default();
    std::thread::scope(|scope| {
        let copy = turns.copying();
        let revision = scope.spawn(|| drop(turns.revising()));
        while turns.copying.try_read().is_some() && turns.long_work.try_read().is_some() {
            std::thread::yield_now();
        }
        assert!(turns.long_work.try_read().is_some() && !revision.is_finished());
        drop(copy);
    });
}
