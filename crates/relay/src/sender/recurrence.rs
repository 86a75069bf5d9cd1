//! Notices that a destination has begun to recur among the samples that have not been sent, as at a flood's onset.
//!
//! It knows no baseline, so a host that becomes busy passes too: that costs only a few pages sooner. One that stays busy
//! or flooded is no news, or its sender would use its whole budget for good.

use floodwatch_stream::Survivor;
use floodwatch_stream::chance::Digester;
use floodwatch_stream::prefix::Prefix;
use floodwatch_stream::time::{LONG_AGO, Ms};

/// About as many as a page holds samples.
const SLOTS: usize = 64;
/// A flood that recurs within a page has been named by then.
const NEWS_FOR_MS: Ms = 500;
/// An attack ends after a longer calm, so its victim's next flood is news again.
const FORGOTTEN_AFTER_MS: Ms = 1000;

pub struct Recurrence {
    digester: Digester,
    /// A part of the digest of the last destination that fell into each.
    seen: [u32; SLOTS],
    /// By destination and class, so that a flood on a busy host is news if its packets differ from the usual.
    streaks: [Streak; SLOTS],
    is_found: bool,
}

/// When one destination began to recur, and when it last did.
#[derive(Clone, Copy)]
struct Streak {
    tag: u32,
    since: Ms,
    last_at: Ms,
}

impl Recurrence {
    pub fn new(seed: u64) -> Self {
        let streaks = [Streak { tag: 0, since: LONG_AGO, last_at: LONG_AGO }; SLOTS];
        Self { digester: Digester { seed }, seen: [0; SLOTS], streaks, is_found: false }
    }

    #[inline]
    pub fn note(&mut self, at: Ms, samples: &[Survivor]) {
        for sample in samples {
            let digest = self.digester.of(Prefix::host(sample.destination()));
            let (slot, tag) = (digest as usize % SLOTS, (digest >> 32) as u32 | 1);
            if std::mem::replace(&mut self.seen[slot], tag) == tag {
                let streak = &mut self.streaks[(slot + sample.entry.class as usize) % SLOTS];
                let goes_on = streak.tag == tag && at < streak.last_at + FORGOTTEN_AFTER_MS;
                *streak = Streak { tag, since: if goes_on { streak.since } else { at }, last_at: at };
                self.is_found |= at < streak.since + NEWS_FOR_MS;
            }
        }
    }

    pub fn is_found(&self) -> bool {
        self.is_found
    }

    /// Begins the next page.
    pub fn take(&mut self) -> bool {
        self.seen = [0; SLOTS];
        std::mem::take(&mut self.is_found)
    }
}
