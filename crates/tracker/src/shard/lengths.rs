//! The lengths that a flood's packets have lately had. What it [brings along](crate::onset::by_products) has those too.

use crate::time::{LONGEST_WINDOW_MS, Ms};

/// A length with under one in so many of a flood's samples is only that of the usual traffic which the flood takes.
const RAREST: u32 = 1024;

/// Samples by their length's power of two, in this longest window and in the one before.
#[derive(Default)]
pub struct Lengths {
    samples: [[u32; u16::BITS as usize]; 2],
    turns_at: Ms,
}

impl Lengths {
    #[inline]
    pub fn add(&mut self, now: Ms, length: u16) {
        if now >= self.turns_at {
            (self.samples, self.turns_at) = ([[0; _], self.samples[0]], now + LONGEST_WINDOW_MS);
        }
        self.samples[0][octave(length)] += 1;
    }

    /// Any length may be a flood's until that has had a sample.
    pub fn has(&self, length: u16) -> bool {
        let own = self.samples.iter().map(|it| it[octave(length)]).sum::<u32>();
        own >= self.samples.as_flattened().iter().sum::<u32>().div_ceil(RAREST)
    }
}

#[inline]
fn octave(length: u16) -> usize {
    length.max(1).ilog2() as usize
}
