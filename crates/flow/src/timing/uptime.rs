//! Takes a datagram's wait in a queue off its arrival time, by the sender's own clock.
//!
//! Many senders' uptimes move in whole seconds, or at the wrong speed. So one is believed only after it has
//! kept step with arrivals, and only through a backlog that is draining.

use super::{MILLISECOND, Micros, SECOND};

/// Less lateness than this is jitter, or the clock's own grain.
const JITTER: Micros = 12 * MILLISECOND;
/// A backlog that drains gains a quarter of this time within it.
const DRAIN_CHECK: Micros = 250 * MILLISECOND;
const PROBATION: Micros = 3 * SECOND;
/// The sender's clock may be slower than ours by one part in this many.
const DRIFT: Micros = 256;

pub struct Uptime {
    uptime_ms: u32,
    /// When the datagram with that uptime would have come by the quickest path, and when it came.
    due: Micros,
    arrived: Micros,
    /// When the present backlog last gained, and how late it then was.
    backlog: Option<(Micros, Micros)>,
    believed_from: Micros,
}

impl Uptime {
    pub fn new(now: Micros, uptime_ms: u32) -> Self {
        Self { uptime_ms, due: now, arrived: now, backlog: None, believed_from: now + PROBATION }
    }

    /// How far the uptime is from what a believed clock would say, if the same process can have sent it.
    #[inline]
    pub fn distance(&self, now: Micros, uptime_ms: u32) -> Option<u32> {
        let step = i64::from(uptime_ms.wrapping_sub(self.uptime_ms).cast_signed()) * MILLISECOND as i64;
        let elapsed = now.saturating_sub(self.due) as i64;
        let distance = if now < self.believed_from { 0 } else { step.abs_diff(elapsed) / JITTER };
        (-(PROBATION as i64)..=elapsed + PROBATION as i64).contains(&step).then_some(distance as u32)
    }

    #[inline]
    pub fn sent(&mut self, now: Micros, uptime_ms: u32) -> Micros {
        let (step, pause) = (uptime_ms.wrapping_sub(self.uptime_ms).cast_signed(), now - self.arrived);
        if step > 0 {
            let step = step as Micros * MILLISECOND;
            (self.uptime_ms, self.arrived) = (uptime_ms, now);
            self.due = now.min(self.due + step + step / DRIFT);
        }
        let late = now - self.due;
        if late <= JITTER {
            self.backlog = None;
            return now;
        }
        let (gained, was_late) = self.backlog.get_or_insert((now, late));
        // A backlog that had nearly drained can be followed by another.
        if late + DRAIN_CHECK / 4 <= *was_late || (pause > DRAIN_CHECK && *was_late < DRAIN_CHECK / 2) {
            (*gained, *was_late) = (now, late);
        }
        if now > *gained + DRAIN_CHECK || (step == 0 && pause > JITTER) {
            *self = Self::new(now, self.uptime_ms);
        }
        if now < self.believed_from { now } else { self.due + JITTER }
    }
}
