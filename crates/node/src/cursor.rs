//! A stream's position, as the text of an event's `id`.

use std::fmt;
use std::str::FromStr;

use floodwatch_ledger::LedgerId;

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
}

impl Cursor {
    /// Before a ledger's first verdict.
    pub fn at_start(ledger: LedgerId) -> Self {
        Self { ledger, place: Place::after_slot(0) }
    }

    /// The slot with which a stream goes on.
    pub fn slot(&self) -> u64 {
        self.place.slot
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CursorError {
    #[error("the cursor is not the id of an event of this stream: resend one exactly, or send none")]
    Malformed,
    #[error(
        "the cursor belongs to another ledger: that of another cluster, or from before a recovery or the \
         upgrade to 0.4. Forget every seq, and start again without it"
    )]
    OtherLedger,
    #[error(
        "the cursor is ahead of the ledger, which has lost verdicts. Forget every seq, and start again without it"
    )]
    Ahead,
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // The closing mark keeps a cursor that was cut short from passing for an earlier one.
        write!(f, "v2~{}~{}~{}~", self.ledger, self.place.slot, self.place.entry)
    }
}

impl FromStr for Cursor {
    type Err = CursorError;

    fn from_str(text: &str) -> Result<Self, CursorError> {
        if text.starts_with("v1~") {
            return Err(CursorError::OtherLedger);
        }
        let parse = || {
            let mut parts = text.strip_prefix("v2~")?.split('~');
            let ledger = parts.next()?.parse().ok()?;
            let place = Place { slot: parts.next()?.parse().ok()?, entry: parts.next()?.parse().ok()? };
            Some(Self { ledger, place }).filter(|cursor| place.slot > 0 && cursor.to_string() == text)
        };
        parse().ok_or(CursorError::Malformed)
    }
}
