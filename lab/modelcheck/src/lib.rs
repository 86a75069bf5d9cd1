//! Checks the ledger that ships, alone: no judges, no clocks, and proposals that disagree on purpose.
//!
//! [`exhaustive`] visits every state of three members within stated bounds. [`search`] plays
//! random runs of larger clusters. [`latency`] counts the round trips of a commit. All three drive
//! the same [`server::Server`], and hold it to the same [`promises::Promises`].

pub mod bounds;
pub mod cluster;
pub mod exhaustive;
mod intern;
pub mod latency;
pub mod promises;
pub mod search;
pub mod server;
mod storm;
