//! Runs a vantage for each router, and reports to the judges.
//!
//! A sample's way: the `daemon` reads its datagram, the `directory` names its router, the router's [`Cell`]
//! decodes it, and the cell's [`Reporter`] counts it and packs what the judges are sent. Only `daemon` does I/O.

mod bucket;
mod cell;
pub mod cli;
mod daemon;
mod directory;
mod reporter;

pub use cell::Cell;
pub use reporter::{Reporter, Setup};
