//! Datagrams that a sender's numbers have skipped, and that may still come.
//!
//! When a slow path is replaced by a quick one, numbers and uptime leap ahead together, and for as long again the old
//! path goes on delivering. Either side of that leap could pass for another process, whose traffic would then count on
//! top. But no other process has just the numbers and the uptimes that were skipped.

use super::wire::Datagram;
use crate::timing::{LONGEST, MAX_GAP, MILLISECOND, Micros, SECOND};

/// No sender makes more datagrams in a millisecond.
const MOST_PER_MS: i64 = 64;
/// A path that reorders may hold a datagram this much longer than any that it has skipped in a row.
const SHUFFLED: Micros = 3 * SECOND;

pub struct Holes {
    first_heard: Micros,
    /// Of the datagram with the highest number.
    number: u32,
    uptime_ms: u32,
    open: Option<Hole>,
}

/// Holes that follow each other closely count as one.
struct Hole {
    /// The last number before it.
    after: u32,
    /// The most uptime that was skipped at once.
    length: Micros,
    closes_at: Micros,
}

impl Holes {
    pub fn new(now: Micros, first: &Datagram) -> Self {
        Self { first_heard: now, number: first.sequence, uptime_ms: first.uptime_ms, open: None }
    }

    /// By how many numbers and milliseconds the datagram is ahead of the highest.
    #[inline]
    fn lead(&self, datagram: &Datagram) -> [i64; 2] {
        [datagram.sequence.wrapping_sub(self.number), datagram.uptime_ms.wrapping_sub(self.uptime_ms)]
            .map(|step| step.cast_signed().into())
    }

    /// Takes a datagram that was not overtaken. Gives the uptime that it skips, if it skips any number.
    #[inline]
    pub fn on_next(&mut self, now: Micros, datagram: &Datagram) -> Micros {
        let ([numbers, ms], after) = (self.lead(datagram), self.number);
        (self.number, self.uptime_ms) = (datagram.sequence, datagram.uptime_ms);
        // Until every process has had its turn, a higher number may be another one's.
        if numbers <= 1 || now <= self.first_heard + MAX_GAP {
            return 0;
        }
        let length = ms.max(0) as Micros * MILLISECOND;
        self.open.take_if(|hole| now > hole.closes_at);
        let hole = self.open.get_or_insert(Hole { after, length, closes_at: now });
        hole.length = hole.length.max(length);
        hole.closes_at = hole.closes_at.max(now + length.min(LONGEST) + MAX_GAP);
        length
    }

    /// Whether the datagram leaps over a new hole, or falls into the open one.
    #[cold]
    pub fn explain(&self, now: Micros, datagram: &Datagram) -> bool {
        let [numbers, ms] = self.lead(datagram);
        let apart = ms.unsigned_abs() * MILLISECOND;
        if numbers > 0 {
            return now > self.first_heard + MAX_GAP
                && (2..=MOST_PER_MS * ms).contains(&numbers)
                && apart <= LONGEST;
        }
        self.open.as_ref().is_some_and(|hole| {
            let is_skipped = datagram.sequence.wrapping_sub(hole.after).cast_signed() > 0;
            is_skipped && ms <= 0 && apart <= hole.length + SHUFFLED && now <= hole.closes_at
        })
    }
}
