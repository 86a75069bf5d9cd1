//! `docs/zones.md`, step by step, on real servers, collectors and hubs.

mod administration;
mod fleet;
mod folders;
mod likeness;
mod moving;
mod reading;
mod relay;
#[path = "../support/mod.rs"]
mod support;
mod traffic;
