//! Turns verdicts into scrubbing actions.

pub mod cli;
