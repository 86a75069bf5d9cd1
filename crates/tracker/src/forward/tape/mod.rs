//! Keeps what no judge has heard, so that a flood is recorded even if it ends while all of its judges are down.
//!
//! A sender that may lie sends no run. So while no judge with a quorum answers, it writes its pages onto a *tape* as well. Once a judge
//! is back it sends that, and keeps it on its disk until one releases it. A judge gathers its senders' tapes, and plays them in the
//! order of time to a tracker of their own. That gives the runs that its live tracker would have given.

mod deck;
mod playback;
mod recorder;
mod spares;

use serde::{Deserialize, Serialize};

pub use self::deck::Deck;
pub use self::recorder::{Recorder, Unsaved};
use crate::time::{LONGEST_WINDOW_MS, Ms};

/// Older pages are not played. A judge can date nothing more than a day before its start.
pub const LONGEST_MS: Ms = 23 * 3_600_000;
/// No flood needs more calm than this for its end.
pub const CALM_MS: Ms = 2 * LONGEST_WINDOW_MS;

/// How often a sender with a tape asks for a judge. Alarms wait for the tapes, so one that returns must soon know of all.
pub const SEEK_MS: Ms = 48;

/// A part of a tape. One with no bytes asks how far the judges have got.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Piece {
    pub tape: u32,
    pub tape_bytes: u32,
    pub offset: u32,
    pub bytes: Vec<u8>,
}

/// How far a judge has got with a tape.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    LacksFrom(u32),
    InHand,
    /// The ledger has its runs. It may show more beside a tape that has yet to come.
    Recorded,
    Released,
}

/// The tapes that a sender has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stock {
    Empty,
    /// The one that it sends.
    Only(u32),
    Unsent,
}

/// The most that a sender of so many routers keeps. Half of a router's part holds a quarter of an hour of one flood, unless
/// the whole cell would then need over 256 MiB at each judge.
fn most_bytes(routers: usize, roster: usize) -> usize {
    routers * ((256 << 20) / roster.max(64))
}

/// Each page of a tape follows its length, in two bytes. None at the end, or if the page is cut short.
fn take_page<'a>(tape: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = u16::from_le_bytes(*tape.split_off(..2)?.first_chunk()?);
    tape.split_off(..usize::from(length))
}
