//! How many packets a router has lately carried, to tell whether one host has most of them.

/// A packet counts for about this long: enough to quiet the noise of sampling, and well within the third window.
const FADE_MS: f32 = 600.0;

#[derive(Default)]
pub struct Load {
    packets: f32,
    at_ms: u64,
}

impl Load {
    #[inline]
    pub fn add(&mut self, at_ms: u64, packets: f32) {
        *self = Self { packets: self.packets(at_ms) + packets, at_ms: self.at_ms.max(at_ms) };
    }

    #[inline]
    pub fn packets(&self, now_ms: u64) -> f32 {
        faded(self.packets, now_ms.saturating_sub(self.at_ms))
    }
}

#[inline]
pub fn faded(packets: f32, age_ms: u64) -> f32 {
    packets * (age_ms as f32 / -FADE_MS).exp()
}
