//! `docs/zones.md`, step by step, on real servers, collectors and hubs.

mod administration;
mod bases;
mod convergence;
mod customers;
mod empty_collector;
mod expected;
mod explain;
mod fleet;
mod folders;
mod following;
mod forwarding;
mod known_bugs;
mod likeness;
mod other_zones;
mod outcomes;
mod profiles;
mod reading;
mod refusals;
mod relay;
mod rosters;
mod stale;
#[path = "../support/mod.rs"]
mod support;
mod traffic;
mod uneven;
