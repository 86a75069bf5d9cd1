//! `floodwatch trial`: the real server and the real collector in one process, with a roster that writes itself.
//!
//! ```text
//! routers --> collector --> server --> page
//!                 |           ^  ^
//!             exporters -- enrol  api
//! ```
//!
//! The collector shows every datagram to `exporters`, which measures each sender and says what is wrong with its
//! export. `enrol` adds those that export to the roster, by the same API as any provisioning system.

mod api;
pub mod cli;
mod enrol;
mod exporter;
mod exporters;
mod folder;
mod problems;
mod roster;

use floodwatch_model::names::VantageId;

/// Of the cluster, and of its one region and cell.
const NAME: &str = "trial";
/// A cell cannot be empty, so this router is on the roster until the first real one is.
const PLACEHOLDER: VantageId = VantageId(0);
