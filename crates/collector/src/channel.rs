//! One sender's way to the judges of one cell: its key, its page numbers and its budget.

use std::time::Duration;

use floodwatch_model::keys::SenderKey;
use floodwatch_model::time::Now;
use floodwatch_model::wire::{CellTag, DropReason, Envelope, Header, Kind};

use crate::bucket::Bucket;

/// An answer to an older page than this is taken for a replay.
const ANSWER_LIFE: Duration = Duration::from_secs(2);

pub(crate) struct Channel {
    pub key: SenderKey,
    pub cell: CellTag,
    pub sequence: u32,
    /// What the rhythm of the link pages leaves of the budget.
    pub spare: Bucket,
}

impl Channel {
    pub fn new(key: SenderKey, cell: CellTag, spare_per_s: f64) -> Self {
        Self { key, cell, sequence: 0, spare: Bucket::of_datagrams(spare_per_s) }
    }

    /// The header of the next page.
    pub fn header(&mut self, kind: Kind, now: Now) -> Header {
        self.sequence = self.sequence.wrapping_add(1);
        Header {
            kind,
            cell: self.cell,
            stamp: now.wall,
            sequence: self.sequence,
            is_urgent: false,
            asks_for_note: false,
        }
    }

    /// The body of a judge's answer, if that is genuine, fresh and of this kind.
    pub fn open<'a>(&self, now: Now, kind: Kind, answer: &Envelope<'a>) -> Result<&'a [u8], DropReason> {
        let body = answer.open(&self.key)?;
        if (answer.header.kind, answer.header.cell) != (kind, self.cell) {
            return Err(DropReason::Malformed);
        }
        if now.wall.since(answer.header.stamp) > ANSWER_LIFE {
            return Err(DropReason::Late);
        }
        Ok(body)
    }
}
