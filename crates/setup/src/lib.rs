//! Writes and checks a deployment.

pub mod cli;
