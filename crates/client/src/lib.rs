//! Reads verdicts from a cluster.

pub mod cli;
