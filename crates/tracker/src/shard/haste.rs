//! How soon a tracker needs its next samples.
//!
//! Each poll costs its owner a wake-up and a cold cache, and small batches overlap few of their cache misses. Samples
//! carry their own times, and a flood must outlast a burst, so its first samples can wait and only its last cannot.

use super::agenda::Schedule;
use crate::chance::Digest;
use crate::key::rise::Rise;
use crate::time::{LONG_AGO, Ms};

/// A rise or a ripe flood that has had no sample for this long is too thin for a few milliseconds to matter.
const LINGER_MS: Ms = 50;
/// In calm, so many samples seldom follow the one that has filled a gauge.
const KEEN_STREAK: u8 = 4;
/// An owner may take two of its usual pauses between reads to act on a hurry.
const NOTICE_MS: Ms = 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Haste {
    /// Nothing is rising quickly. Samples may gather for a part of a burst's length.
    Calm,
    /// Any sample may begin a flood.
    #[default]
    Keen,
    /// A flood lacks only the next samples.
    Hurried,
}

pub struct Signs {
    risen_at: Ms,
    /// The keys whose floods lack only time, by when they will have outlasted a burst.
    ripening: Schedule<Digest>,
}

impl Default for Signs {
    fn default() -> Self {
        Self { risen_at: LONG_AGO, ripening: Schedule::default() }
    }
}

impl Signs {
    /// A sample has found its gauge full, and the rise has yet to count it.
    #[inline]
    pub fn on_rise(&mut self, now: Ms, rise: &mut Rise) {
        rise.streak = if now < rise.latest_at + LINGER_MS { rise.streak.saturating_add(1) } else { 0 };
        if rise.streak >= if rise.lacks_at_most(KEEN_STREAK.into()) { 1 } else { KEEN_STREAK } {
            self.risen_at = now;
        }
    }

    pub fn on_ripening(&mut self, ripe_at: Ms, key: Digest) {
        self.ripening.add(ripe_at, key);
    }

    pub fn forget_decided(&mut self, now: Ms, is_ripening: impl Fn(Digest) -> bool) {
        while self.ripening.take_if(|ripe_at, &key| now >= ripe_at + LINGER_MS || !is_ripening(key)).is_some()
        {
        }
    }

    pub fn haste(&self, now: Ms) -> Haste {
        if self.ripening.has_due(now + NOTICE_MS) {
            Haste::Hurried
        } else if now < self.risen_at + LINGER_MS || self.ripening.len() > 0 {
            Haste::Keen
        } else {
            Haste::Calm
        }
    }
}
