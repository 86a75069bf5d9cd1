//! What an outbox learns of its own clock's error from the times in receipts.

use std::time::Duration;

use floodwatch_model::attack::SILENCE_HOLDS;
use floodwatch_model::run::{OwnerClock, SenderClock};
use floodwatch_model::time::{LEASE, Mono, UnixMs};

/// An error below this cannot be told from the receipts' own delay.
const LEAST_ERROR_MS: i64 = 500;

/// Names one start of a machine. The processes that share it share their monotonic clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct MachineBoot(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Clock {
    own: OwnerClock,
    pub machine: Option<MachineBoot>,
    /// By how much the members' time is ahead of the own clock, at least.
    lead_ms: Option<i64>,
    /// The same at most, once a batch has been answered.
    most_lead_ms: Option<i64>,
    /// Since when every receipt has shown a smaller lead, and the largest of those. A receipt that was delayed, or whose
    /// server has stood still, understates the time. So they count only once they have gone on for a lease.
    smaller: Option<(Mono, i64)>,
}

/// For how long a past flood waits for clocks that were set back. They may as well have been ahead until then, so it is
/// no longer than its owner's clock had run beside theirs.
pub fn patience_with_set_back(uptime: Duration) -> Duration {
    uptime.clamp(LEASE, SILENCE_HOLDS)
}

impl Clock {
    pub(super) fn new(own: OwnerClock) -> Self {
        Self { own, machine: None, lead_ms: None, most_lead_ms: None, smaller: None }
    }

    pub(super) fn date(&self, at: Mono) -> UnixMs {
        self.own.date(at)
    }

    pub(super) fn started_at(&self) -> UnixMs {
        self.own.started_at()
    }

    pub(super) fn uptime(&self, now: Mono) -> Duration {
        self.own.uptime(now)
    }

    /// Says whether the own clock has stood still for over a lease. If the members' time falls behind a clock that it had
    /// borne out, it is not believed for a while, so long as the outbox `can_wait`.
    pub(super) fn on_time(&mut self, now: Mono, time: UnixMs, can_wait: impl Fn() -> bool) -> bool {
        let lead_ms = time.0.wrapping_sub(self.date(now).0) as i64;
        let before_ms = *self.lead_ms.get_or_insert(lead_ms);
        let (since, best_ms) =
            self.smaller.map_or((now, lead_ms), |(since, best_ms)| (since, best_ms.max(lead_ms)));
        let is_set_back =
            before_ms.saturating_abs() < LEAST_ERROR_MS && best_ms < -(LEASE.as_millis() as i64);
        let patience =
            if is_set_back && can_wait() { patience_with_set_back(self.uptime(since)) } else { LEASE };
        if lead_ms >= before_ms || now.since(since) >= patience {
            (self.lead_ms, self.smaller) = (Some(best_ms), None);
        } else {
            self.smaller = Some((since, best_ms));
        }
        self.most_lead_ms = self.most_lead_ms.and(self.most_lead_ms.max(self.lead_ms));
        lead_ms.saturating_sub(before_ms) > LEASE.as_millis() as i64
    }

    /// A receipt is made after the batch that it acknowledges has left, however long either was under way.
    pub(super) fn on_answer(&mut self, asked_at: Mono, time: UnixMs) {
        let lead_ms = time.0.wrapping_sub(self.date(asked_at).0) as i64;
        self.most_lead_ms = Some(lead_ms.min(self.most_lead_ms.unwrap_or(lead_ms))).max(self.lead_ms);
    }

    pub(super) fn stamp(&self, now: Mono) -> SenderClock {
        let sent_at = self.date(now);
        let date = |lead_ms| UnixMs(sent_at.0.saturating_add_signed(lead_ms));
        SenderClock { sent_at, not_before: self.lead_ms.map(date), not_after: self.most_lead_ms.map(date) }
    }

    /// Its date when the machine's monotonic clock read zero. None once it has been told the time.
    pub(super) fn unchecked_origin(&self) -> Option<(MachineBoot, UnixMs)> {
        self.machine.filter(|_| self.lead_ms.is_none()).zip(Some(self.date(Mono::default())))
    }

    /// What to add to a date of the own clock, as far as is known.
    pub(super) fn correction_ms(&self) -> i64 {
        self.lead_ms.filter(|lead_ms| lead_ms.saturating_abs() >= LEAST_ERROR_MS).unwrap_or(0)
    }
}
