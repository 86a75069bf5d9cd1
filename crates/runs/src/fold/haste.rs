//! How much of the waiting work one fold takes.
//!
//! A large new flood waits for the fold and the commit that are under way, and both take as long as that fold is large. So
//! a burst is spread evenly over a few folds.

use std::time::Duration;

use floodwatch_model::time::{TICK, TICK_MS};

/// Work is folded within this of its arrival, which is well before its owner repeats it.
const SPREAD_OVER: Duration = TICK.saturating_mul(4);
/// Less than this is not worth spreading. It is about 100 victims, which take 2 ms to fold and 30 datagrams to send.
const STEP_BYTES: usize = 24 << 10;
/// A few heartbeats and ends go along with an alarm, and so need no slot of their own.
const BESIDE_NEW_FLOODS_BYTES: usize = 3 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Haste {
    /// All that fits the room.
    AllAtOnce,
    /// An even share of each kind of work.
    Spread,
    /// For a flood that must not wait: all the new floods that fit, and little else.
    NewFloods,
}

impl Haste {
    /// The bytes for new floods. Each item is some work's size, and how long it has waited.
    pub(super) fn for_new_floods(self, waiting: impl Iterator<Item = (usize, Duration)>) -> usize {
        if self == Self::Spread { even_share(waiting) } else { usize::MAX }
    }

    /// Likewise for changes, or for reviews.
    pub(super) fn for_the_rest(self, waiting: impl Iterator<Item = (usize, Duration)>) -> usize {
        if self == Self::NewFloods { BESIDE_NEW_FLOODS_BYTES } else { self.for_new_floods(waiting) }
    }
}

fn even_share(waiting: impl Iterator<Item = (usize, Duration)>) -> usize {
    let folds_left =
        |waited| (SPREAD_OVER.saturating_sub(waited).as_millis() as u64).div_ceil(TICK_MS).max(1);
    waiting.map(|(bytes, waited)| bytes.div_ceil(folds_left(waited) as usize)).sum::<usize>().max(STEP_BYTES)
}
