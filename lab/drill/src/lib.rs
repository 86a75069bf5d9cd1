//! Plays a scenario on a real cluster.
//!
//! A run is a folder (`stage`) and a moment (t0). Every part works out from those two what it must do
//! and when, so the parts need no channel between them, and can run on one machine or on many.

mod children;
pub mod cli;
mod clock;
mod cluster;
mod daemon;
mod demo;
mod disk;
mod drill;
mod excuses;
mod faulty_host;
mod junk;
mod options;
mod plan;
mod ports;
mod prepare;
mod proxy;
mod readers;
mod records;
mod relay;
mod routers;
mod stage;
mod summary;
mod usage;
mod vantages;
mod wire;
