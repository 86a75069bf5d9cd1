//! Nodes joined in memory, with findings made by hand. The simulator covers faults at random.

mod cluster;
mod evidence;
mod formats;
mod leases;
mod streams;
mod verdicts;
