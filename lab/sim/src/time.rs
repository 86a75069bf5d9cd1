//! Virtual time, and the events that wait in it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::time::Duration;

use floodwatch_audit::UnixUs;
use floodwatch_model::time::UnixMs;
use rand::Rng;
use rand::seq::IndexedRandom;

/// When every scenario starts. Onsets and boots are drawn to the microsecond, so no phase is favoured.
pub const T0: UnixUs = UnixUs(1_800_000_000_000_000);
/// How long before t0 the servers start.
pub const BOOT: Duration = ms(900);

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn unix_ms(time: UnixUs) -> UnixMs {
    UnixMs(time.0 / 1000)
}

pub fn draw_ms(rng: &mut impl Rng, range: Range<u64>) -> Duration {
    Duration::from_micros(rng.random_range(range.start * 1000..range.end * 1000))
}

pub fn pick<T: Copy>(rng: &mut impl Rng, choices: &[T]) -> T {
    *choices.choose(rng).expect("not empty")
}

/// What a clock that is wrong by so much reads.
pub fn wall(at: UnixUs, error_ms: i64) -> UnixMs {
    UnixMs(unix_ms(at).0.saturating_add_signed(error_ms))
}

/// Events of one instant come out in the order in which they went in.
pub struct Agenda<E> {
    /// (when, order, index into `events`). Events stay put, since some are large.
    queue: BinaryHeap<Reverse<(UnixUs, u32, u32)>>,
    events: Vec<Option<E>>,
    free: Vec<u32>,
    added: u32,
}

impl<E> Default for Agenda<E> {
    fn default() -> Self {
        Self { queue: BinaryHeap::new(), events: Vec::new(), free: Vec::new(), added: 0 }
    }
}

impl<E> Agenda<E> {
    pub fn add(&mut self, at: UnixUs, event: E) {
        let index = self.free.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() as u32 - 1
        });
        self.events[index as usize] = Some(event);
        self.added += 1;
        self.queue.push(Reverse((at, self.added, index)));
    }

    pub fn pop(&mut self) -> Option<(UnixUs, E)> {
        let Reverse((at, _, index)) = self.queue.pop()?;
        self.free.push(index);
        Some((at, self.events[index as usize].take()?))
    }
}
