//! sFlow version 5: its wire format, and what its running counts say about each sample's weight.

mod feed;
mod own_pool;
mod ports;
mod run;
mod sampler;
mod samplers;
mod shortfall;
mod sides;
mod stream;
mod ways;
mod wire;

pub(crate) use self::feed::Feed;
pub(crate) use self::run::Run;
pub(crate) use self::sides::KnownSides;
pub use self::wire::{Counts, Datagram, FlowSample, Origin, PortCount, Record};
