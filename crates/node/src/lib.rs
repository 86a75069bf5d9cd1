//! A server's logic: findings in, verdicts and statuses out.
//!
//! [`Node`] combines the judges' findings, proposes verdicts to the ledger and keeps each region's
//! lease. What readers may be told leaves it as a [`Feed`], from which each [`Subscriber`] draws its
//! stream. Nothing here does I/O or reads a clock.

mod clock;
mod cursor;
mod feed;
mod floods;
mod message;
mod node;
mod outbox;
mod peers;
#[cfg(feature = "planted")]
mod planted;
mod publisher;
mod quorum;
mod region;
mod status;
mod subscriber;
mod views;

pub use cursor::{Cursor, CursorError};
pub use feed::{Feed, Shared};
pub use message::Message;
pub use node::{Action, Node, UnknownCell};
#[cfg(feature = "planted")]
pub use planted::Bug;
pub use quorum::Ticket;
pub use subscriber::{Step, Subscriber};
