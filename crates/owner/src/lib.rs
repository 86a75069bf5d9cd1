//! What it takes to own a group's floods, wherever its samples meet. Nothing here does I/O or reads a clock.
//!
//! ```text
//! stream --> Owner --findings--> Reporter --news--> servers
//! ```
//!
//! An [`Owner`] runs one group's tracker on its stream's clock, and knows how new each router's baselines are. A
//! [`Reporter`] holds the outbox that the owners of one region share, and sends from it within a budget.

mod baselines;
mod owner;
mod reporter;
mod telemetry;

pub use owner::{Charge, Findings, Owner};
pub use reporter::{Reporter, Room};
