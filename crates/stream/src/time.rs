//! The unit of time in which samples are dated.

use std::time::Duration;

use floodwatch_model::time::Mono;

/// Milliseconds of [`Mono`] time, or a length in milliseconds. It is signed, so that a window may begin before the
/// clock did.
pub type Ms = i64;

/// Earlier than any sample, and far enough from the least number that a difference cannot overflow.
pub const LONG_AGO: Ms = Ms::MIN / 4;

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
