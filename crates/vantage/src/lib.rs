//! The vantage daemon and its traffic sources.

pub mod cli;
