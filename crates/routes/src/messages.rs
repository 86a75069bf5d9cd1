//! What the controller and a speaker say on their socket.
//!
//! The speaker listens, and greets each connection with [`Notice::Hello`]. The controller's first update is a
//! snapshot, and each later one has the next number. A speaker that meets a gap, or a message that it cannot read,
//! hangs up and keeps its tables. The controller then connects again, and so starts with another snapshot.
//! Numbers start from the time of day, so that no controller uses those of an earlier one.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::peer::{PeerAddress, PeerSettings};
use crate::table::{Family, Route, Tables, Target};

/// From the controller to the speaker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Update {
    /// Replaces all that the speaker has. It brings the peers' settings too, so one reload serves both processes.
    Snapshot { number: u64, peers: Vec<PeerSettings>, tables: Tables },
    /// A withdrawal comes before the announcement that needs its place in the peer's prefix limit.
    Difference { number: u64, changes: Vec<Change> },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    /// It replaces any route with the same target.
    Announce { peer: PeerAddress, route: Route },
    /// It may name a target that the table does not have.
    Withdraw { peer: PeerAddress, target: Target },
}

impl Update {
    pub fn number(&self) -> u64 {
        let (Self::Snapshot { number, .. } | Self::Difference { number, .. }) = self;
        *number
    }

    /// Whether it may follow the update of this connection that had the number `last`.
    pub fn follows(&self, last: Option<u64>) -> bool {
        match self {
            Self::Snapshot { .. } => true,
            Self::Difference { number, .. } => last.is_some_and(|last| last.checked_add(1) == Some(*number)),
        }
    }

    pub fn apply_to(self, tables: &mut Tables) {
        match self {
            Self::Snapshot { tables: new, .. } => *tables = new,
            Self::Difference { changes, .. } => {
                for change in changes {
                    match change {
                        Change::Announce { peer, route } => tables.entry(peer).or_default().insert(route),
                        Change::Withdraw { peer, target } => tables.entry(peer).or_default().remove(&target),
                    };
                }
            }
        }
    }
}

/// From the speaker to the controller.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Notice {
    /// The tables that the speaker is announcing. A saved table that it still holds back is left out, since that may
    /// be old.
    Hello { tables: Tables },
    /// The speaker has taken every update up to this one.
    Acknowledged { number: u64 },
    /// Every peer's session: after the greeting, and whenever one changes.
    Sessions(Vec<Session>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Session {
    pub peer: PeerAddress,
    pub state: SessionState,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SessionState {
    /// `reason` is for people, such as "connection refused" or "the peer sent: bad peer AS".
    Down { reason: String },
    /// `families` are those that both sides have offered. The peer has been sent all of the update `sent_number`.
    Established { families: BTreeSet<Family>, sent_number: Option<u64> },
}
