//! The hub's pure core in virtual time: zones of three servers, two hubs with their disks, and readers who check every event.

mod forwarded_orders;
mod hub;
mod order_model;
mod orders;
mod reader;
mod simulated;
mod stories;
mod world;
mod zone;

/// The first `count`, unless `SEEDS=FIRST..END` asks for others.
fn seeds(count: u64) -> std::ops::Range<u64> {
    let asked = std::env::var("SEEDS").unwrap_or(format!("0..{count}"));
    asked.split_once("..").map(|(first, end)| first.parse().unwrap()..end.parse().unwrap()).unwrap()
}
