//! What is usual for a router's exports, kept across a restart and handed from one collector to another.
//!
//! A queue and a hidden cap on samples show only against the time before them. Both come with floods, and so do
//! restarts.

use floodwatch_model::time::Now;
use serde::{Deserialize, Serialize};

use crate::health::Format;
use crate::timing::{
    ClockMark, ExportClock, MAX_GAP, MILLISECOND, Micros, Pace, SECOND, SPARE, TICK, micros,
};
use crate::{background, evenness, sflow};

/// A sender that is not heard within this time of its router's first datagram is too slow to vouch for calm.
const HEARD_WITHIN: Micros = 3 * SECOND;

/// A sender's format, and its sub-agent or domain.
pub type SenderName = (Format, u32);
pub type Timing<'a> = (SenderName, &'a mut ExportClock, &'a mut Pace);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Habits {
    pub(crate) clocks: Clocks,
    pub(crate) background: background::Usual,
    pub(crate) rhythms: [evenness::Usual; 2],
    pub(crate) sides: Vec<sflow::KnownSides>,
}

/// Where the senders' clocks stood against a collector's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Clocks {
    by: OwnClock,
    marks: Vec<(SenderName, ClockMark)>,
    #[serde(skip)]
    usable_since: Option<Micros>,
}

/// What a collector's monotonic clock means to another process.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OwnClock {
    boot: Boot,
    /// By a wall clock that a server has borne out.
    checked_boot: Option<Boot>,
}

/// The wall clock's time at which the monotonic clock began, in microseconds. It changes only when the machine boots
/// or its wall clock is stepped.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Boot(i64);

impl Boot {
    fn of(own: Now) -> Self {
        Self((own.wall.0.wrapping_mul(MILLISECOND)).wrapping_sub(micros(own.mono)).cast_signed())
    }
}

impl OwnClock {
    pub fn new(latest: Now, checked: Option<Now>) -> Self {
        Self { boot: Boot::of(latest), checked_boot: checked.map(Boot::of) }
    }

    /// How far the other's monotonic clock is ahead of this one, and how much of a lag may be an error in that. Servers
    /// take a collector's reports if its wall clock is up to a second behind.
    fn lead_of(self, other: Self) -> Option<(i64, Micros)> {
        if self.boot.0.abs_diff(other.boot.0) < SPARE {
            return Some((0, 0));
        }
        Some((self.checked_boot?.0.wrapping_sub(other.checked_boot?.0), MAX_GAP))
    }
}

impl Clocks {
    pub fn new(by: OwnClock, marks: Vec<(SenderName, ClockMark)>) -> Self {
        Self { by, marks, usable_since: None }
    }

    /// Lets each sender carry on from its mark. Call it after each datagram, until it gives false.
    #[cold]
    pub fn resume<'a>(
        &mut self,
        now: Micros,
        own: OwnClock,
        senders: impl Iterator<Item = Timing<'a>>,
    ) -> bool {
        let Some((lead, error)) = own.lead_of(self.by) else { return self.by.checked_boot.is_some() };
        for (name, clock, pace) in senders {
            // Of two processes with one name, its own mark is the one that it is nearest to.
            let named = self.marks.extract_if(.., |(marked, _)| *marked == name);
            let resumed =
                named.filter_map(|(_, mark)| clock.resumed(&mark, lead)).min_by_key(ExportClock::lag);
            let Some(resumed) = resumed.filter(|it| it.lag() >= clock.lag() + error) else { continue };
            // A pace never goes back, so it would heap the late samples where it stands.
            if resumed.lag() > clock.lag() + TICK {
                *pace = Pace::default();
            }
            *clock = resumed;
        }
        !self.marks.is_empty() && now <= *self.usable_since.get_or_insert(now) + HEARD_WITHIN
    }
}
