//! Working memory for one datagram.

use floodwatch_model::sample::Sample;

/// One thread's buffers, shared by all its routers so that they stay in the cache. A datagram bounds them.
#[derive(Default)]
pub struct Scratch {
    pub(crate) samples: Vec<Sample>,
    /// For each sample, the sampler that took it.
    pub(crate) takers: Vec<u16>,
    /// The same, without repeats.
    pub(crate) samplers: Vec<u16>,
}
