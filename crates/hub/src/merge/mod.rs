//! The pure core. Each zone's [`Replica`] turns shipments into writes and views, a [`View`] joins the zones' views, and
//! each [`Subscriber`] draws its stream from that. Nothing here does I/O or reads a clock.
//!
//! Why the promises hold:
//!
//! - A copy grows only by slots whose hashes follow its head, and a view has only slots that are synced. So a verdict
//!   that a hub has shown is on its disk, and never changes there.
//! - A view counts for a request only if it has every slot that the zone had at some moment after the request began. So
//!   no reader goes backwards, wherever it has read before, and however old the hub's disk is.
//! - A status is a zone's own lease, which the hub may shorten and never lengthens.
//! - Zones share no queue and no lock that is held for long, and a stream takes their verdicts in turn.

mod chain;
mod copy;
mod orders;
mod owed_orders;
mod owed_rows;
mod replica;
mod subscriber;
mod view;

pub use orders::{Dates, OrderBook};
pub use owed_rows::{expected_owed, prefixes_owed, routers_owed};
pub use replica::{HangUp, Replica, Ticket};
pub use subscriber::{Refused, Step, Subscriber};
pub use view::{Reading, View, ZoneView};
