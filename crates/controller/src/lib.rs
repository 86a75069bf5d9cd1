//! Turns attacks and operators' orders into routes, Flowspec rules, commands and alerts.
//!
//! `plan` decides, within the `rules`, and is pure. `daemon` feeds it from the cluster, keeps its `state`
//! and hands its events to each `output`.

pub mod cli;
mod daemon;
mod event;
mod flowspec;
mod output;
mod plan;
mod relay;
mod rules;
mod state;
