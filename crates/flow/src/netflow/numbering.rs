//! What one exporting process's sequence numbers say about copies and loss.
//!
//! They count datagrams, or the records before a datagram, or those up to its end. Some count nothing.

use super::message::Message;
use crate::health::Format;
use crate::timing::{Fingerprint, Fingerprints, Micros};

/// Numbers show loss once so many datagrams in a row have followed each other.
const PROOF: u8 = 8;
/// A number that falls back by more datagrams than this has been reset.
const MOST_OVERTAKEN: f32 = 4096.0;

#[derive(Default)]
pub struct Numbering {
    /// The latest datagram's number, and its records if all could be read.
    latest: Option<(u32, Option<u32>)>,
    /// Datagrams in a row that followed, up to `PROOF`, where it stays.
    orderly: u8,
    fingerprints: Fingerprints,
    datagrams: u32,
    /// The most records that a datagram has had.
    fill: u32,
}

/// How a datagram's number follows the one before.
#[derive(Clone, Copy, Default)]
pub struct Step {
    /// Whether datagrams were lost in between.
    pub follows_loss: bool,
    pub is_overtaken: bool,
    /// By how many full datagrams its number is ahead of what was due. It is negative for one that was overtaken, so
    /// that only losses are left in a sum.
    pub skipped_datagrams: f32,
    /// How far it is beyond the records before it, if those could be read.
    pub skipped_records: Option<u32>,
}

impl Numbering {
    /// Only a datagram whose number has fallen back is worth the search for an older original.
    #[inline]
    pub fn has_seen(&self, now: Micros, message: &Message, fingerprint: Fingerprint) -> bool {
        self.fingerprints.has_newest(fingerprint)
            || (self.is_behind(message) && self.fingerprints.has_recent(now, fingerprint))
    }

    #[inline]
    pub fn remember(&mut self, now: Micros, message: &Message, fingerprint: Fingerprint) {
        self.datagrams = self.datagrams.wrapping_add(1);
        self.fingerprints.put(now, self.datagrams, fingerprint, self.is_behind(message));
    }

    /// How far the datagram's number is from the latest one, in either direction.
    pub fn distance(&self, message: &Message) -> Option<u32> {
        self.latest.map(|(latest, _)| message.sequence.wrapping_sub(latest).cast_signed().unsigned_abs())
    }

    fn is_behind(&self, message: &Message) -> bool {
        !self.is_beyond(message) && self.distance(message) > Some(0)
    }

    pub fn is_beyond(&self, message: &Message) -> bool {
        self.latest.is_some_and(|(latest, _)| message.sequence.wrapping_sub(latest).cast_signed() > 0)
    }

    #[inline]
    pub fn is_next(&self, message: &Message) -> bool {
        self.latest.is_some_and(|(latest, records)| {
            let step = message.sequence.wrapping_sub(latest);
            step == 1 || Some(step) == records
        })
    }

    /// For a datagram that was taken for lost. The next is still expected to follow the one that overtook it.
    pub fn on_overtaken(&self, message: &Message, records: Option<u32>) -> Step {
        let counts_records = message.domain.format != Format::Netflow9;
        let datagrams =
            records.filter(|_| counts_records).map_or(1.0, |it| it as f32 / self.fill.max(1) as f32);
        Step { is_overtaken: true, skipped_datagrams: -datagrams, ..Step::default() }
    }

    #[inline]
    pub fn on_read(&mut self, message: &Message, records: Option<u32>) -> Step {
        let is_next = self.is_next(message);
        let is_overtaken = self.is_behind(message);
        let Some((latest, Some(before))) = self.latest.replace((message.sequence, records)) else {
            return Step { is_overtaken, ..Step::default() };
        };
        let step = message.sequence.wrapping_sub(latest);
        // Those that count records do not agree on whether options are among them.
        let counts_records = message.domain.format != Format::Netflow9;
        let follows = is_next
            || records
                .is_none_or(|own| step == own || (counts_records && (1..=own.max(before)).contains(&step)));
        let is_proven = self.orderly == PROOF;
        if !is_proven {
            self.orderly = if follows { self.orderly + 1 } else { 0 };
        }
        self.fill = self.fill.max(before);
        let (due, each) = if counts_records { (before, self.fill.max(1)) } else { (1, 1) };
        let skipped = step.wrapping_sub(due).cast_signed() as f32 / each as f32;
        Step {
            skipped_datagrams: if is_proven && !follows && skipped > -MOST_OVERTAKEN { skipped } else { 0.0 },
            follows_loss: is_proven && !follows && step.cast_signed() > 0,
            is_overtaken,
            skipped_records: Some(step.wrapping_sub(before)),
        }
    }
}
