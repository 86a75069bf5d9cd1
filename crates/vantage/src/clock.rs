//! Slots are cut by the monotonic clock, so a step of the wall clock changes their stamps but not their counts.

use std::time::{Duration, Instant, SystemTime};

use floodwatch_model::counters::{SLOT, SLOT_MS};
use floodwatch_model::time::{Mono, UnixMs};

/// How far apart two readings may be, and still count as taken together.
const READING_ERROR: Duration = Duration::from_millis(1);

pub struct Clock {
    zero: Instant,
    /// The wall time of `zero`.
    origin: UnixMs,
}

impl Clock {
    /// Slots end at `phase` by the wall clock, and at whole slots from it.
    pub fn new(phase: Duration) -> Self {
        let (instant, wall) = (Instant::now(), SystemTime::now());
        let origin = slot_end_before(wall.into(), phase.as_millis() as u64);
        let since_origin = wall.duration_since(SystemTime::UNIX_EPOCH + Duration::from_millis(origin.0));
        Self { zero: instant - since_origin.unwrap_or_default(), origin }
    }

    pub fn now(&self) -> Mono {
        Mono(self.zero.elapsed())
    }

    pub fn stamp(&self, time: Mono) -> UnixMs {
        self.origin + time.0
    }

    /// Reads the monotonic clock, and follows the wall clock if that has stepped.
    pub fn read(&mut self) -> Mono {
        let (before, wall, now) = (self.now(), SystemTime::now(), self.now());
        if now.since(before) < READING_ERROR {
            self.follow(UnixMs::from(wall) - now.0);
        }
        now
    }

    /// Moves by whole slots, which keeps the phase, and rounds down, which keeps stamps out of the future.
    fn follow(&mut self, origin: UnixMs) {
        let slack = 2 * READING_ERROR;
        if !(self.origin - slack..self.origin + SLOT + slack).contains(&origin) {
            tracing::warn!("the clock stepped by {} ms", i128::from(origin.0) - i128::from(self.origin.0));
            self.origin = slot_end_before(origin, self.origin.0);
        }
    }
}

fn slot_end_before(time: UnixMs, phase_ms: u64) -> UnixMs {
    time - Duration::from_millis((time.0 + SLOT_MS - phase_ms % SLOT_MS) % SLOT_MS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follows_steps_both_ways_and_keeps_its_phase() {
        let mut clock = Clock { zero: Instant::now(), origin: UnixMs(100_003) };
        let mut stamp_after = |origin| {
            clock.follow(UnixMs(origin));
            clock.stamp(Mono(SLOT)).0
        };
        assert_eq!([100_002, 100_004].map(&mut stamp_after), [100_013; 2], "jitter is no step");
        assert_eq!([105_000, 105_003, 20_004].map(&mut stamp_after), [105_003, 105_003, 20_013]);
    }
}
