//! True time, finer than the milliseconds of the API so that a time to alarm is not rounded twice.

use std::ops::{Add, Sub};
use std::time::{Duration, SystemTime};

use floodwatch_model::time::UnixMs;
use floodwatch_synth::Spell;
use serde::{Deserialize, Serialize};

/// Microseconds of Unix time. Arithmetic saturates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UnixUs(pub u64);

impl UnixUs {
    /// Zero if `earlier` is later.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }

    /// Negative if `origin` is later.
    pub fn seconds_from(self, origin: Self) -> f64 {
        self.since(origin).as_secs_f64() - origin.since(self).as_secs_f64()
    }
}

impl From<UnixMs> for UnixUs {
    fn from(time: UnixMs) -> Self {
        Self(time.0.saturating_mul(1000))
    }
}

impl From<UnixUs> for UnixMs {
    fn from(time: UnixUs) -> Self {
        Self(time.0 / 1000)
    }
}

impl From<SystemTime> for UnixUs {
    fn from(time: SystemTime) -> Self {
        Self(0) + time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
    }
}

impl Add<Duration> for UnixUs {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(span.as_micros().try_into().unwrap_or(u64::MAX)))
    }
}

impl Sub<Duration> for UnixUs {
    type Output = Self;

    fn sub(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(span.as_micros().try_into().unwrap_or(u64::MAX)))
    }
}

/// From `start` up to `end`. Empty unless `start` is earlier.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span {
    pub start: UnixUs,
    pub end: UnixUs,
}

impl Span {
    pub fn new(start: impl Into<UnixUs>, end: impl Into<UnixUs>) -> Self {
        Self { start: start.into(), end: end.into() }
    }

    /// A spell of a scenario, in true time.
    pub fn of(spell: Spell, t0: UnixUs) -> Self {
        let time = |s: f64| UnixUs(t0.0.saturating_add_signed((s * 1e6).round() as i64));
        Self { start: time(spell.start_s), end: time(spell.end_s) }
    }

    pub fn contains(self, time: UnixUs) -> bool {
        (self.start..self.end).contains(&time)
    }

    pub fn overlaps(self, other: Self) -> bool {
        !self.overlap(other).length().is_zero()
    }

    pub fn overlap(self, other: Self) -> Self {
        Self { start: self.start.max(other.start), end: self.end.min(other.end) }
    }

    pub fn length(self) -> Duration {
        self.end.since(self.start)
    }

    pub fn extended(self, by: Duration) -> Self {
        Self { end: self.end + by, ..self }
    }

    /// Its parts before, between and after `others`, which are in order. Some may be empty.
    pub(crate) fn outside(self, others: &[Self]) -> impl Iterator<Item = Self> {
        let starts = [self.start].into_iter().chain(others.iter().map(|other| other.end));
        let ends = others.iter().map(|other| other.start).chain([self.end]);
        starts.zip(ends).map(move |(start, end)| self.overlap(Self { start, end }))
    }

    pub fn without_first(self, part: Duration) -> Self {
        Self { start: self.start + part, ..self }
    }
}

/// `span`, stretched to the end of every excuse that starts within it.
pub(crate) fn stretched(span: Span, excuses: impl Iterator<Item = Span>) -> Span {
    union(excuses).into_iter().fold(span, |span, excuse| match excuse.overlaps(span) {
        true => Span { end: span.end.max(excuse.end), ..span },
        false => span,
    })
}

/// The same time as `spans` cover, in order and without overlaps.
pub(crate) fn union(spans: impl IntoIterator<Item = Span>) -> Vec<Span> {
    let mut spans: Vec<_> = spans.into_iter().filter(|span| span.start < span.end).collect();
    spans.sort_unstable();
    spans.dedup_by(|next, kept| {
        let touches = next.start <= kept.end;
        if touches {
            kept.end = kept.end.max(next.end);
        }
        touches
    });
    spans
}
