//! `docs/runbooks.md`, step by step, on real servers.

mod access;
mod alerts;
mod bases;
mod changes;
mod damage;
mod example;
mod loss;
mod maintenance;
mod members;
mod names;
mod network;
mod outages;
mod provision;
mod revisions;
mod rotation;
mod routers;
mod seeds;
mod site;
mod slips;
mod stores;
#[path = "../support/mod.rs"]
mod support;
mod upgrade;
mod vantages;
mod years;
