//! Carries runs from their owners to the ledger, and folds them into verdicts. Nothing here does I/O or reads a clock.
//!
//! ```text
//! owner --runs--> Outbox --batches--> Inbox --> fold --> ledger
//!                    ^--------------- receipts -------------'
//! ```
//!
//! An [`Outbox`] keeps each run until the ledger's marks have passed its last version, so an outage takes the same
//! path as any other time. [`fold`] is one pure function from a region's replicated state and some batches to the next
//! entry of the log. Any server may run it, since a proposal is chosen only on top of the state that it was made from.

mod fold;
pub mod frames;
mod inbox;
mod ledger_view;
mod outbox;
mod priority;
mod roster;

use std::time::Duration;

pub use fold::{Context, FoldTime, Haste, VERDICT_BYTES, add_up, fold, former_release, next_fold_at};
pub use inbox::Inbox;
pub use ledger_view::LedgerView;
pub use outbox::{BadOutbox, MachineBoot, Outbox, UnencodedWrite, Write, patience_with_set_back};
pub use priority::Priority;
pub use roster::Roster;

/// How often an owner with an active run sends a heartbeat.
pub const HEARTBEAT: Duration = Duration::from_secs(2);
/// How often any other does. Its death holds nothing open, and each heartbeat stays in the log for good.
pub const IDLE_HEARTBEAT: Duration = Duration::from_secs(60);
/// How long an owner is live after a batch of its was folded. It may miss one heartbeat.
pub const LIVE_FOR: Duration = Duration::from_secs(5);
/// By how much two owners may differ in dating one moment of a flood that is well sampled.
pub const DATING_ERROR: Duration = Duration::from_secs(1);
