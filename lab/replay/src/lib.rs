//! Runs detection by victim in virtual time, with no sockets and no consensus.
//!
//! A [`Region`] joins the trackers and the judge that ship, by the pages that they would send. What it leaves
//! out is the transport, the budget and the ledger, which add some 10 ms to a begin and up to 0.5 s to an end.

pub mod fleet;
mod region;
pub mod tape;

pub use region::{Event, Region, Traffic};
