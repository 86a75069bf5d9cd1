//! Whether a server can be read, or else why not.

use std::fmt;

use floodwatch_model::names::{ServerName, list};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It has caught up since it started. It may still be filling in old history.
    Ready,
    /// It cannot start without word from these members.
    Waiting(Vec<ServerName>),
    CatchingUp,
    /// This slot is needed to start, and cannot be read here. It has to come from another server.
    Damaged(u64),
    /// Every member's disk is empty, and there is no token.
    Unfounded,
    /// Slots may have been lost, and only an operator can accept that.
    LostMajority,
    /// These members hold another ledger, or another history of this one.
    Foreign(Vec<ServerName>),
    /// The members hold another slot under this number. The log has stopped for good.
    Diverged(u64),
}

impl fmt::Display for Standing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const HELP: &str = "see `floodwatch ledger recover --help`";
        match self {
            Self::Ready => write!(f, "ready"),
            Self::Waiting(members) => write!(f, "starting: waiting for ledger members {}", list(members)),
            Self::CatchingUp => write!(f, "starting: catching up with the ledger"),
            Self::Damaged(slot) => {
                write!(f, "starting: waiting for another server's copy of damaged ledger slot {slot}")
            }
            Self::Unfounded => {
                write!(f, "no member holds a ledger, and this server has no token to found one: {HELP}")
            }
            Self::LostMajority => write!(f, "most ledger members have lost their disks: {HELP}"),
            Self::Foreign(members) => {
                write!(f, "this server's ledger is not the one held by {}", list(members))
            }
            Self::Diverged(slot) => {
                write!(f, "this server's history differs from a ledger member's at slot {slot}")
            }
        }
    }
}
