//! When a datagram's samples passed. A sample has no time of its own.

mod clock;
mod fingerprints;
mod holes;
mod lag;
mod numbers;
mod pace;
mod uptime;

use std::time::Duration;

use floodwatch_model::time::Mono;

pub use self::clock::{Departure, ExportClock};
pub use self::fingerprints::{Fingerprint, Fingerprints};
pub use self::holes::{Holes, Stamp};
pub use self::lag::{ClockMark, LONGEST, SPARE};
pub use self::numbers::{Arrival, Numbers};
pub use self::pace::{Came, MAX_SILENCE, Pace};
pub use self::uptime::Uptime;

/// A time or a span of the monotonic clock. Whole words keep a router's state small and its arithmetic cheap.
pub type Micros = u64;

pub const MILLISECOND: Micros = 1000;
pub const SECOND: Micros = 1_000_000;
pub const TICK: Micros = floodwatch_model::time::TICK_MS * MILLISECOND;
/// sFlow lets an agent hold a sample for a second, so a busy sender that is silent for longer is not heard.
pub const MAX_GAP: Micros = 1200 * MILLISECOND;

#[inline]
pub fn micros(time: Mono) -> Micros {
    time.0.as_secs() * SECOND + u64::from(time.0.subsec_micros())
}

#[inline]
pub fn mono(time: Micros) -> Mono {
    Mono(Duration::from_micros(time))
}

#[inline]
pub fn seconds(span: Micros) -> f32 {
    span as i64 as f32 * 1e-6
}
