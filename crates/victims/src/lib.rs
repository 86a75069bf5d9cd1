//! Picks out the destinations that may be flooded, and puts them forward to the judges.
//!
//! A sample's way: `classes` thins it, `counters` pick its host or block, a `watch` keeps it and learns the
//! normal, `tables` and `assess` weigh what has risen, and the `outbox` decides which claim goes next.

mod assess;
mod blindness;
mod classes;
mod counters;
mod fineness;
mod gauges;
mod intake;
mod key;
mod lengths;
mod load;
mod outbox;
mod overrun;
mod peaks;
mod prefixes;
mod routers;
mod saved;
mod sweeps;
mod tables;
mod tracker;
mod watch;

pub use outbox::adds_up;
pub use prefixes::Prefixes;
pub use saved::Unreadable;
pub use tracker::Tracker;
