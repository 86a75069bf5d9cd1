//! The tracker's unit of time.

pub use floodwatch_stream::time::{LONG_AGO, Ms, millis, mono, seconds};

/// The lengths of time in which a flood is sought. The clock sets them, so no liar can stretch one.
pub const WINDOWS_MS: [Ms; 4] = [150, 600, 2400, 9600];
pub const LONGEST_WINDOW_MS: Ms = WINDOWS_MS[WINDOWS_MS.len() - 1];
/// A rate is taken over at least so long that the dating of single datagrams hardly matters.
pub const SHORTEST_STRETCH_MS: Ms = 750;
/// A sample that arrives more than this long after it passed is late, and so is every cached flow.
pub const PROMPT_MS: Ms = 500;
/// How late a sample may be and still count: twice the longest timeout that flow caches commonly have.
pub const LATEST_MS: Ms = 128_000;
