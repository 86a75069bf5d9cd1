//! How a router tells of the packets that it samples.

mod sflow;

pub(crate) use sflow::Agent;

/// Takes each finished datagram, with the time at which it leaves.
pub(crate) type Send<'a> = &'a mut dyn FnMut(f64, &[u8]);
