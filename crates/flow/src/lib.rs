//! Decodes what routers export, and says when it passed.
//!
//! A [`Router`] takes one router's datagrams and gives weighted samples with a span of time. It does no I/O
//! and reads no clock. A datagram's way: `sflow` or `netflow` decodes it and weighs its samples, `headers` finds each
//! sample's victim, `timing` gives them their span, and `watermark` says which time is complete.

mod background;
mod batch;
mod entrances;
mod evenness;
mod habits;
pub mod headers;
mod health;
mod interfaces;
pub mod netflow;
mod prefetch;
mod quality;
mod router;
mod scratch;
mod settings;
pub mod sflow;
mod timing;
mod unheard;
mod watermark;

pub use habits::Habits;
pub use headers::TunnelEnds;
pub use health::{Counters, Description, Format, Refused};
pub use prefetch::{Extent, prefetch, prefetch_range};
pub use router::{Router, agent_of, is_netflow};
pub use scratch::Scratch;
