//! The reading commands and the controller, run as processes against servers that a test scripts.

mod alertmanager;
mod attack_feed;
mod bgp;
mod commands;
mod controller;
mod example;
mod fake_cluster;
mod files;
mod harness;
mod mitigation;
mod notify;
mod relay;
#[path = "../support/mod.rs"]
mod support;
mod watch;
