//! Datagrams that a sender's numbers have skipped, and that may still come.
//!
//! When a slow path is replaced by a quick one, numbers and uptime leap ahead together, and for as long again the old
//! path goes on delivering. Either side of that leap could pass for another process, or for a clock that was set back,
//! and its traffic would then count on top. But nothing else has just the numbers and the uptimes that were skipped.

use super::{LONGEST, MAX_GAP, MILLISECOND, Micros, SECOND};

/// No sender makes more datagrams in a millisecond.
const MOST_PER_MS: i64 = 64;
/// Holes that follow each other within this time count as one.
const CLOSELY: Micros = 3 * SECOND;

/// A datagram's place in its sender's order.
#[derive(Clone, Copy)]
pub struct Stamp {
    pub number: u32,
    pub reading_ms: u32,
}

pub struct Holes {
    first_heard: Micros,
    last_heard: Micros,
    highest: Stamp,
    open: Option<Hole>,
}

struct Hole {
    /// The datagrams on its two sides.
    after: Stamp,
    before: Stamp,
    /// A path that was overtaken delivers for as long as the hole lasted.
    fills_until: Micros,
}

impl Stamp {
    /// By how many numbers and milliseconds it is ahead of the other.
    #[inline]
    fn lead(self, other: Self) -> [i64; 2] {
        [self.number.wrapping_sub(other.number), self.reading_ms.wrapping_sub(other.reading_ms)]
            .map(|step| step.cast_signed().into())
    }

    #[inline]
    fn follows(self, other: Self) -> bool {
        matches!(self.lead(other), [(1..), (0..)])
    }
}

impl Holes {
    pub fn new(now: Micros, first: Stamp) -> Self {
        Self { first_heard: now, last_heard: now, highest: first, open: None }
    }

    /// Takes a datagram that was not overtaken. True if it is the first in a while that `skips` numbers.
    #[inline]
    pub fn on_next(&mut self, now: Micros, stamp: Stamp, skips: bool) -> bool {
        let last = std::mem::replace(&mut self.highest, stamp);
        self.last_heard = now;
        // Until every process has had its turn, a higher number may be another one's.
        if !skips || now <= self.first_heard + MAX_GAP {
            return false;
        }
        let recent = self.open.take().filter(|hole| now <= hole.fills_until);
        let length = (stamp.lead(last)[1].max(0) as Micros * MILLISECOND).min(LONGEST);
        let fills_until = recent.as_ref().map_or(0, |hole| hole.fills_until).max(now + length + CLOSELY);
        self.open =
            Some(Hole { after: recent.as_ref().map_or(last, |hole| hole.after), before: stamp, fills_until });
        recent.is_none()
    }

    /// Whether the datagram was overtaken. Once no newer ones come, it is likelier that the sender has begun again.
    #[inline]
    pub fn hold(&self, now: Micros, stamp: Stamp) -> bool {
        let is_inside = |hole: &Hole| hole.before.follows(stamp) && stamp.follows(hole.after);
        self.open.as_ref().is_some_and(is_inside) && now <= self.last_heard + CLOSELY
    }

    /// Whether the datagram may have overtaken all those between it and the highest.
    pub fn is_leap(&self, now: Micros, stamp: Stamp) -> bool {
        let [numbers, ms] = stamp.lead(self.highest);
        now > self.first_heard + MAX_GAP
            && (2..=MOST_PER_MS * ms).contains(&numbers)
            && ms.unsigned_abs() * MILLISECOND <= LONGEST
    }
}
