//! Turns attacks and operators' orders into routes, Flowspec rules, commands and alerts.
//!
//! The `planner` decides, within the `rules`, what each output should hold, and `delivery` works out what to tell it.
//! Both are pure, and so is the `plan` that joins them. `daemon` feeds that from the cluster, keeps its `state`, and
//! hands its events to each `output` and its tables to each BGP speaker. Apart from all that, `notify` tells people.

pub mod cli;
mod daemon;
mod delivery;
mod effects;
mod event;
mod exabgp;
mod listing;
mod mining;
mod notify;
mod output;
mod plan;
mod planner;
mod rules;
mod shared_list;
mod sizes;
mod state;
mod threads;
