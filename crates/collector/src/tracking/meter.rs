//! The watermark of a sender that counts packets itself, and so has no exports to decode.

use std::time::Duration;

use floodwatch_evidence::traffic::Heard;
use floodwatch_model::link::Abstention;
use floodwatch_model::sample::{Coverage, Delivery};
use floodwatch_model::time::{LEASE, Mono};

/// After this long without counts, it is no longer merely late.
const DEAD_AFTER: Duration = Duration::from_secs(3);

pub(super) struct Meter {
    /// None while nothing can be counted.
    counted_until: Option<Mono>,
    complete_until: Mono,
    /// How much of the time since then has been counted.
    counted: Duration,
    pub heard: Heard,
}

impl Meter {
    pub fn new(from: Mono) -> Self {
        Self { counted_until: None, complete_until: from, counted: Duration::ZERO, heard: Heard::default() }
    }

    /// Deliveries come in order, and do not overlap.
    pub fn on_delivery(&mut self, delivery: &Delivery) {
        self.counted += delivery.to.since(delivery.from.max(self.complete_until));
        self.counted_until = Some(delivery.to);
    }

    pub fn on_blind(&mut self) {
        self.counted_until = None;
    }

    pub fn known_until(&self, now: Mono) -> Result<Mono, Abstention> {
        self.counted_until.filter(|&until| now.since(until) < DEAD_AFTER).ok_or(Abstention::NoSamples)
    }

    pub fn poll_coverage(&mut self, now: Mono) -> Option<Coverage> {
        let until = self.counted_until.unwrap_or_default().max(Mono(now.0.saturating_sub(LEASE)));
        (until > self.complete_until).then(|| {
            let from = std::mem::replace(&mut self.complete_until, until);
            let share = std::mem::take(&mut self.counted).div_duration_f32(until.since(from)).min(1.0);
            let coverage = Coverage { from, complete_until: until, share, ..Coverage::default() };
            self.heard.add(&coverage);
            coverage
        })
    }
}
