//! The hub's pure core in virtual time: zones of three servers, two hubs with their disks, and readers who check every event.

mod hub;
mod orders;
mod reader;
mod stories;
mod world;
mod zone;
