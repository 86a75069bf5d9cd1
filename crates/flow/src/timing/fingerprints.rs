//! A sender's latest datagrams. A copy of one comes from a replicator, a second path or a collector that forwards.

use std::cell::Cell;
use std::collections::VecDeque;

use super::{LONGEST, MILLISECOND, Micros};

/// The same bytes may come much later from a sender that has begun again, as when a capture is played in a loop.
const COPIED_WITHIN_MS: u32 = 3000;
/// That time holds about so many at the usual limit of 1,000 samples a second.
const REMEMBERED: usize = 512;
/// Older ones are kept in pages, for [`LONGEST`] or up to 16,384.
const PAGE: usize = 256;
const MOST_PAGES: usize = 64;
/// So many are filed together, since the memory that they go to is never in the cache.
const NEWEST: usize = 8;

pub struct Fingerprints {
    newest: [Seen; NEWEST],
    /// The first so many of those are yet to be filed.
    unfiled: usize,
    /// Each with the millisecond of its arrival.
    latest: Box<[(u32, u32); REMEMBERED]>,
    /// The page that is being filled, and the full ones with the older first. Each has the time at which it was filled.
    page: Page,
    pages: VecDeque<(Micros, Page)>,
    heard: Micros,
    /// The longest of late.
    pause: Micros,
    /// Whether an old datagram has come again, and whether a new one has then shown that to be a copy.
    has_repeated: Cell<bool>,
    is_copied: bool,
}

/// What tells one datagram from the others.
#[derive(Clone, Copy, Default)]
pub struct Fingerprint {
    /// The sequence number in its header.
    pub number: u32,
    /// It is never zero.
    pub digest: u32,
}

impl Fingerprint {
    #[inline(always)]
    pub fn of(number: u32, seed: u32, words: impl IntoIterator<Item = u32>) -> Self {
        let sum = words.into_iter().fold(seed, |sum, word| sum.rotate_left(5).wrapping_add(word));
        Self { number, digest: sum | 1 << 31 }
    }
}

#[derive(Clone, Copy, Default)]
struct Seen {
    fingerprint: Fingerprint,
    came_ms: u32,
    slot: u16,
}

/// A copy has its original's number, so a search reads only the page whose numbers are around that.
struct Page {
    lowest: u32,
    highest: u32,
    digests: Vec<u32>,
}

impl Default for Page {
    fn default() -> Self {
        Self { lowest: u32::MAX, highest: 0, digests: Vec::with_capacity(PAGE) }
    }
}

impl Default for Fingerprints {
    fn default() -> Self {
        Self {
            newest: Default::default(),
            unfiled: 0,
            latest: Box::new([(0, 0); _]),
            page: Page::default(),
            pages: VecDeque::new(),
            heard: 0,
            pause: 0,
            has_repeated: false.into(),
            is_copied: false,
        }
    }
}

impl Fingerprints {
    /// `count` counts the datagrams. Only one that `is_behind` the one before it can be from a sender that has begun again.
    #[inline]
    pub fn put(&mut self, now: Micros, count: u32, fingerprint: Fingerprint, is_behind: bool) {
        // What it remembers stays, since these may yet turn out to be copies that came in a pause.
        if self.heard == 0 || is_behind && !self.goes_on(now) && self.has_older(fingerprint) {
            self.heard = now;
            self.has_repeated.set(false);
        }
        self.is_copied = self.has_repeated.get();
        self.newest[self.unfiled] =
            Seen { fingerprint, came_ms: (now / MILLISECOND) as u32, slot: slot_of(count) };
        self.unfiled += 1;
        if self.unfiled == NEWEST {
            self.file(now);
        }
        let pause = now - std::mem::replace(&mut self.heard, now);
        self.pause = pause.max(self.pause.saturating_sub(pause / 2));
    }

    #[inline(never)]
    fn file(&mut self, now: Micros) {
        let page = &mut self.page;
        for Seen { fingerprint: Fingerprint { number, digest }, came_ms, slot } in self.newest {
            self.latest[usize::from(slot)] = (digest, came_ms);
            (page.lowest, page.highest) = (page.lowest.min(number), page.highest.max(number));
            page.digests.push(digest);
        }
        self.unfiled = 0;
        if page.digests.len() == PAGE {
            self.pages.drain(..self.pages.len().saturating_sub(MOST_PAGES - 1));
            while self.pages.pop_front_if(|(filled, _)| now > *filled + LONGEST).is_some() {}
            self.pages.push_back((now, std::mem::take(page)));
        }
    }

    /// Whether it is that of the datagram which was put with this count.
    pub fn has_at(&self, count: u32, fingerprint: Fingerprint) -> bool {
        let unfiled = self.newest[..self.unfiled].iter().rfind(|it| it.slot == slot_of(count));
        let filed = || self.latest[usize::from(slot_of(count))].0;
        unfiled.map_or_else(filed, |it| it.fingerprint.digest) == fingerprint.digest
    }

    /// Whether it is one of the last eight.
    #[inline]
    pub fn has_newest(&self, fingerprint: Fingerprint) -> bool {
        self.newest.iter().any(|it| it.fingerprint.digest == fingerprint.digest)
    }

    pub fn has_recent(&self, now: Micros, fingerprint: Fingerprint) -> bool {
        let age_ms = |came_ms| ((now / MILLISECOND) as u32).wrapping_sub(came_ms);
        let newest = self.newest.iter().map(|it| (it.fingerprint.digest, it.came_ms));
        let mut latest = newest.chain(self.latest.iter().copied());
        let has = self.goes_on(now) && self.has_older(fingerprint)
            || latest.any(|(own, came_ms)| own == fingerprint.digest && age_ms(came_ms) <= COPIED_WITHIN_MS);
        self.has_repeated.set(self.has_repeated.get() || has);
        has
    }

    /// A sender whose new datagrams keep coming has not begun again. Copies that are known to come outlast its pauses.
    #[inline]
    fn goes_on(&self, now: Micros) -> bool {
        now <= self.heard + if self.is_copied { LONGEST } else { 2 * self.pause }
    }

    #[cold]
    pub fn has_older(&self, fingerprint: Fingerprint) -> bool {
        let pages = self.pages.iter().map(|(_, page)| page).chain([&self.page]);
        let mut pages = pages.filter(|it| (it.lowest..=it.highest).contains(&fingerprint.number));
        self.has_newest(fingerprint) || pages.any(|page| page.digests.contains(&fingerprint.digest))
    }
}

#[inline]
fn slot_of(count: u32) -> u16 {
    (count as usize % REMEMBERED) as u16
}

#[test]
fn a_datagram_is_known_for_two_minutes_or_16384_others_and_across_a_wrap_of_the_numbers() {
    for (apart, known) in [(MILLISECOND, 16_384), (100 * MILLISECOND, 1200)] {
        let of = |count: u32| Fingerprint { number: count.wrapping_sub(39_500), digest: count | 1 << 31 };
        let mut fingerprints = Fingerprints::default();
        (1..40_005).for_each(|count| fingerprints.put(apart * u64::from(count), count, of(count), false));
        assert!((40_005 - known..40_005).all(|count| fingerprints.has_older(of(count))));
        assert!((40_005 - REMEMBERED as u32..40_005).all(|count| fingerprints.has_at(count, of(count))));
        assert!(!fingerprints.has_older(of(40_005)) && !fingerprints.has_older(of(39_400 - known)));
    }
}
