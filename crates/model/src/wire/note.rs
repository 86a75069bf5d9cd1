//! The thin way back: what a judge answers when a page asks. No note makes a sender send more.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::DropReason;
use crate::link::{Alarm, Level};
use crate::names::VantageId;
use crate::time::{Mono, UnixMs};

/// So many vantages in maintenance fit in a datagram.
pub const MAX_OUT: usize = 32;
/// And so many levels beside them.
pub const MAX_LEVELS: usize = 120;
/// And so many pages of spells.
pub const MAX_SETTLED: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    /// None while the judge's server cannot say.
    pub alarm: Option<Alarm>,
    /// Repeated for some seconds.
    pub relearn: Option<Relearn>,
    /// Whether its server has no quorum. Its maintenance may then be long out of date.
    pub is_cut_off: bool,
    /// Whether too few of the cell's links are heard for every flood to show.
    pub hears_too_few: bool,
    pub maintenance: Maintenance,
    /// In a flood of the usual mix: the normals that the sender's links last had, in turn.
    pub levels: Vec<(VantageId, Level)>,
    /// The normal of the cell's median link.
    pub median: Option<Level>,
    /// The sender's pages of spells whose floods the ledger holds.
    pub settled: Vec<u32>,
    /// Whether the judge has no owner for the sender's samples, and so wants none relayed.
    pub owns_nothing: bool,
}

/// The sender's vantages that are in maintenance, in turn. Judges confirm no flood that needs one of those.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Maintenance {
    pub from: VantageId,
    /// The first [`MAX_OUT`] from there on, in order. Each has the milliseconds that are left of its window, so that a
    /// sender that hears no more notes brings it back in time.
    pub out: Vec<(VantageId, u32)>,
}

impl Maintenance {
    /// Where the next part starts, unless this is the last.
    pub fn next(&self) -> Option<VantageId> {
        self.out.get(MAX_OUT - 1).and_then(|(last, _)| last.0.checked_add(1)).map(VantageId)
    }

    /// Brings the part of `known` that it tells of up to date. That has each window's end, and the note `came` then.
    pub fn update(&self, came: Mono, known: &mut BTreeMap<VantageId, Mono>) {
        known.retain(|&vantage, _| vantage < self.from || self.next().is_some_and(|next| vantage >= next));
        known
            .extend(self.out.iter().map(|&(it, left_ms)| (it, came + Duration::from_millis(left_ms.into()))));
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
    pub fn write(&self, body: &mut [u8]) -> usize {
        postcard::to_slice(self, body).expect("a note lists no more than fits").len()
    }

    pub fn read(body: &[u8]) -> Result<Self, DropReason> {
        postcard::from_bytes(body).map_err(|_| DropReason::Malformed)
    }
}
