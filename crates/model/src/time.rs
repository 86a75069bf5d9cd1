//! Wall time, monotonic time and ticks, kept apart by type.

use std::ops::{Add, Sub};
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// How often a vantage reports.
pub const TICK: Duration = Duration::from_millis(TICK_MS);
pub const TICK_MS: u64 = 50;
/// How long a report may support a status, from the end of the time that it measured.
pub const LEASE: Duration = Duration::from_secs(1);
/// How long a region must be calm before an alarm ends.
pub const CALM_BEFORE_CLEAR: Duration = Duration::from_secs(2);
/// How long a sender or a server may take to put a new version of the configuration in use.
pub const REVISION_TAKES: Duration = Duration::from_secs(2);

/// Reads a length of time such as `90s`, `30m`, `2h` or `7d`.
pub fn parse_seconds(text: &str) -> Option<u32> {
    let units = [('s', 1), ('m', 60), ('h', 3_600), ('d', 86_400)];
    units
        .into_iter()
        .find_map(|(unit, seconds)| text.strip_suffix(unit)?.parse::<u32>().ok()?.checked_mul(seconds))
}

/// Milliseconds of Unix time, by somebody's wall clock. Arithmetic saturates.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
pub struct UnixMs(pub u64);

impl UnixMs {
    pub fn epoch(self) -> Epoch {
        Epoch(self.0 / TICK_MS)
    }

    /// Zero if `earlier` is later.
    #[inline]
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }
}

impl From<SystemTime> for UnixMs {
    fn from(time: SystemTime) -> Self {
        Self(0) + time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
    }
}

impl Add<Duration> for UnixMs {
    type Output = Self;

    #[inline]
    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(span.as_millis() as u64))
    }
}

impl Sub<Duration> for UnixMs {
    type Output = Self;

    #[inline]
    fn sub(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(span.as_millis() as u64))
    }
}

/// A tick's number: Unix milliseconds divided by 50.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
pub struct Epoch(pub u64);

impl Epoch {
    pub fn start(self) -> UnixMs {
        UnixMs(self.0.saturating_mul(TICK_MS))
    }
}

/// Time since an arbitrary start, by a clock that never steps. It means nothing to another process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Mono(pub Duration);

impl Mono {
    /// Zero if `earlier` is later.
    #[inline]
    pub fn since(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

impl Add<Duration> for Mono {
    type Output = Self;

    #[inline]
    fn add(self, span: Duration) -> Self {
        Self(self.0 + span)
    }
}

/// Both of a machine's clocks, read together. The wall clock may be wrong, and may step either way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Now {
    pub wall: UnixMs,
    pub mono: Mono,
}

impl Add<Duration> for Now {
    type Output = Self;

    #[inline]
    fn add(self, span: Duration) -> Self {
        Self { wall: self.wall + span, mono: self.mono + span }
    }
}
