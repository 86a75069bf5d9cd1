//! Follows a sender's uptime, which tells apart the line cards that send under one agent's address.
//!
//! Many senders' uptimes move in whole seconds, or at the wrong speed. So one is believed only after it has
//! kept step with arrivals, and only through a backlog that soon drains.

use super::{MILLISECOND, Micros, SECOND};

/// Less lateness than this is jitter, or the clock's own grain.
const JITTER: Micros = 12 * MILLISECOND;
/// A clock that has yet to prove itself may be late for this long. One that has may be late until its
/// backlog has not shrunk for `PATIENCE`: a busy sender can fall behind, or only keep up, for seconds.
const DOUBT: Micros = 250 * MILLISECOND;
const PATIENCE: Micros = 10 * SECOND;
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
    /// Whether this uptime has outlasted a pause. A stall explains one, and only a coarse clock two.
    has_stood: bool,
}

impl Uptime {
    pub fn new(now: Micros, uptime_ms: u32) -> Self {
        Self {
            uptime_ms,
            due: now,
            arrived: now,
            backlog: None,
            believed_from: now + PROBATION,
            has_stood: false,
        }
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
    pub fn observe(&mut self, now: Micros, uptime_ms: u32) {
        let (step, pause) = (uptime_ms.wrapping_sub(self.uptime_ms).cast_signed(), now - self.arrived);
        if step > 0 {
            let step = step as Micros * MILLISECOND;
            (self.uptime_ms, self.arrived, self.has_stood) = (uptime_ms, now, false);
            self.due = now.min(self.due + step + step / DRIFT);
        }
        let late = now - self.due;
        if late <= JITTER {
            self.backlog = None;
            return;
        }
        let (gained, was_late) = self.backlog.get_or_insert((now, late));
        if late + DOUBT / 4 <= *was_late {
            (*gained, *was_late) = (now, late);
        }
        let is_believed = now >= self.believed_from;
        let mut is_wrong = now > *gained + if is_believed { PATIENCE } else { DOUBT } || late > PROBATION;
        if step == 0 && pause > JITTER {
            is_wrong |= self.has_stood || !is_believed;
            (self.arrived, self.has_stood) = (now, true);
        }
        if is_wrong {
            *self = Self::new(now, self.uptime_ms);
        }
    }
}
