//! A token bucket, kept as the time at which it will be full again.

use std::ops::Range;
use std::time::Duration;

use floodwatch_model::time::Mono;

/// A budget of datagrams lets those of this long go at once, within these bounds.
const BURST_S: f64 = 0.2;
const BURST: Range<u32> = 8..64;

/// Each datagram that is read pays for one, so its times are plain nanoseconds.
#[derive(Clone, Debug)]
pub struct Bucket {
    /// How long one token takes to come back.
    cost_ns: u64,
    size: u32,
    full_at_ns: u64,
}

#[inline]
fn nanos(time: Mono) -> u64 {
    time.0.as_nanos() as u64
}

impl Bucket {
    pub fn new(per_second: f64, size: u32) -> Self {
        Self { cost_ns: Duration::from_secs_f64(1.0 / per_second).as_nanos() as u64, size, full_at_ns: 0 }
    }

    #[inline]
    fn time_of(&self, tokens: u32) -> u64 {
        self.cost_ns * u64::from(tokens)
    }

    pub fn of_datagrams(per_second: f64) -> Self {
        Self::new(per_second, ((per_second * BURST_S) as u32).clamp(BURST.start, BURST.end))
    }

    pub fn size(&self) -> u32 {
        self.size
    }

    /// How many whole tokens it holds.
    pub fn tokens(&self, now: Mono) -> u32 {
        let held_ns = self.time_of(self.size).saturating_sub(self.full_at_ns.saturating_sub(nanos(now)));
        (held_ns as f64 / self.cost_ns as f64) as u32
    }

    #[inline]
    pub fn has_more_than(&self, tokens: u32, now: Mono) -> bool {
        self.full_at_ns.saturating_sub(nanos(now)) + self.time_of(tokens + 1) <= self.time_of(self.size)
    }

    /// Whether it holds over three quarters of its size.
    pub fn is_nearly_full(&self, now: Mono) -> bool {
        self.has_more_than(self.size - self.size / 4, now)
    }

    pub fn spend(&mut self, now: Mono) {
        self.spend_many(1, now);
    }

    pub fn forgive_debt(&mut self, now: Mono) {
        self.full_at_ns = self.full_at_ns.min(nanos(now) + self.time_of(self.size));
    }

    /// It can go into debt.
    #[inline]
    pub fn spend_many(&mut self, tokens: u32, now: Mono) {
        self.full_at_ns = self.full_at_ns.max(nanos(now)) + self.time_of(tokens);
    }
}
