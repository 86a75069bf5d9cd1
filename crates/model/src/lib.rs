//! The words and formats that every part shares. Nothing here does I/O or reads a clock.

pub mod attack;
mod calendar;
pub mod controller_report;
pub mod export;
pub mod finding;
pub mod former;
pub mod groups;
pub mod growth;
pub mod ids;
pub mod keys;
pub mod link;
pub mod listed;
pub mod mitigation;
pub mod names;
pub mod order_rule;
pub mod run;
pub mod sample;
pub mod shape;
pub mod status;
pub mod time;
pub mod topology;
pub mod unconfirmed;
pub mod update;
pub mod verdict;
pub mod view;
pub mod wire;
