//! What an outbox learns of its own clock's error from the times in receipts.

use std::collections::VecDeque;

use floodwatch_model::run::{OwnerClock, SenderClock};
use floodwatch_model::time::{LEASE, Mono, UnixMs};

/// A receipt that was delayed understates the time, so the best of this many counts.
const SAMPLES: usize = 8;
/// An error below this cannot be told from the receipts' own delay.
const LEAST_ERROR_MS: i64 = 500;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Clock {
    own: OwnerClock,
    /// By how much the members' time was ahead of the own clock, at least. The newest comes first.
    leads_ms: VecDeque<i64>,
}

impl Clock {
    pub(super) fn new(own: OwnerClock) -> Self {
        Self { own, leads_ms: VecDeque::new() }
    }

    pub(super) fn date(&self, at: Mono) -> UnixMs {
        self.own.date(at)
    }

    /// Says whether the own clock has stood still for over a lease.
    pub(super) fn on_time(&mut self, now: Mono, time: UnixMs) -> bool {
        let lead_ms = time.0.wrapping_sub(self.date(now).0) as i64;
        let lost_ms = self.leads_ms.iter().max().map_or(0, |&before_ms| lead_ms.saturating_sub(before_ms));
        self.leads_ms.push_front(lead_ms);
        self.leads_ms.truncate(SAMPLES);
        lost_ms > LEASE.as_millis() as i64
    }

    pub(super) fn stamp(&self, now: Mono) -> SenderClock {
        let sent_at = self.date(now);
        let not_before =
            self.leads_ms.front().map(|&lead_ms| UnixMs(sent_at.0.saturating_add_signed(lead_ms)));
        SenderClock { sent_at, not_before }
    }

    /// What to add to a date of the own clock, as far as is known.
    pub(super) fn correction_ms(&self) -> i64 {
        let best = self.leads_ms.iter().copied().max();
        best.filter(|lead_ms| lead_ms.saturating_abs() >= LEAST_ERROR_MS).unwrap_or(0)
    }
}
