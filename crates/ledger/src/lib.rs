//! The leaderless ledger of verdicts, and its store.
//!
//! [`Ledger`] is a pure state machine that every server runs. Members decide each (region, seq) by
//! single-decree Paxos; the other servers only learn and read. [`Store`] keeps what it writes.
//!
//! Three rules make it safe, each argued in its own file:
//!
//! - A member tells others only what it has synced, so a verdict is chosen only once a majority
//!   holds it on disk (`region`).
//! - No disk is trusted at a start. A member first fences its former life, and merges the state of
//!   enough others to overlap every past majority (`recovery`).
//! - A read ends only when this server holds every verdict that a majority has so much as voted
//!   for (`reads`).

mod catch_up;
mod durable;
mod incarnations;
mod ledger;
mod message;
mod planted;
mod reads;
mod recovery;
mod region;
mod roles;
mod roll;
mod run;
mod slot;
mod store;

pub use durable::{Batch, MemoryStore, Stored};
pub use ledger::{Action, Chosen, Ledger, Standing};
pub use message::Message;
#[cfg(feature = "planted")]
pub use planted::Bug;
pub use reads::ReadId;
pub use roles::{Roles, overlap};
pub use store::{Backup, Offline, Store, StoreError, preload};
