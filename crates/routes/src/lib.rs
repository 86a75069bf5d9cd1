//! What the controller and a BGP speaker share: a peer's table, a peer's settings, and their messages.
//!
//! The controller decides each peer's whole table. A speaker only makes the peer hold that table.

mod community;
mod flowspec;
mod messages;
mod peer;
mod socket;
mod table;

pub use floodwatch_model::flowspec::{FlagTest, Match, Ports, Protocol, TcpFlags};

pub use self::community::{BLACKHOLE, Community, NO_EXPORT};
pub use self::flowspec::{Component, components};
pub use self::messages::{Change, Notice, Session, SessionState, Update};
pub use self::peer::{PeerAddress, PeerSettings};
pub use self::socket::{Receiver, SPEAKER_SOCKET, Sender, listen, split};
pub use self::table::{Family, FlowAction, FlowRule, Route, Table, Tables, Target, UnicastRoute};
