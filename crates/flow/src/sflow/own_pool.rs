//! When a sampler's pool grew by just what its own samples stand for.
//!
//! A pool that two threads share grows by the sum of both, so that cannot be true of both at once.

use std::ops::Range;

use crate::timing::{Micros, SECOND};

/// A trial has at least this length, and so many samples.
const TRIAL: Micros = SECOND;
const TRIAL_SAMPLES: f32 = 128.0;
/// The samples that the pool calls for, for each that was chosen. One of two that share has 2 or more.
const MATCHING: Range<f32> = 0.5..1.4;

#[derive(Default)]
pub struct OwnPool {
    from: Micros,
    chosen: f32,
    due: f32,
    /// The pool's steps that were no multiple of the rate, less those that were.
    uneven_steps: i32,
    /// Whether the last trial matched by a count of packets. Many agents only add their rate for each sample.
    pub bears_rate_out: bool,
    /// The latest run of trials that matched.
    matched: Range<Micros>,
}

impl OwnPool {
    /// Takes the pool's growth in one datagram.
    #[inline]
    pub fn on_step(&mut self, packets: u32, stated_rate: u32) {
        if packets > 0 {
            self.uneven_steps += if packets.is_multiple_of(stated_rate) { -1 } else { 1 };
        }
    }

    /// Takes one datagram's samples, and the time since the sampler's datagram before.
    #[inline]
    pub fn add(&mut self, span: Range<Micros>, chosen: f32, due: f32) {
        if self.chosen == 0.0 {
            self.from = span.start;
        }
        (self.chosen, self.due) = (self.chosen + chosen, self.due + due);
        if self.chosen >= TRIAL_SAMPLES && span.end >= self.from + TRIAL {
            let matches = MATCHING.contains(&(self.due / self.chosen));
            self.bears_rate_out = std::mem::take(&mut self.uneven_steps) > 0 && matches;
            if matches {
                let start = if self.matched.end == self.from { self.matched.start } else { self.from };
                self.matched = start..span.end;
            }
            (self.chosen, self.due) = (0.0, 0.0);
        }
    }

    /// Traffic that moves from one thread to the other makes the two runs touch, so most of one must overlap.
    pub fn is_apart_from(&self, other: &Self) -> bool {
        let (own, other) = (&self.matched, &other.matched);
        let both = own.end.min(other.end).saturating_sub(own.start.max(other.start));
        4 * both > 3 * (own.end - own.start).min(other.end - other.start)
    }
}
