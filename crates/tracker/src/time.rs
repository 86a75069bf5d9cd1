//! The tracker's unit of time.

use std::time::Duration;

use floodwatch_model::time::Mono;

/// Milliseconds of [`Mono`] time, or a length in milliseconds. It is signed, so that a window may begin before the
/// clock did.
pub type Ms = i64;

/// Earlier than any sample, and far enough from the least number that a difference cannot overflow.
pub const LONG_AGO: Ms = Ms::MIN / 4;

/// The lengths of time in which a flood is sought. The clock sets them, so no liar can stretch one.
pub const WINDOWS_MS: [Ms; 4] = [150, 600, 2400, 9600];
pub const LONGEST_WINDOW_MS: Ms = WINDOWS_MS[WINDOWS_MS.len() - 1];
/// A rate is taken over at least so long that the dating of single datagrams hardly matters.
pub const SHORTEST_STRETCH_MS: Ms = 750;
/// A sample that arrives more than this long after it passed is late, and so is every cached flow.
pub const PROMPT_MS: Ms = 500;
/// How late a sample may be and still count: twice the longest timeout that flow caches commonly have.
pub const LATEST_MS: Ms = 128_000;

#[inline]
pub fn millis(time: Mono) -> Ms {
    time.0.as_secs().cast_signed() * 1000 + Ms::from(time.0.subsec_millis())
}

pub fn mono(time: Ms) -> Mono {
    Mono(Duration::from_millis(time.max(0).cast_unsigned()))
}

#[inline]
pub fn seconds(length: Ms) -> f32 {
    length as f32 * 1e-3
}
