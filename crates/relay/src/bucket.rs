//! A token bucket, kept as the time at which it will be full again.

use std::ops::Range;
use std::time::Duration;

use floodwatch_model::time::Mono;

/// A budget of datagrams lets those of this long go at once, within these bounds.
const BURST_S: f64 = 0.2;
const BURST: Range<u32> = 8..64;

#[derive(Clone, Debug)]
pub struct Bucket {
    /// How long one token takes to come back.
    cost: Duration,
    size: u32,
    full_at: Mono,
}

impl Bucket {
    pub fn new(per_second: f64, size: u32) -> Self {
        Self { cost: Duration::from_secs_f64(1.0 / per_second), size, full_at: Mono::default() }
    }

    pub fn of_datagrams(per_second: f64) -> Self {
        Self::new(per_second, ((per_second * BURST_S) as u32).clamp(BURST.start, BURST.end))
    }

    pub fn size(&self) -> u32 {
        self.size
    }

    /// How many whole tokens it holds.
    pub fn tokens(&self, now: Mono) -> u32 {
        (self.cost * self.size).saturating_sub(self.full_at.since(now)).div_duration_f64(self.cost) as u32
    }

    pub fn has_more_than(&self, tokens: u32, now: Mono) -> bool {
        self.full_at.since(now) + self.cost * (tokens + 1) <= self.cost * self.size
    }

    /// Whether it holds over three quarters of its size.
    pub fn is_nearly_full(&self, now: Mono) -> bool {
        self.has_more_than(self.size - self.size / 4, now)
    }

    pub fn spend(&mut self, now: Mono) {
        self.spend_many(1, now);
    }

    pub fn forgive_debt(&mut self, now: Mono) {
        self.full_at = self.full_at.min(now + self.cost * self.size);
    }

    /// It can go into debt.
    pub fn spend_many(&mut self, tokens: u32, now: Mono) {
        self.full_at = self.full_at.max(now) + self.cost * tokens;
    }
}
