//! One sender's clock, held against ours. It says when each datagram was sent, and so how old its calm is.
//!
//! The quickest datagram sets the offset between the two clocks, as in NTP's clock filter, and whatever comes later
//! than that has waited on its way. [`Lag`] follows the offset through drift and steps. A backlog is then dated into
//! its own past however fast it drains, so it is neither a hole nor a spike.
//!
//! A clock that loses time sends the same bytes as a queue that fills. Only another clock tells them apart: the true
//! time for a wall clock, and our own crystal if it is our clock that has gained. Any other lag may be a queue.

use std::ops::Range;

use super::lag::{ClockMark, LONGEST, Lag, PROBATION, SPARE};
use super::{MILLISECOND, Micros};

/// Less lateness than this is jitter.
const JITTER: Micros = 12 * MILLISECOND;
/// One reading may be seen for so many of the clock's ticks, behind a queue that grows, and for this much longer.
const STRETCHED_TICKS: Micros = 4;
const STRETCHED: Micros = 100 * MILLISECOND;

/// When a datagram left its sender.
#[derive(Clone, Debug, PartialEq)]
pub enum Departure {
    /// It is on time, or its clock cannot tell.
    JustNow,
    At(Micros),
    /// Its samples passed within this time, and nothing says more. That is so for a clock that has whole seconds.
    Within(Range<Micros>),
}

impl Departure {
    pub fn at_latest(&self, now: Micros) -> Micros {
        match *self {
            Self::JustNow => now,
            Self::At(at) | Self::Within(Range { end: at, .. }) => at,
        }
    }
}

pub struct ExportClock {
    lag: Lag,
    standstill: Standstill,
    /// The part of the lag that is not taken off any date, because it is likelier to be the clock's own.
    undated: Micros,
    /// It has lately stood still, and dates nothing before this.
    dates_from: Micros,
}

/// The arrivals of the datagrams that have the clock's latest reading.
struct Standstill {
    first: Micros,
    latest: Micros,
    longest_pause: Micros,
}

impl Standstill {
    fn new(now: Micros) -> Self {
        Self { first: now, latest: now, longest_pause: 0 }
    }

    /// For how long the reading has been coming. A stall of the path explains one pause, which is left out.
    fn extend(&mut self, now: Micros) -> Micros {
        self.longest_pause = self.longest_pause.max(now - std::mem::replace(&mut self.latest, now));
        now - self.first - self.longest_pause
    }
}

impl ExportClock {
    pub fn by_uptime(now: Micros, uptime_ms: u32) -> Self {
        Self::new(now, Lag::new(now, uptime_ms))
    }

    /// For a sender that has no uptime.
    pub fn by_wall_clock(now: Micros, time_ms: u32) -> Self {
        Self::new(now, Lag::by_wall_clock(now, time_ms))
    }

    fn new(now: Micros, lag: Lag) -> Self {
        Self { lag, standstill: Standstill::new(now), undated: 0, dates_from: 0 }
    }

    pub fn mark(&self) -> Option<ClockMark> {
        let mut mark = self.lag.mark()?;
        mark.undated = self.undated;
        Some(mark)
    }

    /// On an operator's word that there is no queue.
    pub fn forgive(&mut self) {
        self.lag.forgive();
        self.undated = 0;
    }

    /// As [`Lag::on_own_gain`].
    pub fn on_own_gain(&mut self, gain: Micros) {
        self.lag.on_own_gain(gain);
    }

    /// As [`Lag::resumed`].
    pub fn resumed(&self, mark: &ClockMark, lead: i64) -> Option<Self> {
        Some(Self {
            undated: mark.undated,
            ..Self::new(self.standstill.latest, self.lag.resumed(mark, lead)?)
        })
    }

    /// How late the latest datagram was at least.
    #[inline]
    pub fn lag(&self) -> Micros {
        self.lag.latest()
    }

    /// When a datagram with this reading left. Ask before [`Self::on_datagram`].
    #[inline]
    pub fn departure(&self, now: Micros, reading_ms: u32) -> Departure {
        let Some(due) = self.lag.due(reading_ms).filter(|_| now >= self.dates_from) else {
            return Departure::JustNow;
        };
        let (from, tick) = (due + self.undated, self.lag.tick());
        let (until, usual_lag) = (from + tick.max(JITTER), self.lag().saturating_sub(self.undated).min(now));
        if !(from + JITTER..from + LONGEST).contains(&now) {
            Departure::JustNow
        } else if tick <= JITTER {
            Departure::At(until)
        } else if usual_lag > SPARE
            && self.lag.is_steady
            && (from..until + SPARE).contains(&(now - usual_lag))
        {
            Departure::At(now - usual_lag)
        } else if usual_lag > SPARE || now > until + SPARE {
            Departure::Within(from..until.min(now))
        } else {
            Departure::JustNow
        }
    }

    /// `own_ms` is our own wall clock, if the reading is a wall clock's.
    #[inline]
    pub fn on_datagram(&mut self, now: Micros, reading_ms: u32, own_ms: Option<u32>) {
        if reading_ms != self.lag.reading_ms() {
            self.standstill = Standstill::new(now);
        } else if self.standstill.extend(now) > STRETCHED_TICKS * self.lag.tick() + STRETCHED {
            self.dates_from = now + PROBATION;
        }
        match own_ms {
            Some(own_ms) => self.lag.read_beside(now, reading_ms, own_ms),
            None => self.lag.read(now, reading_ms),
        }
        self.undated = self.lag.behind().min(if now < self.dates_from { Micros::MAX } else { self.undated });
    }
}
