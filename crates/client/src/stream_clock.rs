//! Tells the time at the far end of one stream, so that leases run out whatever the reader's clock says.
//! Each stream has its own, so that one server's wrong clock spoils no other's leases.
//!
//! An event cannot arrive before it was written, so the stamp of the promptest event, carried forward
//! by the monotonic clock, is a floor under the time. Events that sat in a buffer fall behind that
//! floor, and their leases are shortened by as much. The time is above the floor by the stream's least
//! delay, which is under the time that the first answer took. Only within that band is the reader's own
//! wall clock believed.

use std::time::Duration;

use floodwatch_model::status::Statuses;
use floodwatch_model::time::{LEASE, Mono, Now, UnixMs};

/// The band's least width. It covers a server whose clock is a little behind.
const LEAST_DOUBT: Duration = Duration::from_millis(250);
/// The floor runs slow by one part in this many, more than quartz drifts, so that it stays a floor.
const DRIFT: u32 = 2_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct StreamClock {
    asked: Option<Mono>,
    first_answer_took: Duration,
    first_stamp: Option<UnixMs>,
    promptest: Option<(UnixMs, Mono)>,
}

impl StreamClock {
    /// For a stream that was requested at `asked`.
    pub fn new(asked: Mono) -> Self {
        Self { asked: Some(asked), ..Self::default() }
    }

    /// Returns how much longer this event took to arrive than the promptest one.
    pub fn observe(&mut self, arrived: Mono, statuses: &Statuses) -> Duration {
        if let Some(asked) = self.asked.take() {
            self.first_answer_took = arrived.since(asked);
        }
        let written = statuses.now_ms;
        // A stamp that is past all of its own leases is not believed.
        if !statuses.regions.iter().any(|region| region.valid_until_ms > Some(written)) {
            return Duration::ZERO;
        }
        self.first_stamp.get_or_insert(written);
        let floor = self.floor(arrived);
        if written >= floor {
            self.promptest = Some((written, arrived));
        }
        floor.since(written)
    }

    /// The time to hold this stream's leases against.
    pub fn time(&self, now: Now) -> UnixMs {
        let floor = self.floor(now.mono);
        now.wall.clamp(floor, floor + self.first_answer_took.max(LEAST_DOUBT))
    }

    /// Whether anything but the servers' word shows that a lease rests on fresh reports. Servers that were
    /// all paused cannot know it. So either the reader's own clock agrees, or those reports are newer than
    /// this stream.
    pub fn corroborates(&self, now: Now, valid_until: UnixMs) -> bool {
        (self.floor(now.mono) - LEASE..valid_until).contains(&now.wall)
            || self.first_stamp.is_some_and(|first| first + LEASE <= valid_until)
    }

    fn floor(&self, now: Mono) -> UnixMs {
        self.promptest.map_or(UnixMs(0), |(written, arrived)| {
            let passed = now.since(arrived);
            // Rounded up, so that no lease outlasts its end by a part of a millisecond.
            written + (passed - passed / DRIFT + Duration::from_micros(999))
        })
    }
}
