//! A sender's latest datagrams. A copy of one comes from a replicator, a second path or a collector that forwards.

use std::cell::Cell;

use super::{LONGEST, MILLISECOND, Micros};

/// The same bytes may come much later from a sender that has begun again, as when a capture is played in a loop.
const COPIED_WITHIN_MS: u32 = 3000;
/// That time holds about so many at the usual limit of 1,000 samples a second.
const REMEMBERED: usize = 512;
/// Older ones are kept in two generations, each of so many or of [`LONGEST`].
const GENERATION: usize = 16_384;

/// No fingerprint is zero.
pub struct Fingerprints {
    /// Each with the millisecond of its arrival.
    latest: Box<[(u32, u32); REMEMBERED]>,
    /// The newer first.
    generations: [Generation; 2],
    heard: Micros,
    /// The longest of late.
    pause: Micros,
    /// Whether an old datagram has come again, and whether a new one has then shown that to be a copy.
    has_repeated: Cell<bool>,
    is_copied: bool,
}

#[derive(Default)]
struct Generation {
    since: Micros,
    fingerprints: Vec<u32>,
}

impl Default for Fingerprints {
    fn default() -> Self {
        Self {
            latest: Box::new([(0, 0); _]),
            generations: Default::default(),
            heard: 0,
            pause: 0,
            has_repeated: false.into(),
            is_copied: false,
        }
    }
}

impl Fingerprints {
    /// `number` counts the datagrams. Only one that `is_behind` the one before it can be from a sender that has begun again.
    #[inline]
    pub fn put(&mut self, now: Micros, number: u32, fingerprint: u32, is_behind: bool) {
        self.latest[number as usize % REMEMBERED] = (fingerprint, (now / MILLISECOND) as u32);
        // What it remembers stays, since these may yet turn out to be copies that came in a pause.
        if self.heard == 0 || is_behind && !self.goes_on(now) && self.has_older(fingerprint) {
            self.heard = now;
            self.has_repeated.set(false);
        }
        self.is_copied = self.has_repeated.get();
        let [newer, older] = &mut self.generations;
        if newer.fingerprints.len() == GENERATION || now > newer.since + LONGEST {
            *older = std::mem::replace(newer, Generation { since: now, ..Generation::default() });
        }
        newer.fingerprints.push(fingerprint);
        let pause = now - std::mem::replace(&mut self.heard, now);
        self.pause = pause.max(self.pause.saturating_sub(pause / 2));
    }

    #[inline]
    pub fn has_at(&self, number: u32, fingerprint: u32) -> bool {
        self.latest[number as usize % REMEMBERED].0 == fingerprint
    }

    pub fn has_recent(&self, now: Micros, fingerprint: u32) -> bool {
        let age_ms = |came_ms| ((now / MILLISECOND) as u32).wrapping_sub(came_ms);
        let has = self
            .latest
            .iter()
            .any(|&(own, came_ms)| own == fingerprint && age_ms(came_ms) <= COPIED_WITHIN_MS)
            || self.goes_on(now) && self.has_older(fingerprint);
        self.has_repeated.set(self.has_repeated.get() || has);
        has
    }

    /// A sender whose new datagrams keep coming has not begun again. Copies that are known to come outlast its pauses.
    #[inline]
    fn goes_on(&self, now: Micros) -> bool {
        now <= self.heard + if self.is_copied { LONGEST } else { 2 * self.pause }
    }

    #[cold]
    pub fn has_older(&self, fingerprint: u32) -> bool {
        self.generations.iter().any(|it| it.fingerprints.contains(&fingerprint))
    }
}
