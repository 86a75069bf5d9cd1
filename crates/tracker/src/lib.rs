//! Names each flood in one cell's samples, and follows it to its end. It does no I/O and reads no clock.
//!
//! A [`Tracker`] is given each router's samples and watermark, and reports runs. A sample's way:
//!
//! 1. The stream's `intake` dates, classifies and thins it, by its own router and prefix alone.
//! 2. Its `shard` counts it for the narrowest `flood` that claims it, if one does. That is all for such a sample.
//! 3. Otherwise it counts for its host and the blocks around that. A busy one becomes a `key`, with a log of its
//!    recent samples and each router's baseline.
//! 4. When a key rises, the rule in `onset` weighs its log. What passes begins a flood, and leaves the log.
//! 5. What is still in the log once its time is complete is learned.
//!
//! Each module imports only those before it: `thresholds`, `claim`, `baseline`, `names`, `key`, `onset`, `flood`,
//! `carpets`, `shard`.
//!
//! Every decision is made without the f loudest routers, and every bound on memory or work is charged to the router
//! that caused it. So f liars can begin no flood, hide none, widen no name and hold none open.

mod baseline;
mod bits;
mod calm;
mod carpets;
mod cell;
mod claim;
mod classes;
mod coverage;
mod decided;
mod flood;
mod group;
mod inheritance;
mod key;
mod listings;
mod memory;
mod names;
mod onset;
mod prefetch;
mod removals;
mod report;
mod room;
mod routers;
mod shard;
mod shards;
mod snapshot;
mod thresholds;
mod time;
mod tracker;

pub use claim::FloodTest;
pub use coverage::CoverageHistory;
pub use decided::Decided;
use floodwatch_stream::{chance, intake, prefix, sampling};
pub use memory::TRACKERS_MEMORY;
pub use prefix::Prefix;
pub use report::{Report, UnconfirmedFlood};
pub use routers::{MANY_LIARS, Thinning};
pub use shard::haste::Haste;
pub use shards::{Job, Progress, Spread};
pub use snapshot::{Cursor, Snapshot, Unreadable};
pub use tracker::{Roster, Settings, Statistics, Tracker};
