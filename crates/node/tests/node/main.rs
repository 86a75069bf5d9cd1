//! Nodes joined in memory, in virtual time.

mod attacks;
mod cluster;
mod covered;
mod dates;
mod folding;
mod holds;
mod judge;
mod kept;
mod leases;
mod links;
mod messages;
mod orders;
mod revisions;
mod sizes;
mod streams;
mod time;
