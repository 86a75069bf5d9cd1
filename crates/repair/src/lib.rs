//! Operators' commands for the ledger of a stopped server.

pub mod cli;
mod configuration;
mod disk;
mod history;
mod recovery;
