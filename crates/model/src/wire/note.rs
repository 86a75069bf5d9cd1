//! The thin way back: what a judge answers when a page asks. No note makes a sender send more.

use std::collections::BTreeSet;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use super::DropReason;
use crate::attack::Vector;
use crate::link::{Alarm, Level};
use crate::names::VantageId;
use crate::time::UnixMs;

/// So many IPv6 prefixes fit in a datagram.
pub const MAX_VICTIMS: usize = 60;
/// So many of them are listed in turn, and the rest are the newest.
pub const IN_TURN: usize = 48;
/// And so many vantages beside them.
pub const MAX_OUT: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    /// None while the judge's server cannot say.
    pub alarm: Option<Alarm>,
    /// Repeated for some seconds.
    pub relearn: Option<Relearn>,
    /// Victims of open attacks, in turn.
    pub victims: Vec<(IpNet, Kinds)>,
    /// How many there are in all.
    pub open: u32,
    /// The longest calm that any of them needs to end, which is also how long its flood can take to show.
    pub hold_ms: u16,
    /// Whether the judge may know of a flood that the ledger lacks. What it leaves out may then be attacked too.
    pub is_behind: bool,
    /// Whether its server has no quorum. Its victims and its maintenance may then be long out of date.
    pub is_cut_off: bool,
    /// Whether another collector hears most of the sender's routers, and has for long enough to know their normals.
    pub has_twin: bool,
    pub maintenance: Maintenance,
    /// In a flood of the usual mix: the normals that the sender's links last had, in turn.
    pub levels: Vec<(VantageId, Level)>,
}

/// The kinds of traffic in an attack, among those that a standing service can have too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kinds(u8);

impl Kinds {
    /// An attack with no vectors may be of any kind.
    pub fn of(vectors: &[Vector]) -> Self {
        let bit = |vector: &Vector| match vector {
            Vector::Syn | Vector::SynAck | Vector::Rst => 0,
            // From an export with no flags, a flood of acknowledgements is only called TCP.
            Vector::Ack | Vector::Tcp => 1,
            Vector::Udp | Vector::Reflection => 2,
            Vector::Icmp => 4,
            Vector::Gre => 8,
            Vector::Other => 16,
            Vector::Fragment => 32,
            Vector::Volume => 64,
            _ => 128,
        };
        Self(vectors.iter().map(bit).reduce(|all, bit| all | bit).unwrap_or(u8::MAX))
    }

    pub fn and(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// All amplifiers are of one kind.
    pub fn has(self, vector: Vector) -> bool {
        self.0 & Self::of(&[vector]).0 != 0
    }
}

/// The sender's vantages that are in maintenance, in turn. Judges confirm no flood that needs one of those.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Maintenance {
    pub from: VantageId,
    /// The first [`MAX_OUT`] from there on, in order.
    pub out: Vec<VantageId>,
}

impl Maintenance {
    /// Where the next part starts, unless this is the last.
    pub fn next(&self) -> Option<VantageId> {
        self.out.get(MAX_OUT - 1).and_then(|last| last.0.checked_add(1)).map(VantageId)
    }

    /// Brings the part of `known` that it tells of up to date.
    pub fn update(&self, known: &mut BTreeSet<VantageId>) {
        known.retain(|&vantage| vantage < self.from || self.next().is_some_and(|next| vantage >= next));
        known.extend(&self.out);
    }
}

/// An operator's order to take the links' present traffic as normal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relearn {
    /// By the judge's clock.
    pub at: UnixMs,
    /// The operator says that the open alarm is false.
    pub is_forced: bool,
}

impl Note {
    /// How many levels fit beside its victims.
    pub fn room_for_levels(&self) -> usize {
        1 + 3 * MAX_VICTIMS.saturating_sub(self.victims.len())
    }

    pub fn write(&self, body: &mut [u8]) -> usize {
        postcard::to_slice(self, body).expect("a note lists no more victims than fit").len()
    }

    pub fn read(body: &[u8]) -> Result<Self, DropReason> {
        postcard::from_bytes(body).map_err(|_| DropReason::Malformed)
    }
}
