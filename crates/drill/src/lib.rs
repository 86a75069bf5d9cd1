//! Plays a scenario on a real cluster.

pub mod cli;
