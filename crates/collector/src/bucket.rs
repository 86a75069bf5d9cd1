//! A token bucket, kept as the time at which it will be full again.

use std::time::Duration;

use floodwatch_model::time::Mono;

#[derive(Clone, Debug)]
pub(crate) struct Bucket {
    /// How long one token takes to come back.
    cost: Duration,
    size: u32,
    full_at: Mono,
}

impl Bucket {
    pub(crate) fn new(per_second: f64, size: u32) -> Self {
        Self { cost: Duration::from_secs_f64(1.0 / per_second), size, full_at: Mono::default() }
    }

    pub(crate) fn size(&self) -> u32 {
        self.size
    }

    /// How many whole tokens it holds.
    pub(crate) fn tokens(&self, now: Mono) -> u32 {
        (self.cost * self.size).saturating_sub(self.full_at.since(now)).div_duration_f64(self.cost) as u32
    }

    pub(crate) fn has_more_than(&self, tokens: u32, now: Mono) -> bool {
        self.full_at.since(now) + self.cost * (tokens + 1) <= self.cost * self.size
    }

    /// Whether it holds over three quarters of its size.
    pub(crate) fn is_nearly_full(&self, now: Mono) -> bool {
        self.has_more_than(self.size - self.size / 4, now)
    }

    pub(crate) fn spend(&mut self, now: Mono) {
        self.spend_many(1, now);
    }

    /// It can go into debt.
    pub(crate) fn spend_many(&mut self, tokens: u32, now: Mono) {
        self.full_at = self.full_at.max(now) + self.cost * tokens;
    }
}
