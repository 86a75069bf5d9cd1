//! What only a tracker by itself can show: its bounds, and its saved baselines. `lab/rig` tests all the rest.

mod bounds;
mod caches;
mod cell;
mod explain;
mod handovers;
mod missing_samples;
mod overload;
mod pulses;
mod shards;
mod snapshots;
mod stalls;
mod work;
