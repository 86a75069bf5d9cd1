//! The leaderless replicated log.

#![allow(dead_code)]

mod ballot;
mod durable;
mod gaps;
mod incarnations;
mod members;
mod slot;

pub use durable::{Checkpoint, MemoryStore, Meta, PAGE_BYTES, Stored, Write, page};
pub use gaps::Gap;
pub use members::{LedgerId, Members};
pub use slot::{BadSlot, ENTRY_OVERHEAD, Hash, Link, MAX_BATCH, Slot};
