//! Turns verdicts into scrubbing actions.
//!
//! Each output has a worker of its own, with its own subscription, plan and state file. They share
//! nothing, so a stuck output holds up no other.

mod backlog;
pub mod cli;
mod event;
mod limits;
mod output;
mod plan;
mod relay;
mod retries;
mod rules;
mod state;
mod worker;
