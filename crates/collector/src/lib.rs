//! Runs a vantage for each router, and reports to the judges.
//!
//! A sample's way: the `daemon` reads its datagram, the `directory` names its router, and the
//! [`tracking::Collector`] decodes it, weighs it and packs what the servers are sent. Only `daemon` and [`capture`]
//! do I/O.

mod bucket;
pub mod capture;
mod channel;
pub mod cli;
mod daemon;
mod directory;
mod links;
mod proof;
pub mod tracking;

pub use daemon::{Heard, Tap, Templates, now, run_with_tap};
pub use tracking::Arrival;
