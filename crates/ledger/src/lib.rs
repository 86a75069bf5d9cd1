//! The leaderless replicated log.
//!
//! [`Ledger`] is a pure state machine that every server runs. Voters decide each slot by single-decree
//! Paxos; the other servers only learn and read. A slot holds a batch of entries that the log does not
//! interpret, and the hash of the slot before it.
//!
//! Five rules make it safe, each argued in its own file:
//!
//! - A voter tells others only what it has synced, so a slot is chosen only once a majority holds it
//!   on disk (`paxos`).
//! - Slot n names the voters of slot n + 1, and they differ by one at most (`membership`).
//! - No disk is trusted at a start. A member first voids its former life, and merges the state of
//!   enough others to overlap every past majority (`recovery`).
//! - No memory is trusted once its machine's clock has stood still, by its peers' word (`clocks`) or its own.
//! - A read ends only when this server holds every slot that a majority has so much as voted for (`reads`).

mod backfill;
mod ballot;
mod bodies;
mod catch_up;
mod chain;
mod clocks;
mod durable;
mod gaps;
mod handover;
mod incarnations;
mod ledger;
mod members;
mod membership;
mod message;
mod paxos;
mod peers;
mod planted;
mod reads;
mod recovery;
mod roll;
mod slot;
mod standing;

pub use durable::{Checkpoint, MemoryStore, Meta, PAGE_BYTES, Stored, Write, page};
pub use gaps::Gap;
pub use handover::PassTicket;
pub use ledger::{Action, Ledger, Proposal, Setup};
pub use members::{LedgerId, Members};
pub use message::Message;
#[cfg(feature = "planted")]
pub use planted::Bug;
pub use reads::ReadId;
pub use slot::{BadSlot, ENTRY_OVERHEAD, Hash, Link, MAX_BATCH, Slot};
pub use standing::Standing;
