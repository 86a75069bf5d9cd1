//! Working memory for one datagram.

use std::ops::Range;

use floodwatch_model::sample::Sample;

use crate::sflow::Run;
use crate::timing::Micros;

/// One thread's buffers, shared by all its routers so that they stay in the cache. A datagram bounds them.
#[derive(Default)]
pub struct Scratch {
    pub(crate) samples: Vec<Sample>,
    pub(crate) runs: Vec<Run>,
    /// The places of the samplers that took them.
    pub(crate) samplers: Vec<u16>,
    /// Cached flows, and for each run of them its span and where it ends.
    pub(crate) flows: Vec<Sample>,
    pub(crate) flow_spans: Vec<(Range<Micros>, usize)>,
}
