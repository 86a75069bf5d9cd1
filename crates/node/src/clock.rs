//! True time as one region's reports tell it, so that no server's clock can stretch a lease.
//!
//! A finding's `seen` is the stamp of an honest vantage, so true time was at least that when the
//! finding arrived, and has since moved on by what the monotonic clock counted. That floor ends
//! leases when the wall clock is behind. It cannot show that a clock is ahead, as findings may be late.

use std::time::Duration;

use floodwatch_model::time::{Mono, Now, UnixMs};

/// How long a stamp sets the floor while findings keep coming. Forgetting lets it follow the
/// vantages when their clocks are set back, or run slower than ours.
const WINDOW: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
struct Stamp {
    seen: UnixMs,
    arrived: Mono,
}

impl Stamp {
    fn at(self, now: Mono) -> UnixMs {
        self.seen + now.since(self.arrived)
    }
}

#[derive(Debug, Default)]
pub(crate) struct ReportClock {
    /// The stamps that imply the latest time, of the last window and of this one.
    best: [Option<Stamp>; 2],
    window_ends: Mono,
}

/// One reading of a [`ReportClock`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct Time {
    /// True time is not before this. Leases are granted from it.
    pub floor: UnixMs,
    /// The best guess. Leases run out by it.
    pub now: UnixMs,
}

impl ReportClock {
    /// Windows turn only here, so the findings that queued up during a pause cannot set time back.
    pub(crate) fn observe(&mut self, seen: UnixMs, arrived: Mono) {
        if arrived >= self.window_ends {
            self.best = [self.best[1], None];
            self.window_ends = arrived + WINDOW;
        }
        if self.best[1].is_none_or(|best| best.at(arrived) < seen) {
            self.best[1] = Some(Stamp { seen, arrived });
        }
    }

    /// None until a finding has arrived.
    pub(crate) fn read(&self, now: Now) -> Option<Time> {
        let floor = self.best.iter().flatten().map(|stamp| stamp.at(now.mono)).max()?;

        Some(Time { floor, now: now.wall.max(floor) })
    }
}
