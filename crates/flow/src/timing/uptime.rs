//! Takes a datagram's wait in a queue off its arrival time, by the sender's own clock.
//!
//! Many senders' uptimes move in whole seconds, or at the wrong speed. So one is believed only after it has
//! kept step with arrivals, and only through a backlog that is draining.

use super::{MILLISECOND, Micros, SECOND};

/// Less lateness than this is jitter, or the clock's own grain.
const JITTER: Micros = 12 * MILLISECOND;
const DRAIN_CHECK: Micros = 250 * MILLISECOND;
const PROBATION: Micros = 3 * SECOND;
/// The sender's clock may be slower than ours by one part in this many.
const DRIFT: Micros = 256;

pub struct Uptime {
    uptime_ms: u32,
    /// When the datagram with that uptime would have come by the quickest path, and when it came.
    due: Micros,
    arrived: Micros,
    /// When the present backlog was last checked, and how late it was.
    backlog: Option<(Micros, Micros)>,
    believed_from: Micros,
}

impl Uptime {
    pub fn new(now: Micros, uptime_ms: u32) -> Self {
        Self { uptime_ms, due: now, arrived: now, backlog: None, believed_from: now + PROBATION }
    }

    /// Whether the same process can have sent this uptime.
    #[inline]
    pub fn fits(&self, now: Micros, uptime_ms: u32) -> bool {
        let step = i64::from(uptime_ms.wrapping_sub(self.uptime_ms).cast_signed()) * MILLISECOND as i64;
        (-(PROBATION as i64)..=(now.saturating_sub(self.due) + PROBATION) as i64).contains(&step)
    }

    #[inline]
    pub fn sent(&mut self, now: Micros, uptime_ms: u32) -> Micros {
        let step = uptime_ms.wrapping_sub(self.uptime_ms).cast_signed();
        if step > 0 {
            let step = step as Micros * MILLISECOND;
            (self.uptime_ms, self.arrived) = (uptime_ms, now);
            self.due = now.min(self.due + step + step / DRIFT);
        }
        if now <= self.due + JITTER {
            self.backlog = None;
            return now;
        }
        let stands_still = step == 0 && now > self.arrived + JITTER;
        let (checked, was_late) = *self.backlog.get_or_insert((now, now - self.due));
        let is_check_due = now > checked + DRAIN_CHECK;
        if is_check_due {
            self.backlog = Some((now, now - self.due));
        }
        if stands_still || (is_check_due && now - self.due + DRAIN_CHECK / 4 > was_late) {
            *self = Self::new(now, self.uptime_ms);
        }
        if now < self.believed_from { now } else { self.due + JITTER }
    }
}
