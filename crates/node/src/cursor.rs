//! A stream's position, as the text of an event's `id`.

use std::fmt;
use std::str::FromStr;

use floodwatch_ledger::{LedgerId, Link, Slot};

/// A place between two entries of the log: before entry `entry` of slot `slot`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Place {
    pub slot: u64,
    pub entry: usize,
}

impl Place {
    pub(crate) fn after_slot(slot: u64) -> Self {
        Self { slot: slot + 1, entry: 0 }
    }
}

/// A subscriber has been given every verdict before this place, or chose to skip it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Cursor {
    pub(crate) ledger: LedgerId,
    pub(crate) place: Place,
    /// The start of the hash of the last slot that it has entered, which stands for the whole history until then. If most
    /// members return on old disks, the ledger keeps its id and fills the same slots again. None in a cursor of 0.7.0.
    pub(crate) history: Option<u32>,
}

pub(crate) fn history_until(link: Link) -> Option<u32> {
    link.hash.0.first_chunk().filter(|_| link.number > 0).map(|start| u32::from_be_bytes(*start))
}

impl Cursor {
    /// Before a ledger's first verdict.
    pub fn at_start(ledger: LedgerId) -> Self {
        Self { ledger, place: Place::after_slot(0), history: None }
    }

    pub fn after(ledger: LedgerId, head: Link) -> Self {
        Self { ledger, place: Place::after_slot(head.number), history: history_until(head) }
    }

    /// Holds it against [its slot](Self::slot).
    pub fn check(&mut self, slot: &Slot) -> Result<(), CursorError> {
        self.check_link(if self.place.entry == 0 { slot.prev() } else { slot.link() })
    }

    pub(crate) fn check_link(&mut self, entered: Link) -> Result<(), CursorError> {
        self.history = self.history.or(history_until(entered));
        if self.history == history_until(entered) { Ok(()) } else { Err(CursorError::Rewritten) }
    }

    /// The slot with which a stream goes on.
    pub fn ledger(&self) -> LedgerId {
        self.ledger
    }

    pub fn slot(&self) -> u64 {
        self.place.slot
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CursorError {
    #[error("the cursor is not the id of an event of this stream: resend one exactly, or send none")]
    Malformed,
    #[error(
        "the cursor belongs to another ledger: that of another cluster, or from before a recovery. \
         Forget every seq, and start again without it"
    )]
    OtherLedger,
    #[error(
        "the cursor is ahead of the ledger, which has lost verdicts. Forget every seq, and start again without it"
    )]
    Ahead,
    #[error(
        "the ledger has lost verdicts from before the cursor, and has recorded others in their place. Forget every \
         seq, and start again without it"
    )]
    Rewritten,
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // The closing mark keeps a cursor that was cut short from passing for an earlier one.
        let history = self.history.map_or(String::new(), |history| format!(".{history:08x}"));
        write!(f, "v2~{}~{}~{}{history}~", self.ledger, self.place.slot, self.place.entry)
    }
}

impl FromStr for Cursor {
    type Err = CursorError;

    fn from_str(text: &str) -> Result<Self, CursorError> {
        let parse = || {
            let mut parts = text.strip_prefix("v2~")?.split('~');
            let ledger = parts.next()?.parse().ok()?;
            let (slot, mut rest) = (parts.next()?.parse().ok()?, parts.next()?.split('.'));
            let place = Place { slot, entry: rest.next()?.parse().ok()? };
            let history = rest.next().and_then(|digits| u32::from_str_radix(digits, 16).ok());
            Some(Self { ledger, place, history })
                .filter(|cursor| place.slot > 0 && cursor.to_string() == text)
        };
        parse().ok_or(CursorError::Malformed)
    }
}
