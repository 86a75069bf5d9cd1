//! A sender's latest datagrams. A copy of one comes from a replicator, a second path or a collector that forwards.

use super::{MILLISECOND, Micros};

/// The same bytes may come much later from a sender that has begun again, as when a capture is played in a loop.
const COPIED_WITHIN_MS: u32 = 3000;
/// That time holds about so many at the usual limit of 1,000 samples a second.
const REMEMBERED: usize = 512;

/// Each with the millisecond of its arrival. No fingerprint is zero.
pub struct Fingerprints(Box<[(u32, u32); REMEMBERED]>);

impl Default for Fingerprints {
    fn default() -> Self {
        Self(Box::new([(0, 0); _]))
    }
}

impl Fingerprints {
    /// `number` counts the datagrams.
    #[inline]
    pub fn put(&mut self, now: Micros, number: u32, fingerprint: u32) {
        self.0[number as usize % REMEMBERED] = (fingerprint, (now / MILLISECOND) as u32);
    }

    #[inline]
    pub fn has_at(&self, number: u32, fingerprint: u32) -> bool {
        self.0[number as usize % REMEMBERED].0 == fingerprint
    }

    pub fn has_recent(&self, now: Micros, fingerprint: u32) -> bool {
        let age_ms = |came_ms| ((now / MILLISECOND) as u32).wrapping_sub(came_ms);
        self.0.iter().any(|&(own, came_ms)| own == fingerprint && age_ms(came_ms) <= COPIED_WITHIN_MS)
    }
}
