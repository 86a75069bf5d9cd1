//! One sender's way to the judges of one cell: its key, its page numbers and its budget.

use std::time::Duration;

use floodwatch_model::keys::SenderKey;
use floodwatch_model::time::{Mono, Now};
use floodwatch_model::wire::{CellTag, DropReason, Envelope, Header, Kind, Room};

use crate::bucket::Bucket;

/// Runs leave once in each turn of the weigher, which can take this long in a storm. A smaller burst would waste the budget.
const LONG_TURN_S: f64 = 0.03;
/// A quarter of what a server's socket holds.
const MOST_AT_ONCE: u32 = 256;

/// An answer to an older page than this is taken for a replay.
const ANSWER_LIFE: Duration = Duration::from_secs(2);

pub(crate) struct Channel {
    pub key: SenderKey,
    pub cell: CellTag,
    pub sequence: u32,
    /// What the rhythm of the link pages leaves of the budget.
    pub spare: Bucket,
    /// How much of that has been spent since the relay last asked.
    pub spent: u32,
    /// Relayed and recalled pages count apart, since they are far more than the others.
    pub relay_sequence: u32,
}

impl Channel {
    pub fn new(key: SenderKey, cell: CellTag, spare_per_s: f64) -> Self {
        let least = Bucket::of_datagrams(spare_per_s).size();
        let spare = Bucket::new(spare_per_s, ((spare_per_s * LONG_TURN_S) as u32).clamp(least, MOST_AT_ONCE));
        Self { key, cell, sequence: 0, spare, spent: 0, relay_sequence: 0 }
    }

    /// For a page that is no snapshot, and not the relay's.
    pub fn spend(&mut self, now: Mono) {
        self.spare.spend(now);
        self.spent = self.spent.saturating_add(1);
    }

    /// The header of the next page.
    pub fn header(&mut self, kind: Kind, now: Now) -> Header {
        let is_relays = matches!(kind, Kind::Relayed | Kind::RelayedWithLinks | Kind::Recalled);
        let sequence = if is_relays { &mut self.relay_sequence } else { &mut self.sequence };
        *sequence = sequence.wrapping_add(1);
        Header {
            kind,
            cell: self.cell,
            stamp: now.wall,
            sequence: *sequence,
            is_urgent: false,
            asks_for_note: false,
        }
    }

    /// The body of a judge's answer, if that is genuine, fresh and of this kind.
    pub fn open<'a>(
        &self,
        now: Now,
        kind: Kind,
        answer: &Envelope,
        room: &'a mut Room,
    ) -> Result<&'a [u8], DropReason> {
        let body = answer.open(&self.key, room)?;
        if (answer.header.kind, answer.header.cell) != (kind, self.cell) {
            return Err(DropReason::Malformed);
        }
        if now.wall.since(answer.header.stamp) > ANSWER_LIFE {
            return Err(DropReason::Late);
        }
        Ok(body)
    }
}
