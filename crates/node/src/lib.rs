//! A server's logic: judges' news in, verdicts and statuses out.
//!
//! [`Node`] combines what the judges of all servers say, proposes verdicts to the log and keeps each
//! region's lease. What readers may be told leaves it as a [`Feed`], from which each [`Subscriber`] draws
//! its stream. The work that grows with the number of floods is its [`Recorder`]'s.
//! Nothing here does I/O or reads a clock.

mod absent;
mod action;
mod attacks;
mod backlog;
mod clock;
mod cursor;
mod cursors;
mod feed;
mod folding;
mod held;
mod kept;
mod lease;
mod links;
mod message;
mod mirror;
mod node;
mod outbox;
#[cfg(feature = "planted")]
mod planted;
mod publisher;
mod quorum;
mod recorder;
mod rest;
mod scribe;
mod shipment;
mod sizes;
mod standing_orders;
mod status;
mod subscriber;
mod unwatched;
mod views;

pub use action::{Action, KeptWrite};
pub use attacks::{Difference, OpenAttacks, Sort};
pub use backlog::Backlog;
pub use clock::Time;
pub use cursor::{Cursor, CursorError};
pub use cursors::Cursors;
pub use feed::{Feed, Shared};
pub use held::HeldBatches;
pub use kept::can_read_kept;
pub use message::Message;
pub use mirror::Mirror;
pub use node::{Node, OrderError, REVISION_GRACE, RelearnError, Start};
#[cfg(feature = "planted")]
pub use planted::Bug;
pub use quorum::Ticket;
pub use recorder::{Outcome, Recorder, Round};
pub use scribe::ScribeTask;
pub use shipment::{Shipment, Shipper, ShipperStep};
pub use sizes::SizesNow;
pub use standing_orders::StandingOrders;
pub use subscriber::{Step, Subscriber};
