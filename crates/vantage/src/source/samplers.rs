//! Samples that a router chose but could not send, as when a flood meets its limit on samples a second.

use std::collections::HashMap;

use crate::sflow::Sampler;

const MAX_SAMPLERS: usize = 1024;

/// One agent's samplers that have ever dropped a sample.
#[derive(Default)]
pub struct Samplers(HashMap<u64, Sampler>);

impl Samplers {
    /// How many samples were dropped just before this one. Some agents repeat one count of drops on all
    /// their ports, so it is believed only as far as the port's own count of packets bears it out.
    pub fn dropped_before(&mut self, sampler: Sampler, rate: u32) -> u32 {
        if self.0.len() == MAX_SAMPLERS && !self.0.contains_key(&sampler.id) {
            return 0;
        }
        let Some(earlier) = self.0.insert(sampler.id, sampler) else { return 0 };
        let growth = |now: u32, then: u32| now.wrapping_sub(then).cast_signed().max(0).cast_unsigned();
        let due = growth(sampler.pool, earlier.pool).div_ceil(rate);
        growth(sampler.drops, earlier.drops).min(due.saturating_sub(1))
    }
}
