//! Runs a vantage for each router, and reports to the judges.
//!
//! A sample's way: the `daemon` reads its datagram, the `directory` names its router, and the
//! [`tracking::Collector`] decodes it, weighs it and packs what the servers are sent. Only `daemon` and [`capture`]
//! do I/O.

pub mod capture;
mod channel;
pub mod cli;
mod daemon;
mod directory;
mod links;
mod proof;
pub mod tracking;

pub use daemon::{Heard, Tap, Templates, now, run_with_tap};
use floodwatch_relay::bucket;
pub use tracking::Arrival;
