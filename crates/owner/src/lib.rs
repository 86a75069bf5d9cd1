//! What it takes to own a group's floods, wherever its samples meet. Nothing here does I/O or reads a clock.
//!
//! ```text
//! stream --> Owner --findings--> Reporter --news--> servers
//! ```
//!
//! An [`Owner`] runs one group's tracker on its stream's clock, and knows how new each router's baselines are. A
//! [`Reporter`] holds the outbox that the owners of one region share, and sends from it within a budget.
//!
//! A collector drives those two itself. A server has [`Groups`], which puts the relay's receiver before each owner,
//! owes and replays what it has missed, and saves its baselines.

mod baselines;
mod deposit;
mod expected;
mod group;
mod groups;
mod maintenance;
mod owner;
mod reporter;
mod telemetry;
mod watcher;

pub use deposit::{Baselines, Normals};
pub use floodwatch_runs::LedgerView;
pub use group::saved::Saved;
pub use group::{Setup, SourceName};
pub use groups::{Groups, Outcome, Progress};
pub use owner::{Charge, Findings, Owner};
pub use reporter::{Reporter, Room};
