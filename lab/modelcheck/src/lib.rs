//! Checks the log that ships, alone: no judges, and proposals that disagree on purpose.
//!
//! [`exhaustive`] visits every state of a small cluster within stated bounds. [`search`] plays random runs
//! of larger ones. [`latency`] and [`busy`] count the round trips of a commit. All drive
//! the same [`server::Server`], and hold it to the same [`promises::Promises`].

pub mod bounds;
pub mod busy;
pub mod cluster;
pub mod exhaustive;
mod intern;
pub mod latency;
pub mod promises;
pub mod search;
pub mod server;
mod storm;
