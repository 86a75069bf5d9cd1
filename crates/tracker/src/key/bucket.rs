//! A leaky bucket.

use crate::sampling::{larger, smaller};
use crate::time::{Ms, PROMPT_MS};

#[derive(Clone, Copy, Debug, Default)]
pub struct Bucket {
    pub level: f32,
    /// The low bits of the time at which it was last filled.
    at: u32,
}

/// How a bucket drains, and when it counts as full.
#[derive(Clone, Copy)]
pub struct Leak {
    pub per_s: f32,
    pub mark: f32,
    /// For how long it may drain below zero.
    pub credit_s: f32,
}

impl Bucket {
    /// Whether it is now up to the mark. Prompt samples may come out of order, and then nothing drains.
    #[inline(always)]
    pub fn add(&mut self, now: Ms, amount: f32, leak: Leak) -> bool {
        let is_out_of_order = self.at.wrapping_sub(now as u32) <= PROMPT_MS as u32;
        let at = std::hint::select_unpredictable(is_out_of_order, self.at, now as u32);
        let drained = at.wrapping_sub(self.at) as f32 * 1e-3 * leak.per_s;
        let left = larger(self.level - drained, -leak.credit_s * leak.per_s);
        *self = Self { level: smaller(left, 1.5 * leak.mark) + amount, at };
        self.level >= leak.mark
    }
}
