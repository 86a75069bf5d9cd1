//! Tells the time at the far end of one stream, so that leases run out whatever the reader's clock says.
//! Each stream has its own, so that one server's wrong clock spoils no other's leases.
//!
//! An event cannot arrive before it was written, so the stamp of the promptest event, carried forward
//! by the monotonic clock, is a floor under the time. Events that sat in a buffer fall behind that
//! floor, and their leases are shortened by as much. The time is above the floor by the stream's least
//! delay, which is under the time that the first answer took, and what the stream has fallen behind before its first
//! lease. Only within that band is the reader's own
//! wall clock believed.
//!
//! Servers whose machines were paused are behind the time, and cannot know it. So a `clear` needs a second
//! witness: see [`StreamClock::corroborates`].

use std::time::Duration;

use floodwatch_model::status::{Status, Statuses};
use floodwatch_model::time::{LEASE, Mono, Now, UnixMs};

/// The band's least width. It covers a server whose clock is a little behind.
const LEAST_DOUBT: Duration = Duration::from_millis(250);
/// The floor runs slow by one part in this many, more than quartz drifts, so that it stays a floor.
const DRIFT: u32 = 2_000;
/// Reports that queued during a pause are taken in just after it, and dated no later than that.
const BACKLOG: Duration = Duration::from_millis(250);

/// A time that had been reached at some moment, carried forward by the monotonic clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Floor(Option<(UnixMs, Mono)>);

impl Floor {
    fn at(self, now: Mono) -> UnixMs {
        self.0.map_or(UnixMs(0), |(time, then)| {
            let passed = now.since(then);
            // Rounded up, so that no lease outlasts its end by a part of a millisecond.
            time + (passed - passed / DRIFT + Duration::from_micros(999))
        })
    }

    fn raise(&mut self, time: UnixMs, now: Mono) {
        if time >= self.at(now) {
            self.0 = Some((time, now));
        }
    }

    /// Returns how far the stamp is below it.
    fn follow(&mut self, stamp: UnixMs, now: Mono) -> Duration {
        self.raise(stamp, now);
        self.at(now).since(stamp)
    }

    /// Follows the reader's own clock, while a server confirms that it is not ahead.
    pub fn vouch(&mut self, now: Now, statuses: &Statuses) {
        if is_believed(statuses) && now.wall <= statuses.now_ms + LEAST_DOUBT {
            self.raise(now.wall, now.mono);
        }
    }
}

/// A stamp that is past all of its own leases is not believed.
fn is_believed(statuses: &Statuses) -> bool {
    statuses.regions.iter().any(|region| region.valid_until_ms > Some(statuses.now_ms))
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct StreamClock {
    asked: Option<Mono>,
    most_delay: Duration,
    /// From the stamps before the first lease. They may be far from the time, but show a growing delay.
    unproven: Floor,
    first_stamp: Option<UnixMs>,
    floor: Floor,
    /// Of the last stream from the same server that had one.
    earlier: Floor,
}

impl StreamClock {
    /// For a stream that was requested at `asked`.
    pub fn new(asked: Mono) -> Self {
        Self { asked: Some(asked), ..Self::default() }
    }

    /// The same, for the next stream from this server.
    pub fn next(&self, asked: Mono) -> Self {
        Self { earlier: Floor(self.floor.0.or(self.earlier.0)), ..Self::new(asked) }
    }

    /// Returns how much longer this event took to arrive than the promptest one.
    pub fn observe(&mut self, arrived: Mono, statuses: &Statuses) -> Duration {
        if let Some(asked) = self.asked.take() {
            self.most_delay = arrived.since(asked);
        }
        if self.first_stamp.is_none() {
            let lag = self.unproven.follow(statuses.now_ms, arrived);
            if is_believed(statuses) {
                (self.first_stamp, self.most_delay) = (Some(statuses.now_ms), self.most_delay + lag);
                self.floor.raise(statuses.now_ms, arrived);
            }
            return lag;
        }
        if is_believed(statuses) { self.floor.follow(statuses.now_ms, arrived) } else { Duration::ZERO }
    }

    pub fn is_set(&self) -> bool {
        self.first_stamp.is_some()
    }

    /// The time to hold this stream's leases against.
    pub fn time(&self, now: Now) -> UnixMs {
        let floor = self.floor.at(now.mono);
        now.wall.clamp(floor, floor + self.most_delay.max(LEAST_DOUBT))
    }

    /// Whether anything but the server's word shows that a lease rests on fresh reports.
    ///
    /// The reader's clock shows it by agreeing, unless the server has gone back since its last stream: then both
    /// may be behind. Reports that are newer than this stream show it too, unless the reader's clock is past the
    /// lease and was `vouched` for: then it is the servers that have fallen behind.
    ///
    /// A new reader must show an alarm at once. So that is doubted only on old reports, by a clock that was vouched for.
    pub fn corroborates(&self, now: Now, vouched: Floor, status: Status, valid_until: UnixMs) -> bool {
        let agrees = (self.floor.at(now.mono) - LEASE..valid_until).contains(&now.wall);
        let is_newer = self.first_stamp.is_some_and(|first| first + BACKLOG + LEASE <= valid_until);
        let may_last = now.wall.min(vouched.at(now.mono)) < valid_until;
        match status {
            Status::Attack => is_newer || may_last,
            _ => (agrees && self.earlier.at(now.mono) < valid_until) || (is_newer && may_last),
        }
    }
}
