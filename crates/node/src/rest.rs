//! Keeps the log free for alarms.
//!
//! The log decides one slot at a time, so an alarm that meets a heartbeat's slot waits for up to a round trip. Floods also
//! come together, and each is followed at once by its other owners' runs, which tell a reader nothing. So the log rests
//! after each slot, for a multiple of the time that the slot took. Small folds that tell of no begin or end wait out
//! the rest and share one slot then, unless an alarm takes them along.

use std::time::Duration;

use floodwatch_model::time::{Mono, TICK};

use crate::recorder::Offer;

/// A rest is this many times as long as this server's part in the slot. For all but its author, that is half a round trip.
const REST_PER_SLOT: u32 = 16;
/// No fold waits for longer, however many slots follow each other. That is a small part of a lease.
const LONGEST_WAIT: Duration = TICK.saturating_mul(4);
/// Larger folds may have filled their room, with new floods waiting behind them.
const SMALL_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Rest {
    /// When this server first took part in the open slot.
    ballot_at: Option<Mono>,
    until: Mono,
    waiting_since: Option<Mono>,
}

impl Rest {
    pub(crate) fn on_ballot(&mut self, now: Mono) {
        self.ballot_at.get_or_insert(now);
    }

    pub(crate) fn on_applied(&mut self, now: Mono) {
        let took = self.ballot_at.take().map_or(Duration::ZERO, |at| now.since(at));
        self.until = now + LONGEST_WAIT.min(took * REST_PER_SLOT);
    }

    /// Empties an offer that can wait, and says when to make it again.
    pub(crate) fn put_off(&mut self, now: Mono, offer: &mut Offer) {
        let bytes: usize = offer.entries.iter().map(|entry| entry.bytes.len()).sum();
        let can_wait = (1..SMALL_BYTES).contains(&bytes)
            && offer.entries.iter().all(|it| it.begins == 0 && !it.is_closing);
        let since = self.waiting_since.take().unwrap_or(now);
        let turn = self.until.min(since + LONGEST_WAIT);
        if can_wait && now < turn {
            self.waiting_since = Some(since);
            offer.entries.clear();
            offer.next_turn = Some(offer.next_turn.map_or(turn, |other| other.min(turn)));
        }
    }
}
