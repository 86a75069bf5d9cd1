//! One exporting process: whether it keeps a cache, and what its sequence numbers say.

use super::flow::Flow;
use super::message::{Domain, Message};
use crate::health::Format;
use crate::timing::{MAX_GAP, Micros, Pace, SECOND};

/// An exporter has no cache once this many records in a row were single, fresh packets.
const SINGLES: u32 = 64;
/// A flood from forged sources fills a cache with single packets too, so one sign of a cache counts this long.
const CACHE_MEMORY: Micros = 120 * SECOND;
/// A second of waiting for a full datagram, and one of doubt about the export's time.
const FRESH_MS: u32 = 2000;
/// Numbers show loss once they have counted the records of this many datagrams in a row exactly.
const EXACT_DATAGRAMS: u8 = 8;
/// More datagrams than this in a row are not lost by chance.
const MAX_LOST_DATAGRAMS: f32 = 128.0;

pub struct Stream {
    pub domain: Domain,
    pub heard: Micros,
    /// Of the samples that it sends at once.
    pub pace: Pace,
    singles: u32,
    cached_until: Micros,
    next_sequence: u32,
    exact: u8,
    /// The latest datagram's number, and whether it followed the one before.
    sequence: (u32, bool),
    fingerprints: [u32; 8],
    datagrams: u8,
}

impl Stream {
    pub fn new(now: Micros, domain: Domain) -> Self {
        let (pace, fingerprints) = Default::default();
        Self {
            domain,
            heard: now,
            pace,
            singles: 0,
            cached_until: 0,
            next_sequence: 0,
            exact: 0,
            sequence: (0, false),
            fingerprints,
            datagrams: 0,
        }
    }

    #[inline]
    pub fn is_copy(&mut self, message: &Message) -> bool {
        let fingerprint = message.fingerprint();
        if self.fingerprints.contains(&fingerprint) {
            return true;
        }
        self.datagrams = self.datagrams.wrapping_add(1);
        self.fingerprints[usize::from(self.datagrams) % self.fingerprints.len()] = fingerprint;
        false
    }

    /// Whether the record has waited in a cache, or may have.
    #[inline(always)]
    pub fn is_cached(&mut self, now: Micros, flow: &Flow) -> bool {
        if flow.is_section {
            return false;
        }
        let [start, end] = flow.ages_ms.unwrap_or_default();
        if (flow.packets > 1) | (start != end) | (end > FRESH_MS) {
            (self.singles, self.cached_until) = (0, now + CACHE_MEMORY);
        }
        self.singles = self.singles.saturating_add(1);
        self.singles <= SINGLES || now < self.cached_until
    }

    pub fn has_cache(&self, now: Micros) -> bool {
        now < self.cached_until || (1..=SINGLES).contains(&self.singles)
    }

    /// Whether its numbers, which count datagrams or records, have just broken off.
    #[inline]
    pub fn has_skipped(&mut self, message: &Message) -> bool {
        let (last, was_orderly) = self.sequence;
        let follows = message.sequence == last.wrapping_add(1) || message.sequence == self.next_sequence;
        self.sequence = (message.sequence, follows);
        was_orderly && !follows
    }

    /// The records that were lost just before this datagram, which holds `records` if all could be read.
    ///
    /// Only IPFIX numbers the records themselves, and not every exporter does so by the standard.
    #[inline]
    pub fn lost_before(&mut self, now: Micros, message: &Message, records: Option<u32>) -> u32 {
        let skipped = message.sequence.wrapping_sub(self.next_sequence);
        let is_loss = self.exact >= EXACT_DATAGRAMS
            && self.domain.format == Format::Ipfix
            && now <= self.heard + MAX_GAP
            && skipped as f32 <= MAX_LOST_DATAGRAMS * self.pace.fill();
        self.exact = match (records, skipped) {
            (Some(_), 0) => self.exact.saturating_add(1),
            (Some(_), _) if is_loss => self.exact,
            _ => 0,
        };
        self.next_sequence = message.sequence.wrapping_add(records.unwrap_or(0));
        if is_loss { skipped } else { 0 }
    }
}
