//! Runs a vantage for each router, and reports to the judges.
//!
//! A sample's way: the `daemon` reads its datagram, the `directory` names its router, the router's [`Cell`]
//! decodes it, and the cell's [`Reporter`] counts it and packs what the judges are sent. Only `daemon` and
//! [`capture`] do I/O.

mod bucket;
pub mod capture;
mod cell;
mod channel;
pub mod cli;
mod daemon;
mod deferred;
mod directory;
mod links;
mod proof;
mod reporter;
pub mod tracking;

pub use cell::Cell;
pub use daemon::{Heard, Tap, Templates, now, run_with_tap};
pub use reporter::{Reporter, Setup};
pub use tracking::{Arrival, Normals};
