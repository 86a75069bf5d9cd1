//! Nodes joined in memory, in virtual time.

mod attacks;
mod campaign_links;
mod cells;
mod clocks;
mod cluster;
mod covered;
mod dates;
mod folding;
mod growth;
mod haste;
mod holds;
mod judge;
mod kept;
mod leases;
mod links;
mod messages;
mod nested;
mod orders;
mod revisions;
mod sizes;
mod streams;
mod time;
mod tracker;
